#pragma once

#include <string>

#include "cluster/replication/link.h"

namespace tenantdb::cluster {

// The replica's end of a link, and the lease that it grants for all of its feeds. Thread-safe.
class IncomingLink {
 public:
  IncomingLink(ReplicationContext& context, const wire::LinkOpen& open);

  Link& get_link() { return link_; }
  const std::string& get_owner() const { return owner_; }

  // Promises not to take over any attached account for the returned time. Fails once the link has.
  Result<Duration> grant_lease();
  // The time at which every lease granted so far has certainly run out on the owner's clock. It is
  // final once the link has failed.
  TimePoint get_promise_deadline() const;
  // Returns when the link has failed, which it makes it do when the promise runs out.
  void enforce_promise();

 private:
  ReplicationContext& context_;
  const std::string owner_;
  Link link_;
  mutable SpinLock lock_;
  TimePoint promise_deadline_;  // Guarded by `lock_`.
};

}  // namespace tenantdb::cluster
