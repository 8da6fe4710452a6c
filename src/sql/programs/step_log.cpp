#include "sql/programs/step_log.h"

#include "sql/session/exported_state.pb.h"

namespace tenantdb::sql {

bool StepLog::try_import_inputs(std::string_view bytes, RepetitionOptions options) {
  const auto message = parse_exported<exported::StatementRecord>(bytes);
  if (!message.continues_call()) {
    return false;
  }
  imported_ = {{message.steps().begin(), message.steps().end()}, options};
  imported_state_hash_ = message.effect_hash();
  return true;
}

void StepLog::export_inputs(std::string& output) const {
  exported::StatementRecord message;
  message.set_continues_call(true);
  message.mutable_steps()->Assign(steps_.begin(), steps_.end());
  if (is_in_step_) {
    context_.get_inputs().export_inputs(*message.add_steps());
  }
  message.set_effect_hash(state_hash_);
  if (undo_record_.created_savepoint && !undo_record_.has_failed) {
    message.set_created_savepoint(*undo_record_.created_savepoint);
  }
  if (undo_record_.restored_savepoint && !undo_record_.has_failed) {
    message.set_restored_savepoint(*undo_record_.restored_savepoint);
  }
  message.AppendToString(&output);
}

void StepLog::start_request() {
  steps_.clear();
  byte_count_ = differing_step_count_ = 0;
  state_hash_ = 0;
  undo_record_ = {};
  is_in_step_ = has_external_effect_ = needs_continuous_locks_ = false;
  has_same_effects_ = !imported_ || imported_->steps.empty();
}

void StepLog::start_step() {
  if (imported_) [[unlikely]] {
    const std::string& inputs = imported_->steps[steps_.size()];
    RepetitionOptions options = imported_->options;
    options.is_undone |=
        options.is_replay && parse_exported<exported::StatementRecord>(inputs).has_failed();
    context_.repeat_with_inputs(inputs, options);
  }
  is_in_step_ = true;
}

void StepLog::finish_step() {
  StatementRecord& inputs = context_.get_inputs();
  is_in_step_ = false;
  inputs.export_inputs(steps_.emplace_back());
  byte_count_ += steps_.back().size();
  undo_record_ = inputs.get_undo_record();
  has_external_effect_ |= context_.get_transactions().has_external_effect();
  needs_continuous_locks_ |= inputs.get_transaction_inputs().needs_continuous_locks;
  if (imported_) [[unlikely]] {
    differing_step_count_ += inputs.has_same_effects() ? 0 : 1;
    has_same_effects_ = differing_step_count_ == 0 && has_used_all_imported_steps();
  }
}

}  // namespace tenantdb::sql
