#include "mysql/owner/event_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/resources/session_meter.h"
#include "base/task.h"
#include "cluster/router.h"
#include "mysql/owner/owner_services.h"
#include "mysql/owner/session_admission.h"

namespace tenantdb::mysql {
namespace {

// A run is one statement of a session of its own.
constexpr std::uint64_t kStatementNumber = 1;

}  // namespace

EventSession::EventSession(Context& context, AccountId account_id, std::string account_name,
                           std::shared_ptr<txn::TransactionManager> transactions,
                           sql::PendingEvent event)
    : context_(context),
      transactions_(std::move(transactions)),
      event_(std::move(event)),
      runner_(context.runtime, *transactions_, event_),
      header_{.account_id = account_id,
              .account_name = std::move(account_name),
              .backend_number = ++context.last_backend_number,
              .is_event = true},
      handle_(
          context.runtime, header_, [] {}, nullptr) {}

Result<void> EventSession::run_event() {
  TDB_ASSIGN(const bool is_claimed, runner_.claim_run());
  if (!is_claimed) {
    return {};
  }
  if (const Result<void> result = run_session(); result.has_error(ErrorCode::kAborted)) {
    log_warning("an event has failed: account={} database={} event={}: {}", header_.account_name,
                event_.database.name, event_.name, result.error().message);
  } else {
    TDB_TRY(result);
  }
  return runner_.finish_run();
}

// The session's end rolls back a transaction that the event has left open.
Result<void> EventSession::run_session() {
  const sql::EventRun& run = runner_.get_run();
  header_.identity = {.login_name = runner_.get_login_name(),
                      .client_host = "localhost",
                      .connection_id = run.connection_id,
                      .session_id = run.session_id,
                      .is_event = true};
  handle_.get_activity().set_database(event_.database.name);
  handle_.get_activity().set_statement(run.event->body, context_.runtime.now(), kStatementNumber);
  OwnerServices services(context_, header_, handle_, transactions_);
  const auto session = sql::Session::create(
      {context_.runtime, context_.sql_options, services, transactions_}, header_.identity);
  handle_.attach_session(session.get());
  const absl::Cleanup remove_session = [&] {
    session->release_transactions(/*is_resumable=*/false);
    context_.registry.remove_session(header_.account_id, to_number(run.session_id), handle_);
    handle_.attach_session(nullptr);
  };
  TDB_TRY(
      context_.registry.add_session(header_.account_id, to_number(run.session_id), handle_, {}));
  TDB_TRY(runner_.prepare_session(*session));
  TDB_TRY(check_admission());
  return run_requests(*session);
}

Result<void> EventSession::check_admission() {
  // A drop that this misses signals the session.
  TDB_TRY(context_.router.get_local_account(header_.account_id, context_.runtime.now()));
  const sql::EventRun& run = runner_.get_run();
  TDB_ASSIGN(const Admission admission,
             admit_session(context_.registry.get_kill_table(), header_.account_id, *transactions_,
                           {run.session_id, run.connection_id, header_.identity.login_name,
                            run.revocation_count, kStatementNumber}));
  if (admission == Admission::kAccountSuspended) {
    return Error{ErrorCode::kCancelled, "the account is suspended"};
  }
  return admission == Admission::kAdmitted ? Result<void>()
                                           : Error{ErrorCode::kAborted, "it was killed"};
}

Result<void> EventSession::run_requests(sql::Session& session) {
  SessionMeter meter(context_.governor, header_.account_name,
                     [this] { handle_.close_connection(); });
  sql::Reply reply{.outcome = sql::Outcome::kSuspended};
  while (reply.outcome == sql::Outcome::kSuspended && !handle_.is_connection_closed()) {
    yield_if_due();
    const SessionMeter::Request request(meter);
    reply = runner_.run_request(session);
  }
  if (reply.outcome == sql::Outcome::kSucceeded) {
    return {};
  }
  if (is_interrupted_ || reply.outcome == sql::Outcome::kNotOwner ||
      reply.outcome == sql::Outcome::kUnknown || !handle_.wait_for_kill_commit(kStatementNumber)) {
    return Error{ErrorCode::kNotOwner, "the run was interrupted"};
  }
  if (handle_.is_connection_closed()) {
    return Error{ErrorCode::kAborted, "it was killed"};
  }
  if (reply.outcome == sql::Outcome::kClosed) {
    return Error{ErrorCode::kAborted, "its state was lost when the account changed servers"};
  }
  // The message could contain the customer's data.
  return make_error(ErrorCode::kAborted, "error_code={}", reply.error_code);
}

void EventSession::interrupt_run() {
  is_interrupted_ = true;
  handle_.close_connection();
}

}  // namespace tenantdb::mysql
