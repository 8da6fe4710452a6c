#include "sql/session/statement_timer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/error.h"
#include "sql/preemption.h"

namespace tenantdb::sql {
namespace {

constexpr Duration kInterruptCheckInterval = 20ms;
// A statement that has lost this much time to restarts defers further cutovers, for a multiple of
// that time.
constexpr Duration kMinDeferringAge = 20ms;
constexpr Duration kMinCutoverDeferral = 5s;
constexpr int kCutoverDeferralFactor = 4;
constexpr double kMaxWaitSeconds = 365.0 * 86'400;

// A negative number means no limit.
Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      seconds < 0 || seconds > kMaxWaitSeconds ? kMaxWaitSeconds : seconds));
}

TimePoint compute_deadline(TimePoint start_time, Duration limit) {
  return limit != Duration::zero() && limit != Duration::max() ? start_time + limit : kNoDeadline;
}

}  // namespace

void StatementTimer::start_statement() {
  if (!call_ && is_cancelled_.exchange(false) && cancels_all_statements_) [[unlikely]] {
    cancel();
  }
  deadline_ = kNoDeadline;
  first_start_time_ = account_limit_start_time_ = runtime_.now();
  lock_wait_.interrupted_duration = lost_time_ = {};
}

void StatementTimer::end_statement() {
  cutover_deferral_.reset();
  if (std::exchange(is_account_limit_lifted_, false) && call_) {
    call_->account_limit_time += runtime_.now() - account_limit_start_time_;
    apply_account_time_limit();
  }
}

void StatementTimer::begin_call(CallDuration elapsed) {
  const TimePoint now = runtime_.now();
  call_ = {now - elapsed.total, now - elapsed.account_limit_part};
}

CallDuration StatementTimer::get_call_duration() const {
  const TimePoint now = runtime_.now();
  return {now - call_->time, now - call_->account_limit_time};
}

void StatementTimer::restart_statement(const InterruptedStatement& statement) {
  first_start_time_ -= statement.elapsed;
  account_limit_start_time_ -=
      std::min(statement.account_limit_elapsed, statement.lock_wait_elapsed);
  lost_time_ = statement.elapsed - statement.lock_wait_elapsed;
  lock_wait_.interrupted_duration = statement.lock_wait_elapsed;
  if (statement.is_cancelled) {
    cancel();
  }
  if (lost_time_ >= kMinDeferringAge) {
    cutover_deferral_.emplace(
        transactions_.get_manager().get_cutover_guard(),
        runtime_.now() + std::max(kMinCutoverDeferral, kCutoverDeferralFactor * lost_time_),
        lock_wait_);
  }
}

InterruptedStatement StatementTimer::describe_interruption() const {
  const TimePoint now = runtime_.now();
  return {.elapsed = now - first_start_time_,
          .account_limit_elapsed = now - account_limit_start_time_,
          .lock_wait_elapsed = lock_wait_.interrupted_duration,
          .is_cancelled = is_cancelled_};
}

void StatementTimer::apply_limits(Duration account_time_limit) {
  account_time_limit_ = account_time_limit;
  session_deadline_ = compute_deadline(call_ ? call_->time : first_start_time_ + lost_time_,
                                       variables_.max_statement_time);
  apply_account_time_limit();
  set_lock_timeouts(variables_.row_lock_timeout_seconds, variables_.table_lock_timeout_seconds);
}

void StatementTimer::restart_account_time_limit() {
  account_limit_start_time_ = runtime_.now();
  if (call_) {
    call_->account_limit_time = account_limit_start_time_;
  }
  apply_account_time_limit();
}

void StatementTimer::apply_account_time_limit() {
  deadline_ = std::min(session_deadline_, compute_deadline(call_ ? call_->account_limit_time
                                                                 : account_limit_start_time_,
                                                           account_time_limit_));
}

void StatementTimer::lift_account_time_limit() {
  if (transactions_.is_nested()) {
    return;
  }
  is_account_limit_lifted_ = true;
  deadline_ = session_deadline_;
  set_lock_timeouts(variables_.row_lock_timeout_seconds, variables_.table_lock_timeout_seconds);
}

void StatementTimer::set_lock_timeouts(std::uint64_t row_lock_seconds,
                                       std::uint64_t metadata_lock_seconds) {
  transactions_.set_statement_options(
      {.lock_timeout = limit_to_deadline(std::chrono::seconds(row_lock_seconds)),
       .cancelled = &is_cancelled_,
       .lock_wait = &lock_wait_,
       .deadline = deadline_,
       .metadata_lock_timeout = limit_to_deadline(std::chrono::seconds(metadata_lock_seconds))});
}

Duration StatementTimer::limit_to_deadline(Duration timeout) const {
  return deadline_ == kNoDeadline
             ? timeout
             : std::clamp<Duration>(deadline_ - runtime_.now() + lock_wait_.interrupted_duration,
                                    Duration::zero(), timeout);
}

void StatementTimer::check_interrupt() const {
  pass_preemption_point();
  if (is_interrupted()) {
    throw_error(ErrorNumber::kQueryInterrupted, "Query execution was interrupted");
  }
}

void StatementTimer::sleep(double seconds) {
  const TimePoint end = runtime_.now() + to_duration(std::max(seconds, 0.0));
  is_sleeping_ = true;
  const absl::Cleanup end_sleep = [this] { is_sleeping_ = false; };
  for (TimePoint now = runtime_.now(); now < end; now = runtime_.now()) {
    runtime_.sleep_until(std::min(end, now + kInterruptCheckInterval));
    check_interrupt();
  }
}

Duration StatementTimer::compute_wait_timeout(double seconds) const {
  return limit_to_deadline(to_duration(seconds));
}

}  // namespace tenantdb::sql
