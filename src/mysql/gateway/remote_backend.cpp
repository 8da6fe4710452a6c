#include "mysql/gateway/remote_backend.h"

#include <absl/cleanup/cleanup.h>

#include "base/coding.h"
#include "base/resources/session_meter.h"
#include "mysql/confirmation_need.h"
#include "mysql/split_messages.h"

namespace tenantdb::mysql {
namespace {

// How often a waiting request checks its route and its client.
constexpr Duration kCheckInterval = 50ms;
// A lost request's outcome is searched from the session's known sequence on. A session that has
// been idle for longer than this renews that first.
constexpr Duration kMaxKnownSequenceAge = 2s;
constexpr Duration kPathRecoveryTimeout = 600ms;
// TCP's third retransmission follows the loss by about 1.5 s, and its fourth by over 3 s.
constexpr int kMaxRetransmissionCount = 3;
constexpr std::size_t kMaxDeferredBytes = 4 << 10;

// Waits for the memory to buffer or copy a reply. Returns false if the session is evicted instead.
bool try_admit_bytes(std::size_t byte_count) {
  if (byte_count <= kMaxUnsplitMessageBytes) [[likely]] {
    return true;
  }
  SessionMeter* const meter = SessionMeter::get_current();
  return meter == nullptr || meter->admit_request(byte_count).ok();
}

}  // namespace

RemoteBackend::RemoteBackend(Dependencies dependencies, std::shared_ptr<const cluster::Route> route,
                             const SessionHeader& header, std::function<void()> on_stream_end,
                             std::function<void()> on_partial_reply)
    : context_(dependencies.context),
      account_(dependencies.account),
      client_(dependencies.client),
      handover_(dependencies.handover),
      summary_(dependencies.summary),
      on_partial_reply_(std::move(on_partial_reply)),
      route_(std::move(route)),
      ticket_(account_.get_ticket()),
      stream_(context_.rpc.open_stream(route_->peer_address, net::Lane::kSession, kSessionMethod)) {
  stream_->set_idle_callback(std::move(on_stream_end));
  encode_header(header, message_);
  // A new stream has room for it, and the first request reports a broken one.
  static_cast<void>(stream_->send(message_));
}

template <typename Operation>
auto RemoteBackend::wait_for_owner(TimePoint deadline, Operation operation) {
  while (true) {
    const TimePoint now = context_.runtime.now();
    auto result = operation(now + kCheckInterval);
    if (!result.has_error(ErrorCode::kTimeout) && !result.has_error(ErrorCode::kCancelled)) {
      return result;
    }
    if (stream_->is_closed() || now >= deadline || client_.is_closed() || is_owner_lost()) {
      return operation(now);  // It may have become possible during the checks.
    }
    if (result.has_error(ErrorCode::kTimeout)) {
      account_.report_wait();
    }
  }
}

Response RemoteBackend::execute(const Request& request, ReplyChannel& channel) {
  const TimePoint now = context_.runtime.now();
  // A replay takes as long as its statements do.
  const TimePoint deadline = opens_session(request.kind) && request.journal.empty()
                                 ? now + context_.options.routing_timeout
                                 : kNoDeadline;
  const absl::Cleanup end_confirmation = [this] { confirmation_.reset(); };
  if (!std::exchange(is_next_request_sent_, false)) {
    start_confirmation(request);
    if (const Result<void> sent = send_request(request, channel, deadline); !sent) {
      return {.completion = classify_failure(sent.error(), Completion::kNotOwner)};
    }
  }
  if (const Request* const next_request = std::exchange(pipelined_request_, nullptr)) {
    is_next_request_sent_ = send_request(*next_request, channel, deadline).ok();
  }
  return receive_response(request, channel, deadline);
}

void RemoteBackend::cancel_statement(std::uint64_t statement_number) {
  cancelled_statement_number_ = statement_number;
  interrupt_wait();
}

// To the owner, a closed stream means that the session has ended.
bool RemoteBackend::prepare_replacement() {
  stream_->set_idle_callback(nullptr);
  ping_stream_.reset();
  return !stream_->is_closed();
}

void RemoteBackend::release_account() {
  encode_request({{.kind = RequestKind::kCancel, .releases_account = true}}, message_);
  static_cast<void>(stream_->send(message_, context_.runtime.now()));
}

Result<std::string> RemoteBackend::poll_owner(const Request& request, TimePoint deadline) {
  if (request.statement_number != 0 && request.statement_number == cancelled_statement_number_)
      [[unlikely]] {
    encode_request({{RequestKind::kCancel}}, message_);
    if (stream_->send(message_, deadline)) {
      cancelled_statement_number_ = 0;
    }
  }
  return stream_->receive(deadline);
}

bool RemoteBackend::has_old_known_sequence() const {
  return context_.runtime.now() - kMaxKnownSequenceAge > reply_time_;
}

bool RemoteBackend::pipeline_request(const Request& request) {
  // A split request needs credit, which the owner cannot give while it sends a split reply.
  const std::size_t statement_bytes =
      request.statement != nullptr ? request.statement->text.size() : 0;
  if (request.text.size() + request.data.size() + request.trace.size() + request.journal.size() +
          statement_bytes >
      kMaxUnsplitMessageBytes / 2) {
    return false;
  }
  pipelined_request_ = &request;
  return true;
}

bool RemoteBackend::defer_statement(std::string_view text) {
  if (deferred_statements_.size() + text.size() > kMaxDeferredBytes) {
    return false;
  }
  append_length_prefixed(deferred_statements_, text);
  context_.counters.increment(&ServerStatistics::deferred_statement_count);
  return true;
}

void RemoteBackend::start_confirmation(const Request& request) {
  if (ticket_ != nullptr && ticket_->owner == route_->server &&
      request.kind != RequestKind::kResume && request.kind != RequestKind::kCheckOwnership &&
      predict_confirmation_need(request, summary_) == ConfirmationNeed::kLikely) {
    confirmation_.emplace(context_.confirmer, ticket_, route_->peer_address);
  }
}

bool RemoteBackend::is_reply_confirmed() {
  if (!reply_.needs_confirmation) {
    return true;
  }
  context_.counters.increment(&ServerStatistics::parallel_confirmation_count);
  return confirmation_ &&
         wait_for_owner(context_.runtime.now() + context_.options.routing_timeout,
                        [&](TimePoint until) { return confirmation_->wait_for_proof(until); });
}

Result<void> RemoteBackend::send_request(Request request, ReplyChannel& channel,
                                         TimePoint deadline) {
  const bool continues_query = request.previous_statement_number != 0 &&
                               request.previous_statement_number == continuable_statement_number_;
  continuable_statement_number_ = 0;
  request.ticket_id = confirmation_ ? confirmation_->get_ticket_id() : txn::TicketId{};
  encode_request(
      {request, channel.get_writer().get_sequence_id(), continues_query,
       ticket_ != nullptr ? ticket_->id : txn::TicketId{}, std::exchange(deferred_statements_, {})},
      message_);
  Result<void> sent = send_split_message(message_, [&](std::string_view part) {
    return wait_for_owner(deadline, [&](TimePoint until) { return stream_->send(part, until); });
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
  if (!stream_->is_closed()) {
    return Completion::kAnswered;
  }
  const auto message = stream_->receive();
  return message ? Completion::kNotOwner : classify_failure(message.error(), Completion::kNotOwner);
}

// After a move, a former owner that still answers is left to finish: it may be running a long read.
bool RemoteBackend::is_owner_lost() {
  if (account_.get_version() == route_->version) {
    return false;
  }
  const TimePoint now = context_.runtime.now();
  if (const auto route = account_.get_route(now); route && (*route)->server == route_->server) {
    if ((*route)->peer_address == route_->peer_address) {
      // The path has recovered during this wait, but this connection may not notice that soon.
      return now - kPathRecoveryTimeout >= path_change_time_ &&
             stream_->get_retransmission_count() >= kMaxRetransmissionCount;
    }
    // The owner is now reached on another path. Leaving costs a session its locks and temporary
    // tables, so an established one first gives its own path time to recover.
    if (reply_time_ == kNoDeadline) {
      return true;
    }
    path_change_time_ = std::min(path_change_time_, now);
    if (now - path_change_time_ < kPathRecoveryTimeout) {
      return false;
    }
  } else if (handover_.takeover_version > route_->version) {
    return true;
  }
  return has_ping_failed(now);
}

// It does not wait for the answer, since a reply or the report of a takeover may come first.
bool RemoteBackend::has_ping_failed(TimePoint now) {
  if (!ping_stream_) {
    ping_stream_ = context_.rpc.open_stream(route_->peer_address, net::Lane::kControl, kPingMethod);
    ping_deadline_ = now + context_.options.owner_ping_timeout;
    std::string request;
    append_fixed(request, account_.get_account_id());
    static_cast<void>(ping_stream_->send(request));
  }
  const Result<std::string> answer = ping_stream_->receive(now);
  if (answer.has_error(ErrorCode::kTimeout) && now < ping_deadline_) {
    return false;
  }
  ping_stream_.reset();
  return !answer;
}

Response RemoteBackend::receive_response(const Request& request, ReplyChannel& channel,
                                         TimePoint deadline) {
  reply_ = {};
  partial_trace_.clear();
  const auto receive_message = [&] {
    return wait_for_owner(deadline, [&](TimePoint until) { return poll_owner(request, until); });
  };
  for (bool has_sent_rows = false;; has_sent_rows = true) {
    auto message = receive_message();
    if (const std::size_t byte_count = message ? get_announced_bytes(*message) : 0) [[unlikely]] {
      if (!try_admit_bytes(byte_count)) {
        return {.completion = Completion::kClosed};
      }
      message = receive_message_parts(byte_count, receive_message);
    }
    auto reply = message ? decode_reply(reply_message_ = std::move(*message)) : message.error();
    if (!reply) {
      return {.completion = classify_failure(reply.error(), Completion::kOwnerLost),
              .has_sent_rows = has_sent_rows,
              .trace = partial_trace_};
    }
    reply_ = std::move(*reply);
    path_change_time_ = kNoDeadline;
    ping_stream_.reset();
    if (!is_reply_confirmed()) [[unlikely]] {
      return {.completion = client_.is_closed() ? Completion::kClosed : Completion::kOutcomeUnknown,
              .has_sent_rows = has_sent_rows,
              .is_withdrawn =
                  reply_.response && reply_.response->completion != Completion::kOutcomeUnknown,
              .trace = partial_trace_};
    }
    if (reply_.ticket) [[unlikely]] {
      ticket_ = context_.confirmer.import_ticket(*reply_.ticket);
      account_.set_ticket(ticket_);
    }
    // The packets are copied here, and the settings and a call's progress in update_state().
    if (!try_admit_bytes(reply_.packets.size() + reply_.progress.size() +
                         (reply_.settings ? reply_.settings->size() : 0))) [[unlikely]] {
      return {.completion = Completion::kClosed};
    }
    channel.get_writer().append_packets(reply_.packets, reply_.next_sequence_id);
    channel.set_requested_timeout(reply_.write_timeout);
    if (reply_.response) {
      Response response = *reply_.response;
      response.has_sent_rows = has_sent_rows;
      response.trace = reply_.trace;
      if (response.completion == Completion::kHasMoreStatements) {
        continuable_statement_number_ = request.statement_number;
      }
      if (reply_.statement && request.statement != nullptr) {
        *request.statement = std::move(*reply_.statement);
      }
      reply_time_ = context_.runtime.now();
      return response;
    }
    partial_trace_ = reply_.trace;
    on_partial_reply_();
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
