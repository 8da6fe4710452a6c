#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds UPDATE, DELETE and what they share with INSERT.
class WriteBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  WriteTarget bind_write_target(std::uint32_t reference, Slot first_slot);
  ExpressionPtr bind_default(const ast::Default& syntax, Scope& scope);
  ExpressionPtr bind_assigned_value(const ast::Expression& value, Scope& scope);
  Returning bind_returning(ast::List<ast::SelectItem> items, const Relation& relation);
  ModifyPlan bind_update(const ast::UpdateStatement& statement);
  ModifyPlan bind_delete(const ast::DeleteStatement& statement);
  void claim_target(const NamedTable& table, std::uint32_t reference, std::uint8_t access);
  // The plan's other references to the same table.
  std::vector<const TableReference*> list_other_uses(std::uint32_t reference);

 private:
  void bind_modify_where(const ast::Expression* condition, Scope& scope);
  const NamedTable& get_delete_target(const ast::TableName& name, const Relation& relation);
  void check_primary_key_assignments(const ModifyPlan& modify);
  void finish_modify(ModifyPlan& modify, Scope& scope);
  void exclude_invalid_temporal_keys(const ast::Expression& condition, Scope& scope);
};

}  // namespace tenantdb::sql
