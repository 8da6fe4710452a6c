#pragma once

#include "sql/catalog/program_definition.h"
#include "sql/parser/ast.h"

// CREATE, ALTER and DROP of stored programs. Each is one commit. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

// programs.cpp

void define_program(SessionContext& context, const ast::DefineProgram& statement);
void drop_program(SessionContext& context, const ast::DropProgram& statement);
// Sets the body, and the session's settings that decide what it means.
void set_program_body(SessionContext& context, ProgramDefinition& program, std::string_view body);
// Applies the clauses that all kinds of program share. A new `program` is default-constructed.
void apply_program_clauses(SessionContext& context, const ast::DefineProgram& statement,
                           const Collation& database_collation, ProgramDefinition& program);

// triggers.cpp

void create_trigger(SessionContext& context, const ast::DefineProgram& statement);
void drop_trigger(SessionContext& context, const ast::DropProgram& statement);

// events.cpp

void define_event(SessionContext& context, const ast::DefineProgram& statement);
void drop_event(SessionContext& context, const ast::DropProgram& statement);

}  // namespace tenantdb::sql
