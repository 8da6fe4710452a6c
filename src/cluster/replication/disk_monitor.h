#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/options.h"
#include "cluster/peer.pb.h"
#include "cluster/replication/disk_classifier.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// Knows whether this server's disk and those of its peers are degraded, which means slow, failing
// or full. Each server classifies its own, and heartbeats carry the results. A server whose
// certificate is about to expire counts as degraded too. Thread-safe.
class DiskMonitor {
 public:
  // `on_change` is called when a disk degrades or recovers, and must not suspend.
  DiskMonitor(Runtime& runtime, FileSystem& file_system, txn::Store& store,
              const std::string& data_directory, const ClusterOptions& options,
              std::function<void()> on_change);

  // One task calls it about once a second. It waits for the disk; no other function suspends.
  void take_sample();

  // The same task calls it this often, for get_latest_sync_time().
  static constexpr Duration kSyncSampleInterval = 250ms;
  void sample_sync_time();

  // Call it at each heartbeat with backpressure. It probes the data directory in one of `tasks`.
  // Returns the sync time if the data disk is slow and the WAL's syncs do not show that; else 0.
  Duration sample_data_sync_time(TaskGroup& tasks);

  // Empty unless this server's disk is degraded or hangs.
  std::string describe_problem() const;
  bool is_degraded() const { return is_degraded_; }
  // The longest of the last few samples.
  Duration get_peak_sync_time() const;
  // 0 without a write in the last second.
  Duration get_latest_sync_time() const { return latest_sync_time_; }

  wire::DiskReport make_report() const;
  void record_report(const std::string& server, const wire::DiskReport& report);
  bool is_peer_degraded(const std::string& server) const;
  std::vector<std::string> list_degraded_peers() const;
  void set_certificate_expiry(WallTime time) { certificate_expiry_ = time; }

 private:
  struct Peer {
    TimePoint report_time;
    Duration sync_time{};
    bool is_degraded = false;
  };

  std::optional<Duration> measure_sync_time(const txn::StoreStatistics& statistics);
  Result<Duration> probe_disk();
  void probe_data_disk();
  bool is_reported_degraded(const Peer& peer) const;

  Runtime& runtime_;
  FileSystem& file_system_;
  txn::Store& store_;
  const std::string probe_path_;
  const Duration disk_timeout_;
  const Duration slow_sync_time_;
  std::atomic<WallTime> certificate_expiry_;
  const std::function<void()> on_change_;
  std::atomic<bool> is_degraded_ = false;
  // Only take_sample() uses these two.
  DiskClassifier classifier_;
  txn::StoreStatistics previous_statistics_;
  // Only sample_sync_time() uses these three.
  Duration sampled_sync_time_{};
  txn::StoreStatistics sync_statistics_;
  TimePoint sync_sample_time_;
  std::atomic<Duration> latest_sync_time_{};

  mutable SpinLock lock_;
  std::deque<Duration> sync_times_
      TDB_GUARDED_BY(lock_);  // Of the last few samples, newest first; 0 without a write.
  // It is kNoDeadline while a probe runs.
  TimePoint next_data_probe_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();
  std::optional<TimePoint> data_probe_start_time_ TDB_GUARDED_BY(lock_);
  Duration data_sync_time_ TDB_GUARDED_BY(lock_){};  // Of the last completed probe.
  std::string problem_ TDB_GUARDED_BY(lock_);
  std::map<std::string, Peer> peers_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
