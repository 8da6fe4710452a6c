#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/resources/account_usage.h"
#include "base/resources/allocation_sampler.h"
#include "base/resources/pinned_memory.h"
#include "base/resources/preemption_tick.h"
#include "base/result.h"
#include "base/time.h"

namespace tenantdb {

class ResourceGovernor;
class SessionMeter;

inline constexpr std::string_view kOutOfMemoryPrefix = "Out of memory: ";

// What a task's work is charged to. Schedulers install it on the thread while the task runs.
struct MeterBinding {
  void swap_with_thread();

  SessionMeter* meter = nullptr;
  ChargeTarget charge_target = nullptr;
};

// What a running statement may use. It must outlive its use by a SessionMeter.
class StatementLimits {
 public:
  virtual std::uint64_t get_max_statement_bytes() const = 0;
  virtual std::uint64_t get_max_account_bytes() const = 0;
  // Whether the statement was killed or has timed out, which ends its waits.
  virtual bool is_interrupted() const = 0;

 protected:
  ~StatementLimits() = default;
};

// Measures the CPU time, memory and I/O of one session, and keeps its requests from delaying other
// accounts. Only the task that serves the session calls its methods, unless they say otherwise.
class SessionMeter {
 public:
  // Charges the calling task's work to `meter`, which may be null, during its lifetime.
  class Scope {
   public:
    explicit Scope(SessionMeter* meter) : binding_{meter, meter ? &meter->charge_ : nullptr} {
      binding_.swap_with_thread();
    }
    Scope(const Scope&) = delete;
    ~Scope() { binding_.swap_with_thread(); }

   private:
    MeterBinding binding_;
  };

  // One request. It may continue on a worker thread from any preemption point, and is back on
  // its event loop when the destructor returns. No reference to a thread-local variable may be
  // kept across either.
  class Request {
   public:
    explicit Request(SessionMeter& meter) : meter_(meter), scope_(&meter) { meter.begin_request(); }
    ~Request() { meter_.end_request(); }

   private:
    SessionMeter& meter_;
    const Scope scope_;
  };

  // Marks the calling request, if there is one, as sending to its client during its lifetime.
  class SendScope {
   public:
    SendScope();
    SendScope(const SendScope&) = delete;
    ~SendScope();

   private:
    SessionMeter* const meter_ = get_current();
  };

  // Another thread calls `close_session` to reclaim the session's memory. It must also cancel the
  // running statement.
  SessionMeter(ResourceGovernor& governor, const std::string& account_name,
               std::function<void()> close_session);
  SessionMeter(const SessionMeter&) = delete;
  ~SessionMeter();

  // Null unless the calling task is running a request.
  static SessionMeter* get_current();

  // Precedes a statement on its owner. If the account exceeds its share of a busy server, work
  // outside a transaction lets the other accounts' go first. A large account's statement also waits
  // for evictions.
  void admit_statement(bool is_in_transaction) {
    if (MemoryCharge::is_budget_exceeded()) [[unlikely]] {
      wait_for_evictions();
    }
    if (!is_in_transaction && account_->exceeds_cpu_share.load(std::memory_order_relaxed))
        [[unlikely]] {
      defer_statement();
    }
  }
  // A preemption point: call it when the tick has advanced, and with `input_bytes` before work on
  // at least kLargeInputBytes. Moves a long request to a worker, and waits for a slot and for
  // memory. Fails with kResourceExhausted, but only while limits are set.
  // Requires: no std::mutex or SpinLock is held.
  Result<void> admit_work(std::size_t input_bytes = 0);
  // Whether the tick has advanced, or the session has grown by kLargeInputBytes, since the request
  // began or last called admit_work().
  bool is_preemption_point_due() {
    return ticks_.has_advanced() ||
           std::cmp_greater_equal(charge_->get_bytes() - admitted_bytes_, kLargeInputBytes);
  }
  // As admit_work(), for the storage layers. Its errors start with kOutOfMemoryPrefix.
  Result<void> admit_copy(std::size_t byte_count);
  // Charges `byte_count` until end_reservation(), unless admit_work() would wait for that memory or
  // fail. It needs no slot, and never suspends.
  bool try_reserve(std::size_t byte_count);
  void end_reservation(std::size_t byte_count) {
    charge_->add_bytes(-static_cast<std::int64_t>(byte_count));
  }
  // Leaves the event loop, unless the request has done so or no worker is free.
  void continue_on_worker();
  // As admit_work(), before a request of `byte_count` bytes is buffered. It needs no limits to
  // fail.
  Result<void> admit_request(std::size_t byte_count);
  // Null while the request must not fail, as during and after its commit.
  void set_limits(const StatementLimits* limits) { limits_ = limits; }
  bool is_interrupted() const { return limits_ != nullptr && limits_->is_interrupted(); }

  // The running statement's text, for the report of a crash; empty if there is none.
  std::string_view get_statement() const { return statement_; }
  void set_statement(std::string_view text) { statement_ = text; }

  // Call it before the thread blocks. Only the next preemption point takes a slot again, because
  // the caller may wake with a lock that others need.
  void release_slot();
  // For the event loop, when it suspends and resumes the request.
  void stop_timer(TimePoint now) { count_cpu_time(now - timer_start_); }
  void start_timer(TimePoint now) { timer_start_ = now; }

  void count_cpu_time(Duration duration) { unreported_.cpu_time += duration; }
  void count_read_bytes(std::uint64_t byte_count) { unreported_.read_bytes += byte_count; }
  void count_written_bytes(std::uint64_t byte_count) { unreported_.written_bytes += byte_count; }

  PinTable& get_pins() { return pins_; }

  // These are callable from any thread.
  ResourceGovernor& get_governor() const { return governor_; }
  const std::shared_ptr<AccountUsage>& get_account() const { return account_; }
  // Includes the memory that it waits for or pins. 0 once it is closed, since no eviction can free
  // more.
  std::int64_t get_required_bytes() const {
    return is_closed_ ? 0 : charge_->get_bytes() + awaited_bytes_ + pinned_bytes_;
  }
  // Sets its share of the retired memory in get_pins().
  void set_pinned_bytes(std::int64_t byte_count) {
    if (pinned_bytes_ != byte_count) {
      pinned_bytes_ = byte_count;
    }
  }
  bool is_blocked_on_client(TimePoint now) const;
  // Makes the running request fail, if that holds most of the session's memory.
  bool try_evict_request();
  bool is_request_evicted() const { return state_ == State::kEvicted; }
  void close_session() {
    is_closed_ = true;
    close_session_();
  }
  bool is_closed() const { return is_closed_; }

 private:
  enum class State : std::uint8_t { kIdle, kRunning, kEvicted };

  struct Usage {
    Duration cpu_time{};
    std::uint64_t read_bytes = 0;
    std::uint64_t written_bytes = 0;
  };

  void begin_request();
  void end_request();
  void record_preemption_point();
  void renew_slot();
  static void defer_statement();
  void wait_for_evictions() const;
  void restart_timer();
  void report_usage();
  std::int64_t get_request_bytes() const { return charge_->get_bytes() - initial_bytes_; }
  Result<void> check_memory_limits(std::int64_t input_bytes) const;
  bool must_wait_for_memory(std::int64_t input_bytes) const;

  ResourceGovernor& governor_;
  const std::function<void()> close_session_;
  const std::shared_ptr<AccountUsage> account_;
  const std::shared_ptr<MemoryCharge> charge_;
  std::atomic<bool> is_closed_ = false;
  Usage unreported_;  // Collected here, because all of an account's sessions share its totals.
  TimePoint report_time_;
  TimePoint timer_start_;
  Duration worker_cpu_time_{};  // The CPU clock of the worker at `timer_start_`.

  // The running request.
  std::atomic<State> state_ = State::kIdle;
  std::atomic<std::int64_t> initial_bytes_ = 0;
  std::atomic<std::int64_t> awaited_bytes_ = 0;
  std::atomic<std::int64_t> pinned_bytes_ = 0;
  std::atomic<TimePoint> send_start_time_ = TimePoint::max();
  PinTable pins_;
  const StatementLimits* limits_ = nullptr;
  std::string_view statement_;
  Duration request_cpu_time_{};  // Excludes `unreported_`.
  std::uint32_t preemption_point_count_ = 0;
  TickObserver ticks_;
  std::int64_t admitted_bytes_ = 0;  // The charge at the last preemption point.
  bool is_on_worker_ = false;
  std::optional<TimePoint> slot_deadline_;  // Set while it has a slot.
};

// These do nothing outside a request.

// Call it before work on `byte_count` bytes that must neither fail nor wait.
inline void leave_loop_if_large(std::size_t byte_count) {
  if (byte_count >= kLargeInputBytes && SessionMeter::get_current() != nullptr) [[unlikely]] {
    SessionMeter::get_current()->continue_on_worker();
  }
}

// Call it just before copying `byte_count` bytes.
inline Result<void> admit_copy(std::size_t byte_count) {
  if (byte_count >= kLargeInputBytes && SessionMeter::get_current() != nullptr) [[unlikely]] {
    return SessionMeter::get_current()->admit_copy(byte_count);
  }
  return {};
}

inline void count_request_writes(std::uint64_t byte_count) {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->count_written_bytes(byte_count);
  }
}

}  // namespace tenantdb
