#pragma once

#include <cstddef>
#include <cstdint>

#include "txn/transaction/transfer.pb.h"
#include "txn/transaction/write_set_delta.h"

namespace tenantdb::txn {

// For LocalTransaction::capture_delta(). A lock counts as the bytes of writes that take as long to
// import.
struct CaptureOptions {
  bool is_fenced = false;
  bool is_first = false;  // The importer has nothing of the transaction.
  std::uint64_t max_lock_bytes = 0;
};

// The changes of one transaction between two captures.
struct TransactionDelta {
  std::uint64_t get_byte_count() const { return lock_bytes + writes.get_byte_count(); }

  transfer::Update update;  // All but the writes.
  WriteSetDelta writes;
  std::uint64_t lock_bytes = 0;
  bool has_all_locks = false;
};

}  // namespace tenantdb::txn
