#include "sql/expression/call.h"

#include <algorithm>
#include <cmath>

#include "sql/expression/expression_states.h"
#include "sql/preemption.h"
#include "sql/stack_check.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

class FunctionExpression final : public Expression {
 public:
  FunctionExpression(ExpressionType type, ExpressionList arguments, Implementation implementation,
                     const FunctionOptions& options)
      : Expression(ExpressionKind::kOther, std::move(type), std::move(arguments),
                   options.volatility),
        implementation_(std::move(implementation)),
        raw_implementation_(options.raw_implementation),
        unified_arguments_(options.unified_arguments),
        charset_(options.charset.value_or(this->type().get_charset())),
        accepts_null_(options.accepts_null),
        is_lazy_(options.is_lazy),
        has_dynamic_argument_(
            std::ranges::any_of(this->arguments(), &Expression::has_dynamic_type)) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    std::array<Value, 4> buffer;
    const std::size_t count = arguments().size();
    const std::span<Value> values = count <= buffer.size()
                                        ? std::span(buffer).first(count)
                                        : context.arena->create_array<Value>(count);
    if (has_dynamic_argument_) [[unlikely]]
      return evaluate_with_originals(values, context);
    for (std::size_t index = 0; index < count && !is_lazy_; ++index) {
      values[index] = arguments()[index]->evaluate(context);
      if (values[index].is_null() && !accepts_null_) return {};
    }
    context.poll_tick();
    return implementation_({values, *this, charset_, context});
  }

  ExpressionPtr get_raw_form() const override {
    if (raw_implementation_ == nullptr) return nullptr;
    ExpressionList operands = arguments();
    if (type().is_temporal() && operands[0]->type().is_temporal())
      operands[0] = use_raw_form(operands[0]);
    return make_function(type(), std::move(operands), raw_implementation_);
  }

  std::span<const ExpressionPtr> get_unified_arguments() const {
    const auto [first, end] = unified_arguments_;
    return first < end ? std::span(arguments()).first(end).subspan(first)
                       : std::span<const ExpressionPtr>();
  }

 private:
  [[gnu::noinline]] Value evaluate_with_originals(std::span<Value> values,
                                                  EvaluationContext& context) const {
    std::vector<TypedValue> originals(values.size());
    const Arguments operands{values, *this, charset_, context, originals};
    for (std::size_t index = 0; index < values.size() && !is_lazy_; ++index) {
      if (!operands.evaluate_argument(index) && !accepts_null_) return {};
    }
    return implementation_(operands);
  }

  Implementation implementation_;
  Implementation raw_implementation_;
  ArgumentRange unified_arguments_;
  Charset charset_;
  bool accepts_null_;
  bool is_lazy_;
  bool has_dynamic_argument_;
};

class CachedExpression final : public Expression {
 public:
  explicit CachedExpression(const ExpressionPtr& operand)
      : Expression(ExpressionKind::kOther, operand->type(), {operand}) {}

  Value evaluate(EvaluationContext& context) const override {
    check_stack_for_tree(get_depth());
    State& state = get_state<State>(*this, context);
    // A warning that was tolerated for an index lookup is an error once a row is tested.
    if (!state.value || (state.has_warned && context.are_warnings_errors)) {
      const std::uint64_t condition_count = context.diagnostics->count();
      state.value = arguments()[0]->evaluate(context).copy_to(*context.statement_arena);
      state.has_warned =
          !context.are_warnings_errors && context.diagnostics->count() != condition_count;
    }
    return *state.value;
  }

 private:
  struct State {
    std::optional<Value> value;
    bool has_warned = false;
  };
};

ExpressionType finish_numeric_result(ExpressionType type) {
  type.is_nullable = false;
  type.coercibility = Coercibility::kNumeric;
  return type;
}

bool reads_derived_utf8mb4_literal(const ExpressionPtr& operand) {
  check_stack();
  const ExpressionType& type = operand->type();
  return type.get_charset() == Charset::kUtf8mb4 && type.coercibility == Coercibility::kLiteral &&
         (operand->kind() == ExpressionKind::kColumn ||
          operand->kind() == ExpressionKind::kSubquery ||
          std::ranges::any_of(operand->arguments(), reads_derived_utf8mb4_literal));
}

bool has_non_ascii_literal(const ExpressionPtr& operand) {
  check_stack();
  if (!operand->type().is_string()) return false;
  if (const std::optional<Value> constant = operand->inspect_constant())
    return !constant->is_null() && !is_ascii(constant->as_string());
  return std::ranges::any_of(operand->arguments(), has_non_ascii_literal);
}

[[noreturn]] void throw_out_of_range(std::string_view type_name, std::string_view operation) {
  throw_error(ErrorNumber::kValueOutOfRange, "{} value is out of range in '{}'", type_name,
              operation);
}

}  // namespace

bool Arguments::evaluate_argument(std::size_t index) const {
  const Expression& argument = *node.arguments()[index];
  if (originals.empty()) {
    values[index] = argument.evaluate(context);
    return !is_null(index);
  }
  TypedValue& original = originals[index] = argument.evaluate_typed(context);
  const bool has_value = !original.value.is_null();
  values[index] = argument.has_dynamic_type()
                      ? convert_to_static_type(original, argument.type(), context)
                      : original.value;
  // Implementations rely on the character set of a string argument's static type.
  if (argument.type().is_string()) original = {values[index], argument.type()};
  return has_value;
}

std::int64_t Arguments::get_integer(std::size_t index) const {
  return static_cast<std::int64_t>(
      std::min(to_integer(values[index], get_type(index), context), kMaxSigned));
}

std::uint64_t Arguments::get_bits(std::size_t index) const {
  return static_cast<std::uint64_t>(to_integer(values[index], get_type(index), context));
}

double Arguments::get_double(std::size_t index) const {
  return to_double(get_original(index), get_original_type(index), context);
}

Decimal Arguments::get_decimal(std::size_t index) const {
  if (node.type().is_integer()) return to_decimal(values[index], get_type(index), context);
  return to_decimal(get_original(index), get_original_type(index), context);
}

std::string_view Arguments::get_text(std::size_t index) const {
  const auto coerce = node.type().is_string() ? coerce_result_text : coerce_text;
  poll_input(values[index].get_external_bytes().size());
  return coerce(*node.arguments()[index], get_original(index), get_original_type(index), charset,
                context);
}

std::string_view Arguments::get_bytes(std::size_t index) const {
  poll_input(values[index].get_external_bytes().size());
  return to_text(get_original(index), get_original_type(index), context);
}

CivilTime Arguments::get_civil_time(std::size_t index) const {
  const Value value = values[index];
  return value.kind() == ValueKind::kTime ? unpack_time(value.as_integer())
                                          : unpack_datetime(value.as_integer());
}

Value Arguments::make_string(std::string_view text) const {
  return check_result_size(text.size()) ? Value::from_string(context.arena->copy(text)) : Value();
}

bool Arguments::check_result_size(unsigned __int128 byte_count) const {
  return sql::check_result_size(byte_count, context);
}

bool check_result_size(unsigned __int128 byte_count, const ConversionContext& context) {
  if (byte_count <= kMaxResultBytes) {
    admit_input(static_cast<std::size_t>(byte_count));
    return true;
  }
  context.warn(ErrorNumber::kResultExceedsPacket,
               fmt::format("Result of a function was larger than max_allowed_packet ({}) - "
                           "truncated",
                           kMaxResultBytes));
  return false;
}

std::string_view coerce_text(const Expression& operand, Value value, const ExpressionType& from,
                             Charset to, const ConversionContext& context) {
  const bool is_constant =
      operand.is_statement_constant() || operand.kind() == ExpressionKind::kUserVariable;
  const bool is_narrowed = from.get_charset() > to && from.coercibility == Coercibility::kLiteral;
  if (from.get_charset() == to || value.kind() != ValueKind::kString ||
      !(is_constant || is_narrowed)) {
    return to_text_in_charset(value, from, to, context);
  }
  if (from.get_charset() == Charset::kBinary) {
    const std::string_view bytes = value.as_string();
    const bool is_literal =
        operand.kind() == ExpressionKind::kLiteral || operand.kind() == ExpressionKind::kParameter;
    if (is_literal && is_multibyte(to) && get_valid_length(bytes, to) < bytes.size()) {
      throw_error(ErrorNumber::kInvalidCharacterString, "Invalid {} character string: '{}'",
                  get_charset_name(to), describe_value(value, from, context));
    }
    return bytes;
  }
  const ConvertedText converted =
      convert_charset(value.as_string(), from.get_charset(), to, *context.arena);
  if (converted.error_offset) {
    throw_error(ErrorNumber::kIllegalMixOfTwoCollations,
                "Illegal mix of collations: '{}' has a character that {} lacks",
                describe_value(value, from, context), get_charset_name(to));
  }
  return converted.text;
}

std::string_view coerce_result_text(const Expression& operand, Value value,
                                    const ExpressionType& from, Charset to,
                                    const ConversionContext& context) {
  const bool is_constant =
      operand.kind() == ExpressionKind::kUserVariable ||
      (operand.is_statement_constant() && operand.kind() != ExpressionKind::kSubquery);
  return is_constant || to != Charset::kUtf8mb3 || from.coercibility != Coercibility::kLiteral ||
                 from.get_charset() == Charset::kBinary
             ? coerce_text(operand, value, from, to, context)
             : to_text_in_charset(value, from, to, context);
}

bool has_json_type_collation(std::span<const ExpressionPtr> operands) {
  const auto is_coercible = [](const ExpressionPtr& operand) {
    const ExpressionType& type = operand->type();
    return !type.has_collation() ||
           (type.coercibility >= Coercibility::kLiteral && type.get_charset() != Charset::kBinary &&
            (type.traits.is_json_type_name || !has_non_ascii_literal(operand)));
  };
  const auto first = std::ranges::find_if(operands, [](const ExpressionPtr& operand) {
    return operand->type().traits.is_json_type_name || is_utf8(operand->type().get_charset());
  });
  return first != operands.end() && (*first)->type().traits.is_json_type_name &&
         std::ranges::all_of(operands, is_coercible);
}

const Collation* find_comparison_collation(std::span<const ExpressionPtr> operands,
                                           std::string_view operation) {
  if (has_json_type_collation(operands)) return &get_default_collation(Charset::kUtf8mb4);
  std::vector<ExpressionType> types;
  for (const ExpressionPtr& operand : operands) types.push_back(operand->type());
  const Collation* collation = unify_collations(types, operation, true).collation;
  // A subquery's literals can have characters that utf8mb3 lacks.
  if (collation == nullptr || collation->charset != Charset::kUtf8mb3 ||
      std::ranges::none_of(operands, reads_derived_utf8mb4_literal))
    return collation;
  const std::string_view suffix =
      std::string_view(collation->name).substr(collation->name.find('_'));
  const Collation* wider = find_collation(fmt::format("utf8mb4{}", suffix));
  return wider != nullptr ? wider : collation;
}

Value convert_to_static_type(const TypedValue& original, const ExpressionType& type,
                             ConversionContext context) {
  Diagnostics ignored_warnings;
  context.diagnostics = &ignored_warnings;
  context.are_warnings_errors = false;
  // MariaDB truncates a variable's double to an integer, although it rounds a decimal.
  const bool truncates = type.is_integer() && original.value.kind() == ValueKind::kDouble;
  return convert_value(
      truncates ? Value::from_double(std::trunc(original.value.as_double())) : original.value,
      original.type, type, context);
}

ExpressionPtr make_function(ExpressionType type, ExpressionList arguments,
                            Implementation implementation, const FunctionOptions& options) {
  for (ExpressionPtr& argument : arguments) {
    if (ExpressionPtr precise = type.is_floating() ? argument->get_precise_form() : nullptr)
      argument = std::move(precise);
    type.is_nullable |= argument->type().is_nullable && !options.accepts_null;
  }
  return std::make_shared<FunctionExpression>(std::move(type), std::move(arguments),
                                              std::move(implementation), options);
}

std::span<const ExpressionPtr> get_unified_arguments(const Expression& node) {
  const auto* function = dynamic_cast<const FunctionExpression*>(&node);
  return function != nullptr ? function->get_unified_arguments() : std::span<const ExpressionPtr>();
}

ExpressionPtr use_raw_form(ExpressionPtr operand) {
  ExpressionPtr raw = operand->get_raw_form();
  return raw != nullptr ? std::move(raw) : std::move(operand);
}

ExpressionPtr keep_invalid_dates(const ExpressionFactory& factory, ExpressionPtr operand) {
  if (!operand->type().is_temporal() || factory.options().has_legacy_rules) return operand;
  return use_raw_form(std::move(operand));
}

ExpressionPtr cache_if_constant(ExpressionPtr operand) {
  const bool is_computed =
      operand->kind() == ExpressionKind::kOther || operand->kind() == ExpressionKind::kUserVariable;
  if (!operand->is_statement_constant() || !is_computed) return operand;
  return std::make_shared<CachedExpression>(operand);
}

std::optional<std::int64_t> Call::inspect_integer(std::size_t index, bool reads_variables) const {
  const std::optional<Value> value = reads_variables ? arguments[index]->inspect_current_value()
                                                     : arguments[index]->inspect_constant();
  if (!value || value->is_null() || get_type(index).is_temporal()) return std::nullopt;
  Arena arena;
  Diagnostics ignored_warnings;
  const ConversionContext context{&arena, &ignored_warnings};
  return std::min(to_integer(*value, get_type(index), context), kMaxSigned);
}

std::span<const ExpressionPtr> Call::get_arguments(std::size_t first, std::size_t count) const {
  const auto rest = std::span(arguments).subspan(std::min(first, size()));
  return rest.first(std::min(count, rest.size()));
}

std::vector<ExpressionType> Call::get_types(std::size_t first, std::size_t count) const {
  std::vector<ExpressionType> types;
  for (const ExpressionPtr& argument : get_arguments(first, count))
    types.push_back(argument->type());
  return types;
}

const Collation& Call::get_comparison_collation(std::size_t first, std::size_t count) const {
  unified_arguments = {first, first + get_arguments(first, count).size()};
  const Collation* collation = find_comparison_collation(get_arguments(first, count), name);
  return collation != nullptr ? *collation : *factory.options().connection_collation;
}

ExpressionType Call::get_string_result(std::uint64_t length, std::size_t first,
                                       std::size_t count) const {
  unified_arguments = {first, first + get_arguments(first, count).size()};
  const UnifiedCollation unified = unify_collations(get_types(first, count), name, false);
  if (unified.collation == nullptr) return get_ascii_result(length);
  const bool is_binary = unified.collation->charset == Charset::kBinary;
  ExpressionType type = make_string_type_for_length(
      *unified.collation, std::min(length, kMaxResultBytes) * (is_binary ? 4 : 1));
  type.coercibility = unified.coercibility;
  // MariaDB's CONCAT does not pass that collation on.
  type.traits.is_json_type_name =
      !name.starts_with("concat") && has_json_type_collation(get_arguments(first, count));
  return type;
}

ExpressionType Call::get_ascii_result(std::uint64_t length) const {
  ExpressionType type =
      make_string_type_for_length(*factory.options().connection_collation, length);
  type.coercibility = Coercibility::kLiteral;
  return type;
}

ExpressionPtr Call::build(ExpressionType type, Implementation implementation,
                          const FunctionOptions& options) const {
  FunctionOptions all_options = options;
  if (unified_arguments.end != 0)
    all_options.unified_arguments = {unified_arguments.first,
                                     std::min(unified_arguments.end, size())};
  return make_function(std::move(type), arguments, std::move(implementation), all_options);
}

ExpressionType get_boolean_result() {
  ExpressionType type = get_integer_result(1);
  type.traits.is_boolean = true;
  return type;
}

ExpressionType get_integer_result(std::uint32_t display_width, bool is_unsigned) {
  constexpr std::uint32_t kMaxIntWidth = 9;
  return finish_numeric_result(
      make_integer_type(display_width <= kMaxIntWidth ? TypeId::kInt : TypeId::kBigInt, is_unsigned,
                        std::min<std::uint32_t>(display_width, 21)));
}

ExpressionType get_double_result(int scale) {
  ExpressionType type = make_floating_type();
  type.scale = static_cast<std::uint8_t>(std::min<int>(scale, kFloatingScale));
  type.length = type.scale < kFloatingScale ? 17 + type.scale : 23;
  return finish_numeric_result(type);
}

ExpressionType get_decimal_result(int integer_digit_count, int scale, bool is_unsigned) {
  return finish_numeric_result(make_computed_decimal_type(integer_digit_count, scale, is_unsigned));
}

ExpressionType get_temporal_result(TypeId id, int scale) {
  return finish_numeric_result(make_temporal_type(id, std::min(scale, kMaxFractionDigits)));
}

ExpressionType get_binary_result(std::uint64_t length) {
  ExpressionType type =
      make_string_type_for_length(get_default_collation(Charset::kBinary), length);
  type.coercibility = Coercibility::kLiteral;
  return type;
}

NumericClass get_numeric_class(const ExpressionType& type) {
  if (type.traits.is_hex_literal || type.has_members()) return NumericClass::kInteger;
  if (type.is_floating() || type.has_collation() || type.id == TypeId::kNull) {
    return NumericClass::kDouble;
  }
  return type.id == TypeId::kDecimal || type.scale > 0 ? NumericClass::kDecimal
                                                       : NumericClass::kInteger;
}

int get_numeric_scale(const ExpressionType& type) {
  return type.is_string() && !type.traits.is_hex_literal ? kFloatingScale : type.scale;
}

bool is_unsigned_number(const ExpressionType& type) {
  return type.is_unsigned || type.traits.is_hex_literal;
}

Value check_integer(__int128 number, bool is_unsigned, std::string_view operation) {
  const Value value = make_integer_value(number, is_unsigned);
  if (value.as_wide_integer() != number) {
    throw_out_of_range(is_unsigned ? "BIGINT UNSIGNED" : "BIGINT", operation);
  }
  return value;
}

Value check_double(double number, std::string_view operation) {
  if (!std::isfinite(number)) throw_out_of_range("DOUBLE", operation);
  return Value::from_double(number);
}

Value check_decimal(const std::optional<Decimal>& number, std::string_view operation,
                    Arena& arena) {
  if (!number) throw_out_of_range("DECIMAL", operation);
  return Value::from_decimal(*number, arena);
}

Value report_division_by_zero(const ConversionContext& context) {
  if (context.sql_mode.has(SqlMode::kErrorForDivisionByZero)) {
    context.warn(ErrorNumber::kDivisionByZero, "Division by 0");
  }
  return {};
}

void throw_wrong_argument_count(std::string_view name) {
  throw_error(ErrorNumber::kWrongParameterCount,
              "Incorrect parameter count in the call to native function '{}'", name);
}

}  // namespace tenantdb::sql
