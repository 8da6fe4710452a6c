#include "mysql/owner/forwarded_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/resources/session_meter.h"
#include "mysql/forwarding.h"
#include "mysql/owner/hosted_session.h"

namespace tenantdb::mysql {
namespace {

class ForwardedSession final : private ReplyChannel {
 public:
  ForwardedSession(Context& context, net::RpcStream& stream, SessionHeader header,
                   net::PeerRole caller)
      : context_(context),
        stream_(stream),
        header_(std::move(header)),
        meter_(context.governor, header_.account_name, [&stream] { stream.close(); }),
        session_(
            context, header_, [&stream] { stream.close(); },
            /*requires_resume_token=*/caller != net::PeerRole::kServer) {
    ++context_.forwarded_session_count;
  }
  ~ForwardedSession() { --context_.forwarded_session_count; }

  Result<void> serve_requests() {
    // A gateway sends nothing while a statement runs, so only the end of the stream can arrive
    // then.
    stream_.set_idle_callback([this] {
      if (is_executing_) {
        session_.cancel_statement();
      }
    });
    const absl::Cleanup remove_callback = [this] { stream_.set_idle_callback(nullptr); };
    while (true) {
      TDB_ASSIGN(const std::string message, stream_.receive());
      const SessionMeter::Request metered_request(meter_);
      leave_loop_if_large(message.size());
      TDB_ASSIGN(const ForwardedRequest forwarded, decode_request(message, statement_));
      get_writer().set_sequence_id(forwarded.sequence_id);
      if (exceeds_session_limit(forwarded.request.kind)) {
        context_.counters.increment(&ServerStatistics::refused_connection_count);
        return send_final_reply(forwarded.request, reply_with_error(*this, kTooManyConnections,
                                                                    "Too many connections"));
      }
      is_executing_ = forwarded.request.kind != RequestKind::kResume;
      if (stream_.is_closed()) {
        return {};  // The idle callback has already run, so nothing would cancel the request.
      }
      const Response response = session_.execute(forwarded.request, *this);
      is_executing_ = false;
      TDB_TRY(send_final_reply(forwarded.request, response));
    }
  }

 private:
  // Sessions that follow their account may exceed the limit by a tenth, so that a move to a full
  // server ends none.
  bool exceeds_session_limit(RequestKind kind) const {
    const std::size_t max_count = context_.options.max_connections;
    return opens_session(kind) &&
           context_.connection_count + context_.forwarded_session_count >
               max_count + (kind == RequestKind::kResume ? max_count / 10 : 0);
  }

  Result<void> flush() override {
    ForwardedReply reply;
    return send_reply(reply);
  }

  // Every reply carries the session's state, so that the gateway can resume it elsewhere without
  // this server's help.
  Result<void> send_final_reply(const Request& request, const Response& response) {
    ForwardedReply reply{.response = response};
    std::string settings;
    progress_.clear();
    if (const sql::Session* session = session_.get_sql_session()) {
      session->export_progress(progress_);
      const std::uint64_t version = session->get_settings_version();
      // The gateway stores the resume token as a prefix of the settings.
      if (std::exchange(sent_settings_version_, version) != version) {
        settings = session_.get_resume_token();
        session->export_settings(settings);
        reply.settings = settings;
      } else if (request.kind == RequestKind::kLogIn) {
        reply.settings = session_.get_resume_token();
      }
    }
    reply.progress = progress_;
    if (request.kind == RequestKind::kPrepare) {
      reply.statement = std::exchange(statement_, {});
    }
    return send_reply(reply);
  }

  Result<void> send_reply(ForwardedReply& reply) {
    TDB_TRY(send_result_);
    PacketWriter& writer = get_writer();
    reply.packets = writer.get_bytes();
    reply.next_sequence_id = writer.get_sequence_id();
    encode_reply(reply, message_);
    writer.clear();
    send_result_ = stream_.send(message_, context_.runtime.now() + context_.options.write_timeout);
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
  std::string progress_;
  std::string message_;
  Result<void> send_result_;
};

}  // namespace

Result<void> serve_forwarded_session(Context& context, net::RpcStream& stream,
                                     net::PeerRole caller) {
  TDB_ASSIGN(const std::string message, stream.receive());
  TDB_ASSIGN(SessionHeader header, decode_header(message));
  return ForwardedSession(context, stream, std::move(header), caller).serve_requests();
}

}  // namespace tenantdb::mysql
