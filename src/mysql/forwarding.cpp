#include "mysql/forwarding.h"

#include <array>

#include "base/coding.h"

// Encoded by hand because every forwarded statement passes through here: nothing is allocated.
namespace tenantdb::mysql {
namespace {

constexpr std::array kStatusMembers = {
    &sql::SessionStatus::is_in_transaction, &sql::SessionStatus::is_read_only_transaction,
    &sql::SessionStatus::is_autocommit, &sql::SessionStatus::has_no_backslash_escapes,
    &sql::SessionStatus::has_ansi_quotes};

bool read_boolean(ByteReader& reader) {
  return reader.read_fixed<std::uint8_t>() != 0;
}

template <typename Enum>
Enum read_enum(ByteReader& reader, Enum last) {
  const auto value = reader.read_fixed<Enum>();
  if (value > last) {
    reader.mark_failed();
  }
  return value;
}

Result<void> check_complete(const ByteReader& reader, std::string_view message_type) {
  if (!reader.ok() || !reader.empty()) {
    return make_error(ErrorCode::kCorruption, "malformed session message: type={}", message_type);
  }
  return {};
}

void append_statement(std::string& message, const sql::PreparedStatement& statement) {
  append_length_prefixed(message, statement.text);
  append_length_prefixed(message, statement.database);
  append_varint(message, statement.sql_mode);
  append_varint(message, statement.parameter_count);
}

void read_statement(ByteReader& reader, sql::PreparedStatement& statement) {
  statement.text = reader.read_length_prefixed();
  statement.database = reader.read_length_prefixed();
  statement.sql_mode = reader.read_varint();
  statement.parameter_count = reader.read_varint();
}

void append_response(std::string& message, const Response& response) {
  append_fixed(message, response.completion);
  append_varint(message, response.error_code);
  append_varint(message, response.executed_text_bytes);
  append_fixed(message, response.session.has_value());
  if (response.session) {
    append_varint(message, response.session->wait_timeout / 1s);
    for (const auto member : kStatusMembers) {
      append_fixed(message, response.session->status.*member);
    }
  }
}

Response read_response(ByteReader& reader) {
  Response response;
  response.completion = read_enum(reader, Completion::kNeedsFile);
  response.error_code = reader.read_varint();
  response.executed_text_bytes = reader.read_varint();
  if (read_boolean(reader)) {
    SessionSummary& session = response.session.emplace();
    session.wait_timeout = static_cast<std::uint32_t>(reader.read_varint()) * 1s;
    for (const auto member : kStatusMembers) {
      session.status.*member = read_boolean(reader);
    }
  }
  return response;
}

}  // namespace

void encode_header(const SessionHeader& header, std::string& message) {
  message.clear();
  append_fixed(message, header.account_id);
  append_length_prefixed(message, header.account_name);
  append_fixed(message, header.identity.session_id);
  append_fixed(message, header.capabilities);
  append_length_prefixed(message, header.identity.login_name);
  append_length_prefixed(message, header.identity.client_host);
  append_varint(message, header.identity.connection_id);
  append_varint(message, header.identity.collation_id);
  append_fixed(message, header.identity.reports_found_rows);
  append_fixed(message, header.identity.ignores_space);
}

Result<SessionHeader> decode_header(std::string_view message) {
  ByteReader reader(message);
  SessionHeader header;
  header.account_id = reader.read_fixed<AccountId>();
  header.account_name = reader.read_length_prefixed();
  header.identity.session_id = reader.read_fixed<SessionId>();
  header.capabilities = reader.read_fixed<std::uint32_t>();
  header.identity.login_name = reader.read_length_prefixed();
  header.identity.client_host = reader.read_length_prefixed();
  header.identity.connection_id = reader.read_varint();
  header.identity.collation_id = reader.read_varint();
  header.identity.reports_found_rows = read_boolean(reader);
  header.identity.ignores_space = read_boolean(reader);
  TDB_TRY(check_complete(reader, "header"));
  return header;
}

void encode_request(const ForwardedRequest& forwarded, std::string& message) {
  const Request& request = forwarded.request;
  message.clear();
  append_fixed(message, request.kind);
  append_fixed(message, forwarded.sequence_id);
  append_fixed(message, request.allows_multiple_statements);
  append_fixed(message, request.has_file);
  append_varint(message, request.statement_id);
  append_length_prefixed(message, request.text);
  append_length_prefixed(message, request.data);
  if (request.kind == RequestKind::kExecute) {
    append_statement(message, *request.statement);
  }
}

Result<ForwardedRequest> decode_request(std::string_view message,
                                        sql::PreparedStatement& statement) {
  ByteReader reader(message);
  ForwardedRequest forwarded;
  Request& request = forwarded.request;
  request.kind = read_enum(reader, RequestKind::kReset);
  forwarded.sequence_id = reader.read_fixed<std::uint8_t>();
  request.allows_multiple_statements = read_boolean(reader);
  request.has_file = read_boolean(reader);
  request.statement_id = reader.read_varint();
  request.text = reader.read_length_prefixed();
  request.data = reader.read_length_prefixed();
  request.statement = &statement;
  if (request.kind == RequestKind::kExecute) {
    read_statement(reader, statement);
  }
  TDB_TRY(check_complete(reader, "request"));
  return forwarded;
}

void encode_reply(const ForwardedReply& reply, std::string& message) {
  message.clear();
  append_length_prefixed(message, reply.packets);
  append_fixed(message, reply.next_sequence_id);
  if (!reply.response) {
    return;
  }
  append_response(message, *reply.response);
  append_length_prefixed(message, reply.progress);
  append_fixed(message, reply.settings.has_value());
  if (reply.settings) {
    append_length_prefixed(message, *reply.settings);
  }
  if (reply.statement) {
    append_statement(message, *reply.statement);
  }
}

Result<ForwardedReply> decode_reply(std::string_view message) {
  ByteReader reader(message);
  ForwardedReply reply;
  reply.packets = reader.read_length_prefixed();
  reply.next_sequence_id = reader.read_fixed<std::uint8_t>();
  if (!reader.empty()) {
    reply.response = read_response(reader);
    reply.progress = reader.read_length_prefixed();
    if (read_boolean(reader)) {
      reply.settings = reader.read_length_prefixed();
    }
    if (!reader.empty()) {
      read_statement(reader, reply.statement.emplace());
    }
  }
  TDB_TRY(check_complete(reader, "reply"));
  return reply;
}

std::string encode_handover_report(const HandoverReport& report) {
  std::string message;
  append_fixed(message, report.account_id);
  for (const auto* session_ids : {&report.pending_sessions, &report.ended_sessions}) {
    append_varint(message, session_ids->size());
    for (const SessionId session_id : *session_ids) {
      append_fixed(message, session_id);
    }
  }
  return message;
}

Result<HandoverReport> decode_handover_report(std::string_view message) {
  ByteReader reader(message);
  HandoverReport report{.account_id = reader.read_fixed<AccountId>()};
  for (auto* session_ids : {&report.pending_sessions, &report.ended_sessions}) {
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      session_ids->push_back(reader.read_fixed<SessionId>());
    }
  }
  TDB_TRY(check_complete(reader, "handover report"));
  return report;
}

}  // namespace tenantdb::mysql
