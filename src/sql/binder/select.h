#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds the clauses of one SELECT.
class SelectBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  std::shared_ptr<QueryBlock> create_block(std::string_view role);
  std::shared_ptr<QueryBlock> bind_select(const ast::Select& select, Scope* outer,
                                          std::string_view role, BlockHook before_analysis);
  void list_items(ast::List<ast::SelectItem> items, Scope& scope);
  void expand_star(const ast::Star& star, Scope& scope);
  std::string make_item_name(const ast::Expression& expression);
  void bind_items(Scope& scope);
  void bind_item(SelectItem& item, Scope& scope);
  // The index that a key of ORDER BY or GROUP BY stands for, if the key is an ordinal.
  std::optional<std::size_t> find_position(const ast::Expression& key, std::size_t count,
                                           Clause clause);
  SelectItem* find_key_item(const ast::Expression& key, Scope& scope);
  void bind_where(const ast::Expression* condition, Scope& scope, JoinNest& nest);
  void add_collated_equalities(const ast::Expression& condition, Scope& scope, JoinNest& nest);
  void bind_order_by(ast::List<ast::OrderItem> order_by, Scope& scope);
  void bind_limit(const ast::Limit& limit, QueryBlock& block);
  void set_outputs(Scope& scope);
  // For a query whose values are stored or computed with: its decimals keep all of their digits.
  static void use_exact_outputs(Query& query);

 private:
  JoinContext make_join_context(const ast::Select& select, Scope& scope) const;
  void bind_group_by(const ast::Select& select, Scope& scope);
  void check_full_grouping(const Scope& scope) const;
};

}  // namespace tenantdb::sql
