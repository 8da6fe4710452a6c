#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds the joins and the base tables of a FROM clause.
class FromBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  Relation bind_from(const ast::TableReference& reference, const JoinContext& join);
  NamedTable& bind_named_table(const ast::NamedTable& syntax, const JoinContext& join);
  NamedTable& name_table_columns(std::uint32_t reference, Slot first_slot, bool is_nullable);
  Source& add_source(Source source, const JoinContext& join);
  std::string get_plan_database(std::string_view written_name);

 private:
  Relation bind_join(const ast::Join& syntax, const JoinContext& join);
  Relation bind_using(const ast::Join& syntax, const Relation& outer, const Relation& inner,
                      JoinNest& nest);
  void check_unique_aliases(const Relation& left, const Relation& right);
  std::uint32_t add_table_reference(const ast::TableName& name, std::string_view alias,
                                    std::uint8_t access);
  NamedTable& bind_base_table(std::uint32_t reference, ast::List<ast::IndexHint> hints,
                              const JoinContext& join);
};

}  // namespace tenantdb::sql
