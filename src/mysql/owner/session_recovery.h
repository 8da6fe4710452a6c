#pragma once

#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/owner/request_runner.h"
#include "txn/replay_barrier.h"
#include "txn/transaction_manager.h"

namespace tenantdb::mysql {

// Carries out a kResume request: imports the session's state, learns the outcome of a request that
// was lost with the former owner, and replays a transaction that no move has carried here.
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
        resume_token_bytes_(resume_token_bytes) {
    transactions_.get_replay_barrier().announce_replays({&session_id_, 1});
  }
  SessionRecovery(const SessionRecovery&) = delete;
  ~SessionRecovery() { transactions_.get_replay_barrier().finish_replay(session_id_); }

  // Call these in order. Requires: no earlier instance of the session runs on this server.
  Result<void> import_session();
  // Fails with kOutcomeUnknown if the change logs cannot tell whether the lost request committed.
  Result<void> recover_session();

 private:
  Result<void> import_state(std::string_view settings, std::string_view progress);
  Result<void> recover_outcome();
  // Fails with kAborted, leaving the session in any state, unless each statement has the same reply
  // and effects as before.
  Result<void> replay_transaction();

  Counters& counters_;
  txn::TransactionManager& transactions_;
  sql::Session& session_;
  RequestRunner& runner_;
  const std::string& account_name_;
  const SessionId session_id_;
  const Request& request_;
  const std::size_t resume_token_bytes_;
};

}  // namespace tenantdb::mysql
