#include "base/resources/session_meter.h"

#include <mutex>

#include "base/event_loop.h"
#include "base/heap_trimmer.h"
#include "base/resources/preemption_tick.h"
#include "base/resources/resource_governor.h"

namespace tenantdb {
namespace {

// A request leaves its event loop once it has run for this long. It must also have passed several
// preemption points, because the time includes that for which the kernel ran other threads.
constexpr Duration kMaxTimeOnLoop = 3ms;
constexpr std::uint32_t kMinPreemptionPointCount = 3;
constexpr Duration kSlotDuration = 5ms;
constexpr Duration kReportInterval = 50ms;
constexpr Duration kMemoryPollInterval = 10ms;
// A send that takes longer means that the client does not read.
constexpr Duration kMaxSendDuration = 100ms;
// A request of this size is never refused, and waits only for pending evictions, so that a session
// can always free memory.
constexpr std::int64_t kSmallRequestBytes = std::int64_t{1} << 20;

thread_local constinit SessionMeter* current_meter = nullptr;

// Leaves only the process's limit.
class NoStatementLimits final : public StatementLimits {
 public:
  std::uint64_t get_max_statement_bytes() const override { return UINT64_MAX; }
  std::uint64_t get_max_account_bytes() const override { return UINT64_MAX; }
  bool is_interrupted() const override { return false; }
};

void release_freed_pages() {
  if (MemoryCharge::get_process_bytes() > kPageReleaseBytes) {
    HeapTrimmer::release_own_free_pages();
  }
}

TimePoint read_clock() {
  return std::chrono::steady_clock::now();
}

}  // namespace

void MeterBinding::swap_with_thread() {
  std::swap(meter, current_meter);
  charge_target = exchange_charge_target(charge_target);
}

SessionMeter::SendScope::SendScope() {
  if (meter_ != nullptr) {
    meter_->send_start_time_.store(read_clock(), std::memory_order_relaxed);
  }
}

SessionMeter::SendScope::~SendScope() {
  if (meter_ != nullptr) {
    meter_->send_start_time_.store(TimePoint::max(), std::memory_order_relaxed);
  }
}

SessionMeter::SessionMeter(ResourceGovernor& governor, const std::string& account_name,
                           std::function<void()> close_session)
    : governor_(governor),
      close_session_(std::move(close_session)),
      account_(governor.open_account(account_name)),
      charge_(std::make_shared<MemoryCharge>(account_)) {
  governor_.add_session(*this);
}

SessionMeter::~SessionMeter() {
  report_usage();
  governor_.remove_session(*this);
}

SessionMeter* SessionMeter::get_current() {
  return current_meter;
}

void SessionMeter::begin_request() {
  governor_.get_ticker().request_ticks();
  initial_bytes_.store(charge_->get_bytes(), std::memory_order_relaxed);
  state_.store(State::kRunning, std::memory_order_release);
  request_cpu_time_ = -unreported_.cpu_time;
  preemption_point_count_ = 0;
  record_preemption_point();
  start_timer(read_clock());
}

void SessionMeter::end_request() {
  limits_ = nullptr;
  pins_.clear_pins();
  state_.store(State::kIdle, std::memory_order_relaxed);
  restart_timer();
  if (is_on_worker_) [[unlikely]] {
    release_freed_pages();
    release_slot();
    report_usage();
    is_on_worker_ = false;
    EventLoop::return_to_loop();
    governor_.get_workers().release_thread();
  } else if (timer_start_ >= report_time_) {
    report_usage();
  }
  if (EventLoop* loop = EventLoop::get_current()) {
    loop->get_iteration_monitor().set_run_account(account_->name);
  }
}

Result<void> SessionMeter::admit_work(std::size_t input_bytes) {
  governor_.get_ticker().request_ticks();
  restart_timer();
  if (timer_start_ >= report_time_) {
    report_usage();
  }
  const bool is_long = ++preemption_point_count_ >= kMinPreemptionPointCount &&
                       request_cpu_time_ + unreported_.cpu_time >= kMaxTimeOnLoop;
  if (is_long || input_bytes >= kLargeInputBytes) {
    continue_on_worker();
  }
  const auto byte_count = static_cast<std::int64_t>(input_bytes);
  // Any number of requests may wait for a slot, each with the value that it has read.
  TDB_TRY(check_memory_limits(byte_count));
  while (true) {
    // The slot comes first: only its few holders can pass the check for the same free memory.
    if (is_on_worker_) {
      renew_slot();
    }
    yield_if_due();
    TDB_TRY(check_memory_limits(byte_count));
    if (!must_wait_for_memory(byte_count)) {
      record_preemption_point();
      return {};
    }
    awaited_bytes_ = byte_count;
    governor_.request_memory(byte_count);
    get_current_task().park(read_clock() + kMemoryPollInterval);
    awaited_bytes_ = 0;
  }
}

void SessionMeter::record_preemption_point() {
  ticks_ = {};
  admitted_bytes_ = charge_->get_bytes();
}

void SessionMeter::defer_statement() {
  EventLoop::defer_request();
}

void SessionMeter::wait_for_evictions() const {
  while (!is_closed_ && !governor_.is_small_account(*account_, /*added_bytes=*/0) &&
         governor_.must_delay_small_request(*account_, /*byte_count=*/0)) {
    get_current_task().park(read_clock() + kMemoryPollInterval);
  }
}

bool SessionMeter::is_blocked_on_client(TimePoint now) const {
  return send_start_time_.load(std::memory_order_relaxed) < now - kMaxSendDuration;
}

Result<void> SessionMeter::admit_copy(std::size_t byte_count) {
  if (const Result<void> admitted = admit_work(byte_count); !admitted) {
    return make_error(admitted.error().code, "{}{}", kOutOfMemoryPrefix, admitted.error().message);
  }
  if (is_interrupted()) {  // That has ended its wait.
    return Error{ErrorCode::kCancelled, "the statement was interrupted"};
  }
  return {};
}

bool SessionMeter::try_reserve(std::size_t byte_count) {
  static constinit std::mutex reservation_mutex;
  const auto input_bytes = static_cast<std::int64_t>(byte_count);
  const std::lock_guard guard(reservation_mutex);
  if (!check_memory_limits(input_bytes) || must_wait_for_memory(input_bytes)) {
    return false;
  }
  charge_->add_bytes(input_bytes);
  return true;
}

Result<void> SessionMeter::admit_request(std::size_t byte_count) {
  static constexpr NoStatementLimits kNoLimits;
  limits_ = &kNoLimits;
  Result<void> result = admit_work(byte_count);
  limits_ = nullptr;
  return result;
}

void SessionMeter::continue_on_worker() {
  if (EventLoop::get_current() == nullptr) {
    return;
  }
  if (BlockingPool* pool = governor_.get_workers().try_reserve_thread()) {
    EventLoop::continue_on_thread(*pool);
    is_on_worker_ = true;
    worker_cpu_time_ = read_thread_cpu_time();
  }
}

void SessionMeter::renew_slot() {
  if (slot_deadline_ && timer_start_ < *slot_deadline_) {
    return;
  }
  release_freed_pages();
  release_slot();
  if (governor_.get_workers().acquire_slot(*account_, [this] { return is_interrupted(); })) {
    slot_deadline_ = read_clock() + kSlotDuration;
  }
}

void SessionMeter::release_slot() {
  if (std::exchange(slot_deadline_, std::nullopt)) {
    governor_.get_workers().release_slot(*account_);
  }
}

// On a loop, elapsed time stands for CPU time, whose clock costs a system call.
void SessionMeter::restart_timer() {
  const TimePoint now = read_clock();
  if (is_on_worker_) {
    const Duration cpu_time = read_thread_cpu_time();
    count_cpu_time(cpu_time - std::exchange(worker_cpu_time_, cpu_time));
  } else if (EventLoop::get_current() != nullptr) {
    stop_timer(now);
  }
  start_timer(now);
}

void SessionMeter::report_usage() {
  const Usage usage = std::exchange(unreported_, {});
  request_cpu_time_ += usage.cpu_time;
  account_->cpu_nanoseconds += usage.cpu_time.count();
  account_->read_bytes += usage.read_bytes;
  account_->written_bytes += usage.written_bytes;
  report_time_ = timer_start_ + kReportInterval;
}

Result<void> SessionMeter::check_memory_limits(std::int64_t input_bytes) const {
  const std::int64_t request_bytes = get_request_bytes() + input_bytes;
  if (limits_ == nullptr ||
      (request_bytes <= kSmallRequestBytes && (pinned_bytes_ == 0 || !is_request_evicted()))) {
    return {};
  }
  if (std::cmp_greater(request_bytes, limits_->get_max_statement_bytes())) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the statement needs more than its limit of {} bytes",
                      limits_->get_max_statement_bytes());
  }
  if (std::cmp_greater(account_->memory_bytes + input_bytes, limits_->get_max_account_bytes())) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account's sessions together need more than {} bytes",
                      limits_->get_max_account_bytes());
  }
  if (is_request_evicted() || is_closed_ || request_bytes > governor_.get_memory_budget()) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the server has reached limits.server_memory, and this statement is its "
                      "largest consumer: statement_bytes={}",
                      request_bytes + pinned_bytes_);
  }
  return {};
}

bool SessionMeter::must_wait_for_memory(std::int64_t input_bytes) const {
  const std::int64_t request_bytes = get_request_bytes() + input_bytes;
  if (limits_ == nullptr || (std::cmp_less_equal(request_bytes, kLargeInputBytes) &&
                             (!MemoryCharge::is_budget_exceeded() ||
                              governor_.is_small_account(*account_, /*added_bytes=*/0)))) {
    return false;
  }
  return (request_bytes > kSmallRequestBytes
              ? !governor_.has_memory_for(*account_, input_bytes)
              : governor_.must_delay_small_request(*account_, input_bytes)) &&
         !is_interrupted();
}

bool SessionMeter::try_evict_request() {
  const std::int64_t request_bytes = get_request_bytes() + awaited_bytes_ + pinned_bytes_;
  State expected = State::kRunning;
  return request_bytes > std::max(kSmallRequestBytes, initial_bytes_.load()) &&
         state_.compare_exchange_strong(expected, State::kEvicted);
}

}  // namespace tenantdb
