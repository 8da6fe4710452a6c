#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <vector>

#include "base/sync.h"
#include "base/time.h"

namespace tenantdb::cluster::etcd {

// Separates the time that a write spends in etcd's queue from the latency that distance and disks
// always add. The latter is the median of samples that are seconds apart, so a burst does not raise
// it. Thread-safe.
class DelayEstimator {
 public:
  static constexpr Duration kSampleInterval = 4s;
  static constexpr std::size_t kSampleCount = 15;

  void record_latency(TimePoint now, Duration latency) {
    const std::lock_guard guard(mutex_);
    latest_latency_ = latency;
    if (now < sample_time_ + kSampleInterval) {
      return;
    }
    sample_time_ = now;
    samples_.push_back(latency);
    if (samples_.size() > kSampleCount) {
      samples_.pop_front();
    }
    std::vector<Duration> sorted(samples_.begin(), samples_.end());
    std::ranges::sort(sorted);
    usual_latency_ = sorted[(sorted.size() - 1) / 2];
  }

  Duration get_queueing_delay() const {
    const std::lock_guard guard(mutex_);
    return std::max(latest_latency_ - usual_latency_, Duration::zero());
  }

 private:
  mutable ThreadMutex mutex_;
  std::deque<Duration> samples_ TDB_GUARDED_BY(mutex_);
  TimePoint sample_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();
  Duration usual_latency_ TDB_GUARDED_BY(mutex_){};
  Duration latest_latency_ TDB_GUARDED_BY(mutex_){};
};

}  // namespace tenantdb::cluster::etcd
