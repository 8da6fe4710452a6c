#include "mysql/owner/forwarded_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/resources/session_meter.h"
#include "mysql/forwarding.h"
#include "mysql/owner/held_request.h"
#include "mysql/owner/hosted_session.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/split_messages.h"
#include "txn/account.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// An idle session keeps a larger reply only for as long as its gateway could need it again.
constexpr std::size_t kMaxIdleRetainedBytes = 4 << 10;
constexpr Duration kReplyRetentionDuration = 5s;
constexpr Duration kHandoverTimeout = 500ms;

class ForwardedSession final : private ReplyChannel {
 public:
  ForwardedSession(Context& context, ResumableStream& stream, SessionHeader header,
                   net::PeerRole caller)
      : context_(context),
        stream_(stream),
        caller_(caller),
        header_(std::move(header)),
        meter_(context.governor, header_.account_name,
               [this] {
                 stream_.close();
                 context_.registry.kill_connection(header_.account_id,
                                                   header_.identity.connection_id, false);
               }),
        session_(
            context, header_, [&stream] { stream.close(); },
            /*requires_resume_token=*/caller != net::PeerRole::kServer) {
    ++context_.forwarded_session_count;
  }
  ~ForwardedSession() { --context_.forwarded_session_count; }

  Result<void> serve_requests(const TransportHeader& transport) {
    const std::string& stream_key = transport.stream_key;
    // Only kCancel or the end of the stream can arrive while a statement runs.
    stream_.set_idle_callback([this] {
      if (is_executing_) {
        session_.cancel_statement();
      }
    });
    const absl::Cleanup remove_callback = [this] { stream_.set_idle_callback(nullptr); };
    TDB_TRY(context_.streams.add_stream(stream_key, stream_));
    const absl::Cleanup remove_stream = [&] { context_.streams.remove_stream(stream_key); };
    while (true) {
      TDB_ASSIGN(std::string message, receive_message());
      const SessionMeter::Request metered_request(meter_);
      if (const std::size_t byte_count = get_announced_bytes(message)) [[unlikely]] {
        if (!meter_.admit_request(byte_count)) {
          return {};  // The gateway closes the client's connection, as for a refused local command.
        }
        TDB_ASSIGN(message,
                   receive_message_parts(byte_count, [this] { return receive_message(); }));
      }
      TDB_ASSIGN(ForwardedRequest forwarded, decode_request(message, statement_));
      if (forwarded.request.kind == RequestKind::kCancel) {
        continue;
      }
      forwarded.request.follows_handover = transport.follows_handover;
      begin_request(forwarded);
      if (exceeds_session_limit(forwarded.request.kind)) {
        context_.counters.increment(&ServerStatistics::refused_connection_count);
        return send_final_reply(forwarded.request, reply_with_error(*this, kTooManyConnections,
                                                                    "Too many connections"));
      }
      // The former owner lacks the journal, which the session needs if it was not carried.
      if (transport.follows_handover && opens_session(forwarded.request.kind) &&
          !was_handed_over()) {
        TDB_TRY(send_final_reply(forwarded.request, {.completion = Completion::kNotOwner}));
        continue;
      }
      is_executing_ = forwarded.request.kind != RequestKind::kResume;
      if (stream_.is_closed()) {
        return {};  // The idle callback has already run, so nothing would cancel the request.
      }
      const Response response = session_.execute(forwarded.request, *this);
      is_executing_ = false;
      if (response.completion == Completion::kNotOwner && response.session && !has_sent_rows_ &&
          !held_request_ && !stream_.is_closed()) [[unlikely]] {
        TDB_TRY(forward_request(forwarded, response));
        continue;
      }
      TDB_TRY(send_final_reply(forwarded.request, response));
      keep_remaining_text(forwarded, response);
    }
  }

  std::optional<HeldRequest> take_held_request() { return std::move(held_request_); }

 private:
  Result<std::string> receive_message() {
    if (stream_.get_retained_bytes() > kMaxIdleRetainedBytes) {
      auto message = stream_.receive(context_.runtime.now() + kReplyRetentionDuration);
      if (!message.has_error(ErrorCode::kTimeout)) {
        return message;
      }
      stream_.discard_retained_messages();
    }
    return stream_.receive(kNoDeadline);
  }

  // Sessions that follow their account may exceed the limit by a tenth, so that a move to a full
  // server ends none.
  bool exceeds_session_limit(RequestKind kind) const {
    const std::size_t max_count = context_.options.max_connections;
    return opens_session(kind) &&
           context_.connection_count + context_.forwarded_session_count >
               max_count + (kind == RequestKind::kResume ? max_count / 10 : 0);
  }

  bool was_handed_over() {
    const auto account = context_.router.get_local_account(
        header_.account_id, context_.runtime.now() + kHandoverTimeout);
    const auto transactions = account ? (*account)->get_transactions() : account.error();
    return transactions && (*transactions)->get_replay_barrier().was_handed_over();
  }

  Result<void> forward_request(const ForwardedRequest& forwarded, const Response& response) {
    held_request_ =
        HeldRequest::forward(context_,
                             {header_, caller_, session_.export_state(),
                              response.session->known_sequence, session_.get_first_owner_epoch()},
                             forwarded);
    return send_final_reply(
        forwarded.request, response,
        held_request_ ? std::optional(held_request_->get_continuation()) : std::nullopt);
  }

  void begin_request(ForwardedRequest& forwarded) {
    has_sent_rows_ = false;
    get_writer().set_sequence_id(forwarded.sequence_id);
    if (forwarded.continues_query) {
      forwarded.request.text = remaining_text_;
    }
  }

  void keep_remaining_text(const ForwardedRequest& forwarded, const Response& response) {
    if (response.completion != Completion::kHasMoreStatements) {
      clear_buffer(query_text_);
      remaining_text_ = {};
    } else if (forwarded.continues_query) {
      remaining_text_.remove_prefix(response.executed_text_bytes);
    } else {
      remaining_text_ = query_text_ = forwarded.request.text.substr(response.executed_text_bytes);
    }
  }

  // A large row is split, so that the gateway need not hold all of it.
  Result<void> flush() override {
    has_sent_rows_ = true;
    std::string_view packets = get_writer().get_bytes();
    const absl::Cleanup clear_writer = [this] { get_writer().clear(); };
    for (const std::string& trace : session_.get_traces()) {
      const std::string_view piece = packets.substr(0, ReplyTrace::kPieceBytes);
      packets.remove_prefix(piece.size());
      TDB_TRY(send_message({piece, get_writer().get_sequence_id(), trace}));
    }
    return {};
  }

  // Every reply carries the session's state, so that the gateway can resume it elsewhere without
  // this server's help.
  Result<void> send_final_reply(const Request& request, const Response& response,
                                std::optional<Continuation> continuation = std::nullopt) {
    ForwardedReply reply{get_writer().get_bytes(), get_writer().get_sequence_id(), response.trace,
                         response};
    reply.continuation = std::move(continuation);
    std::string settings;
    if (response.session) {
      if (session_.update_state(state_)) {
        reply.settings = settings = std::exchange(state_.settings, {});
        reply.database = state_.database;
      }
      reply.progress = state_.progress;
    }
    if (request.kind == RequestKind::kPrepare) {
      reply.statement = std::exchange(statement_, {});
    }
    const absl::Cleanup clear_writer = [this] { get_writer().clear(); };
    return send_message(reply);
  }

  Result<void> send_message(const ForwardedReply& reply) {
    TDB_TRY(send_result_);
    encode_reply(reply, message_);
    send_result_ = send_split_message(message_, [this](std::string_view part) {
      return stream_.send(part, context_.runtime.now() + context_.options.write_timeout);
    });
    clear_buffer(message_);
    return send_result_;
  }

  Context& context_;
  ResumableStream& stream_;
  const net::PeerRole caller_;
  const SessionHeader header_;
  SessionMeter meter_;
  HostedSession session_;
  std::atomic<bool> is_executing_ = false;
  bool has_sent_rows_ = false;
  std::optional<HeldRequest> held_request_;
  sql::PreparedStatement statement_;
  std::string query_text_;
  std::string_view remaining_text_;  // The part of `query_text_` that has not run.
  SessionState state_;               // Its settings are empty between replies.
  std::string message_;
  Result<void> send_result_;
};

}  // namespace

Result<void> serve_forwarded_session(Context& context, net::RpcStream& stream,
                                     net::PeerRole caller) {
  TDB_ASSIGN(const std::string message, stream.receive());
  TransportHeader transport;
  TDB_ASSIGN(SessionHeader header, decode_header(message, transport));
  if (transport.number != 0) {
    return context.streams.serve_transport(transport, stream);
  }
  // This pointer does not own `stream`.
  ResumableStream resumable_stream({std::shared_ptr<void>(), &stream});
  std::optional<ForwardedSession> session(std::in_place, context, resumable_stream,
                                          std::move(header), caller);
  Result<void> result = session->serve_requests(transport);
  std::optional<HeldRequest> held_request = session->take_held_request();
  session.reset();
  if (result) {
    resumable_stream.close();
  }
  if (held_request) {
    held_request->wait_for_gateway(context.runtime);
  }
  return result;
}

}  // namespace tenantdb::mysql
