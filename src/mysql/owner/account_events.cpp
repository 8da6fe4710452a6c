#include "mysql/owner/account_events.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "cluster/directory/copy_label.h"
#include "cluster/router.h"
#include "sql/catalog/definitions.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

constexpr std::chrono::microseconds kRetryDelay = 5s;
// After an error that a change of the role or a suspension normally explains.
constexpr std::chrono::microseconds kShortRetryDelay = 100ms;
// For the routes to follow a change of the role.
constexpr Duration kRoleTimeout = 500ms;
constexpr std::chrono::microseconds kMaxWait = 10s;
// Each commit of a run changes the schedule, and each change is followed by a listing.
constexpr Duration kMinListingInterval = 20ms;
// Further events of the account wait until one of these has ended.
constexpr std::size_t kMaxRunCount = 16;

bool is_expected_error(const Error& error) {
  return error.code == ErrorCode::kNotOwner || error.code == ErrorCode::kOutcomeUnknown ||
         error.code == ErrorCode::kCancelled;
}

std::chrono::microseconds get_retry_delay(const Error& error) {
  return is_expected_error(error) ? kShortRetryDelay : kRetryDelay;
}

}  // namespace

TimePoint compute_wake_time(Runtime& runtime, WallTime due_time) {
  return runtime.now() + std::min(due_time - runtime.get_wall_time(), kMaxWait);
}

std::optional<WallTime> AccountEvents::run_due_events() {
  const Result<std::optional<WallTime>> due_time = run_until_idle();
  for (const auto& [key, run] : runs_) {
    run.session->interrupt_run();
  }
  tasks_.join();
  if (due_time) {
    return *due_time;
  }
  report_error(due_time.error());
  return context_.runtime.get_wall_time() + get_retry_delay(due_time.error());
}

Result<std::optional<WallTime>> AccountEvents::run_until_idle() {
  // A copy can be the owner and admit no session, as that of a dropped account does.
  if (!context_.router.get_local_account(account_.get_key().account,
                                         context_.runtime.now() + kRoleTimeout)) {
    return std::optional(context_.runtime.get_wall_time() + kRetryDelay);
  }
  dependencies_.open_permits.acquire();
  auto transactions = dependencies_.is_stopping
                          ? Error{ErrorCode::kCancelled, "the server is stopping"}
                          : account_.get_transactions();
  dependencies_.open_permits.release();
  TDB_ASSIGN(transactions_, std::move(transactions));
  transactions_->get_replay_barrier().wait_for_replays();
  while (!dependencies_.is_stopping) {
    collect_ended_runs();
    if (runs_.empty() && retry_time_ > context_.runtime.get_wall_time()) {
      return std::optional(retry_time_);
    }
    Result<std::optional<WallTime>> due_time = start_due_runs();
    if (runs_.empty() || due_time.has_error(ErrorCode::kNotOwner)) {
      return due_time;
    }
    if (!due_time) {
      report_error(due_time.error());
      due_time = std::optional(context_.runtime.get_wall_time() + kRetryDelay);
    }
    context_.runtime.sleep_for(kMinListingInterval);
    dependencies_.signal.wait_until(*due_time ? compute_wake_time(context_.runtime, **due_time)
                                              : kNoDeadline);
    dependencies_.signal.reset();
  }
  return std::optional<WallTime>();
}

Result<std::optional<WallTime>> AccountEvents::start_due_runs() {
  TDB_ASSIGN(std::vector<sql::PendingEvent> events, sql::list_pending_events(*transactions_));
  TDB_ASSIGN(const std::uint64_t commit_rate, sql::get_commit_rate(*transactions_));
  const WallTime now = context_.runtime.get_wall_time();
  for (sql::PendingEvent& event : events) {
    EventKey key(event.database.id, sql::make_name_key(event.name));
    if (runs_.contains(key)) {
      continue;
    }
    if (const WallTime due_time = std::max(event.due_time, retry_time_); due_time > now) {
      return std::optional(due_time);
    }
    if (runs_.size() == kMaxRunCount) {
      break;
    }
    // Clients' commits queue behind the starts, so at most one second's worth may wait.
    const auto is_starting = [](const auto& entry) { return entry.second.session->is_starting(); };
    if (std::cmp_greater_equal(std::ranges::count_if(runs_, is_starting), commit_rate)) {
      return std::optional(now + kShortRetryDelay);
    }
    start_run(std::move(key), std::move(event));
  }
  return std::optional<WallTime>();
}

void AccountEvents::start_run(EventKey key, sql::PendingEvent event) {
  Run& run = runs_[std::move(key)];
  run.session = std::make_unique<EventSession>(context_, account_.get_key().account,
                                               cluster::get_account_name(account_), transactions_,
                                               std::move(event));
  tasks_.spawn("event", [this, &run] {
    run.result = run.session->run_event();
    run.has_ended = true;
    dependencies_.signal.set();
  });
}

void AccountEvents::collect_ended_runs() {
  std::erase_if(runs_, [this](const auto& entry) {
    const Run& run = entry.second;
    if (!run.has_ended) {
      return false;
    }
    if (!run.result) {
      report_error(run.result.error());
      retry_time_ = context_.runtime.get_wall_time() + get_retry_delay(run.result.error());
    }
    return true;
  });
}

void AccountEvents::report_error(const Error& error) const {
  if (!is_expected_error(error)) {
    log_warning("cannot run events: account={}: {}", cluster::get_account_name(account_),
                error.message);
  }
}

}  // namespace tenantdb::mysql
