#pragma once

#include "sql/inspect/restore_origin.pb.h"
#include "txn/account.h"

// The record of the accounts that a restored account comes from. It is empty in any other account.
namespace tenantdb::sql {

// Both throw SqlError.
stored::RestoreOrigin lock_restore_origin(txn::Transaction& transaction);
void put_restore_origin(txn::Transaction& transaction, const stored::RestoreOrigin& origin);

Result<stored::RestoreOrigin> read_restore_origin(txn::Account& account);
// Whether `account` was restored, directly or not, from `ancestor` at or after `sequence`.
Result<bool> is_restored_from(txn::Account& account, AccountId ancestor, Sequence sequence);

}  // namespace tenantdb::sql
