#pragma once

#include "cluster/etcd/client.h"

namespace tenantdb::cluster::etcd {

// Enables etcd's access control unless it is enabled already. etcd takes a certificate's common
// name, which is its role, as the user name. Operators may then do everything, servers read and
// write, and other roles do nothing. Several processes may call this at once.
Result<void> enable_access_control(Client& client, TimePoint deadline);

}  // namespace tenantdb::cluster::etcd
