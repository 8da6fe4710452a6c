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

void Activation::restart() {
  position = 0;
  is_assigned.assign(is_assigned.size(), false);
  handlers.clear();
  environment.sql_mode = program->get_definition().sql_mode;
}

}  // namespace tenantdb::sql
