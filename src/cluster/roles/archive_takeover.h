#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/replication/stored_witness.h"
#include "cluster/roles/controller_table.h"

namespace tenantdb::cluster {

// Takes over the accounts of which only a witness on this server and the archive are left. It
// restores a copy from the archive, which then takes over as the witness's predecessor would.
// Thread-safe.
class ArchiveTakeover {
 public:
  ArchiveTakeover(NodeContext& context, ControllerTable& controllers);

  // Starts a takeover if the witness is abandoned, and no attempt is running or has just failed.
  void review_witness(const std::shared_ptr<StoredWitness>& witness);
  // For a recovery of `local_copy` whose result requires_snapshot(). Returns the new copy, or
  // nullptr if the archive has no intact state after that of `local_copy`.
  Result<std::shared_ptr<txn::Account>> restore_for_recovery(const AccountRecord& record,
                                                             const txn::Account& local_copy);

 private:
  Result<std::shared_ptr<txn::Account>> restore_recovery_copy(const AccountRecord& record,
                                                              const txn::Account& local_copy);
  Result<void> take_over(StoredWitness& witness);
  Result<AccountRecord> check_abandoned(StoredWitness& witness);

  NodeContext& context_;
  ControllerTable& controllers_;
  TaskPool restores_;
  ThreadMutex mutex_;
  // No attempt begins before these times, which are kNoDeadline while one is running.
  std::map<AccountId, TimePoint> retry_times_ TDB_GUARDED_BY(mutex_);
  std::set<AccountId> recovering_ids_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cluster
