#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "cluster/etcd/client.h"

namespace tenantdb::cluster::etcd {

// Returns a check that fails and sets `is_restored` if `etcdctl snapshot restore` has run since the
// first check with `key`. It also fails if etcd does not tell. An empty `key` gives no check.
ConnectionCheck make_restore_check(const std::string& key,
                                   std::shared_ptr<std::atomic<bool>> is_restored);

}  // namespace tenantdb::cluster::etcd
