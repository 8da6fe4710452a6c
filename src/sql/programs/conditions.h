#pragma once

#include <cstdint>
#include <optional>

#include "sql/parser/ast.h"
#include "sql/types/conversion.h"

// The rules of handlers, SIGNAL and GET DIAGNOSTICS.
namespace tenantdb::sql {

// Returns the index of the handler for a condition that the instruction at `position` has raised:
// the most specific one of the innermost block that has any.
std::optional<std::uint32_t> find_handler(const ast::Program& program, std::uint32_t position,
                                          const Condition& condition);

// Gives `condition` the SQLSTATE, and the severity and error number that follow from it.
void set_sql_state(Condition& condition, std::string_view sql_state);
// Throws SqlError if `value` is not valid for the item.
void set_condition_item(Condition& condition, DiagnosticsItem item, Value value,
                        const ExpressionType& type, const ConversionContext& context);
// The value may refer to `condition`.
TypedValue get_condition_item(const Condition& condition, DiagnosticsItem item);

}  // namespace tenantdb::sql
