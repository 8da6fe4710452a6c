#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds views, derived tables and common table expressions.
class DerivedTableBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  // Renames the columns unless `names` is empty, and checks that their names differ.
  static void name_derived_columns(NamedTable& table, ast::List<std::string_view> names);
  NamedTable& bind_view(std::uint32_t reference, const JoinContext& join);
  NamedTable* bind_common_table(const ast::NamedTable& syntax, const JoinContext& join);
  NamedTable& bind_derived_table(const ast::Query& query, std::string_view alias, Scope* outer,
                                 JoinContext join, const ViewDefinition* view = nullptr);
  NamedTable& add_derived_source(const QueryPtr& query, std::string_view alias,
                                 const JoinContext& join);

 private:
  NamedTable& bind_recursive_reference(Recursion& recursion, std::string_view alias,
                                       const JoinContext& join);
  NamedTable& bind_common_table_query(const CommonTables& clause, std::size_t index,
                                      std::string_view alias, const JoinContext& join);
  // Returns null unless `table` is a UNION of which an operand refers to `table`.
  QueryPtr bind_recursive_query(const ast::CommonTable& table, Recursion& recursion, Scope* outer);
  // Leaves the operands' types to be unified by the caller.
  QueryPtr bind_union_all(std::span<const ast::Query* const> operands, Scope* outer,
                          std::string_view role);
  NamedTable& merge_derived_table(const ast::Select& select, std::string_view alias, Scope* outer,
                                  const JoinContext& join);
  NamedTable& add_materialized_table(Source source, const std::vector<ResultColumn>& columns,
                                     const JoinContext& join);

  std::vector<const Table*> open_views_;
};

}  // namespace tenantdb::sql
