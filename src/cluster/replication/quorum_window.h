#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/sync.h"
#include "cluster/replication/link_window.h"
#include "txn/replication_window.h"

namespace tenantdb::cluster {

// Makes one owner's commits wait for the windows of the links to its required replicas.
// Thread-safe.
class QuorumWindow final : public txn::ReplicationWindow {
 public:
  using Shares = absl::InlinedVector<std::shared_ptr<LinkWindow::Share>, 2>;

  QuorumWindow(Runtime& runtime, std::shared_ptr<CommitPressure> pressure)
      : runtime_(runtime), pressure_(std::move(pressure)) {}

  // Those of the required replicas' feeds.
  void set_shares(Shares shares);
  // Ends the waits for the current shares, now and later.
  void stop();

  std::unique_ptr<Reservation> reserve_bytes(std::uint64_t byte_count) override;

 private:
  Runtime& runtime_;
  const std::shared_ptr<CommitPressure> pressure_;
  SpinLock lock_;
  Shares shares_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
