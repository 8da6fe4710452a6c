#include "txn/transaction_manager.h"

#include <atomic>
#include <mutex>
#include <utility>

#include "base/probe.h"
#include "txn/cutover_guard.h"
#include "txn/replay_barrier.h"
#include "txn/transaction/local_transaction.h"
#include "txn/transaction/parked_transactions.h"
#include "txn/transaction/snapshot_budget.h"
#include "txn/transaction/transaction_exporter.h"
#include "txn/transaction/transaction_importer.h"

namespace tenantdb::txn {
namespace {

class LocalTransactionManager final : public TransactionManager,
                                      public std::enable_shared_from_this<LocalTransactionManager> {
 public:
  explicit LocalTransactionManager(const Dependencies& dependencies)
      : shared_(dependencies),
        runtime_(dependencies.runtime),
        keep_alive_(dependencies.keep_alive),
        replay_barrier_(runtime_),
        parked_(runtime_),
        importer_(shared_, parked_) {
    shared_.spawn_background_task = [this, &tasks = dependencies.tasks](TaskFunction function) {
      tasks.spawn(
          "transaction work",
          [account = keep_alive_.lock(), manager = shared_from_this(),
           function = std::move(function)]() mutable {
            // What the function holds needs the manager, which needs the account.
            std::exchange(function, nullptr)();
            manager.reset();
          },
          Placement::kBulkLoop);
    };
  }

  ~LocalTransactionManager() override { close(); }

  std::unique_ptr<Transaction> begin(const TransactionOptions& options) override {
    return hand_to_session(
        std::make_unique<LocalTransaction>(shared_, shared_.allocate_transaction_id(), options));
  }

  Result<std::unique_ptr<Transaction>> resume(SessionId session_id, TransactionId id) override {
    std::unique_ptr<LocalTransaction> transaction = parked_.take_transaction(session_id, id);
    if (shared_.gate.is_closed()) {
      return make_not_owner_error();
    }
    if (transaction == nullptr) {
      return make_error(ErrorCode::kAborted,
                        "transaction was lost when the account changed servers: id={:016x}",
                        to_number(id));
    }
    TDB_PROBE("txn.resumed");
    transaction->adopt_imported_memory();
    return hand_to_session(std::move(transaction));
  }

  void park_transaction(std::unique_ptr<Transaction> transaction) override {
    const std::shared_ptr<void> account = keep_alive_.lock();
    std::vector<ParkedTransactions::Entry> entries(1);
    entries.front() = {
        std::unique_ptr<LocalTransaction>(static_cast<LocalTransaction*>(transaction.release())),
        runtime_.now() + shared_.write_sets.limits.resume_timeout};
    if (LocalTransaction& local = *entries.front().transaction; local.is_resumable()) {
      local.detach_from_session();
      parked_.add_transactions(std::move(entries));
    }
  }

  void extend_resume_timeout(std::span<const SessionId> session_ids) override {
    shared_.locks.extend_reservations(session_ids);
    parked_.extend_deadlines(session_ids,
                             runtime_.now() + shared_.write_sets.limits.resume_timeout);
  }

  void roll_back_unresumed(SessionId session_id) override { parked_.roll_back_session(session_id); }

  void cancel_lock_reservations(SessionId session_id) override {
    shared_.locks.cancel_reservations(session_id);
  }

  Result<void> wait_for_interrupted_replacements(SessionId session_id,
                                                 const StatementOptions& statement) override {
    return shared_.locks.wait_for_interrupted_replacements(session_id, statement);
  }

  void clear_replacement_expiry(SessionId session_id) override {
    if (shared_.locks.clear_replacement_expiry(session_id)) {
      shared_.replacement_record.schedule_update();
    }
  }

  Sequence get_visible_sequence() const override {
    if (shared_.gate.is_closed()) {
      return {};
    }
    const Sequence sequence = shared_.engine.get_published_sequence();
    return shared_.gate.is_closed() ? Sequence{} : sequence;
  }

  Result<SessionHistory> find_session_history(SessionId session_id, TransactionId id,
                                              Sequence after) override {
    const Sequence through = shared_.engine.get_latest().get_sequence();
    if (after > through) {
      return make_error(ErrorCode::kNotFound,
                        "the account lacks a commit that the session has seen: sequence={} "
                        "last_sequence={}",
                        to_number(after), to_number(through));
    }
    return shared_.receipts.find_session_history(session_id, id, after, through);
  }

  Result<bool> validate_replay(const ReplayedTransaction& replay,
                               const Transaction* transaction) override {
    return transaction != nullptr
               ? static_cast<const LocalTransaction*>(transaction)->validate_replay(replay)
               : shared_.replay_validator.validate_replay(replay, nullptr,
                                                          /*has_unlocked_inserts=*/false);
  }

  ReplayBarrier& get_replay_barrier() override { return replay_barrier_; }
  CutoverGuard& get_cutover_guard() override { return cutover_guard_; }

  Sequence get_catalog_version() const override {
    return shared_.catalog_versions.get_version(shared_.engine.get_published_sequence());
  }

  void reset_catalog_version() override { shared_.reset_sequences(); }

  Attachment& get_attachment(absl::FunctionRef<std::unique_ptr<Attachment>()> create) override {
    std::call_once(attachment_flag_, [&] { attachment_ = create(); });
    return *attachment_;
  }

  Result<void> confirm_serving() override {
    TDB_TRY(cutover_guard_.get_outer_gate().pass());
    return confirm_ownership();
  }

  Result<void> confirm_ownership() override { return shared_.pipeline.confirm_ownership(); }
  bool confirm_term() override { return shared_.pipeline.confirm_term(); }
  OwnershipConfirmer* get_confirmer() override { return shared_.pipeline.get_confirmer(); }

  AdvanceExport export_ahead(bool is_first) override {
    if (is_first) {
      end_export();
    }
    return get_exporter().export_ahead();
  }
  void end_export() override { exporter_.reset(); }
  Result<void> import_ahead(std::string_view exported) override {
    return importer_.import_ahead(exported);
  }

  Result<void> fence(TimePoint deadline) override {
    TDB_TRY(cutover_guard_.get_outer_gate().fence(deadline));
    Result<void> result = shared_.gate.fence(deadline);
    if (!result) {
      unfence();
    }
    return result;
  }

  void unfence() override {
    shared_.gate.unfence();
    cutover_guard_.get_outer_gate().unfence();
  }

  Result<std::string> export_transactions(bool force) override {
    if (!shared_.gate.is_fenced()) {
      return make_not_owner_error();
    }
    TDB_TRY(shared_.replacement_record.ensure_loaded());
    // The destination also gets the commits that are not visible here yet.
    return get_exporter().export_transactions(
        shared_.catalog_versions.get_version(shared_.engine.get_staged_sequence()), force);
  }

  Result<void> import_transactions(std::string_view exported, Duration age) override {
    TDB_TRY(importer_.import_transactions(exported, age));
    replay_barrier_.note_hand_over();
    return {};
  }

  void close() override {
    shared_.gate.close();
    cutover_guard_.get_outer_gate().close();
    shared_.locks.close();
    parked_.close();
  }

  // After an error the reservations stay, which only leaves gaps.
  bool release_counter_reservations() override {
    const Gate::Entry entry = shared_.gate.try_enter();
    const Result<bool> has_committed = entry ? shared_.counters.release_reservations() : false;
    return has_committed && *has_committed;
  }

  bool has_open_transactions() override { return get_open_count() > 0; }

  Sequence find_oldest_sequence() override {
    Sequence oldest = shared_.engine.get_published_sequence();
    const std::lock_guard guard(shared_.registry_lock);
    for (const auto& [id, transaction] : shared_.registered_transactions) {
      oldest = std::min(oldest, transaction->get_oldest_sequence());
    }
    return oldest;
  }

  std::uint64_t limit_idle_snapshots(std::uint64_t max_bytes) override {
    return txn::limit_idle_snapshots(shared_, max_bytes);
  }

  TransactionStatistics get_statistics() const override {
    return {get_open_count(), shared_.locks.get_wait_count(), shared_.locks.get_deadlock_count()};
  }

 private:
  std::uint64_t get_open_count() const { return shared_.open_count; }

  TransactionExporter& get_exporter() {
    return exporter_ ? *exporter_ : exporter_.emplace(shared_, parked_);
  }

  std::unique_ptr<Transaction> hand_to_session(std::unique_ptr<LocalTransaction> transaction) {
    transaction->set_references(shared_from_this(), keep_alive_.lock());
    return transaction;
  }

  SharedState shared_;
  Runtime& runtime_;
  const std::weak_ptr<void> keep_alive_;
  std::once_flag attachment_flag_;
  std::unique_ptr<Attachment> attachment_;
  ReplayBarrier replay_barrier_;
  CutoverGuard cutover_guard_{runtime_};
  alignas(64) ParkedTransactions parked_;
  TransactionImporter importer_;
  std::optional<TransactionExporter> exporter_;
};

}  // namespace

std::shared_ptr<TransactionManager> TransactionManager::create(Dependencies dependencies) {
  return std::make_shared<LocalTransactionManager>(dependencies);
}

}  // namespace tenantdb::txn
