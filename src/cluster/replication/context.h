#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/actor_scheduler.h"
#include "cluster/directory/address_book.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/records.h"
#include "cluster/directory/registration.h"
#include "cluster/loop_watchdog.h"
#include "cluster/options.h"
#include "cluster/replication/disk_monitor.h"
#include "cluster/replication/feed_ids.h"
#include "cluster/replication/peer_classifier.h"
#include "cluster/replication/term_table.h"
#include "cluster/replication/transfer_scheduler.h"
#include "cluster/task_pool.h"
#include "net/rpc.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// What the links and feeds of one server share. Everything in it is thread-safe.
struct ReplicationContext {
  Runtime& runtime;
  FileSystem& file_system;
  net::RpcNode& rpc;
  txn::Store& store;
  DirectoryWriter& directory;
  Registration& registration;
  AddressBook& addresses;
  TransferScheduler& transfers;
  DiskMonitor& disks;
  TaskGroup& tasks;
  const ServerIdentity& identity;
  const ClusterOptions& options;

  std::atomic<bool> is_draining = false;
  std::atomic<bool> is_handing_over = false;  // Before a planned stop.
  std::atomic<std::uint64_t> sent_bytes = 0;
  TermTable terms;
  Mutex verification_mutex;  // Held while a CopyCheck reads a whole copy.
  ActorScheduler actors{runtime, tasks, options.idle_request_count};
  LoopWatchdog watchdog{runtime};
  PeerClassifier peer_classifier{options.slow_standby_delay};
  // A catch-up may wait long for a transfer, so those that clients may wait for have their own
  // pool.
  TaskPool urgent_catch_ups{tasks, "catch-up", Placement::kCurrentLoop, 1024};
  TaskPool other_catch_ups{tasks, "catch-up", Placement::kCurrentLoop, 512};
  TaskPool copy_checks{tasks, "copy check", Placement::kBulkLoop, 256};

  // The servers that get no new copy from this one.
  std::vector<std::string> list_unfit_peers() const {
    std::vector<std::string> servers = disks.list_degraded_peers();
    std::ranges::copy(peer_classifier.list_excluded_peers(), std::back_inserter(servers));
    return servers;
  }

  // Whether idle accounts wait for their turn, so that a missing feed proves nothing about them.
  bool has_backlog() const { return actors.has_backlog() || urgent_catch_ups.is_full(); }

  // Fails while this server's disk or one of its event loops hangs. The server then exchanges no
  // heartbeats, removes no standby and takes over no account, so the other copies proceed as if it
  // were cut off.
  Result<void> check_progress() const {
    if (const Duration delay = store.get_disk_delay(); delay > options.disk_timeout) {
      return make_error(ErrorCode::kUnavailable, "the disk hangs: server={} delay_ms={:.0f}",
                        identity.name, to_milliseconds(delay));
    }
    if (const Duration delay = watchdog.get_stall_duration(); delay > options.disk_timeout) {
      return make_error(ErrorCode::kUnavailable, "an event loop hangs: server={} delay_ms={:.0f}",
                        identity.name, to_milliseconds(delay));
    }
    return {};
  }

  // Fails with kPermissionDenied while this server takes no further copies or accounts.
  Result<void> check_admission(bool is_only_copy) const {
    if (is_draining || is_handing_over) {
      return make_error(ErrorCode::kPermissionDenied, "the server is {}: server={}",
                        is_draining ? "draining" : "stopping", identity.name);
    }
    return is_only_copy ? registration.check_disk_confirmation() : Result<void>();
  }
};

}  // namespace tenantdb::cluster
