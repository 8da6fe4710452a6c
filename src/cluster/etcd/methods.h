#pragma once

// The gRPC methods of etcd's key-value service.
namespace tenantdb::cluster::etcd {

inline constexpr const char* kRangeMethod = "/etcdserverpb.KV/Range";
inline constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";

}  // namespace tenantdb::cluster::etcd
