#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "txn/transaction/parked_transactions.h"
#include "txn/transaction/shared_state.h"
#include "txn/transaction/transaction_delta.h"

namespace tenantdb::txn {

// Replicates an account's open transactions to one TransactionImporter; see
// TransactionManager::export_ahead(). One task at a time may use it.
//
// The exports are consecutive pieces of one stream of updates. A pass adds what has changed in each
// transaction since the previous pass, so passes get shorter, and the fence runs only the last one.
// An importer that has missed a piece loses the transactions, but never restores an outdated one.
class TransactionExporter {
 public:
  TransactionExporter(SharedState& shared, ParkedTransactions& parked);
  ~TransactionExporter() { shared_.export_throttle.end_limit(); }

  AdvanceExport export_ahead();
  // It consumes nothing of the stream, because the fence may be lifted and the result discarded.
  Result<std::string> export_transactions(Sequence catalog_version, bool force);

 private:
  struct Pass {
    TransactionId next_id{};
    TransactionId last_id{};
    std::uint64_t start_offset = 0;
    LockHistory lock_history;  // As of its start.
  };

  void begin_pass();
  // Returns whether a fence should follow instead of another pass.
  bool end_pass();
  // Returns false at the end of the pass.
  bool capture_next_delta();
  // Queues the transaction's changes, and returns null if it has queued nothing. Requires:
  // `registry_lock`.
  const TransactionDelta* capture_delta(LocalTransaction& transaction, CaptureOptions options);
  Result<void> capture_fenced(ParkedTransactions::DeadlineLookup find_deadline, bool force,
                              transfer::Export& output);
  // Moves a piece of the first delta to `unsent_bytes_`. Suspends.
  void serialize_piece();
  // Appends a piece of `history` to `unsent_bytes_`. Returns false if the importer has all of it.
  bool serialize_history_piece(const LockHistory& history);
  void remove_ended_transactions();
  void remove_transaction(TransactionId id);
  std::string serialize_export(transfer::Export& output, std::size_t byte_count) const;

  SharedState& shared_;
  ParkedTransactions& parked_;
  const TransactionLimits& limits_;
  const std::uint64_t stream_id_;
  std::uint64_t stream_offset_ = 0;  // Of `unsent_bytes_`.
  std::string unsent_bytes_;
  std::deque<TransactionDelta> deltas_;  // They follow `unsent_bytes_`.
  // What the importer has once it has received `deltas_`.
  absl::btree_map<TransactionId, WriteSetDelta::Position> positions_;
  absl::btree_set<TransactionId> unreadable_ids_;  // A read of their spill files has failed.
  std::uint64_t next_history_index_ = 0;
  std::optional<Pass> pass_;
  int pass_count_ = 0;  // Since the last complete export.
  std::uint64_t previous_pass_bytes_ = 0;
  std::uint64_t max_fenced_bytes_;
};

}  // namespace tenantdb::txn
