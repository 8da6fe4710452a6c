#include "sql/session/statement_outcome.h"

#include "sql/access/access_statements.h"
#include "sql/session/exported_state.pb.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxOutcomeBytes = 128 << 10;

// Most updates reply with this text, which would be the largest part of their receipts.
std::string format_plain_update_info(std::uint64_t row_count) {
  return fmt::format("Rows matched: {0}  Changed: {0}  Warnings: 0", row_count);
}

void encode_assignment(const VariableDefinition& definition, const std::string& value,
                       exported::Settings::Assignment& output) {
  output.set_name(std::string(definition.name));
  output.set_value(value);
}

// Returns false if the rows are too large.
bool encode_result(SessionContext& context, const ExecutionResult& result, ResultSink& sink,
                   exported::StatementOutcome& outcome) {
  outcome.set_affected_rows(result.affected_rows);
  outcome.set_insert_id(result.insert_id);
  if (result.generated_id != 0) {
    outcome.set_last_insert_id(result.generated_id);
  }
  if (result.found_rows) {
    outcome.set_found_rows(*result.found_rows);
  }
  if (!result.info.empty()) {
    outcome.set_has_plain_update_info(result.info ==
                                      format_plain_update_info(result.affected_rows));
    if (!outcome.has_plain_update_info()) {
      outcome.set_info(result.info);
    }
  }
  const auto send_rows = [&context](ResultSink& encoder) {
    context.get_executor().copy_deferred_rows(encoder);
  };
  return !result.has_result_set ||
         (result.has_deferred_rows && sink.encode_rows(send_rows, *outcome.mutable_encoded_rows()));
}

}  // namespace

std::string encode_outcome(SessionContext& context, ResultSink& sink,
                           std::size_t remaining_text_bytes) {
  const SessionContext::CommitDescription& description = context.get_commit_description();
  if (description.is_repeatable) {
    return {};
  }
  exported::StatementOutcome outcome;
  outcome.set_is_complete(true);
  outcome.set_remaining_text_bytes(remaining_text_bytes);
  if (context.get_step_number() != 0) {
    outcome.set_step_results(description.step_results);
    outcome.set_function_affected_rows(context.count_function_affected_rows());
  }
  outcome.set_drops_default_database(description.drops_default_database);
  for (const std::string& name : description.dropped_login_names) {
    outcome.add_dropped_login_names(name);
  }
  outcome.set_has_session_state(context.get_transactions().may_have_changed_session(
      !context.get_settings().table_locks.empty()));
  if (context.has_assigned_last_insert_id()) {
    outcome.set_last_insert_id(context.get_progress().counts.last_insert_id);
  }
  if (context.get_diagnostics().count() != 0) {
    encode_diagnostics(context.get_diagnostics(), *outcome.mutable_diagnostics());
  }
  context.get_settings_store().visit_assigned_variables(
      [&](const std::string& name, const UserVariable& variable) {
        encode_user_variable(name, variable, *outcome.add_assigned_variables());
      });
  for (const auto& [definition, value] : context.get_prefix_values()) {
    encode_assignment(*definition, value, *outcome.add_prefix_values());
  }
  for (const auto& [definition, value] : context.get_settings_store().list_nested_assignments()) {
    encode_assignment(*definition, value, *outcome.add_nested_assignments());
  }
  if (description.result == nullptr || encode_result(context, *description.result, sink, outcome)) {
    if (std::string bytes = outcome.SerializeAsString(); bytes.size() <= kMaxOutcomeBytes) {
      return bytes;
    }
  }
  outcome.Clear();
  outcome.set_is_too_large(true);
  return outcome.SerializeAsString();
}

std::optional<RestoredOutcome> restore_outcome(SessionContext& context, std::string_view outcome) {
  const auto message = parse_exported<exported::StatementOutcome>(outcome);
  if (!message.is_complete()) {
    return std::nullopt;
  }
  context.note_table_use();
  context.get_diagnostics() = decode_diagnostics(message.diagnostics());
  if (const auto& names = message.dropped_login_names(); !names.empty()) {
    release_unused_login_names(context, std::vector<std::string>(names.begin(), names.end()));
  }
  if (message.has_session_state()) {
    context.get_transactions().reset();
    context.note_session_state_loss();
  }
  if (message.has_last_insert_id()) {
    context.get_progress().counts.last_insert_id = message.last_insert_id();
  }
  for (const exported::UserVariable& variable : message.assigned_variables()) {
    context.change_settings().user_variables[variable.name()] = decode_user_variable(variable);
  }
  if (message.drops_default_database()) {
    context.set_database("");
  }
  for (const auto& assignment : message.prefix_values()) {
    context.get_prefix_values()[&get_variable_definition(assignment.name())] = assignment.value();
  }
  for (const auto& assignment : message.nested_assignments()) {
    assign_variable(context.change_settings().variables, get_variable_definition(assignment.name()),
                    assignment.value());
  }
  context.get_progress().counts.call_affected_rows += message.function_affected_rows();
  return RestoredOutcome{
      {.has_result_set = !message.encoded_rows().empty(),
       .affected_rows = message.affected_rows(),
       .insert_id = message.insert_id(),
       .found_rows = message.has_found_rows() ? std::optional(message.found_rows()) : std::nullopt,
       .info = message.has_plain_update_info() ? format_plain_update_info(message.affected_rows())
                                               : message.info()},
      message.encoded_rows(),
      message.remaining_text_bytes(),
      message.step_results()};
}

}  // namespace tenantdb::sql
