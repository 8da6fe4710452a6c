#pragma once

#include <optional>

#include "changelog/record.h"
#include "sql/inspect/restore_origin.pb.h"
#include "txn/account.h"

// The record of the accounts that a restored account comes from. It is empty in any other account.
namespace tenantdb::sql {

// Both throw SqlError.
stored::RestoreOrigin lock_restore_origin(txn::Transaction& transaction);
void put_restore_origin(txn::Transaction& transaction, const stored::RestoreOrigin& origin);

Result<stored::RestoreOrigin> read_restore_origin(txn::Account& account);
Result<stored::RestoreOrigin> read_restore_origin(const engine::Snapshot& snapshot);
// Replaces `origin` if `record`, which is of the system database, writes it.
Result<void> update_restore_origin(const changelog::Record& record,
                                   std::optional<stored::RestoreOrigin>& origin);
// The last commit that two accounts share, or nullopt if they have no common ancestor.
std::optional<Sequence> find_shared_sequence(AccountId first_id, const stored::RestoreOrigin& first,
                                             AccountId second_id,
                                             const stored::RestoreOrigin& second);
// Whether `account` was restored, directly or not, from `ancestor` at or after `sequence`.
Result<bool> is_restored_from(txn::Account& account, AccountId ancestor, Sequence sequence);

}  // namespace tenantdb::sql
