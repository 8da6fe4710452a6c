#pragma once

#include <cstddef>

#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster::etcd {

// Limits the requests that one process has outstanding at etcd, by their measured latency. A slow
// etcd thus receives fewer requests, not more (journal/fleet.md). Thread-safe.
class AdmissionControl {
 public:
  static constexpr std::size_t kMaxWindow = 8;

  explicit AdmissionControl(Runtime& runtime) : runtime_(runtime) {}

  // Returns false if `deadline` passes first. An urgent request is outside the window, so its
  // callers must bound their concurrency. Each admitted request must be finished.
  bool admit_request(Priority priority, TimePoint deadline);
  void finish_request(Priority priority, bool was_answered);

  // For answers only. Silence is no sample, so an outage or an election lengthens no timeout.
  void record_latency(Duration latency);
  Duration get_latency() const;
  // How long a request waits for an answer before it is also sent to another member.
  Duration draw_resend_delay() const;

 private:
  Duration get_decayed_latency() const TDB_REQUIRES(lock_);
  std::size_t get_window() const TDB_REQUIRES(lock_);

  Duration add_jitter(Duration duration) const;

  Runtime& runtime_;
  mutable SpinLock lock_;
  ConditionVariable changed_;
  std::size_t running_count_ TDB_GUARDED_BY(lock_) = 0;
  Duration latency_ TDB_GUARDED_BY(lock_){};
  TimePoint sample_time_ TDB_GUARDED_BY(lock_);
  Duration backoff_ TDB_GUARDED_BY(lock_){};
  TimePoint backoff_end_ TDB_GUARDED_BY(lock_) = TimePoint::min();
};

}  // namespace tenantdb::cluster::etcd
