#pragma once

#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/owner/request_runner.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// Carries out a kResume request: imports the session's state, learns the outcome of a request that
// was lost with the former owner, and rebuilds the transaction, locks and temporary tables that no
// move has carried here.
class SessionRecovery {
 public:
  struct Dependencies {
    Counters& counters;
    txn::TransactionManager& transactions;
    sql::Session& session;
    RequestRunner& runner;
  };

  // Exported settings start with a resume token of `resume_token_bytes`.
  SessionRecovery(Dependencies dependencies, const SessionHeader& header, const Request& request,
                  std::size_t resume_token_bytes)
      : counters_(dependencies.counters),
        transactions_(dependencies.transactions),
        session_(dependencies.session),
        runner_(dependencies.runner),
        account_name_(header.account_name),
        session_id_(header.identity.session_id),
        request_(request),
        resume_token_bytes_(resume_token_bytes) {}

  // Fails with kOutcomeUnknown if the change logs cannot tell whether that request committed.
  // Requires: no earlier instance of the session runs on this server.
  Result<void> recover_session();

 private:
  std::string_view remove_resume_token(std::string_view settings) const;
  Result<void> import_state();
  Result<void> find_outcome();
  // Each import of the session's state discards the outcome.
  void apply_outcome();
  // Fails with kAborted, leaving the session in any state, unless the result is exact.
  Result<void> restore_session(const sql::Session::Losses& losses);
  // Fails with kAborted, leaving the session in any state, unless each reply is the same as before.
  Result<void> replay_transaction();
  Result<bool> has_lost_locks(TransactionId transaction_id);

  Counters& counters_;
  txn::TransactionManager& transactions_;
  sql::Session& session_;
  RequestRunner& runner_;
  const std::string& account_name_;
  const SessionId session_id_;
  const Request& request_;
  const std::size_t resume_token_bytes_;
  std::optional<std::string> outcome_;  // Of the lost request, if that has committed.
  // The state from which the session continues: the gateway's, or else that of `checkpoint_`.
  std::string_view settings_ = remove_resume_token(request_.text);
  std::string_view progress_ = request_.data;
  std::optional<sql::CallCheckpoint> checkpoint_;
};

}  // namespace tenantdb::mysql
