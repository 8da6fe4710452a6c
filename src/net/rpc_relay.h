#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/rpc.h"

// Streams that reach a peer by way of another one, around a broken link.
namespace tenantdb::net {

// An address for RpcNode::open_stream() and call() that leads to `target` through `relay`. The
// target sees the role of the original caller.
std::string make_relayed_address(const std::string& target, const std::string& relay);
bool is_relayed_address(std::string_view address);

// The rest serves RpcNode.

struct StreamTarget {
  std::string address;
  std::string method;
};

// What to dial for a stream to `address`, which may be a relayed one.
StreamTarget get_first_hop(const std::string& address, std::string_view method);
// What a relay dials for `caller`, or nullopt if `method` is meant for this node.
std::optional<StreamTarget> find_next_hop(std::string_view method, PeerRole caller);
// Removes from `method` the role on whose behalf a relay calls, and returns it. That role never
// allows more than `caller`, which is the default.
PeerRole take_caller_role(std::string& method, PeerRole caller);

// Copies messages in both directions until either stream ends, and returns the target's result.
Result<void> relay_messages(Runtime& runtime, RpcStream& caller, RpcStream& target);

}  // namespace tenantdb::net
