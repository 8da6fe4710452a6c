#pragma once

#include <map>

#include "cluster/replication/context.h"
#include "txn/history_backfill.h"

namespace tenantdb::cluster {

// Fetches the change log files that one copy lacks, because a move of release 0.2.0 had sent
// only its tables. It is independent of the copy's role, so it goes on through cutovers and
// failovers. Thread-safe.
class HistoryFetch {
 public:
  // Each file that is being fetched holds one of `stream_permits`.
  HistoryFetch(ReplicationContext& context, std::shared_ptr<txn::Account> copy,
               Semaphore& stream_permits, Event& stopped)
      : context_(context),
        copy_(std::move(copy)),
        stream_permits_(stream_permits),
        stopped_(stopped) {}

  // Returns when the history is complete, the copy has been deleted or `stopped` is set.
  void run();

 private:
  struct Pass {
    std::vector<CopyLocation> sources;
    std::optional<CopyLocation> owner;  // If this copy is the owner or the standby.
    std::unique_ptr<txn::HistoryBackfill> backfill;
    std::unique_ptr<txn::DiskReservation> reservation;
    // Guarded by `mutex_`.
    std::map<std::string, Error> unreachable_servers;
    Result<void> result;
  };

  // Returns whether the history is complete.
  Result<bool> run_pass(bool is_first);
  void add_current_members(Pass& pass);
  void fetch_files(Pass& pass);
  Result<void> fetch_file(Pass& pass, const changelog::HistoryFile& file);
  Result<void> fetch_from_source(Pass& pass, const changelog::HistoryFile& file,
                                 const CopyLocation& source, bool tolerates_damage);

  ReplicationContext& context_;
  const std::shared_ptr<txn::Account> copy_;
  Semaphore& stream_permits_;
  Event& stopped_;
  Mutex mutex_;
};

}  // namespace tenantdb::cluster
