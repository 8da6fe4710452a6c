#pragma once

#include <cstdint>
#include <vector>

#include "mysql/backend.h"
#include "mysql/owner/result_sinks.h"
#include "mysql/protocol/replies.h"
#include "mysql/protocol/result_encoder.h"
#include "sql/session.h"

namespace tenantdb::mysql {

// Writes an error packet and returns the response that goes with it.
Response reply_with_error(ReplyChannel& channel, ErrorNumber number, std::string_view message);

// Runs the requests of an established session and writes their replies. The responses lack
// `session`.
class RequestRunner {
 public:
  RequestRunner(sql::Session& session, std::uint32_t capabilities)
      : session_(session), capabilities_(capabilities) {}

  Response run_request(const Request& request, ReplyChannel& channel);
  // Runs a request that has a trace; see RepeatedReply for `client`. Returns nullopt if the reply
  // differs or the request cannot be repeated.
  std::optional<Response> repeat_request(const Request& request, ReplyChannel* client);
  Response use_database(std::string_view name, ReplyChannel& channel);
  Response reply_with_ok(ReplyChannel& channel, const sql::SessionChanges& changes = {});

 private:
  Response dispatch_request(const Request& request, ReplyChannel& channel);
  Response run_query(const Request& request, ReplyChannel& channel);
  Response prepare_statement(const Request& request, ReplyChannel& channel);
  Response execute_statement(const Request& request, ReplyChannel& channel);
  Response continue_call(const Request& request, ReplyChannel& channel);
  Response list_fields(const Request& request, ReplyChannel& channel);
  Response abort_transaction(const Request& request, ReplyChannel& channel);
  std::uint16_t get_flags() const { return get_status_flags(session_.get_status()); }
  Response finish_statement(const sql::Reply& reply, StreamingSink& sink, ReplyChannel& channel,
                            bool has_more_statements = false);

  sql::Session& session_;
  const std::uint32_t capabilities_;
  std::uint16_t initial_status_flags_ = 0;  // Of the running request; see ReplyTrace.
  ResultEncoder encoder_{capabilities_};
  sql::Arena parameter_arena_;
  std::vector<sql::Value> parameters_;
};

}  // namespace tenantdb::mysql
