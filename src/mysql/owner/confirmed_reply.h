#pragma once

#include "mysql/backend.h"
#include "mysql/confirmation_need.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// The one point at which a reply is confirmed. No part of it reaches the client without proof that
// no newer owner existed when the request arrived, and SQL code relies on that. The proof is:
//
//   The request                        Proof                              Without it
//   has the owner's current ticket     the gateway's confirmation         It withdraws the reply
//   is ConfirmationNeed::kLikely       a confirmation before it runs      Completion::kNotOwner
//   has committed                      the commit
//   is kOnlyOnError, and succeeds      none is needed
//   is any other                       a confirmation before the reply    Response::is_withdrawn
//
// A withdrawn reply is handled like a lost one: the session resumes from its previous state.
class ConfirmedReply final : public ReplyChannel {
 public:
  ConfirmedReply(txn::TransactionManager& transactions, ReplyChannel& target)
      : ReplyChannel(target.get_writer()),
        transactions_(transactions),
        target_(target),
        reply_start_(get_writer().get_mark()) {}

  // Precedes all work of the request. `session` is null before a login, and `summary` is its state.
  Result<void> begin_request(const Request& request, const sql::Session* session,
                             const SessionSummary& summary);
  Result<void> flush() override;
  // Returns `response`, or else removes the reply from the writer and withdraws it.
  Response finish_request(Response response);
  // If so, the session's new state must not reach the gateway either.
  bool has_failed() const { return state_ == State::kFailed; }

 private:
  enum class State : std::uint8_t { kUnconfirmed, kDelegated, kConfirmed, kFailed };

  bool has_committed() const;
  bool needs_proof(const Response& response) const;
  // Returns false if the reply must not be sent.
  bool obtain_proof();

  txn::TransactionManager& transactions_;
  ReplyChannel& target_;
  const PacketWriter::Mark reply_start_;
  const sql::Session* session_ = nullptr;
  ConfirmationNeed need_ = ConfirmationNeed::kLikely;
  Sequence initial_commit_sequence_{};
  TransactionId initial_transaction_id_{};
  State state_ = State::kUnconfirmed;
};

}  // namespace tenantdb::mysql
