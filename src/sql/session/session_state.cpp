#include "sql/session/session_state.h"

#include <absl/strings/ascii.h>

#include "sql/catalog/stored_form.h"
#include "sql/session/exported_state.pb.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

RecoveryState decode_recovery_state(const exported::Progress& input) {
  RecoveryState state{.has_lost_transaction = input.has_lost_transaction(),
                      .has_lost_session_state = input.has_lost_session_state(),
                      .has_interrupted_locks = input.has_interrupted_locks()};
  for (const auto& table : input.lost_tables()) {
    state.lost_tables.push_back({table.database(), table.name()});
  }
  if (input.has_recovered_outcome()) {
    state.commit = input.recovered_outcome().empty() ? RecoveredCommit::kTransaction
                                                     : RecoveredCommit::kStatement;
    state.stored_reply = input.recovered_outcome();
  }
  if (input.has_interrupted_statement()) {
    const exported::InterruptedStatement& fields = input.interrupted_statement();
    state.interrupted_statement = {fields.inputs(), fields.elapsed_nanoseconds() * 1ns,
                                   fields.account_limit_nanoseconds() * 1ns,
                                   fields.lock_wait_nanoseconds() * 1ns, fields.is_cancelled()};
  }
  return state;
}

}  // namespace

std::string fold_name(std::string_view name) {
  return absl::AsciiStrToLower({name.data(), name.size()});
}

void encode_user_variable(const std::string& name, const UserVariable& variable,
                          exported::UserVariable& output) {
  output.set_name(name);
  append_type(*output.mutable_typed_value(), variable.type);
  append_value(*output.mutable_typed_value(), variable.value.get());
}

UserVariable decode_user_variable(const exported::UserVariable& input) {
  Arena arena;
  std::string_view bytes = input.typed_value();
  ExpressionType type = read_type(bytes);
  return {OwnedValue(read_value(bytes, arena)), std::move(type)};
}

void encode_settings(const SessionSettings& settings, exported::Settings& output) {
  encode_settings_without_blobs(settings, output);
  for (const auto& [key, data] : settings.call_blobs) {
    exported::Settings::Blob& blob = *output.add_call_blobs();
    blob.set_key(key);
    blob.set_data(data);
  }
}

void encode_temporary_tables(std::span<const TablePtr> tables, exported::Settings& output) {
  output.clear_temporary_tables();
  for (const TablePtr& table : tables) {
    exported::Settings::TemporaryTable& temporary = *output.add_temporary_tables();
    temporary.set_database(table->database_name);
    temporary.set_table(encode_table(*table));
  }
}

void encode_settings_without_blobs(const SessionSettings& settings, exported::Settings& output) {
  output.set_database(settings.database);
  for (const auto& [definition, text] : settings.variables.assignments) {
    exported::Settings::Assignment& assignment = *output.add_assignments();
    assignment.set_name(std::string(definition->name));
    assignment.set_value(text);
  }
  for (const auto& [name, variable] : settings.user_variables) {
    encode_user_variable(name, variable, *output.add_user_variables());
  }
  for (const auto& [name, statement] : settings.prepared_statements) {
    exported::Settings::NamedStatement& named = *output.add_prepared_statements();
    named.set_name(name);
    named.set_text(statement.text);
    named.set_database(statement.database);
    named.set_sql_mode(statement.sql_mode);
    named.set_parameter_count(statement.parameter_count);
    named.set_client_collation_id(statement.client_collation_id);
    named.set_connection_collation_id(statement.connection_collation_id);
  }
  encode_temporary_tables(settings.temporary_tables, output);
  for (const TableLock& lock : settings.table_locks) {
    exported::Settings::TableLock& table_lock = *output.add_table_locks();
    table_lock.set_database(lock.table.database);
    table_lock.set_table(lock.table.name);
    table_lock.set_alias(lock.alias);
    table_lock.set_is_write(lock.is_write);
  }
}

void decode_settings(const exported::Settings& input, SessionSettings& settings) {
  for (const auto& blob : input.call_blobs()) {
    settings.call_blobs.emplace(blob.key(), blob.data());
  }
  settings.database = input.database();
  for (const auto& assignment : input.assignments()) {
    assign_variable(settings.variables, get_variable_definition(assignment.name()),
                    assignment.value());
  }
  for (const exported::UserVariable& variable : input.user_variables()) {
    settings.user_variables[variable.name()] = decode_user_variable(variable);
  }
  for (const auto& named : input.prepared_statements()) {
    settings.prepared_statements[named.name()] = {
        named.text(),
        named.database(),
        named.sql_mode(),
        named.parameter_count(),
        static_cast<std::uint16_t>(named.client_collation_id()),
        static_cast<std::uint16_t>(named.connection_collation_id())};
  }
  for (const auto& temporary : input.temporary_tables()) {
    const Database database{temporary.database(), txn::kTemporaryDatabase};
    settings.temporary_tables.push_back(
        std::make_shared<const Table>(decode_table(temporary.table(), database)));
  }
  for (const auto& lock : input.table_locks()) {
    settings.table_locks.push_back(
        {{lock.database(), lock.table()}, lock.alias(), lock.is_write()});
  }
}

void encode_authentication(const Authentication& authentication, exported::Settings& output) {
  if (authentication.login) {
    output.set_login_host(authentication.login->host);
    output.set_login_id(authentication.login->id);
  }
  output.set_revocation_count(authentication.revocation_count);
}

Authentication decode_authentication(const exported::Settings& input) {
  return {input.has_login_id() ? std::optional(LoginIdentity{input.login_host(), input.login_id()})
                               : std::nullopt,
          input.revocation_count()};
}

void encode_diagnostics(const Diagnostics& diagnostics, exported::Diagnostics& output) {
  for (const Condition& condition : diagnostics.conditions()) {
    exported::Diagnostics::Condition& exported_condition = *output.add_conditions();
    exported_condition.set_severity(static_cast<std::uint32_t>(condition.severity));
    exported_condition.set_number(static_cast<std::uint32_t>(condition.number));
    exported_condition.set_message(condition.message);
    exported_condition.mutable_signal_items()->Assign(condition.signal_items.begin(),
                                                      condition.signal_items.end());
  }
  output.set_count(diagnostics.count());
}

Diagnostics decode_diagnostics(const exported::Diagnostics& input) {
  Diagnostics diagnostics;
  for (const auto& condition : input.conditions()) {
    diagnostics.add({static_cast<Severity>(condition.severity()),
                     static_cast<ErrorNumber>(condition.number()),
                     condition.message(),
                     {condition.signal_items().begin(), condition.signal_items().end()}});
  }
  diagnostics.set_count(std::max(input.count(), diagnostics.count()));
  return diagnostics;
}

void encode_progress(const SessionProgress& progress, exported::Progress& output) {
  output.set_last_insert_id(progress.counts.last_insert_id);
  output.set_found_rows(progress.counts.found_rows);
  output.set_affected_rows(progress.counts.affected_rows.statement_count);
  if (const auto& count = progress.counts.affected_rows.returned_call_count) [[unlikely]] {
    output.set_returned_call_affected_rows(*count);
  }
  for (const VariableDefinition* definition : progress.unreported_variables) {
    output.add_unreported_variables(std::string(definition->name));
  }
  if (progress.diagnostics.count() != 0) {
    encode_diagnostics(progress.diagnostics, *output.mutable_diagnostics());
  }
  if (progress.call) [[unlikely]] {
    exported::SuspendedCall& call = *output.mutable_call();
    call.set_state(progress.call->state);
    call.set_elapsed_nanoseconds(progress.call->duration.total / 1ns);
    call.set_account_limit_nanoseconds(progress.call->duration.account_limit_part / 1ns);
    call.set_has_committed(progress.call->has_committed);
    call.mutable_initial_affected_rows()->Assign(progress.call->initial_affected_rows.begin(),
                                                 progress.call->initial_affected_rows.end());
    if (progress.call->newer_settings) {
      call.set_newer_settings(*progress.call->newer_settings);
    }
  }
  const RecoveryState& recovery = progress.recovery.get_state();
  output.set_has_lost_transaction(recovery.has_lost_transaction);
  output.set_has_lost_session_state(recovery.has_lost_session_state);
  for (const auto& table : recovery.lost_tables) {
    exported::Progress::TableName& name = *output.add_lost_tables();
    name.set_database(table.database);
    name.set_name(table.name);
  }
  if (progress.recovery.has_commit()) {
    output.set_recovered_outcome(recovery.stored_reply);
  }
  output.set_has_interrupted_locks(recovery.has_interrupted_locks);
  if (const auto& statement = recovery.interrupted_statement) {
    exported::InterruptedStatement& fields = *output.mutable_interrupted_statement();
    fields.set_inputs(statement->inputs);
    fields.set_elapsed_nanoseconds(statement->elapsed / 1ns);
    fields.set_account_limit_nanoseconds(statement->account_limit_elapsed / 1ns);
    fields.set_lock_wait_nanoseconds(statement->lock_wait_elapsed / 1ns);
    fields.set_is_cancelled(statement->is_cancelled);
  }
}

SessionProgress decode_progress(const exported::Progress& input) {
  SessionProgress progress{{input.last_insert_id(), input.found_rows(), {input.affected_rows()}},
                           decode_diagnostics(input.diagnostics()),
                           RecoveryMachine(decode_recovery_state(input))};
  if (input.has_returned_call_affected_rows()) {
    progress.counts.affected_rows.returned_call_count = input.returned_call_affected_rows();
  }
  for (const std::string& name : input.unreported_variables()) {
    progress.unreported_variables.insert(&get_variable_definition(name));
  }
  if (const exported::SuspendedCall& call = input.call(); input.has_call()) {
    progress.call = {
        call.state(),
        {call.elapsed_nanoseconds() * 1ns, call.account_limit_nanoseconds() * 1ns},
        call.has_committed(),
        call.has_newer_settings() ? std::optional(call.newer_settings()) : std::nullopt,
        {call.initial_affected_rows().begin(), call.initial_affected_rows().end()}};
  }
  return progress;
}

}  // namespace tenantdb::sql
