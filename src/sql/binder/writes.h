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
  bool is_read_elsewhere(std::uint32_t reference) const;

 private:
  void finish_modify(ModifyPlan& modify, Scope& scope);
};

}  // namespace tenantdb::sql
