#pragma once

#include <string>

#include "base/result.h"
#include "changelog/record.h"
#include "cluster/directory/records.h"
#include "cluster/peer.pb.h"
#include "net/rpc.h"

// The RPC methods between servers, and conversions for peer.proto. An incompatible change takes new
// method names.
namespace tenantdb::cluster {

inline constexpr char kLinkMethod[] = "cluster.v1.link";
inline constexpr char kHeartbeatMethod[] = "cluster.v1.heartbeat";
inline constexpr char kProbeMethod[] = "cluster.v1.probe";
inline constexpr char kConfirmationMethod[] = "cluster.v1.confirmation";
inline constexpr char kTermConfirmationMethod[] = "cluster.v1.term_confirmation";
inline constexpr char kCatchUpMethod[] = "cluster.v1.catch_up";
inline constexpr char kFileMethod[] = "cluster.v1.files";
inline constexpr char kHistoryMethod[] = "cluster.v1.history";
inline constexpr char kWitnessMethod[] = "cluster.v1.witness";
inline constexpr char kCopyCheckMethod[] = "cluster.v1.copy_check";
inline constexpr char kRecordHintMethod[] = "cluster.v1.record_hint";
inline constexpr char kRecordRewriteMethod[] = "cluster.v1.record_rewrite";
inline constexpr char kRouteWatchMethod[] = "cluster.v1.route_watch";
inline constexpr char kRouteQueryMethod[] = "cluster.v1.route_query";

Result<void> send_message(net::RpcStream& stream, const google::protobuf::MessageLite& message,
                          TimePoint deadline = kNoDeadline);
Result<void> receive_message(net::RpcStream& stream, google::protobuf::MessageLite& message,
                             TimePoint deadline = kNoDeadline);

Result<wire::RouteAnswer> query_routes(net::RpcNode& rpc, const std::string& address,
                                       const wire::RouteQuery& query, TimePoint deadline);

wire::Record to_wire(const AccountRecord& record);
wire::Head to_wire(const changelog::Head& head);
wire::Failure to_wire(const Error& error);

Result<AccountRecord> from_wire(const wire::Record& message);
changelog::Head from_wire(const wire::Head& message);
Error from_wire(const wire::Failure& message);

}  // namespace tenantdb::cluster
