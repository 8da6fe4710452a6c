#include "sql/programs/call_runner.h"

#include <algorithm>

#include "sql/session/exported_state.pb.h"
#include "sql/statements/statement_outcome.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// A request ends once it has spent this much on its steps' inputs, or on checkpoints, beyond what
// sending the call's state costs.
constexpr std::size_t kMaxInputBytes = 64 << 10;
constexpr std::size_t kMaxCheckpointBytes = 256 << 10;
// Larger new values go to the gateway before a commit, which then need not store them.
constexpr std::size_t kMaxStoredBytes = 16 << 10;
// Sending a larger state before each transaction would cost much more than its commit.
constexpr std::size_t kMaxReplayableStateBytes = 1 << 20;

std::uint16_t to_warning_count(std::uint64_t count) {
  return static_cast<std::uint16_t>(std::min<std::uint64_t>(count, UINT16_MAX));
}

}  // namespace

std::optional<CallCheckpoint> expand_call_checkpoint(std::string_view outcome,
                                                     std::string_view progress) {
  exported::StatementOutcome message;
  exported::Progress earlier;
  exported::Progress later;
  if (!message.ParseFromArray(outcome.data(), static_cast<int>(outcome.size())) ||
      !message.has_call_checkpoint() ||
      !earlier.ParseFromArray(progress.data(), static_cast<int>(progress.size()))) {
    return std::nullopt;
  }
  const exported::CallCheckpoint& checkpoint = message.call_checkpoint();
  later.mutable_call_encodings()->Swap(earlier.mutable_call_encodings());
  later.MergeFrom(checkpoint.progress());
  return CallCheckpoint{checkpoint.has_settings()
                            ? std::optional(checkpoint.settings().SerializeAsString())
                            : std::nullopt,
                        later.SerializeAsString(), checkpoint.outcome()};
}

void CallRunner::prepare_call(ProgramRequest program, ResultSink& sink,
                              std::uint64_t settings_version) {
  request_ = {&sink, settings_version};
  note_stored_bytes(program.source.definition->body.size());
  call_.emplace(context_).remaining_text_bytes = statements_.get_reply().remaining_text.size();
  interpreter_.emplace(context_, call_->stack, static_cast<StepRunner&>(*this));
  interpreter_->push_program(std::move(program));
  context_.get_progress().counts.call_affected_rows = 0;
  // A former owner would find old routines, and a move would carry them to the new one.
  if (const ast::Program& syntax = call_->stack.activations.front()->program->get_syntax();
      syntax.has_side_effects || !syntax.function_calls.empty()) {
    context_.confirm_ownership();
  }
}

const Reply& CallRunner::start_call(std::string_view text) {
  context_.begin_call({});
  return run_request(text);
}

const Reply& CallRunner::continue_call(std::string_view text, ResultSink& sink) {
  if (has_left_owner_) {
    return statements_.get_reply() = {.outcome = Outcome::kNotOwner};
  }
  request_ = {&sink, context_.get_settings_version()};
  statements_.set_sink(&sink);
  // These inputs stand for those of the statement that has started the call, so that the steps get
  // the same ones whether a repeated request starts the call or continues it.
  context_.get_inputs().start_request();
  context_.get_inputs().start_statement();
  return run_request(text);
}

void CallRunner::decode_call() {
  context_.begin_call({});
  context_.load_catalog();
  context_.continue_call();
  CallState decoded(context_);
  decoded.decode(context_, context_.get_progress().call_encodings);
  interpreter_.emplace(context_, call_.emplace(std::move(decoded)).stack,
                       static_cast<StepRunner&>(*this));
}

const Reply& CallRunner::run_request(std::string_view text) {
  try {
    if (!call_) {
      decode_call();
    }
    context_.get_diagnostics().clear();
    context_.continue_call();
    if (interpreter_->run() == Interpreter::Status::kSuspended) {
      suspend_call(Outcome::kSuspended);
    } else {
      finish_call(text);
    }
  } catch (const Interpreter::UnhandledError& error) {
    fail_call(error, true);
  } catch (const StorageError& error) {
    const ErrorCode cause = error.cause().code;
    cause == ErrorCode::kNotOwner || cause == ErrorCode::kOutcomeUnknown
        ? handle_change_of_owner(cause)
        : fail_call(error, false);
  } catch (const SqlError& error) {
    fail_call(error, false);
  } catch (const std::bad_alloc&) {
    fail_call({ErrorNumber::kOutOfMemory, "Out of memory"}, false);
  }
  request_.is_replayable &= !context_.get_inputs().has_imported_steps();
  context_.lift_memory_limits();
  context_.get_frame().reset();
  return statements_.get_reply();
}

void CallRunner::suspend_call(Outcome outcome) {
  context_.get_progress().call_encodings.assign(1, call_->encode_complete(context_));
  statements_.get_reply() = {.outcome = outcome};
}

// kNotOwner must mean that the request has had no effect. After a step, the request therefore ends
// as a suspension, which the gateway records, and only the next one reports the move.
void CallRunner::handle_change_of_owner(ErrorCode cause) {
  has_left_owner_ = true;
  if (cause == ErrorCode::kOutcomeUnknown || !call_) {
    statements_.get_reply() = {.outcome = call_ ? Outcome::kUnknown : Outcome::kNotOwner};
    return;
  }
  if (request_.has_interrupted_step) {
    context_.get_inputs().cancel_step();
  }
  suspend_call(request_.step_count == 0 ? Outcome::kNotOwner : Outcome::kSuspended);
}

void CallRunner::finish_call(std::string_view text) {
  const CallStack& stack = call_->stack;
  const std::uint64_t warning_count =
      stack.diagnostics_version != 0 ? context_.get_progress().diagnostics.count() : 0;
  end_result_set(warning_count);  // That of the OUT parameters.
  RowCounts& counts = context_.get_progress().counts;
  counts.affected_rows = static_cast<std::int64_t>(counts.call_affected_rows);
  statements_.get_reply() = {.affected_rows = counts.call_affected_rows,
                             .warning_count = to_warning_count(warning_count),
                             .remaining_text = text.substr(
                                 text.size() - std::min(text.size(), call_->remaining_text_bytes))};
  end_call();
}

// A client takes the error of a failover, or of a call that cannot continue, to mean that the call
// can be retried. Once it has committed, only the loss of the connection is a true answer.
void CallRunner::fail_call(const SqlError& error, bool is_in_diagnostics) {
  const bool must_close = !call_ || statements_.get_reply().outcome == Outcome::kClosed ||
                          context_.get_progress().recovery.recovered_outcome.has_value() ||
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
  has_committed_ = !call_ || call_->has_committed;
  interpreter_.reset();
  call_.reset();
  context_.end_call();
}

bool CallRunner::abandon_call() {
  if (context_.has_call()) {
    end_call();
  }
  return has_committed_;
}

std::string CallRunner::encode_checkpoint(const std::string& outcome) {
  call_->has_committed = true;
  request_.has_ended_transaction = true;
  std::optional<std::string> encoding = call_->encode_partial(context_, kMaxOutcomeBytes);
  if (!encoding) {
    request_.checkpoint_bytes += kMaxCheckpointBytes;
    return encode_missing_outcome();
  }
  exported::StatementOutcome message;
  exported::CallCheckpoint& checkpoint = *message.mutable_call_checkpoint();
  checkpoint.set_outcome(outcome);
  encode_progress(context_.get_progress(), *checkpoint.mutable_progress());
  context_.get_transactions().export_state(*checkpoint.mutable_progress());
  checkpoint.mutable_progress()->add_call_encodings(std::move(*encoding));
  if (const SystemVariables* variables = context_.get_commit_description().saved_variables) {
    SessionSettings settings = context_.get_settings();
    settings.variables = *variables;
    encode_settings(settings, *checkpoint.mutable_settings());
  } else if (context_.get_settings_version() != request_.settings_version) {
    encode_settings(context_.get_settings(), *checkpoint.mutable_settings());
  }
  std::string bytes = message.SerializeAsString();
  request_.checkpoint_bytes += bytes.size();
  return bytes.size() <= 2 * kMaxOutcomeBytes ? bytes : encode_missing_outcome();
}

std::size_t CallRunner::get_exported_bytes() const {
  const std::vector<std::string>& encodings = context_.get_progress().call_encodings;
  return encodings.empty() ? 0 : encodings.front().size();
}

bool CallRunner::should_suspend(StepKind kind) {
  const StatementInputs& inputs = context_.get_inputs();
  if (kind == StepKind::kNone) {
    return true;  // The gateway checks the route between requests.
  }
  if (inputs.is_imported()) {
    return !inputs.has_imported_steps();
  }
  const TransactionControl& transactions = context_.get_transactions();
  const bool is_autocommit = context_.get_variables().is_autocommit;
  const bool replaces_transaction = kind == StepKind::kBegin && transactions.is_in_transaction();
  const bool may_commit =
      kind == StepKind::kEnd || replaces_transaction ||
      (kind == StepKind::kChange && is_autocommit && !transactions.is_in_transaction());
  // A replay of the new transaction starts with this step, which then has nothing to commit.
  if (replaces_transaction &&
      (!std::exchange(call_->has_committed, true) || request_.step_count != 0)) {
    return true;
  }
  if (may_commit && request_.stored_bytes > kMaxStoredBytes) {
    return true;
  }
  if (request_.step_count == 0) {
    request_.starts_with_begin = kind == StepKind::kBegin;
    return false;
  }
  // A result set has a request of its own, so that a lost owner leaves no commit behind rows that
  // the client has, nor such rows behind a commit.
  if (kind == StepKind::kResultSet || request_.has_sent_result) {
    return true;
  }
  // The gateway can replay a transaction only from the start of a request.
  const std::size_t state_bytes = get_exported_bytes() + request_.stored_bytes;
  if (request_.has_ended_transaction && !transactions.is_in_transaction() &&
      (kind == StepKind::kBegin || !is_autocommit) && state_bytes <= kMaxReplayableStateBytes) {
    return true;
  }
  return inputs.get_recorded_bytes() > kMaxInputBytes + get_exported_bytes() ||
         request_.checkpoint_bytes > kMaxCheckpointBytes + get_exported_bytes();
}

void CallRunner::run_step(std::string_view text, StepBody body) {
  const TransactionControl& transactions = context_.get_transactions();
  const RecoveryState& recovery = context_.get_progress().recovery;
  const bool has_loss = recovery.has_lost_transaction || recovery.has_lost_session_state;
  const TransactionId transaction_id = transactions.get_transaction_id();
  request_.has_ended_transaction |= recovery.recovered_outcome.has_value();
  context_.get_inputs().start_step();
  const std::pair flags(call_->has_committed, request_.has_ended_transaction);
  const Reply& reply = statements_.run_statement(request_.sink, text, body);
  // encode_checkpoint() sets the flags before a commit, but a refused one leaves the transaction
  // open.
  if (reply.outcome == Outcome::kNotOwner && transaction_id != TransactionId{} &&
      transaction_id == transactions.get_transaction_id()) {
    std::tie(call_->has_committed, request_.has_ended_transaction) = flags;
  }
  request_.has_ended_transaction |=
      transaction_id != TransactionId{} && transaction_id != transactions.get_transaction_id();
  if (reply.outcome == Outcome::kNotOwner || reply.outcome == Outcome::kUnknown) {
    request_.has_interrupted_step = true;
    throw_storage_error(
        {reply.outcome == Outcome::kNotOwner ? ErrorCode::kNotOwner : ErrorCode::kOutcomeUnknown,
         "the owner has changed"});
  }
  ++request_.step_count;
  request_.has_ended_transaction &= !std::exchange(request_.starts_with_begin, false);
  request_.is_replayable &= !transactions.has_external_effect();
  request_.needs_unbroken_locks |=
      context_.get_inputs().get_transaction_inputs().needs_unbroken_locks;
  if (reply.outcome == Outcome::kClosed) {
    request_.forbids_handlers = true;
    throw_error(ErrorNumber::kDeadlock,
                "The session's state was lost when the account changed servers");
  }
  context_.continue_call();
  if (reply.outcome == Outcome::kFailed) {
    const Condition& error = statements_.get_error();
    request_.forbids_handlers = has_loss || statements_.get_failure_cause() == ErrorCode::kAborted;
    // The error packet would end a partial result set, but a handler may still take the error.
    if (error.number != ErrorNumber::kQueryInterrupted) {
      end_result_set(0);
    }
    throw SqlError(error.number, error.message, error.signal_items);
  }
  if (!reply.encoded_rows.empty()) {
    request_.sink->send_encoded_rows(reply.encoded_rows);
  }
  end_result_set(reply.warning_count);
}

void CallRunner::end_result_set(std::uint64_t warning_count) {
  request_.has_sent_result |=
      request_.sink->end_result_set(context_.get_status(), to_warning_count(warning_count));
}

// An error of a step has been converted to a plain SqlError by now.
bool CallRunner::is_handler_allowed(const SqlError& error) const {
  return !request_.forbids_handlers && dynamic_cast<const StorageError*>(&error) == nullptr &&
         !context_.get_progress().recovery.recovered_outcome;
}

void CallRunner::check_procedure(const CompiledProgram& procedure) {
  if (procedure.get_syntax().has_result_sets && !request_.sink->accepts_multiple_results()) {
    throw_error(ErrorNumber::kCannotReturnResultSet,
                "PROCEDURE {}.{} can't return a result set in the given context",
                procedure.get_source().database, procedure.get_definition().name);
  }
}

}  // namespace tenantdb::sql
