#include "sql/binder/binders.h"
#include "sql/expression/call.h"
#include "sql/stack_check.h"
#include "sql/types/ascii.h"

// Literals, parameters, variables and the types of casts.
namespace tenantdb::sql {
namespace {

StatementHost& get_host(EvaluationContext& context) {
  return static_cast<PlanContext&>(context).get_host();
}

ExpressionType keep_decimal_digits(ExpressionType type) {
  type.traits.prints_value_digits = type.id == TypeId::kDecimal || type.id == TypeId::kBit;
  return type;
}

class UserVariableNode final : public Expression {
 public:
  UserVariableNode(std::string_view name, ExpressionType type, Volatility volatility)
      : Expression(ExpressionKind::kUserVariable, std::move(type), {}, volatility), name_(name) {}

  Value evaluate(EvaluationContext& context) const override {
    return convert_to_static_type(evaluate_typed(context), type(), context);
  }
  bool has_dynamic_type() const override { return !is_statement_constant(); }
  TypedValue evaluate_typed(EvaluationContext& context) const override {
    TypedValue current = get_host(context).get_user_variable(name_);
    current.value = current.value.copy_to(*context.arena);
    current.type.traits.is_variable_text = true;
    if (current.type.is_floating() && type().is_integer()) current.type.scale = 0;
    return current;
  }

 private:
  std::string name_;
};

class UserVariableAssignmentNode final : public Expression {
 public:
  UserVariableAssignmentNode(std::string_view name, const ExpressionPtr& value)
      : Expression(ExpressionKind::kUserVariable, get_result_type(*value), {value},
                   Volatility::kPerCall),
        assigned_type_(add_variable_traits(get_assigned_type(*value))),
        name_(name) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    const Expression& operand = *arguments().front();
    const Value value = operand.evaluate(context);
    get_host(context).set_user_variable(name_, value, assigned_type_);
    if (value.is_null() || value.kind() == type().get_value_kind()) return value;
    return convert_value(value, operand.type(), type(), context);
  }

 private:
  static ExpressionType add_variable_traits(ExpressionType type) {
    if (type.is_floating() || type.has_collation()) type.coercibility = Coercibility::kImplicit;
    type.traits.is_variable_text |= type.id == TypeId::kDouble;
    type.traits.is_temporal_text = false;
    return keep_decimal_digits(type.with_full_width());
  }

  // Like a variable, the result is an integer, a decimal, a double or a string.
  static ExpressionType get_result_type(const Expression& value) {
    const ExpressionType& operand = value.type();
    ExpressionType type = operand;
    if (operand.is_floating()) {
      type.id = TypeId::kDouble;
    } else if (operand.is_numeric() && operand.id != TypeId::kDecimal) {
      // The declared width of a column does not limit its values.
      if (operand.is_integer() && value.is_column()) {
        type.length =
            std::max(type.length, make_integer_type(operand.id, operand.is_unsigned).length);
      }
      const bool is_wide =
          operand.id == TypeId::kBigInt || get_integer_result(type.length).id == TypeId::kBigInt;
      type.id = is_wide ? TypeId::kBigInt : TypeId::kInt;
    } else if (operand.has_members()) {
      type = make_string_type_for_length(*operand.collation, operand.length);
    } else if (operand.is_temporal()) {
      type = make_string_type_for_length(get_default_collation(Charset::kLatin1),
                                         operand.get_display_length());
      type.coercibility = Coercibility::kNumeric;
      return type.with_nullable(operand.is_nullable);
    }
    return add_variable_traits(type.with_nullable(operand.is_nullable));
  }

  ExpressionType assigned_type_;
  std::string name_;
};

class SystemVariableNode final : public Expression {
 public:
  SystemVariableNode(const ast::SystemVariable& variable, ExpressionType type)
      : Expression(ExpressionKind::kOther, std::move(type)),
        name_(variable.name),
        scope_(variable.scope) {}

  Value evaluate(EvaluationContext& context) const override {
    return get_host(context).get_system_variable(name_, scope_, *context.arena).value;
  }

 private:
  std::string name_;
  ast::VariableScope scope_;
};

// The type that a user variable has after a value of `type` is assigned to it.
ExpressionType make_variable_type(const ExpressionType& type) {
  if (type.is_floating()) return make_floating_type();
  if (type.id == TypeId::kDecimal) {
    return keep_decimal_digits(make_decimal_type(Decimal::kMaxPrecision, Decimal::kMaxScale));
  }
  if (type.is_numeric()) return make_integer_type(TypeId::kBigInt, type.is_unsigned);
  return make_string_type(TypeId::kLongText,
                          type.collation ? *type.collation : get_bin_collation(Charset::kBinary));
}

ExpressionType make_literal_string_type(std::string_view text, const Collation& collation) {
  return get_literal_type(Value::from_string(text), collation);
}

}  // namespace

ExpressionPtr ConstantBinder::bind_literal(const ast::Literal& literal) {
  if (input_.literals && !state_.text.is_stored && literal.literal_index != ast::kNoLiteralIndex) {
    const std::size_t index = plan_.marker_count + literal.literal_index;
    if (!state_.pins_literals) return bind_parameter(index);
    plan_.parameters[index].is_pinned = true;
  }
  switch (literal.type) {
    case ast::LiteralType::kNull:
      return factory_.make_literal(Value());
    case ast::LiteralType::kBoolean:
      return factory_.make_literal(Value::from_boolean(literal.value == "1"),
                                   make_boolean_type(false));
    case ast::LiteralType::kInteger:
    case ast::LiteralType::kDecimal:
    case ast::LiteralType::kFloat:
      return factory_.make_literal(parse_numeric_literal(literal.value, state_.arena));
    case ast::LiteralType::kDate:
      return factory_.make_temporal_literal(TypeId::kDate, literal.value);
    case ast::LiteralType::kTime:
      return factory_.make_temporal_literal(TypeId::kTime, literal.value);
    case ast::LiteralType::kTimestamp:
      return factory_.make_temporal_literal(TypeId::kDatetime, literal.value);
    default:
      return bind_string_literal(literal);
  }
}

ExpressionPtr ConstantBinder::bind_string_literal(const ast::Literal& literal) {
  std::string_view text = literal.value;
  const Collation* collation = &get_bin_collation(Charset::kBinary);
  if (!literal.character_set.empty()) {
    collation = &get_default_collation(get_charset(literal.character_set));
    if (get_valid_length(text, collation->charset) != text.size()) {
      throw_error(ErrorNumber::kInvalidCharacterString, "Invalid {} character string",
                  get_charset_name(collation->charset));
    }
  } else if (state_.text.is_stored && literal.type != ast::LiteralType::kHexNumber &&
             literal.type != ast::LiteralType::kHexString &&
             literal.type != ast::LiteralType::kBit) {
    // Stored text must mean the same in every session.
    collation = state_.text.literal_collation;
    const ConvertedText converted =
        convert_charset(text, Charset::kUtf8mb4, collation->charset, state_.arena);
    if (converted.error_offset && state_.text.cast_collation != nullptr) {
      throw_error(ErrorNumber::kIllegalMixOfTwoCollations,
                  "A literal has a character that {} lacks", collation->name);
    }
    text = converted.text;
  } else if (literal.type == ast::LiteralType::kString ||
             literal.type == ast::LiteralType::kKeyword) {
    collation = context_.typing.connection_collation;
    text = convert_client_text(text, context_, state_.arena);
  }
  ExpressionType type = make_literal_string_type(text, *collation);
  type.traits.is_hex_literal =
      literal.character_set.empty() &&
      (literal.type == ast::LiteralType::kHexNumber || literal.type == ast::LiteralType::kBit);
  return factory_.make_literal(Value::from_string(text), std::move(type));
}

ExpressionPtr ConstantBinder::bind_parameter(std::size_t index) {
  if (index >= plan_.parameters.size()) return factory_.make_literal(Value());
  ParameterRule& rule = plan_.parameters[index];
  const Value value = input_.parameters[index];
  if (state_.pins_literals || !plan_.is_cacheable) {
    rule.is_pinned = true;
    return factory_.make_literal(value, get_parameter_type(value, index < plan_.marker_count));
  }
  rule.is_bound = true;
  return std::make_shared<ParameterNode>(static_cast<std::uint32_t>(index),
                                         make_general_type(value, index < plan_.marker_count),
                                         rule);
}

ExpressionType ConstantBinder::get_parameter_type(Value value, bool is_marker) const {
  return is_marker ? get_marker_type(value, *context_.parameter_collation)
                   : get_literal_type(value, *context_.typing.connection_collation);
}

ExpressionType ConstantBinder::make_general_type(Value value, bool is_marker) const {
  const ExpressionType exact = get_parameter_type(value, is_marker);
  ExpressionType type = exact;
  if (value.is_integral()) {
    type = make_integer_type(TypeId::kBigInt, exact.is_unsigned);
  } else if (value.kind() == ValueKind::kDecimal) {
    type = make_decimal_type(Decimal::kMaxPrecision, exact.scale);
  } else if (value.kind() == ValueKind::kString && !exact.is_uuid()) {
    type = make_string_type(TypeId::kLongText, *exact.collation);
  }
  type.is_nullable = exact.is_nullable;
  type.coercibility = exact.coercibility;
  return type;
}

ExpressionPtr ConstantBinder::bind_user_variable(const ast::UserVariable& variable, Scope& scope) {
  plan_.is_cacheable = false;  // The variable's present type is part of the plan.
  if (variable.assigned_value != nullptr) {
    ExpressionPtr value = binders_.expressions.bind(*variable.assigned_value, scope);
    if (is_window_call(*variable.assigned_value)) value = factory_.make_result(std::move(value));
    if (value->type().id != TypeId::kNull) {
      assigned_collations_[ascii::to_lower(variable.name)] =
          value->type().is_uuid() ? nullptr : value->type().collation;
    }
    return std::make_shared<UserVariableAssignmentNode>(variable.name, value);
  }
  if (state_.file != nullptr &&
      std::ranges::any_of(state_.file->fields, [&](const InsertPlan::File::Field& field) {
        return are_names_equal(field.variable, variable.name);
      })) {
    return std::make_shared<UserVariableNode>(variable.name, state_.file->field_type,
                                              Volatility::kPerCall);
  }
  const TypedValue current = context_.host.get_user_variable(variable.name);
  const bool may_change = state_.may_assign_user_variables();
  ExpressionType result = make_variable_type(current.type);
  const auto assigned = assigned_collations_.find(ascii::to_lower(variable.name));
  if (result.is_string() && assigned != assigned_collations_.end()) {
    result.collation = assigned->second ? assigned->second : context_.typing.connection_collation;
  }
  if (!may_change && current.value.kind() == ValueKind::kString &&
      current.value.as_string().find('.') == std::string_view::npos) {
    result.traits.text_fraction = TextFraction::kNone;
  }
  result.traits.is_variable_text = true;
  if (state_.inlines_constants) return factory_.make_literal(current.value, result);
  return std::make_shared<UserVariableNode>(
      variable.name, result, may_change ? Volatility::kPerCall : Volatility::kPerStatement);
}

ExpressionPtr ConstantBinder::bind_system_variable(const ast::SystemVariable& variable) {
  return std::make_shared<SystemVariableNode>(
      variable,
      context_.host.get_system_variable(variable.name, variable.scope, state_.arena).type);
}

ExpressionType ConstantBinder::make_cast_type(const ast::DataType& type) const {
  constexpr std::uint32_t kDefaultPrecision = 10;
  constexpr std::uint32_t kMaxDigitCount = 255;
  const auto get_digits = [&](std::optional<std::uint32_t> count, std::uint32_t default_count) {
    return static_cast<int>(std::min(count.value_or(default_count), kMaxDigitCount));
  };
  const auto make_string = [&](const Collation& collation) {
    return make_string_type(type.length ? TypeId::kChar : TypeId::kVarchar, collation,
                            type.length.value_or(0));
  };
  const auto validate = [](ExpressionType result) {
    validate_column_type(result, "CAST");
    return result;
  };
  switch (type.name) {
    case ast::TypeName::kInt:
    case ast::TypeName::kBigInt:
      return make_integer_type(TypeId::kBigInt, type.is_unsigned);
    case ast::TypeName::kDecimal: {
      const int precision = get_digits(type.length, 0);
      const int scale = get_digits(type.scale, 0);
      return validate(
          make_decimal_type(precision == 0 && scale == 0 ? kDefaultPrecision : precision, scale));
    }
    case ast::TypeName::kFloat:
      return make_floating_type(TypeId::kFloat);
    case ast::TypeName::kDouble:
      if (type.scale) throw_not_supported("CAST AS DOUBLE(M,D)");
      return make_floating_type();
    case ast::TypeName::kDate:
      return make_temporal_type(TypeId::kDate);
    case ast::TypeName::kTime:
      return validate(make_temporal_type(TypeId::kTime, get_digits(type.length, 0)));
    case ast::TypeName::kDateTime:
      return validate(make_temporal_type(TypeId::kDatetime, get_digits(type.length, 0)));
    case ast::TypeName::kJson:
      return make_json_type();
    case ast::TypeName::kUuid:
      return make_uuid_type();
    case ast::TypeName::kBinary:
    case ast::TypeName::kVarBinary:
      return make_string(get_bin_collation(Charset::kBinary));
    case ast::TypeName::kChar:
    case ast::TypeName::kVarChar: {
      const Collation& connection =
          state_.text.cast_collation != nullptr ? *state_.text.cast_collation
          : state_.text.view_scope.is_in_view   ? *state_.text.literal_collation
                                                : *factory_.options().connection_collation;
      const Collation& collation = type.character_set.empty()
                                       ? connection
                                       : get_default_collation(get_charset(type.character_set));
      if (!type.collation.empty()) return make_string(get_collation(type.collation));
      return make_string(type.has_binary_collation ? get_bin_collation(collation.charset)
                                                   : collation);
    }
    default:
      throw_not_supported("CAST to this type");
  }
}

std::string ConstantBinder::convert_to_utf8(std::string_view client_text) {
  const Charset charset = state_.text.is_stored ? Charset::kUtf8mb4 : context_.client_charset;
  return std::string(convert_charset(client_text, charset, Charset::kUtf8mb3, state_.arena).text);
}

std::string_view convert_client_text(std::string_view text, const StatementContext& context,
                                     Arena& arena, bool is_marker) {
  const Charset from = is_marker ? context.parameter_charset : context.client_charset;
  const Charset to =
      (is_marker ? context.parameter_collation : context.typing.connection_collation)->charset;
  if (from == to || from == Charset::kBinary) return text;
  return convert_charset(text, from, to, arena).text;
}

}  // namespace tenantdb::sql
