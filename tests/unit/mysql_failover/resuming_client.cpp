#include "unit/mysql_failover/resuming_client.h"

#include "mysql/owner/confirmed_reply.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/owner/session_recovery.h"
#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {

ResumingClient::ResumingClient(FaultyAccount& account, std::uint64_t id)
    : account_(account),
      header_{.capabilities = kClientDeprecateEof | kClientLocalFiles | kClientMultiResults,
              .identity = {.login_name = std::string(FaultyAccount::kLoginName),
                           .client_host = "127.0.0.1",
                           .connection_id = id,
                           .session_id = SessionId{id}}} {}

ClientReply ResumingClient::execute(std::string_view text) {
  received_packets_.clear();
  get_writer().set_sequence_id(1);
  for (Request request{.text = text, .allows_multiple_statements = true};;) {
    ++statement_count_;
    Response response = execute_statement(request);
    if (response.completion == Completion::kSuspended) {
      response = finish_call(response.executed_text_bytes);
    }
    if (response.completion == Completion::kClosed) {
      return {.is_closed = true};
    }
    if (response.completion == Completion::kAnswered) {
      return {false, response.error_code, response.error_code == 0 ? received_packets_ : ""};
    }
    request.text.remove_prefix(response.executed_text_bytes);
    request.has_file = response.completion == Completion::kNeedsFile;
    request.data = request.has_file ? "2\n3\n" : "";
  }
}

Response ResumingClient::finish_call(std::size_t executed_text_bytes) {
  Response response{.completion = Completion::kSuspended};
  while (response.completion == Completion::kSuspended) {
    response = execute_statement({.kind = RequestKind::kContinueCall,
                                  .allows_multiple_statements = executed_text_bytes != 0});
  }
  if (response.completion == Completion::kAnswered && response.error_code == 0 &&
      executed_text_bytes != 0) {
    return {.completion = Completion::kHasMoreStatements,
            .executed_text_bytes = executed_text_bytes};
  }
  return response;
}

Response ResumingClient::execute_statement(Request request) {
  received_trace_.clear();
  for (bool is_outcome_unknown = false;;) {
    while (session_ == nullptr) {
      const Result<void> resumed = resume_session(is_outcome_unknown);
      if (resumed.has_error(ErrorCode::kNotOwner)) {
        std::exchange(session_, nullptr)->release_transactions(/*is_resumable=*/true);
      } else if (!resumed) {
        return {.completion = Completion::kClosed};
      }
    }
    const std::string trace = received_trace_;
    request.trace = trace;
    received_mark_ = get_writer().get_mark();
    const Response response = run_attempt(request);
    is_outcome_unknown = is_reply_lost_ || response.completion == Completion::kOutcomeUnknown;
    if (std::exchange(is_reply_lost_, false)) {
      get_writer().rewind(received_mark_);
    } else {
      record_response(request, response);
      received_packets_ += get_writer().get_bytes();
      get_writer().clear();
      if (response.completion == Completion::kClosed || has_reply(response.completion)) {
        return response;
      }
    }
    std::exchange(session_, nullptr)->release_transactions(/*is_resumable=*/true);
  }
}

void ResumingClient::close_session() {
  session_.reset();
  account_.get_owner()->roll_back_unresumed(header_.identity.session_id);
}

Result<void> ResumingClient::resume_session(bool is_outcome_unknown) {
  owner_ = account_.get_owner();
  session_ =
      sql::Session::create({account_.get_runtime(), options_, *this, owner_}, header_.identity);
  runner_.emplace(*session_, header_.capabilities);
  const std::string journal = journal_.encode();
  const Request request{.kind = RequestKind::kResume,
                        .text = state_.settings,
                        .data = state_.progress,
                        .known_sequence = known_sequence_,
                        .is_outcome_unknown = is_outcome_unknown,
                        .journal = journal};
  SessionRecovery recovery({counters_, *owner_, *session_, *runner_}, header_, request, 0);
  const Result<void> imported = recovery.import_session();
  const Result<void> recovered = imported ? recovery.recover_session() : imported;
  if (std::exchange(is_reply_lost_, false)) {
    return Error{ErrorCode::kNotOwner, "the reply to kResume is lost"};
  }
  TDB_TRY(recovered);
  record_response(request, {});
  return {};
}

Response ResumingClient::run_attempt(const Request& request) {
  pass_step();
  ConfirmedReply confirmed_reply(*owner_, *this);
  if (!confirmed_reply.begin_request(
          request, session_.get(),
          {.status = session_->get_status(), .transaction_id = session_->get_transaction_id()})) {
    return {.completion = Completion::kNotOwner};
  }
  TracedReply reply(request, *session_, confirmed_reply, traces_);
  Response response = confirmed_reply.finish_request(runner_->run_request(request, reply));
  is_reply_lost_ |= confirmed_reply.has_failed();
  pass_step();
  if (has_reply(response.completion) && session_->is_statement_replayable()) {
    reply.update_trace();
    response.trace = traces_.back();
  }
  return response;
}

void ResumingClient::record_response(const Request& request, Response response) {
  if (has_reply(response.completion)) {
    known_sequence_ = std::max(
        {known_sequence_, owner_->get_visible_sequence(), session_->get_last_commit_sequence()});
  }
  response.session = {.transaction_id = session_->get_transaction_id()};
  journal_.record_request(request, response, state_.progress);
  journal_.record_old_settings(std::exchange(state_, {}).settings);
  session_->export_settings(state_.settings);
  session_->export_progress(state_.progress);
}

Result<void> ResumingClient::flush() {
  pass_step();
  if (!is_reply_lost_) {
    received_packets_ += get_writer().get_bytes();
    received_trace_ = traces_.back();
    received_mark_ = {0, get_writer().get_sequence_id()};
  }
  get_writer().clear();
  return {};
}

}  // namespace tenantdb::mysql
