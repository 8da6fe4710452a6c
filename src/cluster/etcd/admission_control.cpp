#include "cluster/etcd/admission_control.h"

#include <algorithm>
#include <cmath>

namespace tenantdb::cluster::etcd {
namespace {

// The window is this divided by the latency, so it is 1 from half of this on.
constexpr Duration kWindowLatency = 80ms;
// An idle process forgets an overload at this rate.
constexpr Duration kLatencyHalfLife = 2s;
constexpr Duration kMinResendDelay = 90ms;
constexpr int kResendLatencyFactor = 3;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 250ms;

}  // namespace

bool AdmissionControl::admit_request(Priority priority, TimePoint deadline) {
  if (priority == Priority::kUrgent) {
    return true;
  }
  std::unique_lock lock(lock_);
  for (;;) {
    const TimePoint now = runtime_.now();
    if (now >= backoff_end_ && running_count_ < get_window()) {
      break;
    }
    if (now >= deadline) {
      return false;
    }
    changed_.wait_until(lock, now < backoff_end_ ? std::min(deadline, backoff_end_) : deadline);
  }
  ++running_count_;
  return true;
}

void AdmissionControl::finish_request(Priority priority, bool was_answered) {
  const std::lock_guard guard(lock_);
  running_count_ -= priority == Priority::kNormal ? 1 : 0;
  backoff_ = was_answered ? Duration::zero() : std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  backoff_end_ = runtime_.now() + add_jitter(backoff_);
  changed_.notify_all();
}

void AdmissionControl::record_latency(Duration latency) {
  const std::lock_guard guard(lock_);
  latency_ = (get_decayed_latency() + latency) / 2;
  sample_time_ = runtime_.now();
}

Duration AdmissionControl::get_latency() const {
  const std::lock_guard guard(lock_);
  return get_decayed_latency();
}

Duration AdmissionControl::draw_resend_delay() const {
  return add_jitter(std::max(kMinResendDelay, kResendLatencyFactor * get_latency()));
}

Duration AdmissionControl::get_decayed_latency() const {
  const double half_lives =
      to_seconds(runtime_.now() - sample_time_) / to_seconds(kLatencyHalfLife);
  return std::chrono::duration_cast<Duration>(latency_ * std::exp2(-half_lives));
}

std::size_t AdmissionControl::get_window() const {
  const Duration latency = std::max<Duration>(get_decayed_latency(), 1ms);
  return std::clamp<std::size_t>(kWindowLatency / latency, 1, kMaxWindow);
}

// Adds up to a quarter.
Duration AdmissionControl::add_jitter(Duration duration) const {
  return duration + Duration(runtime_.generate_random() % (duration.count() / 4 + 1));
}

}  // namespace tenantdb::cluster::etcd
