#pragma once

#include <string>

#include "cluster/replication/link.h"

namespace tenantdb::cluster {

// The replica's end of a link. Thread-safe.
class IncomingLink {
 public:
  IncomingLink(Runtime& runtime, const wire::LinkOpen& open)
      : owner_(open.server()), link_(runtime, LinkId{open.link_id()}) {}

  Link& get_link() { return link_; }
  const std::string& get_owner() const { return owner_; }

 private:
  const std::string owner_;
  Link link_;
};

}  // namespace tenantdb::cluster
