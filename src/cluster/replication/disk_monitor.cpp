#include "cluster/replication/disk_monitor.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kRecentSampleCount = 10;
// A peer's sync time counts only while its heartbeats arrive.
constexpr Duration kSyncTimeLifetime = 1s;
// A degraded peer soon has no links, and is tried again after this time.
constexpr Duration kDegradationLifetime = 1min;
// The time that a write needs at 20 MB/s is the load's, and does not count against the disk.
constexpr Duration kTransferTimePerByte = 50ns;
// It exceeds PeerClassifier::kInterval, so one fast probe restarts each owner's count of slow ones.
constexpr Duration kDataProbePause = 600ms;
// A data disk that also holds the WAL is judged by the WAL's syncs.
constexpr int kDataDiskSlowdownFactor = 8;
// Moves need new connections, so they must end before the expiry.
constexpr auto kCertificateExpiryMargin = 1min;

// The mean between two readings. nullopt without a write.
std::optional<Duration> compute_sync_time(const txn::StoreStatistics& previous,
                                          const txn::StoreStatistics& statistics) {
  if (const auto sync_count =
          static_cast<Duration::rep>(statistics.wal_sync_count - previous.wal_sync_count)) {
    const auto byte_count =
        static_cast<Duration::rep>(statistics.wal_written_bytes - previous.wal_written_bytes);
    const Duration total_time =
        statistics.wal_sync_time - previous.wal_sync_time - byte_count * kTransferTimePerByte;
    return std::max<Duration>(1us, total_time / sync_count);
  }
  if (statistics.wal_write_delay > Duration::zero()) {
    return statistics.wal_write_delay;
  }
  return std::nullopt;
}

}  // namespace

DiskMonitor::DiskMonitor(Runtime& runtime, FileSystem& file_system, txn::Store& store,
                         const std::string& data_directory, const ClusterOptions& options,
                         std::function<void()> on_change)
    : runtime_(runtime),
      file_system_(file_system),
      store_(store),
      probe_path_(data_directory + "/disk_probe"),
      disk_timeout_(options.disk_timeout),
      slow_sync_time_(options.slow_sync_time),
      certificate_expiry_(options.certificate_expiry),
      on_change_(std::move(on_change)),
      classifier_(options.slow_sync_time) {}

void DiskMonitor::take_sample() {
  const txn::StoreStatistics statistics = store_.get_disk_statistics();
  const bool has_write_error =
      statistics.write_error_count > previous_statistics_.write_error_count;
  DiskSample sample{.sync_time = measure_sync_time(statistics),
                    .usable_bytes = statistics.disk_usable_bytes,
                    .total_bytes = statistics.disk_total_bytes,
                    .has_write_error = has_write_error,
                    .usable_inodes = statistics.disk_usable_inodes,
                    .total_inodes = statistics.disk_total_inodes};
  std::unique_lock lock(lock_);
  sync_times_.push_front(sample.sync_time.value_or(Duration::zero()));
  sync_times_.resize(kRecentSampleCount);
  for (const auto& [server, peer] : peers_) {
    if (peer.sync_time > Duration::zero() &&
        runtime_.now() < peer.report_time + kSyncTimeLifetime) {
      sample.peer_sync_times.push_back(peer.sync_time);
    }
  }
  lock.unlock();
  classifier_.add_sample(std::move(sample));

  std::string problem;
  if (classifier_.is_full()) {
    problem = fmt::format("the disk is full: usable_bytes={} usable_inode_percent={}",
                          statistics.disk_usable_bytes,
                          100 * statistics.disk_usable_inodes /
                              std::max<std::uint64_t>(statistics.disk_total_inodes, 1));
  } else if (classifier_.is_failing()) {
    problem = fmt::format("writes to the disk fail: error_count={}", statistics.write_error_count);
  } else if (classifier_.is_slow()) {
    problem = fmt::format("the disk is slower than those of its peers: sync_ms={:.0f}",
                          to_milliseconds(get_peak_sync_time()));
  } else if (runtime_.get_wall_time() + kCertificateExpiryMargin >= certificate_expiry_.load()) {
    problem = "tls.certificate expires within a minute, or has expired";
  }
  lock.lock();
  problem_ = problem;
  lock.unlock();
  if (is_degraded_.exchange(!problem.empty()) == problem.empty()) {
    TDB_PROBE("cluster.disk_classification_changed");
    log_warning("{}", problem.empty() ? "the disk has recovered" : problem);
    on_change_();
  }
}

void DiskMonitor::sample_sync_time() {
  const txn::StoreStatistics statistics = store_.get_disk_statistics();
  if (const auto time =
          compute_sync_time(std::exchange(sync_statistics_, statistics), statistics)) {
    // A sample may hold only a few syncs, and one low value restarts a peer's count of slow ones.
    latest_sync_time_ = std::max(*time, std::exchange(sampled_sync_time_, *time));
    sync_sample_time_ = runtime_.now();
  } else if (runtime_.now() >= sync_sample_time_ + 1s) {
    latest_sync_time_ = sampled_sync_time_ = Duration::zero();
  }
}

std::optional<Duration> DiskMonitor::measure_sync_time(const txn::StoreStatistics& statistics) {
  if (const auto time =
          compute_sync_time(std::exchange(previous_statistics_, statistics), statistics)) {
    return time;
  }
  // A server that has given up its accounts writes nothing that could show a recovery.
  if (classifier_.is_slow()) {
    if (const Result<Duration> time = runtime_.run_blocking([this] { return probe_disk(); });
        time.ok()) {
      return *time;
    }
  }
  return std::nullopt;
}

Result<Duration> DiskMonitor::probe_disk() {
  TDB_ASSIGN(const auto file,
             file_system_.open_file(probe_path_, {.mode = OpenMode::kOpenOrCreate}));
  const TimePoint start_time = runtime_.now();
  TDB_TRY(file->write_at(0, "probe"));
  TDB_TRY(file->sync());
  return runtime_.now() - start_time;
}

Duration DiskMonitor::sample_data_sync_time(TaskGroup& tasks) {
  const TimePoint now = runtime_.now();
  const Duration threshold =
      std::max(slow_sync_time_, kDataDiskSlowdownFactor * get_peak_sync_time());
  std::unique_lock lock(lock_);
  const bool is_probe_due = now >= next_data_probe_time_;
  if (is_probe_due) {
    if (now >= next_data_probe_time_ + kSyncTimeLifetime) {
      data_sync_time_ = Duration::zero();
    }
    next_data_probe_time_ = kNoDeadline;
  }
  const Duration sync_time = std::max(data_sync_time_, now - data_probe_start_time_.value_or(now));
  lock.unlock();
  if (is_probe_due) {
    tasks.spawn("data disk probe", [this] { probe_data_disk(); });
  }
  return sync_time >= threshold ? sync_time : Duration::zero();
}

void DiskMonitor::probe_data_disk() {
  const Result<Duration> sync_time = runtime_.run_blocking([this] {
    const TimePoint start_time = runtime_.now();
    {
      const std::lock_guard guard(lock_);
      data_probe_start_time_ = start_time;
    }
    return probe_disk();
  });
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  data_probe_start_time_.reset();
  data_sync_time_ = sync_time.ok() ? *sync_time : Duration::zero();
  next_data_probe_time_ = data_sync_time_ >= slow_sync_time_ ? now : now + kDataProbePause;
}

std::string DiskMonitor::describe_problem() const {
  if (const Duration delay = store_.get_disk_delay(); delay > disk_timeout_) {
    return fmt::format("the disk hangs: delay_ms={:.0f}", to_milliseconds(delay));
  }
  const std::lock_guard guard(lock_);
  return problem_;
}

Duration DiskMonitor::get_peak_sync_time() const {
  const std::lock_guard guard(lock_);
  return sync_times_.empty() ? Duration::zero() : std::ranges::max(sync_times_);
}

wire::DiskReport DiskMonitor::make_report() const {
  wire::DiskReport report;
  report.set_sync_time_ns(get_peak_sync_time().count());
  report.set_latest_sync_time_ns(get_latest_sync_time().count());
  report.set_is_degraded(is_degraded_);
  return report;
}

void DiskMonitor::record_report(const std::string& server, const wire::DiskReport& report) {
  std::unique_lock lock(lock_);
  Peer& peer = peers_[server];
  const bool has_changed = is_reported_degraded(peer) != report.is_degraded();
  peer = {runtime_.now(), Duration(report.sync_time_ns()), report.is_degraded()};
  lock.unlock();
  if (has_changed) {
    on_change_();
  }
}

bool DiskMonitor::is_reported_degraded(const Peer& peer) const {
  return peer.is_degraded && runtime_.now() < peer.report_time + kDegradationLifetime;
}

bool DiskMonitor::is_peer_degraded(const std::string& server) const {
  const std::lock_guard guard(lock_);
  const auto peer = peers_.find(server);
  return peer != peers_.end() && is_reported_degraded(peer->second);
}

std::vector<std::string> DiskMonitor::list_degraded_peers() const {
  std::vector<std::string> servers;
  const std::lock_guard guard(lock_);
  for (const auto& [server, peer] : peers_) {
    if (is_reported_degraded(peer)) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace tenantdb::cluster
