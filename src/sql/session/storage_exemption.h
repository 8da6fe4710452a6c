#pragma once

#include "sql/session/transaction_control.h"

namespace tenantdb::sql {

// With `is_exempt`, the commits in its scope ignore the account's storage limit. It is for
// statements that add neither rows nor objects, but may lengthen an existing catalog entry.
class StorageExemption {
 public:
  explicit StorageExemption(TransactionControl& transactions, bool is_exempt = true)
      : transactions_(transactions), limits_(transactions.get_commit_limits()) {
    if (is_exempt) {
      txn::CommitLimits limits = limits_;
      limits.max_data_bytes = txn::CommitLimits::kUnlimited;
      transactions_.set_commit_limits(limits);
    }
  }
  StorageExemption(const StorageExemption&) = delete;
  ~StorageExemption() { transactions_.set_commit_limits(limits_); }

 private:
  TransactionControl& transactions_;
  const txn::CommitLimits limits_;
};

}  // namespace tenantdb::sql
