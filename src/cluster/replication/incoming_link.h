#pragma once

#include <atomic>
#include <string>

#include "cluster/directory/address_book.h"
#include "cluster/replication/link.h"

namespace tenantdb::cluster {

// The replica's end of a link. Thread-safe.
class IncomingLink {
 public:
  IncomingLink(Runtime& runtime, const wire::LinkOpen& open)
      : open_(open), link_(runtime, LinkId{open.link_id()}) {}

  Link& get_link() { return link_; }
  const std::string& get_owner() const { return open_.server(); }
  // Fails if the owner's process has been replaced.
  Result<void> admit_owner(AddressBook& addresses) const {
    return addresses.admit_process(open_.server(), open_.address(),
                                   Incarnation{open_.incarnation()});
  }

  // As of the owner's last heartbeat.
  std::atomic<bool> has_owner_handshake_backlog = false;

 private:
  const wire::LinkOpen open_;
  Link link_;
};

}  // namespace tenantdb::cluster
