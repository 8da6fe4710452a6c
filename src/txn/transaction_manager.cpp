#include "txn/transaction_manager.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint8_t kExportFormatVersion = 2;

class LocalTransactionManager final : public TransactionManager,
                                      public std::enable_shared_from_this<LocalTransactionManager> {
 public:
  explicit LocalTransactionManager(const Dependencies& dependencies)
      : shared_(dependencies),
        runtime_(dependencies.runtime),
        keep_alive_(dependencies.keep_alive),
        last_id_(runtime_.generate_random()),
        tasks_(runtime_) {}

  ~LocalTransactionManager() override { close(); }

  std::unique_ptr<Transaction> begin(const TransactionOptions& options) override {
    const TransactionId id{last_id_.fetch_add(1, std::memory_order_relaxed) + 1};
    return hand_to_session(std::make_unique<LocalTransaction>(shared_, id, options));
  }

  Result<std::unique_ptr<Transaction>> resume(TransactionId id) override {
    const std::lock_guard guard(parked_mutex_);
    if (shared_.gate.is_closed()) {
      return make_not_owner_error();
    }
    auto node = parked_.extract(id);
    if (node.empty()) {
      return make_error(ErrorCode::kAborted,
                        "transaction was lost when the account changed servers: id={:016x}",
                        to_number(id));
    }
    TDB_PROBE("txn.resumed");
    erase_resume_deadline(id);
    return hand_to_session(std::move(node.mapped()));
  }

  Sequence get_catalog_version() const override {
    return shared_.catalog_versions.get_version(shared_.engine.get_published_sequence());
  }

  Attachment& get_attachment(absl::FunctionRef<std::unique_ptr<Attachment>()> create) override {
    std::call_once(attachment_flag_, [&] { attachment_ = create(); });
    return *attachment_;
  }

  Result<void> check_ownership() override { return shared_.pipeline.check_ownership(); }

  Result<void> fence(TimePoint deadline) override { return shared_.gate.fence(deadline); }
  void unfence() override { shared_.gate.unfence(); }

  Result<std::string> export_transactions(bool force) override {
    if (!shared_.gate.is_fenced()) {
      return make_not_owner_error();
    }
    std::string output;
    append_fixed(output, kExportFormatVersion);
    append_fixed(output, get_catalog_version());
    shared_.counters.export_values(output);
    const std::size_t limit_bytes = shared_.write_sets.limits.max_export_bytes;
    const TimePoint now = runtime_.now();
    const std::lock_guard guard(shared_.carried_lock);
    for (const auto& [id, transaction] : shared_.carried) {
      const std::size_t previous_size = output.size();
      // A transaction without a session keeps its deadline, or moves would extend it without end.
      const auto deadline = resume_deadlines_.find(id);
      const Duration resume_timeout = deadline == resume_deadlines_.end()
                                          ? shared_.write_sets.limits.resume_timeout
                                          : std::max(deadline->second - now, Duration::zero());
      append_varint(output, resume_timeout.count());
      if (transaction->export_state(output) && output.size() <= limit_bytes) {
        continue;
      }
      TDB_PROBE("txn.too_large_to_export");
      if (!force) {
        return make_error(ErrorCode::kResourceExhausted,
                          "an open transaction is too large to carry: id={:016x}", to_number(id));
      }
      output.resize(previous_size);
    }
    return output;
  }

  Result<void> import_transactions(std::string_view exported) override {
    ByteReader input(exported);
    if (const auto version = input.read_fixed<std::uint8_t>(); version != kExportFormatVersion) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported format of carried transactions: version={}", version);
    }
    const auto catalog_version = input.read_fixed<Sequence>();
    shared_.counters.import_values(input);
    ParkedMap imported;
    DeadlineMap deadlines;
    const TimePoint now = runtime_.now();
    while (!input.empty()) {
      const Duration resume_timeout(input.read_varint());
      std::unique_ptr<LocalTransaction> transaction =
          LocalTransaction::import_state(shared_, input);
      deadlines.emplace(transaction->get_id(), now + resume_timeout);
      imported.emplace(transaction->get_id(), std::move(transaction));
    }
    if (!input.ok()) {
      return make_error(ErrorCode::kCorruption, "carried transactions are malformed: size={}",
                        exported.size());
    }
    shared_.catalog_versions.reset(catalog_version);
    park_transactions(std::move(imported), std::move(deadlines));
    return {};
  }

  void close() override {
    shared_.gate.close();
    shared_.locks.close();
    closed_.set();
    tasks_.join();
  }

  bool has_open_transactions() override { return get_open_count() > 0; }

  TransactionStatistics get_statistics() const override {
    return {get_open_count(), shared_.locks.get_wait_count(), shared_.locks.get_deadlock_count()};
  }

 private:
  using ParkedMap = absl::btree_map<TransactionId, std::unique_ptr<LocalTransaction>>;
  using DeadlineMap = absl::btree_map<TransactionId, TimePoint>;

  std::uint64_t get_open_count() const { return shared_.open_count; }

  std::unique_ptr<Transaction> hand_to_session(std::unique_ptr<LocalTransaction> transaction) {
    transaction->set_references(shared_from_this(), keep_alive_.lock());
    return transaction;
  }

  void park_transactions(ParkedMap transactions, DeadlineMap deadlines) {
    if (transactions.empty()) {
      return;
    }
    std::map<TimePoint, std::vector<TransactionId>> ids_by_deadline;
    for (const auto& [id, deadline] : deadlines) {
      ids_by_deadline[deadline].push_back(id);
    }
    const std::lock_guard guard(parked_mutex_);
    parked_ = std::move(transactions);
    {
      const std::lock_guard carried_guard(shared_.carried_lock);
      resume_deadlines_ = std::move(deadlines);
    }
    tasks_.spawn("resume_timeout", [this, ids_by_deadline = std::move(ids_by_deadline)] {
      for (const auto& [deadline, ids] : ids_by_deadline) {
        closed_.wait_until(deadline);
        roll_back_parked(ids);
      }
    });
  }

  void roll_back_parked(const std::vector<TransactionId>& ids) {
    const std::lock_guard guard(parked_mutex_);
    std::size_t count = 0;
    for (const TransactionId id : ids) {
      count += parked_.erase(id);
      erase_resume_deadline(id);
    }
    if (count > 0 && !closed_.is_set()) {
      TDB_PROBE("txn.resume_timed_out");
      log_info("rolling back transactions that no session resumed: count={}", count);
    }
  }

  void erase_resume_deadline(TransactionId id) {
    const std::lock_guard guard(shared_.carried_lock);
    resume_deadlines_.erase(id);
  }

  SharedState shared_;
  Runtime& runtime_;
  const std::weak_ptr<void> keep_alive_;
  std::once_flag attachment_flag_;
  std::unique_ptr<Attachment> attachment_;
  // Starts at a random value, so that periods of ownership almost surely use disjoint ranges.
  alignas(64) std::atomic<std::uint64_t> last_id_;

  Mutex parked_mutex_;
  ParkedMap parked_;  // Imported and not yet resumed.
  // Of `parked_`. Guarded by SharedState::carried_lock, which an export holds.
  DeadlineMap resume_deadlines_;
  Event closed_;
  TaskGroup tasks_;
};

}  // namespace

std::shared_ptr<TransactionManager> TransactionManager::create(Dependencies dependencies) {
  return std::make_shared<LocalTransactionManager>(dependencies);
}

}  // namespace tenantdb::txn
