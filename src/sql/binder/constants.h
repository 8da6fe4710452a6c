#pragma once

#include <map>
#include <string>

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// Binds literals, parameters, variables and the types of casts.
class ConstantBinder : public ClauseBinder {
 public:
  using ClauseBinder::ClauseBinder;

  ExpressionPtr bind_literal(const ast::Literal& literal);
  ExpressionPtr bind_parameter(std::size_t index);
  // A type that fits every value of the same kind and scale.
  ExpressionType make_general_type(Value value, bool is_marker = false) const;
  ExpressionPtr bind_user_variable(const ast::UserVariable& variable, Scope& scope);
  ExpressionPtr bind_system_variable(const ast::SystemVariable& variable);
  ExpressionType make_cast_type(const ast::DataType& type) const;
  std::string convert_to_utf8(std::string_view client_text);

 private:
  ExpressionPtr bind_string_literal(const ast::Literal& literal);
  ExpressionType get_parameter_type(Value value, bool is_marker = false) const;

  // The collation of the latest bound assignment to each user variable, by lower-case name.
  std::map<std::string, const Collation*> assigned_collations_;
};

}  // namespace tenantdb::sql
