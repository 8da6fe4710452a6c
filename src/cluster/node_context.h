#pragma once

#include <atomic>
#include <cstdint>

#include "cluster/directory/checked_directory.h"
#include "cluster/directory/local_records.h"
#include "cluster/directory/pause_monitor.h"
#include "cluster/directory/registration.h"
#include "cluster/directory/rollback_check.h"
#include "cluster/directory/server_lease.h"
#include "cluster/directory/takeover_intents.h"
#include "cluster/directory/write_pacer.h"
#include "cluster/move/departure_queue.h"
#include "cluster/move/move_table.h"
#include "cluster/peer_selector.h"
#include "cluster/replication/context.h"
#include "cluster/replication/outgoing_links.h"
#include "cluster/roles/load_sampler.h"
#include "cluster/routing/route_publisher.h"
#include "cluster/routing/route_table.h"
#include "cluster/witness_selector.h"

namespace tenantdb::cluster {

// What the account controllers of one server share. Everything in it is thread-safe.
struct NodeContext {
  ReplicationContext& replication;
  const CheckedDirectory& directory;
  const Registration& registration;
  ServerLease& lease;
  PauseMonitor& pauses;
  RollbackCheck& rollback_check;
  WritePacer& write_pacer;
  FailureDetector& detector;
  OutgoingLinks& links;
  PeerSelector& peers;
  WitnessSelector& witness_servers;
  RouteTable& routes;
  RoutePublisher& route_publisher;
  MoveTable& moves;
  LocalRecords& local_records;
  TakeoverIntents& takeover_intents;

  Event stopped;
  LoadSampler load;
  DepartureQueue departures{replication.runtime};
  // At the latest loss of a peer, there were more accounts than `idle_request_count`.
  std::atomic<bool> is_dense = false;
  std::atomic<bool> has_finished_controller = false;  // Since the last housekeeping.
  // No finished controller has known a later record. Only the role loop writes it.
  std::atomic<Revision> forgotten_revision = kAbsent;
  std::atomic<std::uint64_t> failover_count = 0;
  std::atomic<std::uint64_t> standby_removal_count = 0;
  std::atomic<std::uint64_t> witness_start_count = 0;  // See NodeStatistics.

  TimePoint now() const { return replication.runtime.now(); }
  const std::string& get_server() const { return replication.identity.name; }
  const ClusterOptions& get_options() const { return replication.options; }
  template <typename Id>
  Id generate_id() const {
    return Id{replication.runtime.generate_random()};
  }
};

}  // namespace tenantdb::cluster
