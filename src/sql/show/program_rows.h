#pragma once

#include <optional>
#include <string_view>

#include "sql/show/information_rows.h"

// What information_schema and SHOW CREATE tell about stored programs.
namespace tenantdb::sql {

// Each adds the rows that the session may see of one database, which need not exist.
void add_routine_rows(const RowOutput& output, std::string_view database);
void add_routine_rows(const RowOutput& output, std::string_view database, ProgramKind kind);
void add_parameter_rows(const RowOutput& output, std::string_view database);
void add_trigger_rows(const RowOutput& output, std::string_view database);
void add_event_rows(const RowOutput& output, std::string_view database);

ResultTable show_create_program(SessionContext& context, ProgramKind kind,
                                const QualifiedName& name);

}  // namespace tenantdb::sql
