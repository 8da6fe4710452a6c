#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "cluster/directory/directory.h"
#include "cluster/etcd/client.h"
#include "net/network.h"

namespace tenantdb::cluster::etcd {

struct DirectoryOptions {
  std::vector<std::string> endpoints;  // "host:port" of each member; at least one.
  // For long-lived processes: keeps a connection to every member open and sends requests to the
  // leader, so that a compare-and-swap needs no handshake, no ConnectionCheck and no forwarding.
  // Reads that are not urgent go to a follower.
  bool keep_warm = false;
};

class Store : public Directory {
 public:
  // See access_control.h. etcd loses that setting only in a restart, so a repeated call sends
  // nothing unless a connection has been opened since.
  virtual Result<void> enable_access_control(TimePoint deadline) = 0;
  // Whether that endpoint answers, and has a leader and no alarm, such as that of its quota.
  virtual bool probe_member(std::size_t member_index, TimePoint deadline) = 0;
  // The endpoints that failed their latest periodic probe, which needs `keep_warm`.
  virtual std::size_t count_unavailable_members() const = 0;
};

// A Directory in etcd 3.4 or later. `network` provides mutual TLS that offers
// net::kHttp2Protocol, and must outlive the result.
std::unique_ptr<Store> make_directory(Runtime& runtime, net::Network& network,
                                      const DirectoryOptions& options);
std::unique_ptr<Store> make_directory(Runtime& runtime, Connector connector,
                                      const DirectoryOptions& options);

}  // namespace tenantdb::cluster::etcd
