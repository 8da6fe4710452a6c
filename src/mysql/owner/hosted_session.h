#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/owner/owner_services.h"
#include "mysql/owner/request_runner.h"
#include "mysql/owner/session_admission.h"
#include "mysql/owner/session_handle.h"
#include "net/network.h"
#include "sql/session.h"

namespace tenantdb::mysql {

// A session that runs on this server, for a local client or for a remote gateway.
class HostedSession final : public Backend {
 public:
  // For a local client. `header` and `client` must outlive the session.
  HostedSession(Context& context, const SessionHeader& header, net::Stream& client)
      : context_(context),
        header_(header),
        handle_(
            context.runtime, header, [&client] { client.shut_down(); }, &client) {}
  // For a gateway. KILL calls `close_connection` from another task.
  HostedSession(Context& context, const SessionHeader& header,
                std::function<void()> close_connection, net::PeerRole caller)
      : context_(context),
        header_(header),
        handle_(context.runtime, header, std::move(close_connection), nullptr),
        caller_(caller) {}
  ~HostedSession() override;

  Response execute(const Request& request, ReplyChannel& channel) override;
  std::optional<std::string> update_state(SessionState& state) override;
  Completion check_health() override { return Completion::kAnswered; }

  // See resume_token.h. Empty unless it is required and the session has been created.
  const std::string& get_resume_token() const { return resume_token_; }
  // See ForwardedRequest. After a failure, the session must resume from the gateway's state.
  bool run_deferred_statements(std::string_view statements);
  // Returns the owner's ticket, which may be empty, unless it is `known_id`.
  std::optional<std::string> export_changed_ticket(txn::TicketId known_id) const;
  // During a flush of the reply channel; see TracedReply.
  const std::vector<std::string>& get_traces() const { return traces_; }
  void cancel_statement(std::uint64_t statement_number) override {
    handle_.cancel_statement(statement_number);
  }
  // For a forwarded session whose stream has ended, or whose client has.
  void cancel_running_statement() {
    is_cancelled_by_gateway_ = true;
    cancel_statement(handle_.get_activity().get_statement_number());
  }
  void close_connection() { handle_.close_connection(); }
  bool prepare_replacement() override;
  void release_account() override;
  // Tells that the session may outlive this backend, so that KILL still finds it.
  void expect_resumption() { expects_resumption_ = true; }

 private:
  Response dispatch_request(const Request& request, ReplyChannel& channel);
  SessionSummary make_summary() const;
  Response run_traced_request(const Request& request, ReplyChannel& channel);
  Response open_session(const Request& request, ReplyChannel& channel);
  Result<Response> log_in(const Request& request, ReplyChannel& channel);
  Result<Response> admit_login(const Request& request, ReplyChannel& channel);
  Result<Response> resume_session(const Request& request, ReplyChannel& channel);
  // Calls admit_session(), and cancels a killed statement.
  Result<Admission> apply_admission(std::uint64_t revocation_count);
  Response run_statement(const Request& request, ReplyChannel& channel);
  // See Request::pipelining_epoch.
  Result<std::shared_ptr<txn::TransactionManager>> find_transactions(Epoch pipelining_epoch = {});
  // Empty if none is required.
  Result<std::string> compute_required_token() const;
  // Both fail with kCancelled if the connection is closed.
  Result<void> create_sql_session();
  Result<void> restore_released_session();
  // Errors are those of SessionRegistry::add_session().
  Result<void> create_session(const SessionRegistry::AddOptions& options);
  void report_slow_query(std::string_view statement, Duration duration);
  std::uint64_t get_session_number() const { return to_number(header_.identity.session_id); }

  Context& context_;
  const SessionHeader& header_;
  SessionHandle handle_;
  const std::optional<net::PeerRole> caller_;
  bool expects_resumption_ = false;
  std::atomic<bool> is_cancelled_by_gateway_ = false;
  std::string resume_token_;
  std::shared_ptr<txn::TransactionManager> transactions_;
  // See SessionSummary for these three.
  Sequence known_sequence_{};
  Epoch owner_epoch_{};
  Epoch takeover_epoch_{};
  std::vector<std::string> traces_;
  std::optional<std::uint64_t> exported_settings_version_;
  OwnerServices services_{context_, header_, handle_, transactions_};
  std::unique_ptr<sql::Session> session_;
  // After release_account(), these replace `session_`, `runner_` and `transactions_`.
  std::optional<SessionState> released_state_;
  TimePoint released_ownership_start_;
  std::optional<RequestRunner> runner_;  // Set once the session is established.
};

}  // namespace tenantdb::mysql
