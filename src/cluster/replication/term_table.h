#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "base/sync.h"
#include "net/rpc.h"
#include "txn/ownership_confirmer.h"

namespace tenantdb::cluster {

// One period in which a server owns an account. Random.
enum class TermId : std::uint64_t {};

// The terms that have given out tickets, so that a gateway which gets no confirmation from the
// replicas can ask the owner. A term stays for as long as one of its sessions does. Thread-safe.
class TermTable {
 public:
  void add_term(TermId id, std::weak_ptr<txn::OwnershipConfirmer> confirmer);
  // The handler of kTermConfirmationMethod.
  Result<void> serve_confirmation(net::RpcStream& stream);

 private:
  std::shared_ptr<txn::OwnershipConfirmer> find_term(TermId id);

  ThreadMutex mutex_;
  absl::flat_hash_map<TermId, std::weak_ptr<txn::OwnershipConfirmer>> terms_ TDB_GUARDED_BY(mutex_);
  std::size_t next_cleanup_size_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::cluster
