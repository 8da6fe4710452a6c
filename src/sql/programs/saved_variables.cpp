#include "sql/programs/saved_variables.h"

#include <array>

namespace tenantdb::sql {
namespace {

using namespace std::string_view_literals;

// collation_connection also restores character_set_connection.
constexpr std::array kOfStoredPrograms{"character_set_client"sv, "character_set_database"sv,
                                       "collation_connection"sv, "sql_log_off"sv,
                                       "tenantdb_run_triggers"sv};
constexpr std::array kOfNestedPrograms{"check_constraint_checks"sv,
                                       "foreign_key_checks"sv,
                                       "sql_big_selects"sv,
                                       "sql_buffer_result"sv,
                                       "sql_notes"sv,
                                       "sql_quote_show_create"sv,
                                       "sql_warnings"sv,
                                       "unique_checks"sv};
constexpr std::array kOfCalls{"sql_select_limit"sv};

// Returns the text whose assignment reproduces the variable's current state.
std::string read_assignable_text(SessionContext& context, const VariableDefinition& definition) {
  const SystemVariables& variables = context.get_variables();
  if (definition.name == "character_set_database" && variables.database_collation == nullptr) {
    return "";
  }
  return read_variable(context, definition, variables).value_or("");
}

}  // namespace

SavedVariables save_variables(SessionContext& context, ProgramKind kind) {
  SavedVariables saved;
  const auto save_group = [&](std::span<const std::string_view> names) {
    for (const std::string_view name : names) {
      saved.push_back(
          fmt::format("{}={}", name, read_assignable_text(context, get_variable_definition(name))));
    }
  };
  if (kind != ProgramKind::kAnonymous) {
    save_group(kOfStoredPrograms);
  }
  if (kind == ProgramKind::kFunction || kind == ProgramKind::kTrigger) {
    save_group(kOfNestedPrograms);
  } else {
    save_group(kOfCalls);
  }
  return saved;
}

void restore_variables(SessionContext& context, const SavedVariables& saved) {
  for (const std::string_view entry : saved) {
    const std::size_t separator = entry.find('=');
    const VariableDefinition& definition = get_variable_definition(entry.substr(0, separator));
    const std::string_view text = entry.substr(separator + 1);
    if (read_assignable_text(context, definition) != text) {
      assign_variable(context.change_settings().variables, definition, std::string(text));
    }
  }
}

}  // namespace tenantdb::sql
