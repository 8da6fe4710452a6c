#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "txn/transaction/parked_transactions.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {

namespace transfer {
class Export;
}

// Builds copies of a source's open transactions from the exports of its TransactionExporter. One
// task at a time may use it.
class TransactionImporter {
 public:
  TransactionImporter(SharedState& shared, ParkedTransactions& parked)
      : shared_(shared), parked_(parked) {}

  Result<void> import_ahead(std::string_view exported);
  Result<void> import_transactions(std::string_view exported, Duration age);

 private:
  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t end_offset = 0;
    std::string incomplete_update;
    absl::btree_map<TransactionId, std::unique_ptr<LocalTransaction>> transactions;
    std::vector<std::weak_ptr<SnapshotUndo>> reconstructions;
    std::optional<TimePoint> reconstruction_deadline;
    std::optional<LockHistory> lock_history;
  };

  // Starts those that are due. Returns whether a fence should wait for an earlier one.
  bool advance_reconstructions();
  // An error drops all transactions.
  Result<void> receive_piece(const transfer::Export& input);
  Result<void> apply_piece(const transfer::Export& input);
  Result<void> apply_update(const transfer::Update& update);
  LockHistory& get_lock_history();
  // The source's, followed by the losses of the transactions that have not arrived.
  LockHistory complete_lock_history(const transfer::Export& input, bool is_stream_intact);

  SharedState& shared_;
  ParkedTransactions& parked_;
  Stream stream_;
};

}  // namespace tenantdb::txn
