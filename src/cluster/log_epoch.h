#pragma once

#include <optional>

#include "cluster/directory/records.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// The epoch in which the commit `sequence` was written; 0 for sequence 0. kNotFound if retention
// has removed it.
Result<Epoch> read_epoch(txn::Account& account, Sequence sequence);
// Of the commit's first record. kNotFound for sequence 0.
Result<changelog::RecordHeader> read_header(txn::Account& account, Sequence sequence);
// nullopt if the last commit is unreadable.
std::optional<LogEnd> find_log_end(txn::Account& account);

}  // namespace tenantdb::cluster
