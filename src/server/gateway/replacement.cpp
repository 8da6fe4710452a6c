#include "server/gateway/replacement.h"

#include <filesystem>

#include "base/coding.h"
#include "base/hash.h"
#include "base/log.h"

namespace tenantdb::server {
namespace {

// The serving process sends it first, so that a sender risks no connection on one that is exiting.
constexpr std::string_view kGreeting = "tenantdb-gateway.v1";
// A request is one of these bytes, and then length-prefixed fields.
constexpr char kListenersRequest = 'L';
constexpr char kConnectionRequest = 'C';  // The route and the state, with the socket.
// The answer to a connection, and both confirmations of a replacement. Anything else is an error.
constexpr std::string_view kAcceptance = "accepted";

constexpr Duration kMessageTimeout = 2s;
constexpr Duration kStartTimeout = 30s;
// Above any sql.routing_timeout that is of use.
constexpr Duration kResumptionTimeout = 10min;
constexpr Duration kPollInterval = 20ms;

std::string make_socket_name(const std::string& configuration_path) {
  std::error_code error;
  const std::string path = std::filesystem::weakly_canonical(configuration_path, error);
  return fmt::format("tenantdb-gateway/{:016x}", compute_hash64(error ? configuration_path : path));
}

Result<void> expect_message(net::ProcessChannel& channel, std::string_view expected,
                            TimePoint deadline) {
  TDB_ASSIGN(const auto message, channel.receive(deadline));
  if (message.bytes != expected) {
    return make_error(ErrorCode::kFailedPrecondition, "the other gateway answered: {}",
                      message.bytes);
  }
  return {};
}

Result<std::unique_ptr<net::ProcessChannel>> open_channel(SystemRuntime& runtime,
                                                          const std::string& name) {
  TDB_ASSIGN(auto channel, net::ProcessChannel::connect(runtime, name));
  TDB_TRY(expect_message(*channel, kGreeting, runtime.now() + kMessageTimeout));
  return channel;
}

// A mysql::ConnectionSender.
bool send_connection(SystemRuntime& runtime, const std::string& name,
                     const cluster::RouteTable& routes, int descriptor, AccountId account,
                     std::string_view state) {
  const auto route = routes.export_route(account);
  const auto channel = route ? open_channel(runtime, name) : route.error();
  if (!channel) {
    return false;
  }
  std::string request(1, kConnectionRequest);
  append_length_prefixed(request, route->SerializeAsString());
  append_length_prefixed(request, state);
  if (!(*channel)->send(request, {&descriptor, 1}, runtime.now() + kMessageTimeout)) {
    return false;
  }
  // Without an answer, the receiver may have read from the socket.
  const auto answer = (*channel)->receive(runtime.now() + kResumptionTimeout);
  if (answer && answer->bytes != kAcceptance) {
    log_debug("the next gateway refused a connection: {}", answer->bytes);
    return false;
  }
  return true;
}

}  // namespace

GatewayReplacement::GatewayReplacement(SystemRuntime& runtime, net::SocketNetwork& network,
                                       const std::string& configuration_path)
    : runtime_(runtime), network_(network), name_(make_socket_name(configuration_path)) {}

GatewayReplacement::~GatewayReplacement() {
  stopped_.set();
  if (listener_) {
    listener_->shut_down();
  }
}

Result<void> GatewayReplacement::inherit_listeners() {
  auto channel = open_channel(runtime_, name_);
  if (channel.has_error(ErrorCode::kNotFound)) {
    log_warning("no gateway runs with this configuration file, so there is none to replace");
    return {};
  }
  const auto fetch_listeners = [&]() -> Result<net::ProcessChannel::Message> {
    TDB_ASSIGN(predecessor_, std::move(channel));
    TDB_TRY(predecessor_->send({&kListenersRequest, 1}, {}, runtime_.now() + kMessageTimeout));
    TDB_TRY(expect_message(*predecessor_, kAcceptance, runtime_.now() + kStartTimeout));
    return predecessor_->receive(runtime_.now() + kMessageTimeout);
  };
  auto message = fetch_listeners();
  if (!message || message->descriptors.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot replace the running gateway: {}",
                      message ? "it sent no socket" : message.error().message);
  }
  listener_ =
      std::make_unique<net::ProcessListener>(runtime_, std::move(message->descriptors.back()));
  message->descriptors.pop_back();
  net::SocketNetwork::ListenerDescriptors listeners;
  ByteReader addresses(message->bytes);
  for (Descriptor& descriptor : message->descriptors) {
    listeners.emplace(addresses.read_length_prefixed(), std::move(descriptor));
  }
  network_.inherit_listeners(std::move(listeners));
  return {};
}

void GatewayReplacement::start(mysql::Server& server, cluster::RouteTable& routes, Hooks hooks) {
  server_ = &server;
  routes_ = &routes;
  hooks_ = std::move(hooks);
  network_.inherit_listeners({});
  if (const auto channel = std::move(predecessor_)) {
    // A predecessor that has died meanwhile leaves the sockets to this process all the same.
    const Result<void> result = channel->send(kAcceptance, {}, runtime_.now() + kMessageTimeout);
    if (result && expect_message(*channel, kAcceptance, runtime_.now() + kStartTimeout)) {
      log_info("replaced the running gateway");
    }
  } else if (Result<Descriptor> descriptor = net::ProcessListener::bind_name(name_)) {
    listener_ = std::make_unique<net::ProcessListener>(runtime_, std::move(*descriptor));
  } else {
    log_warning("`gateway --replace` cannot find this process: {}", descriptor.error().message);
    return;
  }
  acceptor_.spawn("replacement acceptor", [this] {
    while (auto channel = listener_->accept()) {
      ++channel_count_;
      handlers_.spawn("replacement", [this, channel = std::move(*channel)] {
        serve_channel(*channel);
        --channel_count_;
      });
    }
  });
}

void GatewayReplacement::serve_channel(net::ProcessChannel& channel) {
  const TimePoint deadline = runtime_.now() + kMessageTimeout;
  auto request = channel.send(kGreeting, {}, deadline) ? channel.receive(deadline)
                                                       : net::ProcessChannel::Message();
  if (!request || request->bytes.empty()) {
    return;
  }
  if (request->bytes.front() == kConnectionRequest) {
    const Result<void> result = receive_connection(std::move(*request));
    // Without an answer, the sender closes its descriptor, which is right after an acceptance.
    std::ignore = channel.send(result ? kAcceptance : result.error().message, {},
                               runtime_.now() + kMessageTimeout);
  } else if (request->bytes.front() != kListenersRequest || is_being_replaced_.exchange(true)) {
    std::ignore = channel.send("another process is replacing it", {}, deadline);
  } else if (const Result<void> result = pass_listeners(channel); !result) {
    log_warning("the replacement has failed, and this process goes on: {}", result.error().message);
    is_being_replaced_ = false;
  } else {
    pass_connections();
  }
}

Result<void> GatewayReplacement::receive_connection(net::ProcessChannel::Message message) {
  ByteReader reader(std::string_view(message.bytes).substr(1));
  cluster::wire::SavedRoute route;
  const bool has_route = route.ParseFromString(std::string(reader.read_length_prefixed()));
  const std::string_view state = reader.read_length_prefixed();
  if (!has_route || !reader.ok() || message.descriptors.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "incomplete connection: descriptor_count={}",
                      message.descriptors.size());
  }
  TDB_ASSIGN(auto account, routes_->import_route(route));
  return server_->adopt_connection(network_.adopt_stream(std::move(message.descriptors.front())),
                                   std::move(account), state);
}

Result<void> GatewayReplacement::pass_listeners(net::ProcessChannel& channel) {
  hooks_.before_replacement();
  const net::SocketNetwork::ListenerDescriptors listeners = network_.share_listeners();
  std::string addresses;
  std::vector<int> descriptors;
  for (const auto& [address, descriptor] : listeners) {
    append_length_prefixed(addresses, address);
    descriptors.push_back(descriptor.get());
  }
  descriptors.push_back(listener_->get_descriptor());
  TDB_TRY(channel.send(kAcceptance, {}, runtime_.now() + kMessageTimeout));
  TDB_TRY(channel.send(addresses, descriptors, runtime_.now() + kMessageTimeout));
  // The successor has the sockets, so only its exit lets this process serve alone again.
  Result<void> result;
  do {
    result = expect_message(channel, kAcceptance, runtime_.now() + kMessageTimeout);
  } while (result.has_error(ErrorCode::kTimeout) && !stopped_.is_set());
  TDB_TRY(result);
  listener_->shut_down();
  acceptor_.join();
  std::ignore = channel.send(kAcceptance, {}, runtime_.now() + kMessageTimeout);
  return {};
}

void GatewayReplacement::pass_connections() {
  log_info("replaced by another process, which receives the connections");
  server_->transfer_connections(
      std::bind_front(&send_connection, std::ref(runtime_), name_, std::cref(*routes_)));
  hooks_.on_replacement();
  while (!stopped_.wait_until(runtime_.now() + kPollInterval)) {
    // Any other channel may bring a connection of a still earlier process.
    if (channel_count_ == 1 && !server_->has_connections()) {
      return hooks_.on_last_connection();
    }
  }
}

}  // namespace tenantdb::server
