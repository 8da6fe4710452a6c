#include "mysql/gateway/remote_backend.h"

#include "base/coding.h"
#include "mysql/split_messages.h"
#include "net/rpc_relay.h"

namespace tenantdb::mysql {
namespace {

// How often a waiting request checks its route and its client.
constexpr Duration kCheckInterval = 50ms;
// A lost request's outcome is searched from the session's known sequence on. A session that has
// been idle for longer than this renews that first.
constexpr Duration kMaxKnownSequenceAge = 2s;

// Stands for the transport on which the former owner has sent the same messages.
class SentTransport final : public net::RpcStream {
 public:
  Result<void> send(std::string_view, TimePoint) override { return {}; }
  Result<std::string> receive(TimePoint) override {
    return Error{ErrorCode::kUnavailable, "the transport belongs to the former owner"};
  }
  void interrupt_receive() override {}
  void set_idle_callback(std::function<void()>) override {}
  void close() override {}
  bool is_closed() const override { return true; }
};

}  // namespace

RemoteBackend::RemoteBackend(Dependencies dependencies, std::shared_ptr<const cluster::Route> route,
                             const SessionHeader& header, std::function<void()> on_stream_end,
                             const std::optional<Continuation>& continuation)
    : context_(dependencies.context),
      account_(dependencies.account),
      client_(dependencies.client),
      handover_(dependencies.handover),
      route_(std::move(route)),
      header_(header),
      transport_header_{
          .stream_key = continuation ? continuation->stream_key : generate_stream_key(),
          .follows_handover = continuation.has_value()},
      stream_(continuation ? std::make_shared<SentTransport>() : open_transport()) {
  stream_.set_idle_callback(std::move(on_stream_end));
}

ResumableStream::Transport RemoteBackend::open_transport() {
  auto transport = context_.rpc.open_stream(address_, net::Lane::kSession, kSessionMethod);
  std::string message;
  encode_header(header_, transport_header_, message);
  // A new stream has room for it, and the next use reports a broken one.
  static_cast<void>(transport->send(message));
  return transport;
}

template <typename Operation>
auto RemoteBackend::wait_for_owner(TimePoint deadline, Operation operation) {
  while (true) {
    const TimePoint now = context_.runtime.now();
    auto result = operation(now + kCheckInterval);
    if (result.has_error(ErrorCode::kUnavailable) && has_earlier_transport()) [[unlikely]] {
      context_.runtime.sleep_until(now + kCheckInterval);
      change_path(address_);
    } else if (!result.has_error(ErrorCode::kTimeout) && !result.has_error(ErrorCode::kCancelled)) {
      return result;
    }
    if (now >= deadline || client_.is_closed() || !maintain_path()) {
      return operation(now);  // It may have become possible during the checks.
    }
  }
}

Response RemoteBackend::execute(const Request& request, ReplyChannel& channel) {
  const TimePoint now = context_.runtime.now();
  const TimePoint deadline =
      opens_session(request.kind) ? now + context_.options.routing_timeout : kNoDeadline;
  if (!std::exchange(is_next_request_sent_, false)) {
    if (const Result<void> sent = send_request(request, channel, deadline); !sent) {
      return {.completion = classify_failure(sent.error(), Completion::kNotOwner)};
    }
  }
  if (const Request* const next_request = std::exchange(pipelined_request_, nullptr)) {
    is_next_request_sent_ = send_request(*next_request, channel, deadline).ok();
  }
  if (transport_header_.follows_handover && transport_header_.number == 0) [[unlikely]] {
    change_path(address_);
  }
  return receive_response(request, channel, deadline);
}

void RemoteBackend::cancel_statement() {
  needs_cancellation_ = true;
  interrupt_wait();
}

Result<std::string> RemoteBackend::poll_owner(TimePoint deadline) {
  if (needs_cancellation_) [[unlikely]] {
    encode_request({{RequestKind::kCancel}}, message_);
    needs_cancellation_ = !stream_.send(message_, deadline);
  }
  return stream_.receive(deadline);
}

bool RemoteBackend::has_old_known_sequence() const {
  return context_.runtime.now() - kMaxKnownSequenceAge > reply_time_;
}

bool RemoteBackend::pipeline_request(const Request& request) {
  if (!can_pipeline(request)) {
    return false;
  }
  pipelined_request_ = &request;
  return true;
}

Result<void> RemoteBackend::send_request(const Request& request, ReplyChannel& channel,
                                         TimePoint deadline) {
  const bool continues_query = request.kind == RequestKind::kQuery && !remaining_text_.empty() &&
                               request.text.data() == remaining_text_.data();
  remaining_text_ = {};
  encode_request({request, channel.get_writer().get_sequence_id(), continues_query}, message_);
  Result<void> sent = send_split_message(message_, [&](std::string_view part) {
    return wait_for_owner(deadline, [&](TimePoint until) { return stream_.send(part, until); });
  });
  clear_buffer(message_);
  if (sent) {
    context_.counters.increment(&ServerStatistics::forwarded_request_count);
  }
  return sent;
}

std::optional<std::string> RemoteBackend::update_state(SessionState& state) {
  state.progress = reply_.progress;
  if (!reply_.settings) {
    return std::nullopt;
  }
  state.database = reply_.database;
  return std::exchange(state.settings, *reply_.settings);
}

Completion RemoteBackend::check_health() {
  if (!stream_.is_closed()) {
    return Completion::kAnswered;
  }
  const auto message = stream_.receive(kNoDeadline);
  return message ? Completion::kNotOwner : classify_failure(message.error(), Completion::kNotOwner);
}

void RemoteBackend::change_path(const std::string& address) {
  address_ = address;
  ++transport_header_.number;
  transport_header_.received_count = stream_.get_received_count();
  earlier_transports_.push_back(stream_.replace_transport(open_transport()));
}

bool RemoteBackend::has_earlier_transport() {
  std::erase_if(earlier_transports_, [](const auto& transport) { return transport->is_closed(); });
  return !earlier_transports_.empty();
}

bool RemoteBackend::maintain_path() {
  if (account_.get_version() != route_->version) {
    const auto route = account_.get_route(context_.runtime.now());
    if (route && (*route)->server == route_->server) {
      if ((*route)->peer_address != address_) {
        change_path((*route)->peer_address);
      }
    } else if (handover_.takeover_version > route_->version ||
               !maintain_path_to_former_owner(route ? route->get() : nullptr)) {
      return false;
    }
  }
  if (stream_.is_stalled()) {
    change_path(address_);
  }
  return true;
}

// After a move, a former owner that still answers is left to finish: it may be running a long read,
// or have the reply to a statement that the carried transaction includes. This does not wait for a
// ping's answer, since that reply or the report of a takeover may come first.
bool RemoteBackend::maintain_path_to_former_owner(const cluster::Route* owner) {
  const TimePoint now = context_.runtime.now();
  if (pings_.empty()) {
    ping_deadline_ = now + context_.options.owner_ping_timeout;
    start_ping(address_);
    return true;
  }
  for (const Ping& ping : pings_) {
    if (ping.stream->receive(now)) {
      if (ping.address != address_) {
        change_path(ping.address);
      }
      pings_.clear();
      return true;
    }
  }
  if (pings_.size() == 1) {
    if (const std::string address = net::get_direct_address(address_); address != address_) {
      start_ping(address);
    } else if (owner != nullptr && owner->local_account == nullptr) {
      start_ping(net::make_relayed_address(address, net::get_direct_address(owner->peer_address)));
    }
  }
  return now < ping_deadline_;
}

void RemoteBackend::start_ping(const std::string& address) {
  std::string request;
  append_fixed(request, account_.get_account_id());
  pings_.push_back({address, context_.rpc.open_stream(address, net::Lane::kControl, kPingMethod)});
  static_cast<void>(pings_.back().stream->send(request));
}

Response RemoteBackend::receive_response(const Request& request, ReplyChannel& channel,
                                         TimePoint deadline) {
  reply_ = {};
  partial_trace_.clear();
  const auto receive_message = [&] {
    return wait_for_owner(deadline, [&](TimePoint until) { return poll_owner(until); });
  };
  for (bool has_sent_rows = false;; has_sent_rows = true) {
    auto message = receive_message();
    if (const std::size_t byte_count = message ? get_announced_bytes(*message) : 0) [[unlikely]] {
      message = receive_message_parts(byte_count, receive_message);
    }
    auto reply = message ? decode_reply(reply_message_ = std::move(*message)) : message.error();
    if (!reply) {
      return {.completion = classify_failure(reply.error(), Completion::kOwnerLost),
              .has_sent_rows = has_sent_rows,
              .trace = partial_trace_};
    }
    reply_ = std::move(*reply);
    earlier_transports_.clear();
    pings_.clear();
    channel.get_writer().append_packets(reply_.packets, reply_.next_sequence_id);
    if (reply_.response) {
      Response response = *reply_.response;
      response.has_sent_rows = has_sent_rows;
      response.trace = reply_.trace;
      if (response.completion == Completion::kHasMoreStatements) {
        remaining_text_ =
            request.text.substr(std::min(request.text.size(), response.executed_text_bytes));
      }
      if (reply_.statement && request.statement != nullptr) {
        *request.statement = std::move(*reply_.statement);
      }
      reply_time_ = context_.runtime.now();
      return response;
    }
    partial_trace_ = reply_.trace;
    if (!channel.flush()) {
      return {.completion = Completion::kClosed};
    }
  }
}

// The owner closes a stream in an orderly way only to kill its session.
Completion RemoteBackend::classify_failure(const Error& error, Completion otherwise) const {
  return error.code == ErrorCode::kEndOfStream || client_.is_closed() ? Completion::kClosed
                                                                      : otherwise;
}

}  // namespace tenantdb::mysql
