#pragma once

#include <map>
#include <memory>

#include "base/sync.h"
#include "cluster/replication/history_fetch.h"

namespace tenantdb::cluster {

// Runs a HistoryFetch for each of this server's copies that lacks history, and serves those of
// other servers. Thread-safe.
class HistoryFetcher {
 public:
  // Registers the RPC handler.
  explicit HistoryFetcher(ReplicationContext& context);

  // Resumes the fetches of the previous process. Suspends.
  void start();
  void stop() { stopped_.set(); }
  // Does nothing if the copy has a fetch.
  void start_fetch(const std::shared_ptr<txn::Account>& copy);

  // Returns at `deadline`, or earlier if the history is complete or cannot be fetched now.
  Result<HistoryStatus> wait_for_history(txn::Account& copy, TimePoint deadline);
  HistoryStatus get_status(txn::CopyKey key);

 private:
  std::shared_ptr<HistoryFetch> find_fetch(txn::CopyKey key);

  ReplicationContext& context_;
  Semaphore stream_permits_;
  Event stopped_;
  Mutex mutex_;
  std::map<txn::CopyKey, std::shared_ptr<HistoryFetch>> fetches_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
