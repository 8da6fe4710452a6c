// Binds JSON_TABLE.

#include "sql/planner/json_table.h"

#include "sql/binder/binders.h"
#include "sql/ddl/columns.h"

namespace tenantdb::sql {
namespace {

using Kind = ast::JsonColumn::Kind;

constexpr std::size_t kMaxColumnCount = 1017;

JsonColumn::Fallback bind_fallback(const ast::JsonColumn::Fallback& syntax) {
  return {syntax.is_error, std::optional<std::string>(syntax.default_text)};
}

JsonColumn bind_json_column(const ast::JsonColumn& syntax, std::vector<ResultColumn>& columns) {
  JsonColumn column{.kind = syntax.kind,
                    .name = std::string(syntax.name),
                    .on_empty = bind_fallback(syntax.on_empty),
                    .on_error = bind_fallback(syntax.on_error),
                    .first_index = columns.size()};
  if (syntax.kind != Kind::kOrdinality) {
    std::optional<JsonPath> path = parse_json_path(syntax.path);
    if (!path)
      throw_error(ErrorNumber::kJsonPathSyntax, "Syntax error in JSON path '{}' of JSON_TABLE",
                  syntax.path);
    column.path = std::move(*path);
  }
  for (const ast::JsonColumn& nested : syntax.get_nested_columns())
    column.nested_columns.push_back(bind_json_column(nested, columns));
  if (syntax.kind != Kind::kNested) {
    if (columns.size() == kMaxColumnCount)
      throw_error(ErrorNumber::kTooManyColumns, "Too many columns");
    column.type = syntax.kind == Kind::kOrdinality
                      ? make_integer_type(TypeId::kInt)
                      : make_declared_type(syntax.type, get_default_collation(Charset::kUtf8mb4),
                                           syntax.name);
    column.type.is_nullable = true;
    columns.push_back({.name = column.name, .type = column.type});
  }
  column.end_index = columns.size();
  return column;
}

}  // namespace

NamedTable& DerivedTableBinder::bind_json_table(const ast::JsonTable& syntax,
                                                const JoinContext& join) {
  const Relation no_tables;
  const ScopedValue relation(join.scope.relation,
                             join.preceding_tables != nullptr ? join.preceding_tables : &no_tables);
  std::vector<ResultColumn> columns;
  const auto bound = std::make_shared<const JsonTable>(
      JsonTable{std::string(syntax.alias),
                binders_.expressions.bind_clause(*syntax.document, join.scope, Clause::kJsonTable),
                bind_json_column(syntax.rows, columns)});
  NamedTable& table = add_materialized_table({.kind = Source::Kind::kJsonTable,
                                              .alias = bound->alias,
                                              .json_table = bound,
                                              .outer_slots = list_slots(*bound->document)},
                                             columns, join);
  table.syntax = &syntax;
  name_derived_columns(table, {});
  return table;
}

}  // namespace tenantdb::sql
