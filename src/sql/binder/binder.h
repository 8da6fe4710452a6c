#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "sql/executor/table_resolver.h"
#include "sql/parser/ast.h"
#include "sql/parser/normalizer.h"
#include "sql/parser/resolved_names.h"
#include "sql/planner/plan.h"

// Resolves the names and types of a syntax tree and fills an empty Plan. Throws SqlError.
namespace tenantdb::sql {

struct BindInput {
  const StatementContext& context;
  TableResolver& tables;
  std::string_view text;
  // The values of the markers, then those of `literals`.
  std::span<const Value> parameters;
  // Set if the plan will be cached. Otherwise it may refer to the syntax tree.
  std::optional<std::span<const LiteralToken>> literals;
  // If set, receives the resolution of the names in the statement's own text.
  ResolvedNames* resolved_names = nullptr;
};

// Requires: `statement` is SELECT, INSERT, UPDATE, DELETE or EXPLAIN.
void bind_statement(const ast::Statement& statement, const BindInput& input, Plan& plan);
// The plan's body is a SelectPlan.
void bind_query(const ast::Query& query, const BindInput& input, Plan& plan);
ExpressionPtr bind_expression(const ast::Expression& expression, const BindInput& input,
                              Plan& plan);
// Binds the expressions of a table that need not be in the catalog, as Plan::tables[0].
WriteTarget bind_write_target(const TableDefinitionPtr& definition, const BindInput& input,
                              Plan& plan);

// Converts a literal, or the text of a `?` marker, to the character set of the connection.
std::string_view convert_client_text(std::string_view text, const StatementContext& context,
                                     Arena& arena, bool is_marker = false);

}  // namespace tenantdb::sql
