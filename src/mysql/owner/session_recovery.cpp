#include "mysql/owner/session_recovery.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "mysql/forwarding.h"
#include "mysql/forwarding.pb.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// A session that has been idle for more commits than this does not have them searched.
constexpr std::uint64_t kMaxSearchedCommitCount = 50'000;

}  // namespace

Result<void> SessionRecovery::recover_session() {
  txn::ReplayBarrier& barrier = transactions_.get_replay_barrier();
  const absl::Cleanup finish_replay = [&] { barrier.finish_replay(session_id_); };
  TDB_TRY(import_state());
  barrier.announce_replays({&session_id_, session_.get_losses().is_empty() ? 0U : 1U});
  transactions_.roll_back_unresumed(session_id_);
  if (request_.is_outcome_unknown) {
    TDB_TRY(find_outcome());
  }
  if (checkpoint_) {
    TDB_TRY(import_state());
  }
  apply_outcome();
  const sql::Session::Losses losses = session_.get_losses();
  if (losses.is_empty()) {
    return {};
  }
  if (request_.follows_handover) {
    return Error{ErrorCode::kNotOwner, "only the gateway can replay an expired transaction"};
  }
  const Result<void> restored = restore_session(losses);
  if (restored.has_error(ErrorCode::kAborted)) {
    counters_.increment(&ServerStatistics::lost_transaction_count);
    log_info("cannot {}: account={}: {}",
             losses.needs_replay ? "replay a transaction" : "restore a session", account_name_,
             restored.error().message);
    TDB_TRY(import_state());
  } else {
    TDB_TRY(restored);
    counters_.increment(&ServerStatistics::replayed_transaction_count);
  }
  apply_outcome();
  return {};
}

std::string_view SessionRecovery::remove_resume_token(std::string_view settings) const {
  return settings.substr(std::min(settings.size(), resume_token_bytes_));
}

Result<void> SessionRecovery::import_state() {
  return session_.import_state(settings_, progress_);
}

Result<void> SessionRecovery::find_outcome() {
  auto history = transactions_.find_session_history(session_id_, {}, request_.known_sequence);
  if (!history) {
    TDB_TRY(transactions_.check_ownership());
    return Error{ErrorCode::kOutcomeUnknown, history.error().message};
  }
  outcome_ = std::move(history->last_outcome);
  if (outcome_) {
    counters_.increment(&ServerStatistics::recovered_commit_count);
    checkpoint_ = sql::expand_call_checkpoint(*outcome_, progress_);
  }
  if (checkpoint_) {
    settings_ = checkpoint_->settings ? *checkpoint_->settings : settings_;
    progress_ = checkpoint_->progress;
    outcome_ = checkpoint_->outcome;
  }
  return {};
}

void SessionRecovery::apply_outcome() {
  if (outcome_) {
    session_.set_recovered_outcome(*outcome_);
  }
}

// The locks are taken before the search, so whoever had them meanwhile has already logged that.
Result<void> SessionRecovery::restore_session(const sql::Session::Losses& losses) {
  TDB_TRY(losses.needs_replay
              ? replay_transaction()
              : session_.restore_state(settings_, progress_, session_.has_recovered_outcome()));
  if (session_.has_session_locks()) {
    TDB_ASSIGN(const bool is_interrupted, has_lost_locks(losses.session_transaction_id));
    if (is_interrupted) {
      return Error{ErrorCode::kAborted, "others may have had its named locks or table locks"};
    }
  }
  return {};
}

Result<void> SessionRecovery::replay_transaction() {
  wire::Journal journal;
  if (!journal.ParseFromArray(request_.journal.data(), static_cast<int>(request_.journal.size())) ||
      journal.requests().empty()) {
    return Error{ErrorCode::kAborted, "its gateway has no complete record of it"};
  }
  TDB_TRY(session_.restore_state(
      remove_resume_token(journal.has_settings() ? journal.settings() : request_.text),
      journal.progress(), /*has_committed=*/false));
  bool needs_unbroken_locks = false;
  sql::PreparedStatement statement;
  for (ByteReader requests(journal.requests()); !requests.empty();) {
    TDB_ASSIGN(const ForwardedRequest forwarded,
               decode_request(requests.read_length_prefixed(), statement));
    const std::optional<Response> response = runner_.repeat_request(forwarded.request, nullptr);
    // A GET_LOCK that now fails need not show in its statement's reply.
    if (!response || !session_.is_statement_replayable()) {
      return Error{ErrorCode::kAborted, "a reply differs"};
    }
    if (!has_reply(response->completion)) {
      return Error{ErrorCode::kNotOwner, "the account left this server during a replay"};
    }
    needs_unbroken_locks |= session_.needs_unbroken_locks();
    yield_if_due();
  }
  TDB_ASSIGN(const bool is_interrupted, has_lost_locks(TransactionId{journal.transaction_id()}));
  if (is_interrupted && needs_unbroken_locks) {
    return Error{ErrorCode::kAborted, "its snapshot relies on locks that others may have had"};
  }
  session_.end_replay(is_interrupted);
  return {};
}

Result<bool> SessionRecovery::has_lost_locks(TransactionId transaction_id) {
  if (to_number(transactions_.get_visible_sequence()) >
      to_number(request_.known_sequence) + kMaxSearchedCommitCount) {
    return true;
  }
  const auto history =
      transactions_.find_session_history(session_id_, transaction_id, request_.known_sequence);
  TDB_TRY(transactions_.check_ownership());
  return !history || history->has_lost_locks;
}

}  // namespace tenantdb::mysql
