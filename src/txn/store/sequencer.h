#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "base/sync.h"
#include "txn/commit_pipeline.h"
#include "txn/store/account_log.h"
#include "txn/store/account_storage.h"
#include "txn/store/combiner.h"
#include "txn/store/commit_applier.h"
#include "txn/store/commit_builder.h"
#include "txn/store/fragment_writer.h"
#include "txn/store/owner_policy.h"
#include "txn/transaction_manager.h"

namespace tenantdb::txn {

// The first phase of commit, for one term and while the account stays open: collects the
// participants' votes, then gives each commit its sequence, positions and checksums. Thread-safe.
class Sequencer final : public CommitPipeline, private FragmentWriter::Log {
 public:
  struct Dependencies {
    StoreContext& context;
    AccountLog& log;
    CommitApplier& applier;
    StorageManager& storage_manager;
    OwnerPolicy& policy;
    Mutex& order_mutex;  // Held by whoever changes the end of `log`.
    std::shared_ptr<AccountStorage> storage;
  };

  // Until begin_term(), its transaction manager can only import transactions ahead.
  static std::shared_ptr<Sequencer> create(Dependencies dependencies);
  explicit Sequencer(Dependencies dependencies);

  // Abandons the transactions that earlier owners were staging. Requires: all of the log is
  // applied.
  Result<void> begin_term(std::shared_ptr<const Term> term);

  TransactionManager& get_transactions() { return *transactions_; }

  Result<void> wait_until_connected() override;
  Result<void> confirm_ownership() override;
  bool confirm_term() override;
  OwnershipConfirmer* get_confirmer() override { return confirmer_.get(); }
  Result<void> check_replication(Sequence sequence) const override;
  Result<void> admit_commit(std::uint64_t byte_count,
                            std::uint64_t max_commits_per_second) override;
  Result<std::unique_ptr<StagedChanges>> stage_changes(const CommitRequest& request,
                                                       Gate& gate) override;
  std::unique_ptr<ReplicationWindow::Reservation> reserve_replication(
      std::uint64_t byte_count) override {
    return replication_window_ ? replication_window_->reserve_bytes(byte_count) : nullptr;
  }
  Result<Sequence> sequence_commit(const CommitRequest& request) override;
  Result<void> wait_until_applied(Sequence sequence) override;
  void throttle_writer(std::uint64_t byte_count, TimePoint start_time,
                       absl::FunctionRef<bool()> blocks_others) override;
  void wait_for_deferred_delay() override { policy_.wait_for_deferred_delay(*term_); }
  SpaceStatistics get_space_statistics(Space space) override;
  std::uint64_t get_stored_counter(Space space) override;
  Result<void> visit_history(Sequence after, Sequence through, ChangeVisitor visit_change,
                             absl::FunctionRef<void(std::string_view)> visit_drop) override;
  Result<void> visit_receipts(Sequence after, Sequence through, ReceiptVisitor visitor) override;
  void report_read_error(const Error& error) override;

 private:
  // Fails with kResourceExhausted while a commit needs a second disk, and none is available.
  Result<void> check_redundancy() const;
  struct QueuedCommit;

  // Fails with kNotOwner if the term has ended or `is_confirmed` is false.
  Result<void> check_term(bool is_confirmed) const;
  // Pins the records while it visits them.
  Result<void> visit_records(Sequence after, Sequence through,
                             absl::FunctionRef<Result<void>(const changelog::Record&)> visitor);
  bool requires_staging(std::uint64_t byte_count) const;
  Result<Sequence> append_fragment(std::string fragment, bool is_first);
  Result<Sequence> sequence_in_memory(const CommitRequest& request, const CommitSummary& summary);
  Result<Sequence> sequence_staged(const CommitRequest& request, FragmentWriter& staged);

  Result<void> admit_fragment(std::size_t byte_count) override;
  Result<Sequence> sequence_fragment(std::string fragment, bool is_first) override;
  Result<void> wait_for_fragment(Sequence sequence) override;
  Sequence get_applied_sequence() const override { return log_.get_applied_head().sequence; }

  // These require `order_mutex_`.
  // After an error, none of `commits` is sequenced.
  Result<void> sequence_run(std::span<QueuedCommit* const> commits);
  Result<void> begin_commits(bool needs_applied_state);
  void seal_parts(const CommitRequest& request, const UnsealedParts& parts,
                  std::span<char> records);
  void seal_part(const CommitRequest& request, const UnsealedPart& part, std::span<char> record);
  // Completes `header` as the log's next record.
  void seal_next_record(changelog::RecordHeader header, std::span<char> record,
                        std::uint64_t body_hash);
  Result<void> append_parts(std::string records);
  Result<void> append_paced(std::string_view records, LogEnd end);
  void abort_commits();

  StoreContext& context_;
  AccountLog& log_;
  CommitApplier& applier_;
  StorageManager& storage_manager_;
  OwnerPolicy& policy_;
  Mutex& order_mutex_;
  const std::shared_ptr<AccountStorage> storage_;
  std::shared_ptr<const Term> term_;
  std::shared_ptr<OwnershipConfirmer> confirmer_;          // Of `term_`. May be nullptr.
  std::shared_ptr<ReplicationWindow> replication_window_;  // Likewise.
  Combiner<QueuedCommit> combiner_;
  Mutex staged_commit_mutex_;  // Held from a staged transaction's last flush until it is applied.

  // Guarded by `order_mutex_`. As of the last sealed record; other databases are as applied.
  LogEnd end_;
  Epoch epoch_{};
  Sequence last_fragment_{};
  LogPosition stub_position_{};
  absl::flat_hash_map<DatabaseId, AccountStorage::DatabaseHead> database_heads_;

  std::shared_ptr<TransactionManager> transactions_;
};

}  // namespace tenantdb::txn
