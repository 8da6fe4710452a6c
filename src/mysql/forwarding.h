#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "mysql/backend.h"

// The messages of a forwarded session, which is one RPC stream. The gateway sends the header and
// then requests. The owner answers each request with any number of partial replies and one final
// reply. Requests and replies are a message of forwarding.proto followed by payloads, all
// length-prefixed, so that large ones are not copied. Encoders replace `message`; decoded views
// refer to it. Decoders fail with kCorruption.
namespace tenantdb::mysql {

// The suffix changes only for an incompatible change of these messages, not for added fields.
inline constexpr std::string_view kSessionMethod = "mysql.session.v2";
inline constexpr std::string_view kPingMethod = "mysql.ping";
inline constexpr std::string_view kHandoverMethod = "mysql.handover.v2";

void encode_header(const SessionHeader& header, std::string& message);
Result<SessionHeader> decode_header(std::string_view message);

struct ForwardedRequest {
  Request request;
  std::uint8_t sequence_id = 0;  // Of the reply's first packet.
  bool continues_query = false;  // The text is not sent: it is the rest of the previous request's.
  std::optional<txn::TicketId> known_ticket_id;  // If set, the owner sends its ticket unless equal.
  // Length-prefixed. They run first, and their replies are discarded; see StatementDeferrer.
  std::string deferred_statements;
};

void encode_request(const ForwardedRequest& forwarded, std::string& message);
// The result points to `statement`, which kExecute overwrites.
Result<ForwardedRequest> decode_request(std::string_view message,
                                        sql::PreparedStatement& statement);

struct ForwardedReply {
  std::string_view packets;
  std::uint8_t next_sequence_id = 0;
  std::string_view trace;  // See Response::trace.
  // The next six members are set only in a final reply.
  std::optional<Response> response;
  std::optional<std::string_view> settings;  // If they have changed.
  std::string_view database;                 // With `settings`.
  std::string_view progress;
  std::optional<sql::PreparedStatement> statement;  // After a successful kPrepare.
  std::optional<std::string> ticket;                // Empty if the owner has none.
  // These are in every reply; see ReplyChannel.
  Duration write_timeout{};
  bool needs_confirmation = false;
};

void encode_reply(const ForwardedReply& reply, std::string& message);
Result<ForwardedReply> decode_reply(std::string_view message);

// The request of kHandoverMethod; see HandoverTracker.
struct HandoverReport {
  struct PendingSession {
    SessionId id{};
    sql::ProcessInfo process;
    bool has_transaction = false;  // It replays that unless a move has carried it.
    bool is_statement_killed =
        false;  // The gateway has carried out a KILL QUERY of that statement.
    std::uint64_t revocation_count = kUnknownRevocationCount;
  };

  AccountId account_id{};
  std::vector<PendingSession> pending_sessions;
  std::vector<SessionId> ended_sessions;
};

std::string encode_handover_report(const HandoverReport& report);
Result<HandoverReport> decode_handover_report(std::string_view message);

struct HandoverReply {
  bool is_takeover = false;  // The previous owner did not hand the account over.
  // The pending sessions that KILL has named. A killed query is the reported statement.
  std::vector<SessionId> killed_queries;
  std::vector<SessionId> killed_connections;
};

std::string encode_handover_reply(const HandoverReply& reply);
Result<HandoverReply> decode_handover_reply(std::string_view message);

}  // namespace tenantdb::mysql
