#include "mysql/owner/forwarded_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/resources/session_meter.h"
#include "base/task_group.h"
#include "mysql/forwarding.h"
#include "mysql/owner/hosted_session.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/split_messages.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kStreamPollInterval = 50ms;

class ForwardedSession final : private ReplyChannel {
 public:
  ForwardedSession(Context& context, net::RpcStream& stream, SessionHeader header,
                   net::PeerRole caller)
      : context_(context),
        stream_(stream),
        header_(std::move(header)),
        meter_(context.governor, header_.account_name,
               [this] {
                 stream_.close();
                 context_.registry.apply_kill(header_.account_id, {header_.identity.session_id});
               }),
        session_(
            context, header_, [&stream] { stream.close(); }, caller) {
    ++context_.forwarded_session_count;
  }
  ~ForwardedSession() {
    // A gateway that is alive reconnects at once. A silent one has already had its timeout.
    if (stream_.is_connection_reset()) {
      session_.prepare_replacement();
    }
    --context_.forwarded_session_count;
  }

  Result<void> serve_session() {
    Result<void> result = serve_requests();
    if (result.has_error(ErrorCode::kUnavailable) || result.has_error(ErrorCode::kTimeout)) {
      session_.expect_resumption();
    }
    return result;
  }

 private:
  Result<void> serve_requests() {
    // Only kCancel or the end of the stream can arrive while a statement runs.
    stream_.set_idle_callback([this] {
      if (is_executing_) {
        session_.cancel_running_statement();
      }
    });
    const absl::Cleanup remove_callback = [this] { stream_.set_idle_callback(nullptr); };
    while (true) {
      TDB_ASSIGN(std::string message, stream_.receive());
      const SessionMeter::Request metered_request(meter_);
      if (const std::size_t byte_count = get_announced_bytes(message)) [[unlikely]] {
        if (!meter_.admit_request(byte_count)) {
          return {};  // The gateway closes the client's connection, as for a refused local command.
        }
        TDB_ASSIGN(message,
                   receive_message_parts(byte_count, [this] { return stream_.receive(); }));
      }
      TDB_ASSIGN(ForwardedRequest forwarded, decode_request(message, statement_));
      if (forwarded.request.kind == RequestKind::kCancel) {
        if (forwarded.request.releases_account) {
          session_.release_account();
        }
        continue;
      }
      begin_request(forwarded);
      if (exceeds_session_limit(forwarded.request.kind)) {
        context_.counters.increment(&ServerStatistics::refused_connection_count);
        return send_final_reply(
            forwarded, reply_with_error(*this, kTooManyConnections, "Too many connections"));
      }
      if (!forwarded.deferred_statements.empty() &&
          !session_.run_deferred_statements(forwarded.deferred_statements)) {
        TDB_TRY(send_final_reply(forwarded, {.completion = Completion::kNotOwner}));
        continue;
      }
      is_executing_ = forwarded.request.kind != RequestKind::kResume;
      if (stream_.is_closed()) {
        return {};  // The idle callback has already run, so nothing would cancel the request.
      }
      const Response response = forwarded.request.journal.empty()
                                    ? session_.execute(forwarded.request, *this)
                                    : resume_transaction(forwarded.request);
      is_executing_ = false;
      TDB_TRY(send_final_reply(forwarded, response));
      keep_remaining_text(forwarded, response);
    }
  }

  // The end of the stream ends a replay. The idle callback cannot tell it from a pipelined request.
  Response resume_transaction(const Request& request) {
    Event resumed;
    TaskGroup tasks(context_.runtime);
    const auto watch_stream = [&] {
      while (!resumed.wait_until(context_.runtime.now() + kStreamPollInterval)) {
        if (stream_.is_closed()) {
          return session_.close_connection();
        }
      }
    };
    tasks.spawn("replay watcher", watch_stream, Placement::kCurrentLoop);
    const Response response = session_.execute(request, *this);
    resumed.set();
    tasks.join();
    return response;
  }

  // Sessions that follow their account may exceed the limit by a tenth, so that a move to a full
  // server ends none.
  bool exceeds_session_limit(RequestKind kind) const {
    const std::size_t max_count = context_.options.max_connections;
    return opens_session(kind) &&
           context_.connection_count + context_.forwarded_session_count >
               max_count + (kind == RequestKind::kResume ? max_count / 10 : 0);
  }

  void begin_request(ForwardedRequest& forwarded) {
    get_writer().set_sequence_id(forwarded.sequence_id);
    set_needs_gateway_confirmation(false);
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
  Result<void> send_final_reply(const ForwardedRequest& forwarded, const Response& response) {
    ForwardedReply reply{get_writer().get_bytes(), get_writer().get_sequence_id(), response.trace,
                         response};
    std::string settings;
    if (response.session) {
      if (session_.update_state(state_)) {
        reply.settings = settings = std::exchange(state_.settings, {});
        reply.database = state_.database;
      }
      reply.progress = state_.progress;
    }
    if (forwarded.known_ticket_id && has_reply(response.completion)) {
      reply.ticket = session_.export_changed_ticket(*forwarded.known_ticket_id);
    }
    if (forwarded.request.kind == RequestKind::kPrepare) {
      reply.statement = std::exchange(statement_, {});
    }
    const absl::Cleanup clear_writer = [this] { get_writer().clear(); };
    return send_message(std::move(reply));
  }

  Result<void> send_message(ForwardedReply reply) {
    TDB_TRY(send_result_);
    reply.write_timeout = get_requested_timeout();
    reply.needs_confirmation = needs_gateway_confirmation();
    encode_reply(reply, message_);
    send_result_ = send_split_message(message_, [this](std::string_view part) {
      return stream_.send(part, context_.runtime.now() +
                                    context_.options.get_write_timeout(get_requested_timeout()));
    });
    clear_buffer(message_);
    return send_result_;
  }

  Context& context_;
  net::RpcStream& stream_;
  const SessionHeader header_;
  SessionMeter meter_;
  HostedSession session_;
  std::atomic<bool> is_executing_ = false;
  sql::PreparedStatement statement_;
  std::uint64_t sent_settings_version_ = 0;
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
  TDB_ASSIGN(SessionHeader header, decode_header(message));
  return ForwardedSession(context, stream, std::move(header), caller).serve_session();
}

}  // namespace tenantdb::mysql
