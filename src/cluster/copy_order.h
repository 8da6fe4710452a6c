#pragma once

#include "cluster/directory/records.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// Whether a recovery prefers `copy` to `other`, which is on the same server; see
// journal/recovery.md.
bool is_later_copy(const AccountRecord& record, txn::Account& copy, txn::Account& other);

}  // namespace tenantdb::cluster
