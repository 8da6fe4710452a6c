#include "net/rpc_relay.h"

#include "base/task_group.h"

namespace tenantdb::net {
namespace {

// No address or method has a space otherwise.
constexpr std::string_view kAddressSeparator = " via ";
constexpr std::string_view kRelayPrefix = "relay ";
constexpr std::string_view kGatewayPrefix = "gateway ";
constexpr Duration kResetPollInterval = 100ms;

Result<void> check_reset(const RpcStream& stream) {
  return stream.is_connection_reset()
             ? Error{ErrorCode::kUnavailable, "the relayed connection was reset"}
             : Result<void>();
}

// Returns the error that ended `source`, or success if `destination` ended first. A reset of
// `source` does not wait for `destination` to consume the earlier messages.
Result<void> copy_messages(Runtime& runtime, RpcStream& source, RpcStream& destination) {
  while (true) {
    TDB_ASSIGN(const std::string message, source.receive());
    Result<void> sent;
    while ((sent = destination.send(message, runtime.now() + kResetPollInterval))
               .has_error(ErrorCode::kTimeout)) {
      TDB_TRY(check_reset(source));
    }
    if (!sent.ok()) {
      return {};
    }
  }
}

}  // namespace

std::string make_relayed_address(const std::string& target, const std::string& relay) {
  return fmt::format("{}{}{}", target, kAddressSeparator, relay);
}

bool is_relayed_address(std::string_view address) {
  return address.find(kAddressSeparator) != std::string_view::npos;
}

StreamTarget get_first_hop(const std::string& address, std::string_view method) {
  const std::size_t separator = address.find(kAddressSeparator);
  if (separator == std::string::npos) {
    return {address, std::string(method)};
  }
  return {address.substr(separator + kAddressSeparator.size()),
          fmt::format("{}{} {}", kRelayPrefix, address.substr(0, separator), method)};
}

std::optional<StreamTarget> find_next_hop(std::string_view method, PeerRole caller) {
  const std::size_t separator = method.find(' ', kRelayPrefix.size());
  if (!method.starts_with(kRelayPrefix) || separator == std::string_view::npos) {
    return std::nullopt;
  }
  return StreamTarget{
      std::string(method.substr(kRelayPrefix.size(), separator - kRelayPrefix.size())),
      fmt::format("{}{}", caller == PeerRole::kServer ? "" : kGatewayPrefix,
                  method.substr(separator + 1))};
}

PeerRole take_caller_role(std::string& method, PeerRole caller) {
  if (!method.starts_with(kGatewayPrefix)) {
    return caller;
  }
  method.erase(0, kGatewayPrefix.size());
  return PeerRole::kGateway;
}

Result<void> relay_messages(Runtime& runtime, RpcStream& caller, RpcStream& target) {
  TaskGroup requests(runtime);
  requests.spawn(
      "rpc relay",
      [&] {
        // A target that has ended by itself may have sent messages that are still to be copied.
        if (!copy_messages(runtime, caller, target).ok()) {
          target.close_with_result(check_reset(caller));
        }
      },
      Placement::kCurrentLoop);
  const Result<void> result = copy_messages(runtime, target, caller);
  target.close_with_result(check_reset(caller));
  caller.interrupt_receive();
  requests.join();
  if (result.has_error(ErrorCode::kCancelled)) {
    return Error{ErrorCode::kUnavailable, "the relayed stream was closed"};
  }
  return result.has_error(ErrorCode::kEndOfStream) ? Result<void>() : result;
}

}  // namespace tenantdb::net
