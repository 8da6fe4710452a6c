#include "mysql/forwarding.h"

#include "base/coding.h"
#include "mysql/forwarding.pb.h"

namespace tenantdb::mysql {
namespace {

using google::protobuf::MessageLite;

Error make_malformed_error(const MessageLite& fields) {
  return make_error(ErrorCode::kCorruption, "malformed session message: type={}",
                    fields.GetTypeName());
}

Result<void> parse_fields(std::string_view bytes, MessageLite& fields) {
  if (!fields.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_error(fields);
  }
  return {};
}

void encode_with_payloads(const MessageLite& fields,
                          std::initializer_list<std::string_view> payloads, std::string& message) {
  message.clear();
  const std::size_t field_bytes = fields.ByteSizeLong();
  append_varint(message, field_bytes);
  message.resize(message.size() + field_bytes);
  fields.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(message.data() + message.size() - field_bytes));
  for (const std::string_view payload : payloads) {
    append_length_prefixed(message, payload);
  }
}

Result<void> decode_with_payloads(std::string_view message, MessageLite& fields,
                                  std::initializer_list<std::string_view*> payloads) {
  ByteReader reader(message);
  TDB_TRY(parse_fields(reader.read_length_prefixed(), fields));
  for (std::string_view* payload : payloads) {
    *payload = reader.read_length_prefixed();
  }
  return reader.ok() ? Result<void>() : make_malformed_error(fields);
}

void encode_statement(const sql::PreparedStatement& statement, wire::PreparedStatement& fields) {
  fields.set_database(statement.database);
  fields.set_sql_mode(statement.sql_mode);
  fields.set_parameter_count(statement.parameter_count);
  fields.set_client_collation_id(statement.client_collation_id);
  fields.set_connection_collation_id(statement.connection_collation_id);
}

void decode_statement(const wire::PreparedStatement& fields, std::string_view text,
                      sql::PreparedStatement& statement) {
  statement.text = text;
  statement.database = fields.database();
  statement.sql_mode = fields.sql_mode();
  statement.parameter_count = fields.parameter_count();
  statement.client_collation_id = static_cast<std::uint16_t>(fields.client_collation_id());
  statement.connection_collation_id = static_cast<std::uint16_t>(fields.connection_collation_id());
}

void encode_summary(const SessionSummary& session, wire::SessionSummary& fields) {
  fields.set_is_in_transaction(session.status.is_in_transaction);
  fields.set_is_read_only_transaction(session.status.is_read_only_transaction);
  fields.set_is_autocommit(session.status.is_autocommit);
  fields.set_has_no_backslash_escapes(session.status.has_no_backslash_escapes);
  fields.set_has_ansi_quotes(session.status.has_ansi_quotes);
  fields.set_has_session_state(session.status.has_session_state);
  fields.set_has_writes(session.status.has_writes);
  if (session.status.next_isolation) {
    fields.set_next_isolation(*session.status.next_isolation);
  }
  fields.set_resume_token_bytes(session.resume_token_bytes);
  fields.set_wait_timeout_seconds(session.wait_timeout / 1s);
  fields.set_known_sequence(to_number(session.known_sequence));
  fields.set_transaction_id(to_number(session.transaction_id));
  fields.set_revocation_count(session.revocation_count);
  fields.set_takeover_epoch(to_number(session.takeover_epoch));
  fields.set_owner_epoch(to_number(session.owner_epoch));
}

SessionSummary decode_summary(const wire::SessionSummary& fields) {
  return {{fields.is_in_transaction(), fields.is_read_only_transaction(), fields.is_autocommit(),
           fields.has_no_backslash_escapes(), fields.has_ansi_quotes(), fields.has_session_state(),
           fields.has_writes(),
           fields.has_next_isolation() ? std::optional<std::uint8_t>(fields.next_isolation())
                                       : std::nullopt},
          fields.wait_timeout_seconds() * 1s,
          Sequence{fields.known_sequence()},
          TransactionId{fields.transaction_id()},
          Epoch{fields.takeover_epoch()},
          fields.has_revocation_count() ? fields.revocation_count() : kUnknownRevocationCount,
          Epoch{fields.owner_epoch()},
          fields.resume_token_bytes()};
}

using SessionIdField = google::protobuf::RepeatedField<std::uint64_t>;

void encode_session_ids(const std::vector<SessionId>& session_ids, SessionIdField& field) {
  for (const SessionId session_id : session_ids) {
    field.Add(to_number(session_id));
  }
}

std::vector<SessionId> decode_session_ids(const SessionIdField& field) {
  std::vector<SessionId> session_ids;
  for (const std::uint64_t number : field) {
    session_ids.push_back(SessionId{number});
  }
  return session_ids;
}

}  // namespace

void encode_header(const SessionHeader& header, std::string& message) {
  wire::SessionHeader fields;
  fields.set_account_id(to_number(header.account_id));
  fields.set_account_name(header.account_name);
  fields.set_capabilities(header.capabilities);
  fields.set_session_id(to_number(header.identity.session_id));
  fields.set_login_name(header.identity.login_name);
  fields.set_client_host(header.identity.client_host);
  fields.set_connection_id(header.identity.connection_id);
  fields.set_collation_id(header.identity.collation_id);
  fields.set_reports_found_rows(header.identity.reports_found_rows);
  fields.set_continues_calls(true);
  fields.set_ignores_space(header.identity.ignores_space);
  fields.set_backend_number(header.backend_number);
  if (header.previous_revocation_count) {
    fields.set_previous_revocation_count(*header.previous_revocation_count);
  }
  const sql::ClientTls& tls = header.identity.tls;
  fields.set_offers_tls(tls.is_offered);
  if (!tls.version.empty()) {
    fields.set_tls_version(tls.version);
    fields.set_tls_cipher(tls.cipher);
    fields.set_tls_cipher_list(tls.cipher_list);
  }
  fields.SerializeToString(&message);
}

Result<SessionHeader> decode_header(std::string_view message) {
  wire::SessionHeader fields;
  TDB_TRY(parse_fields(message, fields));
  return SessionHeader{
      .account_id = AccountId{fields.account_id()},
      .account_name = fields.account_name(),
      .capabilities = fields.capabilities(),
      .identity = {.login_name = fields.login_name(),
                   .client_host = fields.client_host(),
                   .connection_id = fields.connection_id(),
                   .collation_id = static_cast<std::uint16_t>(fields.collation_id()),
                   .reports_found_rows = fields.reports_found_rows(),
                   .ignores_space = fields.ignores_space(),
                   .session_id = SessionId{fields.session_id()},
                   .tls = {fields.offers_tls(), fields.tls_version(), fields.tls_cipher(),
                           fields.tls_cipher_list()},
                   .continues_calls = fields.continues_calls()},
      .backend_number = fields.backend_number(),
      .previous_revocation_count = fields.has_previous_revocation_count()
                                       ? std::optional(fields.previous_revocation_count())
                                       : std::nullopt};
}

void encode_request(const ForwardedRequest& forwarded, std::string& message) {
  const Request& request = forwarded.request;
  wire::Request fields;
  fields.set_kind(to_number(request.kind));
  fields.set_sequence_id(forwarded.sequence_id);
  fields.set_continues_query(forwarded.continues_query);
  fields.set_allows_multiple_statements(request.allows_multiple_statements);
  fields.set_has_binary_rows(request.has_binary_rows);
  fields.set_has_file(request.has_file);
  fields.set_statement_id(request.statement_id);
  fields.set_statement_number(request.statement_number);
  fields.set_releases_account(request.releases_account);
  fields.set_is_outcome_only(request.is_outcome_only);
  fields.set_known_sequence(to_number(request.known_sequence));
  fields.set_watermark_epoch(to_number(request.watermark.owner_epoch));
  fields.set_watermark_sequence(to_number(request.watermark.sequence));
  fields.set_is_outcome_unknown(request.is_outcome_unknown);
  fields.set_has_no_commit(request.has_no_commit);
  if (!forwarded.deferred_statements.empty()) {
    fields.set_deferred_statements(forwarded.deferred_statements);
  }
  fields.set_ticket_id(to_number(request.ticket_id));
  if (forwarded.known_ticket_id) {
    fields.set_known_ticket_id(to_number(*forwarded.known_ticket_id));
  }
  fields.set_pipelining_epoch(to_number(request.pipelining_epoch));
  std::string_view text = forwarded.continues_query ? "" : request.text;
  if (request.kind == RequestKind::kExecute) {
    encode_statement(*request.statement, *fields.mutable_statement());
    text = request.statement->text;
  }
  encode_with_payloads(fields, {text, request.data, request.trace, request.journal}, message);
}

Result<ForwardedRequest> decode_request(std::string_view message,
                                        sql::PreparedStatement& statement) {
  wire::Request fields;
  ForwardedRequest forwarded;
  Request& request = forwarded.request;
  TDB_TRY(decode_with_payloads(message, fields,
                               {&request.text, &request.data, &request.trace, &request.journal}));
  if (fields.kind() > to_number(RequestKind::kContinueCall)) {
    return make_malformed_error(fields);
  }
  request.kind = static_cast<RequestKind>(fields.kind());
  request.statement_number = fields.statement_number();
  forwarded.sequence_id = fields.sequence_id();
  forwarded.continues_query = fields.continues_query();
  request.allows_multiple_statements = fields.allows_multiple_statements();
  request.has_binary_rows = fields.has_binary_rows();
  request.has_file = fields.has_file();
  request.statement_id = fields.statement_id();
  request.releases_account = fields.releases_account();
  request.is_outcome_only = fields.is_outcome_only();
  request.known_sequence = Sequence{fields.known_sequence()};
  request.watermark = {Epoch{fields.watermark_epoch()}, Sequence{fields.watermark_sequence()}};
  request.is_outcome_unknown = fields.is_outcome_unknown();
  request.has_no_commit = fields.has_no_commit();
  forwarded.deferred_statements = fields.deferred_statements();
  request.ticket_id = txn::TicketId{fields.ticket_id()};
  if (fields.has_known_ticket_id()) {
    forwarded.known_ticket_id = txn::TicketId{fields.known_ticket_id()};
  }
  request.pipelining_epoch = Epoch{fields.pipelining_epoch()};
  request.statement = &statement;
  if (request.kind == RequestKind::kExecute) {
    decode_statement(fields.statement(), std::exchange(request.text, {}), statement);
  }
  return forwarded;
}

void encode_reply(const ForwardedReply& reply, std::string& message) {
  wire::Reply fields;
  fields.set_next_sequence_id(reply.next_sequence_id);
  fields.set_write_timeout_seconds(reply.write_timeout / 1s);
  fields.set_needs_confirmation(reply.needs_confirmation);
  if (reply.ticket) {
    fields.set_ticket(*reply.ticket);
  }
  if (reply.response) {
    fields.set_is_constant_set(reply.response->is_constant_set);
    fields.set_is_withdrawn(reply.response->is_withdrawn);
    fields.set_completion(to_number(reply.response->completion));
    fields.set_error_code(reply.response->error_code);
    fields.set_executed_text_bytes(reply.response->executed_text_bytes);
    if (reply.response->session) {
      encode_summary(*reply.response->session, *fields.mutable_session());
    }
  }
  fields.set_has_settings(reply.settings.has_value());
  std::string_view statement_text;
  if (reply.statement) {
    encode_statement(*reply.statement, *fields.mutable_statement());
    statement_text = reply.statement->text;
  }
  encode_with_payloads(fields,
                       {reply.packets, reply.trace, reply.progress, reply.settings.value_or(""),
                        statement_text, reply.database},
                       message);
}

Result<ForwardedReply> decode_reply(std::string_view message) {
  wire::Reply fields;
  ForwardedReply reply;
  std::string_view settings;
  std::string_view statement_text;
  TDB_TRY(decode_with_payloads(message, fields,
                               {&reply.packets, &reply.trace, &reply.progress, &settings,
                                &statement_text, &reply.database}));
  if (fields.completion() > to_number(Completion::kSuspended)) {
    return make_malformed_error(fields);
  }
  reply.next_sequence_id = fields.next_sequence_id();
  reply.write_timeout = fields.write_timeout_seconds() * 1s;
  reply.needs_confirmation = fields.needs_confirmation();
  if (fields.has_ticket()) {
    reply.ticket = std::move(*fields.mutable_ticket());
  }
  if (fields.has_completion()) {
    reply.response = {.completion = static_cast<Completion>(fields.completion()),
                      .error_code = static_cast<std::uint16_t>(fields.error_code()),
                      .executed_text_bytes = fields.executed_text_bytes(),
                      .is_withdrawn = fields.is_withdrawn(),
                      .is_constant_set = fields.is_constant_set()};
    if (fields.has_session()) {
      reply.response->session = decode_summary(fields.session());
    }
  }
  if (fields.has_settings()) {
    reply.settings = settings;
  }
  if (fields.has_statement()) {
    decode_statement(fields.statement(), statement_text, reply.statement.emplace());
  }
  return reply;
}

std::string encode_handover_report(const HandoverReport& report) {
  wire::HandoverReport fields;
  fields.set_account_id(to_number(report.account_id));
  for (const auto& [id, process, has_transaction, is_statement_killed, revocation_count] :
       report.pending_sessions) {
    wire::HandoverReport::PendingSession& session = *fields.add_pending_sessions();
    session.set_session_id(to_number(id));
    session.set_connection_id(process.connection_id);
    session.set_login_name(process.login_name);
    session.set_client_host(process.client_host);
    session.set_database(process.database);
    session.set_statement(process.statement);
    session.set_elapsed_seconds(process.elapsed_seconds);
    session.set_statement_number(process.statement_number);
    session.set_has_transaction(has_transaction);
    session.set_is_statement_killed(is_statement_killed);
    session.set_revocation_count(revocation_count);
  }
  encode_session_ids(report.ended_sessions, *fields.mutable_ended_sessions());
  return fields.SerializeAsString();
}

Result<HandoverReport> decode_handover_report(std::string_view message) {
  wire::HandoverReport fields;
  TDB_TRY(parse_fields(message, fields));
  HandoverReport report{.account_id = AccountId{fields.account_id()},
                        .ended_sessions = decode_session_ids(fields.ended_sessions())};
  for (const wire::HandoverReport::PendingSession& session : fields.pending_sessions()) {
    report.pending_sessions.push_back(
        {SessionId{session.session_id()},
         {session.connection_id(), session.login_name(), session.client_host(), session.database(),
          session.statement(), session.elapsed_seconds(), session.statement_number()},
         session.has_transaction(),
         session.is_statement_killed(),
         session.has_revocation_count() ? session.revocation_count() : kUnknownRevocationCount});
  }
  return report;
}

std::string encode_handover_reply(const HandoverReply& reply) {
  wire::HandoverReply fields;
  fields.set_is_takeover(reply.is_takeover);
  encode_session_ids(reply.killed_queries, *fields.mutable_killed_queries());
  encode_session_ids(reply.killed_connections, *fields.mutable_killed_connections());
  return fields.SerializeAsString();
}

Result<HandoverReply> decode_handover_reply(std::string_view message) {
  wire::HandoverReply fields;
  TDB_TRY(parse_fields(message, fields));
  return HandoverReply{fields.is_takeover(), decode_session_ids(fields.killed_queries()),
                       decode_session_ids(fields.killed_connections())};
}

}  // namespace tenantdb::mysql
