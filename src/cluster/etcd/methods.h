#pragma once

// The gRPC methods of etcd that several files call.
namespace tenantdb::cluster::etcd {

inline constexpr const char* kRangeMethod = "/etcdserverpb.KV/Range";
inline constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";
inline constexpr const char* kStatusMethod = "/etcdserverpb.Maintenance/Status";

}  // namespace tenantdb::cluster::etcd
