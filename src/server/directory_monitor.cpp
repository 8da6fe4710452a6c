#include "server/directory_monitor.h"

#include "base/log.h"

namespace tenantdb::server {
namespace {

constexpr Duration kProbeInterval = 3s;
constexpr Duration kOutageProbeInterval = 500ms;
constexpr Duration kMinProbeTimeout = 1s;
constexpr Duration kAccessControlTimeout = 5s;
constexpr Duration kLogInterval = 30s;

}  // namespace

DirectoryMonitor::DirectoryMonitor(Runtime& runtime, ClusterAccess& access,
                                   bool enables_access_control)
    : runtime_(runtime), access_(access), tasks_(runtime) {
  tasks_.spawn("directory monitor",
               [this, enables_access_control] { run_probes(enables_access_control); });
}

void DirectoryMonitor::stop() {
  stopped_.set();
  is_protected_.set();
}

std::string DirectoryMonitor::describe_outage() const {
  const cluster::DirectoryHealth health = access_.get_directory().get_health();
  return health.outage_duration >= kMinOutageDuration ? health.error->message : "";
}

void DirectoryMonitor::run_probes(bool enables_access_control) {
  cluster::CheckedDirectory& directory = access_.get_directory();
  std::optional<TimePoint> log_time;
  for (Duration interval{}; !stopped_.wait_until(runtime_.now() + interval);) {
    // Any other recent request serves as the probe.
    const cluster::DirectoryHealth previous_health = directory.get_health();
    const bool has_answered =
        !previous_health.error && runtime_.now() < previous_health.answer_time + kProbeInterval;
    const Result<void> result =
        has_answered
            ? Result<void>()
            : directory.check_health(runtime_.now() + directory.get_timeout(kMinProbeTimeout));
    const cluster::DirectoryHealth health = directory.get_health();
    if (enables_access_control && (result.ok() || health.needs_rebuild)) {
      if (const Result<void> enabled =
              access_.enable_access_control(runtime_.now() + kAccessControlTimeout);
          enabled.ok()) {
        is_protected_.set();
      } else {
        log_warning("could not enable etcd's access control: {}", enabled.error().message);
      }
    }
    if (const std::string outage = describe_outage();
        !outage.empty() && (!log_time || runtime_.now() >= *log_time + kLogInterval)) {
      log_time = runtime_.now();
      log_error(
          "the directory (etcd) is unavailable, so moves and failovers wait: seconds={:.0f}: {}",
          to_seconds(health.outage_duration), outage);
    } else if (result.ok() && std::exchange(log_time, std::nullopt)) {
      log_info("the directory (etcd) is available again");
    }
    interval =
        result.ok() ? health.answer_time + kProbeInterval - runtime_.now() : kOutageProbeInterval;
  }
}

}  // namespace tenantdb::server
