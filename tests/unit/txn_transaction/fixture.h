#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/system_runtime.h"
#include "base/task_group.h"
#include "engine/engine.h"
#include "support/temporary_directory.h"
#include "txn/commit_pipeline.h"
#include "txn/transaction_manager.h"

namespace tenantdb::txn {

using Contents = std::map<std::string, std::string>;
using Value = std::optional<std::string>;

inline constexpr Space kTable{DatabaseId{1}, SpaceId{20}};
inline constexpr ReadOptions kForUpdate{LockMode::kExclusive};
inline constexpr ReadOptions kForShare{LockMode::kShared};
inline constexpr ReadOptions kForUpdateNoWait{LockMode::kExclusive, LockWait::kNoWait};

// Commits straight to an engine, and checks every before image against it.
class EnginePipeline final : public CommitPipeline {
 public:
  explicit EnginePipeline(engine::Engine& engine) : engine_(engine) {}

  Result<void> wait_until_connected() override { return {}; }
  Result<void> confirm_ownership() override { return {}; }
  Result<void> admit_commit(std::uint64_t, std::uint64_t) override { return {}; }
  void throttle_writer(std::uint64_t, TimePoint, absl::FunctionRef<bool()>) override {}
  void wait_for_deferred_delay() override {}
  Result<std::unique_ptr<StagedChanges>> stage_changes(const CommitRequest&, Gate&) override {
    return nullptr;
  }
  Result<Sequence> sequence_commit(const CommitRequest& request) override;
  Result<void> wait_until_applied(Sequence sequence) override;
  SpaceStatistics get_space_statistics(Space) override { return {}; }
  std::uint64_t get_stored_counter(Space space) override;
  Result<void> visit_history(Sequence after, Sequence through, ChangeVisitor visit_change,
                             absl::FunctionRef<void(std::string_view)> visit_drop) override;
  Result<void> visit_receipts(Sequence after, Sequence through, ReceiptVisitor visitor) override;
  void report_read_error(const Error& error) override { ADD_FAILURE() << error.message; }

  // While it is reset, sequenced commits stay unpublished.
  Event is_durable;
  // While it is reset, visit_history() waits, and so does a visit of the first receipt.
  Event has_history;
  std::atomic<std::size_t> visited_change_count = 0;

 private:
  struct Change {
    Sequence sequence;
    std::string key;
    Value before;
    Value after;
  };

  engine::Engine& engine_;
  Mutex mutex_;
  std::vector<Change> history_;
  std::map<Sequence, std::string> receipts_;
  std::map<Space, std::uint64_t> counters_;
};

class TransactionTest : public testing::Test {
 protected:
  TransactionTest();

  std::shared_ptr<TransactionManager> create_manager();
  // Fences the manager, and replaces it with one that has imported its transactions.
  void move_account(bool force = false);
  // Exports ahead of the next move_account().
  AdvanceExport send_ahead();
  // Exports ahead until an export is complete.
  void send_all_ahead();
  std::unique_ptr<Transaction> begin(const TransactionOptions& options = {});
  std::unique_ptr<Transaction> resume(std::unique_ptr<Transaction> transaction);
  void commit_rows(const Contents& rows);
  void wait_until_lock_wait_count(std::uint64_t count);

  static Value read(Transaction& transaction, std::string_view key, ReadOptions options = {});
  static Result<void> lock_row(Transaction& transaction, std::string_view key, ReadOptions options);
  static Result<void> write(Transaction& transaction, std::string_view key, const Value& value);
  static Contents scan(Transaction& transaction, KeyRange range = {}, ReadOptions options = {},
                       Direction direction = Direction::kForward);

  TemporaryDirectory directory_;
  SystemRuntime runtime_{2};
  engine::Environment environment_{runtime_, get_posix_file_system()};
  std::unique_ptr<engine::Engine> engine_;
  std::unique_ptr<EnginePipeline> pipeline_;
  TaskGroup background_tasks_{runtime_};
  std::shared_ptr<TransactionManager> destination_;  // After send_ahead().
  TransactionLimits limits_{
      .write_set_memory_bytes = 64 << 10, .lock_escalation_count = 100, .lock_escalation_bytes = 0};
  std::shared_ptr<TransactionManager> manager_;
};

}  // namespace tenantdb::txn
