#include "simulator/workload/reachability.h"

#include "cluster/directory/placement.h"
#include "simulator/world.h"

namespace tenantdb::simulator {

bool Reachability::are_connected(const std::string& host, const std::string& other_host) const {
  return !world_.fabric.is_blocked(host, other_host) && !world_.fabric.is_blocked(other_host, host);
}

void Reachability::sample_machines() {
  const auto previous_intervals = std::exchange(intervals_, {});
  constexpr Duration kMaxSampleGap = 50ms;
  const TimePoint now = world_.root.now();
  if (std::exchange(sample_time_, now) < now - kMaxSampleGap || world_.directory.has_fault()) {
    return;
  }
  for (const Machine& peer : world_.machines) {
    const auto registration = world_.get_registry().get_server(peer.get_server_name(), kNoDeadline);
    if (!peer.is_healthy() || !registration.ok() || !cluster::has_disk_space(*registration) ||
        !are_connected(peer.get_name(), kDirectoryHost)) {
      continue;
    }
    for (const Machine& owner : world_.machines) {
      if (&owner != &peer && owner.is_healthy() &&
          are_connected(owner.get_name(), peer.get_name()) &&
          are_connected(owner.get_name(), kDirectoryHost)) {
        const std::pair key(owner.get_process_name(), peer.get_process_name());
        const auto previous = previous_intervals.find(key);
        Interval& interval = intervals_[key] = previous != previous_intervals.end()
                                                   ? previous->second
                                                   : Interval{peer.get_server_name(), now, now};
        interval.undrained_time = registration->draining ? now : interval.undrained_time;
      }
    }
  }
}

void Reachability::check_commit_alone(const cluster::AccountRecord& record,
                                      const std::string& owner_process, TimePoint start_time) {
  // An owner searches every 2 s, in registrations of up to 1 s ago, after a back-off of 1 s.
  constexpr Duration kMaxSearchDelay = 4s;
  check_no_peer(record, owner_process, start_time - kMaxSearchDelay);
}

void Reachability::check_write(const std::string& host, const cluster::AccountRecord& before,
                               const cluster::AccountRecord& after) {
  // A search takes up to 1 s, and the timeout of the member that it replaces may precede it.
  constexpr Duration kMaxSearchTime = 1500ms;
  const auto commits_alone = [](const cluster::AccountRecord& record) {
    return record.commits_alone && !record.witness;
  };
  const auto writer = std::ranges::find(world_.machines, host, &Machine::get_name);
  if (writer != world_.machines.end() && commits_alone(after) && !commits_alone(before)) {
    check_no_peer(after, writer->get_process_name(), world_.root.now() - kMaxSearchTime);
  }
}

void Reachability::check_no_peer(const cluster::AccountRecord& record,
                                 const std::string& owner_process, TimePoint time) {
  sample_machines();
  for (const auto& [processes, interval] : intervals_) {
    const bool has_log = std::ranges::count(record.former_witnesses, interval.server,
                                            [](const cluster::Witness& former) {
                                              return former.location.server;
                                            }) != 0;
    const TimePoint start_time = has_log ? interval.start_time : interval.undrained_time;
    TDB_CHECK(processes.first != owner_process || start_time > time,
              "P6: an owner commits alone, although another server is reachable: account={} "
              "process={} other_process={}",
              record.name, owner_process, processes.second);
  }
}

}  // namespace tenantdb::simulator
