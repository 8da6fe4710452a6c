#include "txn/transaction_manager.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "txn/transaction/local_transaction.h"
#include "txn/transaction/parked_transactions.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint8_t kExportFormatVersion = 3;
// However late a new owner starts to serve, gateways get this long to reach it.
constexpr Duration kMinResumeTimeout = 400ms;

class LocalTransactionManager final : public TransactionManager,
                                      public std::enable_shared_from_this<LocalTransactionManager> {
 public:
  explicit LocalTransactionManager(const Dependencies& dependencies)
      : shared_(dependencies),
        runtime_(dependencies.runtime),
        keep_alive_(dependencies.keep_alive),
        last_id_(runtime_.generate_random()),
        parked_(runtime_) {}

  ~LocalTransactionManager() override { close(); }

  std::unique_ptr<Transaction> begin(const TransactionOptions& options) override {
    const TransactionId id{last_id_.fetch_add(1, std::memory_order_relaxed) + 1};
    return hand_to_session(std::make_unique<LocalTransaction>(shared_, id, options));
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
    return hand_to_session(std::move(transaction));
  }

  void extend_resume_timeout(std::span<const SessionId> session_ids) override {
    parked_.extend_deadlines(session_ids, runtime_.now() + get_limits().resume_timeout);
  }

  void roll_back_unresumed(SessionId session_id) override { parked_.roll_back_session(session_id); }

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
    Result<void> result;
    parked_.visit_deadlines([&](ParkedTransactions::DeadlineLookup find_deadline) {
      result = append_transactions(output, find_deadline, force);
    });
    TDB_TRY(result);
    return output;
  }

  Result<void> import_transactions(std::string_view exported, Duration age) override {
    ByteReader input(exported);
    if (const auto version = input.read_fixed<std::uint8_t>(); version != kExportFormatVersion) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported format of carried transactions: version={}", version);
    }
    const auto catalog_version = input.read_fixed<Sequence>();
    shared_.counters.import_values(input);
    const Duration max_age =
        std::max(get_limits().resume_timeout - kMinResumeTimeout, Duration::zero());
    const TimePoint start_time = runtime_.now() - std::min(age, max_age);
    std::vector<ParkedTransactions::Entry> imported;
    while (!input.empty()) {
      const Duration resume_timeout(input.read_varint());
      imported.push_back(
          {LocalTransaction::import_state(shared_, input), start_time + resume_timeout});
    }
    if (!input.ok()) {
      return make_error(ErrorCode::kCorruption, "carried transactions are malformed: size={}",
                        exported.size());
    }
    shared_.catalog_versions.reset(catalog_version);
    parked_.add_transactions(std::move(imported));
    return {};
  }

  void close() override {
    shared_.gate.close();
    shared_.locks.close();
    parked_.close();
  }

  bool has_open_transactions() override { return get_open_count() > 0; }

  TransactionStatistics get_statistics() const override {
    return {get_open_count(), shared_.locks.get_wait_count(), shared_.locks.get_deadlock_count()};
  }

 private:
  const TransactionLimits& get_limits() const { return shared_.write_sets.limits; }
  std::uint64_t get_open_count() const { return shared_.open_count; }

  std::unique_ptr<Transaction> hand_to_session(std::unique_ptr<LocalTransaction> transaction) {
    transaction->set_references(shared_from_this(), keep_alive_.lock());
    return transaction;
  }

  Result<void> append_transactions(std::string& output,
                                   ParkedTransactions::DeadlineLookup find_deadline, bool force) {
    const TimePoint now = runtime_.now();
    const std::lock_guard guard(shared_.carried_lock);
    for (const auto& [id, transaction] : shared_.carried) {
      const std::size_t previous_size = output.size();
      // A transaction without a session keeps its deadline, or moves would extend it without end.
      const std::optional<TimePoint> deadline = find_deadline(transaction->get_session_id());
      const Duration resume_timeout =
          deadline ? std::max(*deadline - now, Duration::zero()) : get_limits().resume_timeout;
      append_varint(output, resume_timeout.count());
      if (transaction->export_state(output) && output.size() <= get_limits().max_export_bytes) {
        continue;
      }
      TDB_PROBE("txn.too_large_to_export");
      if (!force) {
        return make_error(ErrorCode::kResourceExhausted,
                          "an open transaction is too large to carry: id={:016x}", to_number(id));
      }
      output.resize(previous_size);
    }
    return {};
  }

  SharedState shared_;
  Runtime& runtime_;
  const std::weak_ptr<void> keep_alive_;
  std::once_flag attachment_flag_;
  std::unique_ptr<Attachment> attachment_;
  // Starts at a random value, so that periods of ownership almost surely use disjoint ranges.
  alignas(64) std::atomic<std::uint64_t> last_id_;
  alignas(64) ParkedTransactions parked_;
};

}  // namespace

std::shared_ptr<TransactionManager> TransactionManager::create(Dependencies dependencies) {
  return std::make_shared<LocalTransactionManager>(dependencies);
}

}  // namespace tenantdb::txn
