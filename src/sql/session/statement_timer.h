#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/runtime.h"
#include "sql/recovery_machine.h"
#include "sql/session/session_state.h"
#include "sql/session/transaction_control.h"
#include "txn/cutover_guard.h"

namespace tenantdb::sql {

// Decides when the running statement must stop: its deadlines, its lock timeouts and KILL.
class StatementTimer {
 public:
  StatementTimer(Runtime& runtime, TransactionControl& transactions,
                 const SystemVariables& variables)
      : runtime_(runtime), transactions_(transactions), variables_(variables) {}

  void start_statement();
  // Follows start_statement() if another server has begun the statement.
  void restart_statement(const InterruptedStatement& statement);
  // Returns what restart_statement() needs.
  InterruptedStatement describe_interruption() const;
  void end_statement();

  // Between these two, all statements share the time limits, and a cancellation ends them all.
  void begin_call(CallDuration elapsed);
  void end_call() { call_.reset(); }
  bool is_in_call() const { return call_.has_value(); }
  CallDuration get_call_duration() const;

  // Computes the deadline and the lock timeouts from the session's variables.
  void apply_limits(Duration account_time_limit);
  // The account's time limit ends runaway statements, so it restarts when the client has received
  // more of a large result, and is lifted for work that the size of the tables bounds. The
  // session's own max_statement_time always applies.
  void restart_account_time_limit();
  void lift_account_time_limit();
  // Makes this statement's lock waits use a timeout other than innodb_lock_wait_timeout.
  void set_lock_timeout(std::uint64_t seconds) { set_lock_timeouts(seconds, seconds); }
  // A negative number of `seconds` means no limit other than the statement's.
  Duration compute_wait_timeout(double seconds) const;

  // These three are thread-safe.
  void cancel() { is_cancelled_.store(true, std::memory_order_relaxed); }
  void cancel_all_statements() {
    cancels_all_statements_ = true;
    is_cancelled_ = true;
  }
  bool is_waiting() const { return lock_wait_.is_waiting || is_sleeping_; }

  bool is_cancelled() const { return is_cancelled_.load(std::memory_order_relaxed); }
  bool has_timed_out() const { return deadline_ != kNoDeadline && runtime_.now() >= deadline_; }
  bool is_interrupted() const { return is_cancelled() || has_timed_out(); }
  // Both let other fibers run, and throw error 1317 if is_interrupted().
  void check_interrupt() const;
  void sleep(double seconds);

 private:
  struct CallStart {
    TimePoint time;
    TimePoint account_limit_time;
  };

  void apply_account_time_limit();
  void set_lock_timeouts(std::uint64_t row_lock_seconds, std::uint64_t metadata_lock_seconds);
  Duration limit_to_deadline(Duration timeout) const;

  Runtime& runtime_;
  TransactionControl& transactions_;
  const SystemVariables& variables_;
  std::atomic<bool> cancels_all_statements_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_sleeping_ = false;
  // Both lie before this server's attempt if a move has restarted the statement.
  TimePoint first_start_time_;
  TimePoint account_limit_start_time_;
  Duration lost_time_{};  // Of the work that moves have discarded. No time limit counts it.
  Duration account_time_limit_{};
  bool is_account_limit_lifted_ = false;
  std::optional<CallStart> call_;
  txn::LockWaitState lock_wait_;
  std::optional<txn::CutoverGuard::Deferral> cutover_deferral_;
  TimePoint deadline_ = kNoDeadline;
  TimePoint session_deadline_ = kNoDeadline;
};

}  // namespace tenantdb::sql
