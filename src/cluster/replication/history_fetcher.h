#pragma once

#include <memory>
#include <set>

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
  bool is_fetching(txn::CopyKey key);

 private:
  void start_fetch(const std::shared_ptr<txn::Account>& copy);

  ReplicationContext& context_;
  Semaphore stream_permits_;
  Event stopped_;
  Mutex mutex_;
  std::set<txn::CopyKey> incomplete_copies_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
