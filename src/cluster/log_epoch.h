#pragma once

#include "txn/account.h"

namespace tenantdb::cluster {

// The epoch in which the commit `sequence` was written; 0 for sequence 0. kNotFound if retention
// has removed it.
Result<Epoch> read_epoch(txn::Account& account, Sequence sequence);

}  // namespace tenantdb::cluster
