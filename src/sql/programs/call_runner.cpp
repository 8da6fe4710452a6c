#include "sql/programs/call_runner.h"

#include <algorithm>

#include "base/hash.h"
#include "sql/preemption.h"
#include "sql/programs/nested_programs.h"
#include "sql/scoped_value.h"
#include "sql/session/crash_guard.h"
#include "sql/session/exported_state.pb.h"
#include "sql/session/session_tracking.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// The export of a call cannot fail, and copies its values this often.
constexpr std::size_t kExportCopyCount = 3;
// Bounds a batch's trace, and the time until the gateway notices a closed client or a new route.
constexpr std::size_t kMaxBatchInputBytes = 32 << 10;

std::uint16_t to_warning_count(std::uint64_t count) {
  return static_cast<std::uint16_t>(std::min<std::uint64_t>(count, UINT16_MAX));
}

}  // namespace

void CallRunner::prepare_call(ProgramRequest program) {
  if (!context_.get_identity().continues_calls) {
    throw_not_supported("CALL through a gateway of an earlier version");
  }
  call_ = std::make_unique<CallState>(context_);
  interpreter_ =
      std::make_unique<Interpreter>(context_, call_->stack, static_cast<StepRunner&>(*this));
  interpreter_->push_program(std::move(program));
}

const Reply& CallRunner::start_call(ResultSink& sink) {
  context_.get_progress().counts.call_affected_rows = 0;
  context_.get_timer().begin_call({});
  request_ = {.sink = &sink, .accepts_steps = false};
  const std::string_view remaining_text = statements_.get_reply().remaining_text;
  run_request();
  if (Reply& reply = statements_.get_reply();
      reply.outcome == Outcome::kSucceeded || reply.outcome == Outcome::kSuspended) {
    reply.remaining_text = remaining_text;
  }
  return statements_.get_reply();
}

const Reply& CallRunner::continue_call(ResultSink& sink) {
  has_continued_call_ = true;
  log_.start_request();
  if (owner_loss_) {
    return statements_.get_reply() = {.outcome = *owner_loss_};
  }
  request_ = {.sink = &sink};
  statements_.set_sink(&sink);
  return run_request();
}

void CallRunner::restore_call() {
  const std::optional<SuspendedCall>& suspended = context_.get_progress().call;
  if (!suspended) {
    throw_error(ErrorNumber::kWrongArguments, "The session has no suspended CALL");
  }
  context_.get_timer().begin_call(suspended->duration);
  context_.continue_call();
  auto call = std::make_unique<CallState>(context_);
  call->decode_state(context_);
  call_ = std::move(call);
  interpreter_ =
      std::make_unique<Interpreter>(context_, call_->stack, static_cast<StepRunner&>(*this));
}

const Reply& CallRunner::run_request() {
  try {
    if (call_ == nullptr) {
      restore_call();
    }
    context_.get_diagnostics().clear();
    context_.continue_call();
    // The guard refers to the text, so this keeps that alive.
    const ProgramPtr first_program = call_->stack.activations.front()->program;
    const CrashGuard guard(first_program->get_definition().body);
    if (interpreter_->run() == Interpreter::Status::kSuspended) {
      admit_input(kExportCopyCount *
                  std::min(call_->count_value_bytes(), CallState::kMaxValueBytes));
      suspend_call(Outcome::kSuspended);
    } else {
      finish_call();
    }
  } catch (const Suspension& suspension) {
    suspend_call(suspension.outcome);
  } catch (const Interpreter::UnhandledError& error) {
    fail_call(error, true);
  } catch (const StorageError& error) {
    if (error.cause().code != ErrorCode::kNotOwner) {
      fail_call(error, false);
    } else if (call_ == nullptr) {
      statements_.get_reply() = {.outcome = Outcome::kNotOwner};
    } else {
      suspend_call(Outcome::kNotOwner);
    }
  } catch (const SqlError& error) {
    fail_call(error, false);
  } catch (const std::bad_alloc&) {
    fail_call({ErrorNumber::kOutOfMemory, "Out of memory"}, false);
  }
  context_.get_memory_limits().lift_limits();
  context_.get_settings_store().end_statement();
  context_.get_frame().reset();
  if (context_.get_transactions().get_transaction_id() != TransactionId{}) {
    record_final_state();
  }
  return statements_.get_reply();
}

// A replay must arrive at the state that the gateway has. Most of that shows in no reply.
void CallRunner::record_final_state() {
  exported::Settings settings;
  encode_settings_without_blobs(context_.get_settings(), settings);
  const SessionProgress& progress = context_.get_progress();
  exported::Progress message;
  message.set_last_insert_id(progress.counts.last_insert_id);
  message.set_found_rows(progress.counts.found_rows);
  message.set_affected_rows(progress.counts.affected_rows.statement_count);
  encode_diagnostics(progress.diagnostics, *message.mutable_diagnostics());
  const std::string state =
      settings.SerializeAsString() + message.SerializeAsString() +
      (progress.call ? progress.call->canonical_state.value_or(progress.call->state) : "");
  if (has_continued_call_) {
    log_.set_state_hash(compute_hash64(state));
  } else {
    context_.get_inputs().record_effect(state);
  }
}

// Any other outcome than kSuspended must mean that no step of the request has ended. After one, the
// gateway therefore first gets a suspension, which it records, and the loss with the next request.
void CallRunner::suspend_call(Outcome outcome) {
  context_.get_memory_limits().lift_limits();
  if (call_->count_value_bytes() > CallState::kMaxValueBytes) {
    request_.must_close |= outcome != Outcome::kSuspended;
    return fail_call(
        {ErrorNumber::kOutOfMemory,
         fmt::format("Out of memory: the variables and cursors of a CALL can hold {} bytes",
                     CallState::kMaxValueBytes)},
        false);
  }
  if (outcome != Outcome::kSuspended && !context_.is_replaying() &&
      (!has_continued_call_ || log_.get_step_count() != 0)) {
    owner_loss_ = std::exchange(outcome, Outcome::kSuspended);
  }
  if (outcome == Outcome::kSuspended) {
    end_result_set();
  }
  call_->stack.clear_results();
  call_->encode_state(context_);
  statements_.get_reply() = {.outcome = outcome};
}

void CallRunner::finish_call() {
  if (context_.get_progress().recovery.has_commit()) {
    throw_error(ErrorNumber::kWrongArguments, "The CALL has not reached its committed statement");
  }
  end_result_set();
  call_->stack.restore_variables(context_);  // The reply reports the tracked variables.
  const std::uint64_t warning_count =
      call_->stack.diagnostics_version != 0 ? context_.get_progress().diagnostics.count() : 0;
  RowCounts& counts = context_.get_progress().counts;
  counts.affected_rows = {static_cast<std::int64_t>(counts.call_affected_rows)};
  statements_.get_reply() = {.affected_rows = counts.call_affected_rows,
                             .warning_count = to_warning_count(warning_count),
                             .changes = take_session_changes(context_)};
  end_call();
}

// A client takes the error of a failover, or of a call that cannot continue, to mean that the call
// can be retried. Once it has committed, only the loss of the connection is a true answer.
void CallRunner::fail_call(const SqlError& error, bool is_in_diagnostics) {
  context_.get_memory_limits().lift_limits();
  // An interruption during restore_call() ends the call as it does between any two steps.
  const bool cannot_restore = call_ == nullptr && error.number() != ErrorNumber::kQueryInterrupted;
  const bool must_close = cannot_restore || request_.must_close ||
                          context_.get_progress().recovery.has_commit() ||
                          (request_.forbids_handlers && call_->has_committed);
  const Condition& condition = statements_.reply_with_error(error);
  if (!is_in_diagnostics) {
    context_.get_diagnostics().add(condition);
    context_.publish_conditions();
  }
  if (must_close) {
    statements_.get_reply() = {.outcome = Outcome::kClosed, .message = condition.message};
  }
  end_call();
}

void CallRunner::end_call() {
  may_have_committed_ = call_ == nullptr || call_->has_committed;
  if (call_ != nullptr) {
    call_->stack.restore_variables(context_);
  } else if (context_.get_progress().call) {
    CallState::restore_suspended_variables(context_);
  }
  interpreter_.reset();
  call_.reset();
  context_.get_timer().end_call();
  context_.get_progress().call.reset();
  if (!context_.get_settings().call_blobs.empty()) {
    context_.change_settings().call_blobs.clear();
  }
}

bool CallRunner::abandon_call() {
  if (const std::optional<SuspendedCall>& suspended = context_.get_progress().call) {
    const bool has_committed = suspended->has_committed;
    end_call();
    return has_committed;
  }
  return has_continued_call_ && may_have_committed_;
}

void CallRunner::forget_call() {
  has_continued_call_ = false;
  if (call_ != nullptr || context_.get_progress().call) [[unlikely]] {
    owner_loss_.reset();
    end_call();
  }
}

bool CallRunner::should_suspend(StepKind kind) {
  if (kind == StepKind::kNone || !request_.accepts_steps || log_.has_used_all_imported_steps()) {
    return true;
  }
  const TransactionControl& transactions = context_.get_transactions();
  const bool is_in_transaction =
      transactions.is_in_transaction() || !context_.get_variables().is_autocommit;
  request_.is_single_step =
      kind == StepKind::kOther || (kind == StepKind::kChange && !is_in_transaction);
  return request_.is_single_step ? !request_.follows_from_state
                                 : log_.get_byte_count() > kMaxBatchInputBytes;
}

// Whether a query writes, through a stored function, is known only once it has been bound.
const ExecutionResult* CallRunner::run_step_body(StepBody body, bool& is_deferred) {
  TransactionControl& transactions = context_.get_transactions();
  StatementFrame& frame = context_.get_frame();
  const bool forbids_commit = !request_.follows_from_state && !transactions.is_multi_statement();
  const ScopedValue defers_effects(frame.defers_effects, forbids_commit);
  const ScopedValue restricts_effects(frame.effect_restriction,
                                      forbids_commit ? "this statement" : std::string_view());
  try {
    const ExecutionResult* const result = body();
    if (transactions.is_writing_statement() && !transactions.is_multi_statement()) {
      context_.get_commit_description().step_results = call_->encode_results();
    }
    return result;
  } catch (const DeferredEffects&) {
    is_deferred = true;
    frame.has_used_table = false;
    frame.diagnostics.clear();
    return nullptr;
  }
}

void CallRunner::run_step(std::string_view text, StepBody body) {
  const RecoveryMachine& recovery = context_.get_progress().recovery;
  const TransactionControl& transactions = context_.get_transactions();
  const bool had_loss = recovery.has_loss();
  const bool had_commit = recovery.has_commit();
  if (had_commit && !request_.follows_from_state) {
    throw_error(ErrorNumber::kWrongArguments, "The CALL has not reached its committed statement");
  }
  context_.get_settings_store().end_statement();  // For the assignments between two steps.
  context_.set_step_number(call_->step_count + 1);
  log_.start_step();
  bool is_deferred = false;
  const Reply& reply = statements_.run_statement(request_.sink, text,
                                                 [&] { return run_step_body(body, is_deferred); });
  context_.set_step_number(0);
  const bool has_committed = had_commit || transactions.has_committed_transaction() ||
                             transactions.has_committed_statement();
  call_->has_committed |= has_committed;
  if (is_deferred || reply.outcome == Outcome::kNotOwner || reply.outcome == Outcome::kUnknown) {
    log_.cancel_step();
    throw Suspension{is_deferred && reply.outcome == Outcome::kSucceeded ? Outcome::kSuspended
                     : reply.outcome == Outcome::kUnknown                ? Outcome::kUnknown
                                                                         : Outcome::kNotOwner};
  }
  log_.finish_step();
  ++call_->step_count;
  request_.follows_from_state = false;
  request_.accepts_steps =
      !request_.is_single_step && !has_committed && reply.outcome == Outcome::kSucceeded;
  request_.must_close = reply.outcome == Outcome::kClosed;
  request_.forbids_handlers =
      request_.must_close || (reply.outcome == Outcome::kFailed &&
                              (had_loss || statements_.get_failure_cause() == ErrorCode::kAborted));
  finish_step(reply);
}

void CallRunner::finish_step(const Reply& reply) {
  if (reply.outcome == Outcome::kClosed) {
    throw_error(ErrorNumber::kDeadlock,
                "The session's state was lost when the account changed servers");
  }
  if (reply.outcome == Outcome::kFailed) {
    const Condition& error = statements_.get_error();
    context_.get_memory_limits().apply_limits();
    throw SqlError(error.number, error.message, error.signal_items);
  }
  if (const std::string_view results = statements_.get_restored_step_results(); !results.empty()) {
    call_->decode_results(results);
  }
  if (!reply.encoded_rows.empty()) {
    request_.sink->send_encoded_rows(reply.encoded_rows);
  }
  request_.sink->end_result_set(context_.get_status(), reply.warning_count);
  context_.get_memory_limits().apply_limits();
}

// An open one is that of the OUT parameters, or a partial one whose error a handler has taken.
void CallRunner::end_result_set() {
  request_.sink->end_result_set(context_.get_status(), 0);
}

// An error of a step has been converted to a plain SqlError by now.
bool CallRunner::is_handler_allowed(const SqlError& error) const {
  return !request_.forbids_handlers && dynamic_cast<const StorageError*>(&error) == nullptr &&
         (request_.follows_from_state || !context_.get_progress().recovery.has_commit());
}

void CallRunner::check_procedure(const CompiledProgram& procedure) {
  if (procedure.get_syntax().has_result_sets && !request_.sink->accepts_multiple_results()) {
    throw_error(ErrorNumber::kCannotReturnResultSet,
                "PROCEDURE {}.{} can't return a result set in the given context",
                procedure.get_source().database, procedure.get_definition().name);
  }
}

}  // namespace tenantdb::sql
