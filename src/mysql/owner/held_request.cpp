#include "mysql/owner/held_request.h"

#include "base/probe.h"
#include "cluster/router.h"
#include "net/rpc_relay.h"

namespace tenantdb::mysql {
namespace {

// The source publishes the new owner just after it has failed the held requests.
constexpr Duration kRouteTimeout = 2ms;
// Long enough for a gateway that must first find a relay to the new owner.
constexpr Duration kGatewayTimeout = 1s;

std::shared_ptr<const cluster::Route> find_destination(Context& context, AccountId account_id) {
  const std::shared_ptr<cluster::AccountRoute> account = context.router.find_route(account_id);
  if (account == nullptr) {
    return nullptr;
  }
  const TimePoint deadline = context.runtime.now() + kRouteTimeout;
  auto route = account->get_route(deadline);
  if (route && (*route)->local_account != nullptr) {
    route = account->get_next_route(**route, deadline);
  }
  return route ? *route : nullptr;
}

}  // namespace

std::optional<HeldRequest> HeldRequest::forward(Context& context, const Session& session,
                                                ForwardedRequest forwarded) {
  const Request& request = forwarded.request;
  Request resumption{.kind = RequestKind::kResume,
                     .text = session.state.settings,
                     .data = session.state.progress,
                     .known_sequence = session.known_sequence};
  if ((request.kind != RequestKind::kQuery && request.kind != RequestKind::kExecute) ||
      !can_pipeline(request) || !can_pipeline(resumption)) {
    return std::nullopt;
  }
  const auto destination = find_destination(context, session.header.account_id);
  // The gateway may have abandoned the request and run it on the next owner, of which a later owner
  // would know nothing.
  if (destination == nullptr || destination->handed_over_epoch != session.first_owner_epoch ||
      destination->server == session.header.gateway_server) {
    return std::nullopt;
  }
  TDB_PROBE("mysql.held_request_forwarded");
  resumption.pipelining_epoch = destination->epoch;
  forwarded.continues_query = false;

  HeldRequest held;
  held.continuation_ = {destination->server, generate_stream_key()};
  auto transport = context.rpc.open_stream(destination->peer_address, net::Lane::kSession,
                                           net::add_caller_role(kSessionMethod, session.caller));
  // A new stream has room for these. The gateway learns of a failure from the destination.
  std::string message;
  encode_header(session.header,
                {.stream_key = held.continuation_.stream_key, .follows_handover = true}, message);
  std::ignore = transport->send(message);
  held.stream_ = std::make_unique<ResumableStream>(std::move(transport));
  for (const ForwardedRequest& next :
       {ForwardedRequest{resumption, forwarded.sequence_id}, forwarded}) {
    encode_request(next, message);
    if (!held.stream_->send(message, context.runtime.now())) {
      break;
    }
  }
  return held;
}

void HeldRequest::wait_for_gateway(Runtime& runtime) {
  // Reading the replies would let the destination send more than it retains for the gateway.
  constexpr Duration kPollInterval = 20ms;
  for (const TimePoint deadline = runtime.now() + kGatewayTimeout;
       !stream_->is_closed() && runtime.now() < deadline;) {
    runtime.sleep_for(kPollInterval);
  }
}

}  // namespace tenantdb::mysql
