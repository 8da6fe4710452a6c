#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast_expression.h"
#include "sql/planner/plan.h"

// Finds what a table's checks and generated columns depend on. An empty text is no expression.
namespace tenantdb::sql {

// Whether equal arguments give equal results, under one time zone and one lc_time_names.
bool is_deterministic(const ast::Call& call);
// Whether two evaluations within one statement can differ, or have a side effect.
bool is_volatile_call(const ast::Call& call);
bool uses_time_locale(const ast::Call& call);
bool calls_time_zone_function(const std::string& text);
// False only if the result is the same under every collation of the table.
bool may_depend_on_table_collation(const std::string& text);
// False only if release 0.3.0 gives the same results for all expressions of `definition`.
bool has_corrected_expressions(const TableDefinition& definition);

// Whether a default, a generated column or a check depends on div_precision_increment.
bool has_division(const TableDefinition& definition);

// Whether MariaDB presets the column's default expression in each new row, as it does a literal.
bool has_preset_default_expression(const ColumnDefinition& column,
                                   const TableDefinition& definition);

// Returns the indexes of the columns of `definition` that the expression `text` names.
std::set<std::uint32_t> list_used_columns(const std::string& text,
                                          const TableDefinition& definition);

bool is_constant_expression(const std::string& text, const TableDefinition& definition);
// Adds to `columns` the generated columns that depend on them, directly or not.
void add_dependent_columns(const TableDefinition& definition, std::set<std::uint32_t>& columns);

// `read_slots` are those that the statement reads from the new row. Requires: the other members of
// `target` are set.
std::vector<GeneratedColumn> plan_generated_columns(const TableDefinition& definition,
                                                    const WriteTarget& target,
                                                    const SlotList& read_slots = {});
// Returns the generated columns that are not deterministic or that follow lc_time_names.
std::set<std::uint32_t> list_volatile_columns(const TableDefinition& definition);
// Returns the volatile columns, and those whose values depend on the time zone.
std::set<std::uint32_t> list_session_dependent_columns(const TableDefinition& definition);
// Returns the unindexed VIRTUAL columns that release 0.3.0 or earlier may have computed
// differently.
std::set<std::uint32_t> list_outdated_virtual_columns(const TableDefinition& definition);
// Returns the VIRTUAL columns whose readers compute the value instead of using the stored one.
std::set<std::uint32_t> list_recomputed_columns(const TableDefinition& definition);

// Whether a check depends on the time zone, or reads a session-dependent column.
bool is_session_dependent(const std::string& text, const TableDefinition& definition);

// The check that the type JSON implies.
std::string make_json_check(std::string_view column_name);

}  // namespace tenantdb::sql
