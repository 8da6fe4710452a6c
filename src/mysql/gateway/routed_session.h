#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "cluster/router.h"
#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/gateway/deferred_statements.h"
#include "mysql/gateway/replay_journal.h"
#include "mysql/session_activity.h"
#include "net/network.h"
#include "sql/recovery_machine.h"

namespace tenantdb::mysql {

// A client's session, wherever its account is. It keeps a backend on the current owner, and
// replaces it after a move or a failover. Only the connection's own fiber may call it.
class RoutedSession final : private HandoverTracker::Session {
 public:
  // `client` is the socket. Its reads are interrupted when follow_owner() has work to do.
  RoutedSession(Context& context, net::Stream& client,
                std::shared_ptr<cluster::AccountRoute> account, SessionHeader header);
  ~RoutedSession();

  // Unless these return kAnswered or kNeedsFile, flush `channel` and close the connection.
  Response log_in(const Request& request, ReplyChannel& channel);
  Response execute(Request request, ReplyChannel& channel);

  // Call it before each wait for the client; it costs one atomic load unless the owner has changed.
  // Returns when to call it again at the latest, or nullopt if the connection must be closed.
  std::optional<TimePoint> follow_owner(ReplyChannel& channel);

  // Calls Backend::release_account() once the session has been idle for some time. Returns when to
  // call it again at the latest.
  TimePoint release_idle_account(TimePoint now);

  AccountId get_account_id() const { return header_.account_id; }
  SessionId get_session_id() const { return id; }
  const std::string& get_account_name() const { return header_.account_name; }
  bool is_local() const { return backend_ != nullptr && route_->local_account != nullptr; }
  // As of the last response.
  const sql::SessionStatus& get_status() const { return summary_.status; }
  std::uint64_t get_revocation_count() const { return summary_.revocation_count; }
  Duration get_wait_timeout() const { return summary_.wait_timeout; }

 private:
  void request_backend_check();
  void wake_session() override;
  sql::ProcessInfo get_process_info() const override;
  void kill_session(bool is_query_only, std::uint64_t statement_number) override;
  void check_connection_reset() override;
  // Whether the open transaction has lost its owner, and so its locks.
  bool needs_replay();
  // Drops a backend that is no longer on the owner. Returns false if the session was killed.
  bool check_backend(ReplyChannel& channel);
  // Creates backends until one answers `first_request`; keeps it if the answer is no error. Returns
  // kNotOwner at `deadline`. It may send `next_request` along, and returns kOwnerLost if that may
  // have run.
  Response attach_backend(Request first_request, ReplyChannel& channel, TimePoint deadline,
                          const Request* next_request = nullptr);
  void create_backend();
  void replace_backend(std::unique_ptr<Backend> backend);
  // Gives up the backend without ending the session.
  void abandon_backend();
  Response resume_session(ReplyChannel& channel, TimePoint deadline,
                          const Request* next_request = nullptr);
  // Runs one statement, on as many owners as it takes.
  Response execute_statement(Request request, ReplyChannel& channel);
  // Runs the rest of the CALL that `request` has started with `suspension`.
  Response finish_call(const Request& request, const Response& suspension, ReplyChannel& channel);
  // Runs `request` once, on a new backend if there is none.
  Response attempt_request(Request& request, ReplyChannel& channel);
  Response run_on_backend(const Request& request, ReplyChannel& channel);
  Response report_missing_owner(ReplyChannel& channel) const;
  TimePoint add_jitter(Duration delay);

  Context& context_;
  net::Stream& client_;
  const std::shared_ptr<cluster::AccountRoute> account_;
  SessionHeader header_;
  SessionSummary summary_;
  // Starts at the time, so that COM_CHANGE_USER, which keeps the session id, reuses no number.
  std::uint64_t statement_count_;
  std::atomic<bool> is_backend_check_due_ = false;
  std::shared_ptr<const cluster::Route> route_;  // Of the current or last backend.
  bool is_relayed_ = false;                      // The backend, which may have outlasted its route.
  SessionState state_;                           // As of the last response.
  StatementDeferrer deferrer_{context_.set_results, header_, state_, summary_};
  ReplayJournal journal_{context_.journal_budget, header_.account_id};
  sql::RequestMachine request_machine_;    // Of the running request.
  TimePoint follow_time_ = kNoDeadline;    // When an idle session acts on a change.
  std::optional<TimePoint> release_time_;  // Each request clears it.
  SpinLock backend_lock_;  // Guards changes of `backend_`, and its use by other tasks.
  std::unique_ptr<Backend> backend_;
  std::vector<std::unique_ptr<Backend>> abandoned_backends_;  // Until the next resumption.
  SessionActivity activity_{context_.runtime.now()};
  std::unique_ptr<cluster::RouteSubscription> subscription_;
};

}  // namespace tenantdb::mysql
