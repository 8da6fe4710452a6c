#include "mysql/owner/event_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/resources/session_meter.h"
#include "base/task.h"

namespace tenantdb::mysql {

Result<void> EventSession::run_event(const std::shared_ptr<txn::TransactionManager>& transactions) {
  sql::EventRunner runner(*transactions, event_);
  TDB_ASSIGN(const bool is_claimed, runner.claim_run(context_.runtime.get_wall_time()));
  if (!is_claimed) {
    return {};
  }
  identity_ = {.login_name = runner.get_login_name(),
               .client_host = "localhost",
               .connection_id = 1 + context_.runtime.generate_random() % INT32_MAX,
               .session_id = event_.get_session_id()};
  activity_.set_database(event_.database.name);
  activity_.set_statement(runner.get_definition().body, context_.runtime.now());

  AccountHost host(context_, account_id_);
  auto session =
      sql::Session::create({context_.runtime, context_.sql_options, host, transactions}, identity_);
  const Result<void> result = run_requests(runner, *session);
  session.reset();  // This rolls back a transaction that the event has left open.
  if (result.has_error(ErrorCode::kAborted)) {
    log_warning("an event has failed: account={} database={} event={}: {}", account_name_,
                event_.database.name, event_.name, result.error().message);
  } else {
    TDB_TRY(result);
  }
  return runner.finish_run();
}

Result<void> EventSession::run_requests(sql::EventRunner& runner, sql::Session& session) {
  const std::uint64_t session_id = to_number(identity_.session_id);
  TDB_TRY(context_.registry.add_session(account_id_, session_id, *this, {}));
  set_session(&session);
  const absl::Cleanup remove_session = [&] {
    set_session(nullptr);
    context_.registry.remove_session(account_id_, session_id, *this);
  };
  TDB_TRY(runner.prepare_session(session));
  SessionMeter meter(context_.governor, account_name_, [this] { cancel_statement(); });
  sql::Reply reply{.outcome = sql::Outcome::kSuspended};
  while (reply.outcome == sql::Outcome::kSuspended && !is_cancelled_) {
    yield_if_due();
    const SessionMeter::Request request(meter);
    reply = runner.run_request(session);
  }
  if (reply.outcome == sql::Outcome::kSucceeded) {
    return {};
  }
  if (is_interrupted_ || reply.outcome == sql::Outcome::kNotOwner ||
      reply.outcome == sql::Outcome::kUnknown) {
    return Error{ErrorCode::kNotOwner, "the run was interrupted"};
  }
  if (reply.outcome == sql::Outcome::kClosed) {
    return Error{ErrorCode::kAborted, "its state was lost when the account changed servers"};
  }
  // The message could contain the customer's data.
  return make_error(ErrorCode::kAborted, "error_code={}", reply.error_code);
}

void EventSession::set_session(sql::Session* session) {
  const std::lock_guard guard(lock_);
  session_ = session;
}

void EventSession::interrupt_run() {
  is_interrupted_ = true;
  cancel_statement();
}

void EventSession::cancel_statement() {
  is_cancelled_ = true;
  const std::lock_guard guard(lock_);
  if (session_ != nullptr) {
    session_->cancel();
  }
}

sql::ProcessInfo EventSession::get_process_info() const {
  return activity_.get_process_info(identity_, context_.runtime.now());
}

}  // namespace tenantdb::mysql
