#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/peer_selector.h"
#include "cluster/replication/outgoing_links.h"
#include "cluster/roles/role_io.h"

namespace tenantdb::cluster {

// Chooses the servers for this server's witnesses. Commits wait for a witness from the moment that
// it is named, so only a server that answers is chosen. Thread-safe.
class WitnessSelector {
 public:
  WitnessSelector(ReplicationContext& context, PeerSelector& peers, OutgoingLinks& links)
      : context_(context), peers_(peers), links_(links) {}

  // Also reads the log of the owner's `copy`. Fails only with a directory error.
  Result<WitnessChoice> choose_witness(txn::Account& copy, const action::ChooseWitness& request);
  // For a server that answers, but has failed as a member. Other servers are preferred for a time.
  // That doubles with each `is_failed_attempt`; see action::ChooseWitness. Never suspends.
  void record_failure(const std::string& server, bool is_failed_attempt);

 private:
  struct Backoff {
    TimePoint end_time = TimePoint::min();
    Duration duration{};
    Incarnation incarnation{};  // Of the process that has failed, if that is known.
  };

  // nullopt if no eligible server answers.
  Result<std::optional<std::string>> choose_server(const action::ChooseWitness& request);
  // Many accounts name a witness at the same time, and the commits of each wait for the logs of
  // all. So these limit the bytes that they pass on in one interval. The first is for each part of
  // the log of an account that commits alone.
  bool admit_inherited_bytes(std::size_t byte_count);
  // This admits the interval's first log at any size.
  bool admit_inherited_log(const std::string& server, std::uint64_t byte_count);
  void update_inheritance_interval() TDB_REQUIRES(mutex_);
  std::vector<std::string> list_excluded_servers(const action::ChooseWitness& request);
  std::vector<std::string> list_servers_in_backoff();
  void forget_restarted_servers();
  // Waits until some of `servers` answer, and draws one of those. `is_urgent` if commits wait.
  std::optional<std::string> choose_reachable_server(const std::vector<ServerRecord>& servers,
                                                     bool is_urgent);
  bool was_recently_silent(const std::string& server, bool is_urgent);

  ReplicationContext& context_;
  PeerSelector& peers_;
  OutgoingLinks& links_;
  ThreadMutex mutex_;
  TimePoint inheritance_reset_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();
  std::uint64_t inherited_bytes_ TDB_GUARDED_BY(mutex_) = 0;
  std::map<std::string, Backoff> backoffs_ TDB_GUARDED_BY(mutex_);
  // Until these times, a search uses the server if it answers, but does not wait for that. The
  // second part of the key is `is_urgent`, since the other searches may rest on earlier attempts.
  std::map<std::pair<std::string, bool>, TimePoint> silence_end_times_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
