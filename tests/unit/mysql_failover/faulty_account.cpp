#include "unit/mysql_failover/faulty_account.h"

#include "sql/inspect.h"
#include "txn/transaction/gate.h"

namespace tenantdb::mysql {

// The linker's --wrap option sends the calls of Gate::enter() to enter_gate_after_step().
Result<txn::Gate::Entry> enter_gate(txn::Gate* gate) asm("__real__ZN8tenantdb3txn4Gate5enterEv");
Result<txn::Gate::Entry> enter_gate_after_step(txn::Gate* gate) asm(
    "__wrap__ZN8tenantdb3txn4Gate5enterEv");

Result<txn::Gate::Entry> enter_gate_after_step(txn::Gate* gate) {
  pass_step();
  return enter_gate(gate);
}

thread_local std::function<void()> step_callback;

void pass_step() {
  if (std::function<void()> callback = std::exchange(step_callback, nullptr)) {
    callback();
    step_callback = std::move(callback);
  }
}

class FaultyAccount::Owner final : public txn::CommitPipeline {
 public:
  explicit Owner(txn::EnginePipeline& pipeline) : pipeline_(pipeline) {}

  Result<void> wait_until_connected() override {
    pass_step();
    return is_replaced ? txn::make_not_owner_error() : Result<void>();
  }
  Result<void> confirm_ownership() override { return wait_until_connected(); }
  bool confirm_term() override { return wait_until_connected() || has_handed_over; }
  Result<void> admit_commit(std::uint64_t, std::uint64_t) override {
    return wait_until_connected();
  }
  void throttle_writer(std::uint64_t, TimePoint, absl::FunctionRef<bool()>) override {}
  void wait_for_deferred_delay() override {}
  Result<std::unique_ptr<txn::StagedChanges>> stage_changes(const txn::CommitRequest&,
                                                            txn::Gate&) override {
    return nullptr;
  }
  Result<Sequence> sequence_commit(const txn::CommitRequest& request) override {
    if (request.byte_count > kMaxCommitBytes) {
      return Error{ErrorCode::kResourceExhausted, "the commit exceeds kMaxCommitBytes"};
    }
    if (is_disk_full) {
      return Error{ErrorCode::kNoSpace, "is_disk_full is set"};
    }
    return pipeline_.sequence_commit(request);
  }
  Result<void> wait_until_applied(Sequence sequence) override {
    if (!wait_until_connected() && !has_handed_over) {
      return Error{ErrorCode::kOutcomeUnknown, "the owner was replaced"};
    }
    return pipeline_.wait_until_applied(sequence);
  }
  txn::SpaceStatistics get_space_statistics(txn::Space) override { return {}; }
  std::uint64_t get_stored_counter(txn::Space space) override {
    return pipeline_.get_stored_counter(space);
  }
  Result<void> visit_history(Sequence after, Sequence through, txn::ChangeVisitor visit_change,
                             absl::FunctionRef<void(std::string_view)> visit_drop) override {
    return pipeline_.visit_history(after, through, visit_change, visit_drop);
  }
  Result<void> visit_receipts(Sequence after, Sequence through,
                              txn::ReceiptVisitor visitor) override {
    return pipeline_.visit_receipts(after, through, visitor);
  }
  void report_read_error(const Error& error) override { pipeline_.report_read_error(error); }

  std::shared_ptr<txn::TransactionManager> manager;
  std::atomic<bool> has_handed_over = false;
  std::atomic<bool> is_replaced = false;
  std::atomic<bool> is_disk_full = false;

 private:
  txn::EnginePipeline& pipeline_;
};

FaultyAccount::FaultyAccount()
    : engine_(engine::Engine::open(environment_, directory_.get_path() + "/engine").value()) {
  pipeline_.is_durable.set();
  pipeline_.has_history.set();
  take_over();
  sql::initialize_account(*get_owner(), kLoginName, {}).value();
}

FaultyAccount::~FaultyAccount() {
  tasks_.join();
}

std::shared_ptr<txn::TransactionManager> FaultyAccount::get_owner() {
  const std::lock_guard guard(mutex_);
  return owners_.back().manager;
}

bool FaultyAccount::try_move() {
  if (!get_owner()->fence(runtime_.now())) {
    return false;
  }
  replace_owner(get_owner()->export_transactions(/*force=*/true).value());
  return true;
}

void FaultyAccount::take_over() {
  replace_owner(std::nullopt);
}

void FaultyAccount::set_disk_full(bool is_full) {
  const std::lock_guard guard(mutex_);
  owners_.back().is_disk_full = is_full;
}

void FaultyAccount::replace_owner(const std::optional<std::string>& exported) {
  const std::lock_guard guard(mutex_);
  if (!owners_.empty()) {
    owners_.back().has_handed_over = exported.has_value();
    owners_.back().is_replaced = true;
    owners_.back().manager->close();
  }
  pipeline_.wait_until_applied(engine_->get_staged_sequence()).value();
  Owner& owner = owners_.emplace_back(pipeline_);
  owner.manager = txn::TransactionManager::create({runtime_,
                                                   tasks_,
                                                   get_posix_file_system(),
                                                   directory_.get_path(),
                                                   *engine_,
                                                   owner,
                                                   {},
                                                   {.resume_timeout = 10min}});
  if (exported) {
    owner.manager->import_transactions(*exported, {}).value();
  }
}

}  // namespace tenantdb::mysql
