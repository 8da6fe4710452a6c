#include "mysql/owner/confirmed_reply.h"

#include "txn/cutover_guard.h"

namespace tenantdb::mysql {

Result<void> ConfirmedReply::begin_request(const Request& request, const sql::Session* session,
                                           const SessionSummary& summary) {
  session_ = session;
  need_ = predict_confirmation_need(request, summary);
  initial_commit_sequence_ = session != nullptr ? session->get_last_commit_sequence() : Sequence{};
  initial_transaction_id_ = summary.transaction_id;
  // Any hand-over is sent after this, and so its acceptance is a proof too.
  TDB_TRY(transactions_.get_cutover_guard().get_outer_gate().pass());
  if (const txn::OwnershipConfirmer* const confirmer = transactions_.get_confirmer();
      request.ticket_id != txn::TicketId{} && confirmer != nullptr &&
      request.ticket_id == confirmer->get_ticket_id()) {
    state_ = State::kDelegated;
  } else if (need_ == ConfirmationNeed::kLikely) {
    // A wait after the statement would prolong its row locks.
    TDB_TRY(transactions_.confirm_ownership());
    state_ = State::kConfirmed;
  }
  return {};
}

Result<void> ConfirmedReply::flush() {
  if (!obtain_proof()) {
    return Error{ErrorCode::kNotOwner, "the ownership is not confirmed"};
  }
  target_.raise_requested_timeout(get_requested_timeout());
  return target_.flush();
}

Response ConfirmedReply::finish_request(Response response) {
  if (state_ != State::kFailed && (!needs_proof(response) || obtain_proof())) [[likely]] {
    return response;
  }
  get_writer().rewind(reply_start_);
  return {.completion = Completion::kOutcomeUnknown,
          .is_withdrawn = !has_committed() && response.completion != Completion::kOutcomeUnknown};
}

bool ConfirmedReply::has_committed() const {
  return session_ != nullptr && session_->get_last_commit_sequence() != initial_commit_sequence_;
}

bool ConfirmedReply::needs_proof(const Response& response) const {
  if (has_reply(response.completion)) {
    return need_ != ConfirmationNeed::kOnlyOnError || response.error_code != 0;
  }
  // After an implicit commit without changes, the session's state says that its locks have held.
  return response.completion != Completion::kClosed && initial_transaction_id_ != TransactionId{} &&
         session_->get_transaction_id() != initial_transaction_id_;
}

bool ConfirmedReply::obtain_proof() {
  if (state_ == State::kUnconfirmed) {
    state_ = has_committed() || transactions_.confirm_term() ? State::kConfirmed : State::kFailed;
  }
  target_.set_needs_gateway_confirmation(state_ == State::kDelegated && !has_committed());
  return state_ != State::kFailed;
}

}  // namespace tenantdb::mysql
