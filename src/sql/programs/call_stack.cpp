#include "sql/programs/call_stack.h"

#include "sql/ddl/definers.h"

namespace tenantdb::sql {

Activation::Activation(ProgramPtr compiled_program, std::string_view invoker, CatalogCache& catalog)
    : program(std::move(compiled_program)),
      variables(program->get_syntax().variables.size()),
      is_assigned(program->get_table() ? variables.size() : 0),
      cursors(program->get_syntax().cursor_count) {
  const ProgramDefinition& definition = program->get_definition();
  environment = {&definition,
                 program->get_source().database,
                 definition.sql_mode,
                 {program->get_variable_types().data(), variables.data()},
                 definition.has_invoker_rights
                     ? invoker
                     : choose_definer(catalog, definition.definer,
                                      definition.allows_missing_definer, invoker)};
}

void Activation::check_anchors(SessionContext& context) const {
  for (const ast::VariableDeclaration& variable : program->get_syntax().variables) {
    if (variable.anchor == nullptr) {
      continue;
    }
    const ast::TableName& table = variable.anchor->table;
    const std::string_view database =
        table.database.empty() ? environment.database : table.database;
    if (context.find_temporary_table(database, table.name) != nullptr) {
      throw_not_supported("TYPE OF a column of a temporary table");
    }
    context.get_session_login().require_table_privileges(environment.definer, database, table.name,
                                                         kSelectPrivilege);
  }
}

void Activation::restart() {
  position = 0;
  is_assigned.assign(is_assigned.size(), false);
  handlers.clear();
  environment.sql_mode = program->get_definition().sql_mode;
}

void CallStack::save_variables(SessionContext& context) {
  for (const std::unique_ptr<Activation>& activation : activations) {
    if (activation->saved_variables.empty()) {
      activation->saved_variables =
          sql::save_variables(context, activation->program->get_definition().kind);
    }
  }
}

std::unique_ptr<Activation> CallStack::pop_activation(SessionContext& context) {
  sql::restore_variables(context, activations.back()->saved_variables);
  std::unique_ptr<Activation> activation = std::move(activations.back());
  activations.pop_back();
  return activation;
}

void CallStack::restore_variables(SessionContext& context) {
  for (auto activation = activations.rbegin(); activation != activations.rend(); ++activation) {
    sql::restore_variables(context, std::exchange((*activation)->saved_variables, {}));
  }
}

}  // namespace tenantdb::sql
