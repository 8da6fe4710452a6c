#include "mysql/owner/session_recovery.h"

#include "base/log.h"
#include "mysql/forwarding.h"
#include "mysql/forwarding.pb.h"
#include "mysql/owner/reply_trace.h"
#include "sql/session/statement_inputs.h"

namespace tenantdb::mysql {
namespace {

Result<std::vector<std::string>> list_statement_inputs(const wire::Journal& journal) {
  std::vector<std::string> inputs;
  sql::PreparedStatement statement;
  for (ByteReader requests(journal.requests()); !requests.empty(); yield_if_due()) {
    TDB_ASSIGN(const ForwardedRequest forwarded,
               decode_request(requests.read_length_prefixed(), statement));
    ReplyTrace::decode(forwarded.request.trace, inputs.emplace_back());
  }
  return inputs;
}

}  // namespace

Result<void> SessionRecovery::import_session() {
  TDB_TRY(import_state(request_.text, request_.data));
  transactions_.roll_back_unresumed(session_id_);
  return {};
}

Result<void> SessionRecovery::recover_session() {
  if (request_.is_outcome_unknown && !request_.has_no_commit) {
    TDB_TRY(recover_outcome());
  }
  if (!session_.needs_replay()) {
    return {};
  }
  const Result<void> replayed = replay_transaction();
  if (replayed.has_error(ErrorCode::kAborted)) {
    counters_.increment(&ServerStatistics::lost_transaction_count);
    log_info("cannot replay a transaction: account={}: {}", account_name_,
             replayed.error().message);
    return import_state(request_.text, request_.data);
  }
  TDB_TRY(replayed);
  counters_.increment(&ServerStatistics::replayed_transaction_count);
  return {};
}

Result<void> SessionRecovery::import_state(std::string_view settings, std::string_view progress) {
  settings.remove_prefix(std::min(settings.size(), resume_token_bytes_));
  return session_.import_state(settings, progress, request_.is_outcome_unknown);
}

Result<void> SessionRecovery::recover_outcome() {
  auto history = transactions_.find_session_history(session_id_, {}, request_.known_sequence);
  if (!history) {
    TDB_TRY(transactions_.confirm_ownership());
    return Error{ErrorCode::kOutcomeUnknown, history.error().message};
  }
  if (history->last_outcome) {
    counters_.increment(&ServerStatistics::recovered_commit_count);
    session_.set_recovered_outcome(std::move(*history->last_outcome));
  }
  return {};
}

Result<void> SessionRecovery::replay_transaction() {
  wire::Journal journal;
  if (!journal.ParseFromArray(request_.journal.data(), static_cast<int>(request_.journal.size())) ||
      journal.requests().empty()) {
    return Error{ErrorCode::kAborted, "its gateway has no complete record of it"};
  }
  TDB_TRY(import_state(journal.has_settings() ? journal.settings() : request_.text,
                       journal.progress()));
  session_.begin_replay();
  txn::ReplayedTransaction replay{session_id_, TransactionId{journal.transaction_id()},
                                  request_.known_sequence};
  sql::PreparedStatement statement;
  TDB_ASSIGN(const std::vector<std::string> inputs, list_statement_inputs(journal));
  ByteReader requests(journal.requests());
  for (const bool is_undone : sql::find_undone_statements(inputs)) {
    session_.set_replay_undone(is_undone);
    TDB_ASSIGN(const ForwardedRequest forwarded,
               decode_request(requests.read_length_prefixed(), statement));
    const std::optional<Response> response = runner_.repeat_request(forwarded.request, nullptr);
    if (!response) {
      return Error{ErrorCode::kAborted, "a reply differs"};
    }
    if (!has_reply(response->completion)) {
      return Error{ErrorCode::kNotOwner, "the account left this server during a replay"};
    }
    if (!session_.has_same_effects()) {
      replay.has_same_effects = false;
      break;
    }
    replay.needs_continuous_locks |= session_.needs_continuous_locks();
    yield_if_due();
  }
  return session_.end_replay(replay);
}

}  // namespace tenantdb::mysql
