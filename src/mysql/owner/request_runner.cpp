#include "mysql/owner/request_runner.h"

#include <absl/strings/str_replace.h>

#include <limits>

#include "base/log.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/protocol/parameters.h"

namespace tenantdb::mysql {
namespace {

// Requires: the outcome is not kSucceeded.
Response report_failure(const sql::Reply& reply, ReplyChannel& channel) {
  switch (reply.outcome) {
    case sql::Outcome::kNotOwner:
      return {.completion = Completion::kNotOwner};
    case sql::Outcome::kUnknown:
      return {.completion = Completion::kOutcomeUnknown};
    case sql::Outcome::kClosed:
      if (reply.error_code != 0) {
        write_error(channel.get_writer(), {reply.error_code, reply.sql_state}, reply.message);
      } else if (!reply.message.empty()) {
        log_info("closed a connection within a CALL: {}", reply.message);
      }
      return {.completion = Completion::kClosed, .error_code = reply.error_code};
    default:
      return reply_with_error(channel, {reply.error_code, reply.sql_state}, reply.message);
  }
}

Response request_file(std::string_view name, std::uint32_t capabilities, ReplyChannel& channel) {
  if ((capabilities & kClientLocalFiles) == 0) {
    return reply_with_error(channel, kLocalFilesDisabled,
                            "The used command is not allowed because the client has disabled the "
                            "local infile capability");
  }
  channel.get_writer().begin_packet().append(1, kFileRequestMarker).append(name);
  channel.get_writer().end_packet();
  return {.completion = Completion::kNeedsFile};
}

}  // namespace

Response reply_with_error(ReplyChannel& channel, ErrorNumber number, std::string_view message) {
  write_error(channel.get_writer(), number, message);
  return {.error_code = number.code};
}

Response RequestRunner::run_request(const Request& request, ReplyChannel& channel) {
  if (request.is_outcome_only && !session_.has_recovered_outcome()) [[unlikely]] {
    return abort_transaction(request, channel);
  }
  if (request.trace.empty()) [[likely]] {
    initial_status_flags_ = get_flags();
    return dispatch_request(request, channel);
  }
  const bool has_committed = session_.has_recovered_outcome();
  if (const std::optional<Response> response = repeat_request(request, &channel)) {
    return *response;
  }
  return has_committed ? Response{.completion = Completion::kClosed}
                       : abort_transaction(request, channel);
}

std::optional<Response> RequestRunner::repeat_request(const Request& request,
                                                      ReplyChannel* client) {
  std::string inputs;
  const std::optional<ReplyTrace> trace = ReplyTrace::decode(request.trace, inputs);
  if (!trace || !session_.repeat_with_inputs(inputs, /*is_replay=*/client == nullptr)) {
    return std::nullopt;
  }
  initial_status_flags_ = trace->initial_status_flags.value_or(get_flags());
  RepeatedReply reply(*trace, client);
  const Response response = dispatch_request(request, reply);
  session_.discard_inputs();
  return !has_reply(response.completion) || reply.finish_reply() ? std::optional(response)
                                                                 : std::nullopt;
}

Response RequestRunner::dispatch_request(const Request& request, ReplyChannel& channel) {
  switch (request.kind) {
    case RequestKind::kQuery:
      return run_query(request, channel);
    case RequestKind::kExecute:
      return execute_statement(request, channel);
    case RequestKind::kContinueCall:
      return continue_call(request, channel);
    case RequestKind::kPrepare:
      return prepare_statement(request, channel);
    case RequestKind::kUseDatabase:
      return use_database(request.text, channel);
    case RequestKind::kListFields:
      return list_fields(request, channel);
    case RequestKind::kReset:
      session_.reset();
      if (const Result<void> loaded = session_.load_account_defaults(/*is_interactive=*/false);
          !loaded) {
        return {.completion = loaded.has_error(ErrorCode::kNotOwner) ? Completion::kNotOwner
                                                                     : Completion::kClosed};
      }
      return reply_with_ok(channel);
    default:
      return {.completion = Completion::kClosed};
  }
}

Response RequestRunner::run_query(const Request& request, ReplyChannel& channel) {
  if (request.has_file) {
    session_.set_local_file(request.data);
  }
  StreamingSink sink(channel, encoder_, RowFormat::kText, capabilities_, initial_status_flags_);
  const sql::Reply& reply =
      session_.execute(request.text, request.allows_multiple_statements, sink);
  Response response = finish_statement(reply, sink, channel, !reply.remaining_text.empty());
  if (!reply.remaining_text.empty() &&
      (reply.outcome == sql::Outcome::kSucceeded || reply.outcome == sql::Outcome::kSuspended)) {
    if (reply.outcome == sql::Outcome::kSucceeded) {
      response.completion = Completion::kHasMoreStatements;
    }
    response.executed_text_bytes = request.text.size() - reply.remaining_text.size();
  }
  return response;
}

Response RequestRunner::prepare_statement(const Request& request, ReplyChannel& channel) {
  ColumnCollector collector(capabilities_);
  const sql::Reply& reply = session_.prepare(request.text, *request.statement, collector);
  if (reply.outcome != sql::Outcome::kSucceeded) {
    return report_failure(reply, channel);
  }
  const std::size_t parameter_count = request.statement->parameter_count;
  const std::size_t column_count = collector.get_columns().size();
  if (std::max(parameter_count, column_count) > std::numeric_limits<std::uint16_t>::max()) {
    return reply_with_error(channel, kTooManyPlaceholders,
                            "Prepared statement contains more than 65535 placeholders or columns");
  }

  PacketWriter& writer = channel.get_writer();
  std::string& header = writer.begin_packet();
  header.push_back(kOkMarker);
  append_fixed(header, request.statement_id);
  append_fixed(header, static_cast<std::uint16_t>(column_count));
  append_fixed(header, static_cast<std::uint16_t>(parameter_count));
  header.push_back('\0');
  append_fixed(header, reply.warning_count);
  writer.end_packet();
  for (std::size_t index = 0; index < parameter_count; ++index) {
    encoder_.append_parameter_definition(writer.begin_packet());
    writer.end_packet();
  }
  if (parameter_count > 0) {
    write_end_of_columns(writer, capabilities_, get_flags());
  }
  for (const ColumnCollector::Column& column : collector.get_columns()) {
    writer.begin_packet().append(column.definition);
    writer.end_packet();
  }
  if (column_count > 0) {
    write_end_of_columns(writer, capabilities_, get_flags());
  }
  return {};
}

Response RequestRunner::execute_statement(const Request& request, ReplyChannel& channel) {
  parameter_arena_.reset();
  const Result<void> decoded = decode_parameter_block(request.data, parameter_arena_, parameters_);
  if (!decoded) {
    return reply_with_error(channel, kWrongArguments,
                            "Incorrect arguments to COM_STMT_EXECUTE: " + decoded.error().message);
  }
  if (parameters_.size() != request.statement->parameter_count) {
    return {.completion = Completion::kClosed};
  }
  StreamingSink sink(channel, encoder_, RowFormat::kBinary, capabilities_, initial_status_flags_);
  return finish_statement(session_.execute_prepared(*request.statement, parameters_, sink), sink,
                          channel);
}

Response RequestRunner::continue_call(const Request& request, ReplyChannel& channel) {
  // Connector/C takes kStatusMoreResults of an unbuffered prepared statement from the packet that
  // ends the column definitions.
  StreamingSink sink(channel, encoder_,
                     request.has_binary_rows ? RowFormat::kBinary : RowFormat::kText, capabilities_,
                     initial_status_flags_ | kStatusMoreResults);
  return finish_statement(session_.continue_call(sink), sink, channel,
                          request.allows_multiple_statements);
}

Response RequestRunner::list_fields(const Request& request, ReplyChannel& channel) {
  const std::string query =
      fmt::format("SELECT * FROM `{}`",
                  absl::StrReplaceAll({request.text.data(), request.text.size()}, {{"`", "``"}}));
  sql::PreparedStatement statement;
  ColumnCollector collector(capabilities_);
  const sql::Reply& reply = session_.prepare(query, statement, collector);
  if (reply.outcome != sql::Outcome::kSucceeded) {
    return report_failure(reply, channel);
  }
  const sql::Collation& collation = sql::get_default_collation(sql::Charset::kUtf8mb4);
  PacketWriter& writer = channel.get_writer();
  for (const ColumnCollector::Column& column : collector.get_columns()) {
    if (request.data.empty() || collation.matches_like(column.name, request.data)) {
      writer.begin_packet().append(column.definition).push_back(kNullMarker);  // The default value.
      writer.end_packet();
    }
  }
  write_end_of_rows(writer, capabilities_, get_flags(), 0);
  return {};
}

Response RequestRunner::use_database(std::string_view name, ReplyChannel& channel) {
  const sql::Reply& reply = session_.use_database(name);
  return reply.outcome == sql::Outcome::kSucceeded ? reply_with_ok(channel, reply.changes)
                                                   : report_failure(reply, channel);
}

Response RequestRunner::abort_transaction(const Request& request, ReplyChannel& channel) {
  if (std::string inputs;
      ReplyTrace::decode(request.trace, inputs).value_or(ReplyTrace()).ends_inside_packet) {
    return {.completion = Completion::kClosed};  // No error can follow half a packet.
  }
  if (request.kind == RequestKind::kContinueCall && session_.abandon_call()) {
    log_info("closed a connection within a CALL: its request cannot be repeated");
    return {.completion = Completion::kClosed};  // A retry would repeat the call's commits.
  }
  ColumnCollector sink(capabilities_);
  const sql::Reply& reply = session_.execute("ROLLBACK", false, sink);
  if (reply.outcome == sql::Outcome::kNotOwner) {
    return report_failure(reply, channel);
  }
  return reply_with_error(channel, kTransactionLost,
                          "The server that ran the statement was lost; try restarting transaction");
}

Response RequestRunner::reply_with_ok(ReplyChannel& channel, const sql::SessionChanges& changes) {
  write_ok(channel.get_writer(),
           {.status_flags = get_flags(),
            .session_changes = encode_session_changes(changes, capabilities_)});
  return {};
}

Response RequestRunner::finish_statement(const sql::Reply& reply, StreamingSink& sink,
                                         ReplyChannel& channel, bool has_more_statements) {
  if (reply.outcome == sql::Outcome::kSuspended) [[unlikely]] {
    return {.completion = Completion::kSuspended};
  }
  if (reply.outcome == sql::Outcome::kNeedsFile) {
    return request_file(reply.message, capabilities_, channel);
  }
  if (reply.outcome != sql::Outcome::kSucceeded) {
    const bool has_sent_rows = !sink.discard_output();
    Response response = report_failure(reply, channel);
    response.has_sent_rows = has_sent_rows;
    return response;
  }
  if (!reply.encoded_rows.empty()) [[unlikely]] {
    sink.send_encoded_rows(reply.encoded_rows);
  }
  const std::uint16_t flags = get_flags() | (has_more_statements ? kStatusMoreResults : 0);
  if (sink.has_columns()) {
    write_end_of_rows(channel.get_writer(), capabilities_, flags, reply.warning_count);
  } else {
    write_ok(channel.get_writer(),
             {reply.affected_rows, reply.insert_id, flags, reply.warning_count, reply.message,
              encode_session_changes(reply.changes, capabilities_)});
  }
  return {.is_constant_set = reply.is_constant_set};
}

}  // namespace tenantdb::mysql
