#include "sql/session/system_variables.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "sql/session/account_defaults.h"
#include "sql/session/session_context.h"
#include "sql/types/format.h"

namespace tenantdb::sql {
namespace {

using Kind = VariableDefinition::Kind;

constexpr std::size_t kMaxValueBytes = 2048;

[[noreturn]] void throw_wrong_value(const VariableDefinition& definition, std::string_view text) {
  throw_error(ErrorNumber::kWrongValueForVariable,
              "Variable '{}' can't be set to the value of '{}'", definition.name,
              text.substr(0, 200));
}

template <typename Number>
Number parse_number(const std::string& text) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::string to_boolean_text(const VariableDefinition& definition, const std::string& text) {
  const std::string word = absl::AsciiStrToUpper(text);
  if (word == "1" || word == "ON" || word == "TRUE") {
    return "ON";
  }
  if (word != "0" && word != "OFF" && word != "FALSE") {
    throw_wrong_value(definition, text);
  }
  return "OFF";
}

template <typename Number>
Number clamp_number(SessionContext& context, const VariableDefinition& definition, Number number,
                    std::string_view text) {
  const Number clamped = std::clamp<Number>(number, definition.minimum, definition.maximum);
  if (clamped != number) {
    context.get_diagnostics().add(
        Severity::kWarning, ErrorNumber::kTruncatedWrongValue,
        fmt::format("Truncated incorrect {} value: '{}'", definition.name, text));
  }
  return clamped;
}

}  // namespace

const VariableDefinition& get_variable_definition(std::string_view name) {
  const std::span<const VariableDefinition> definitions = list_variable_definitions();
  const auto match = std::ranges::lower_bound(definitions, name, {}, &VariableDefinition::name);
  if (match == definitions.end() || match->name != name) {
    throw_error(ErrorNumber::kUnknownSystemVariable, "Unknown system variable '{}'", name);
  }
  return *match;
}

std::optional<std::string> read_variable(SessionContext& context,
                                         const VariableDefinition& definition,
                                         ast::VariableScope scope) {
  return read_variable(context, definition,
                       scope == ast::VariableScope::kGlobal
                           ? get_cached_defaults(context.get_catalog(), context.get_statement_id())
                           : context.get_variables());
}

std::optional<std::string> read_variable(SessionContext& context,
                                         const VariableDefinition& definition,
                                         const SystemVariables& variables) {
  if (definition.read != nullptr) {
    std::string text = definition.read(variables, context);
    return definition.is_nullable && text.empty() ? std::nullopt : std::optional(std::move(text));
  }
  if (definition.flag != nullptr) {
    return variables.*definition.flag ? "ON" : "OFF";
  }
  if (definition.number != nullptr) {
    return std::to_string(variables.*definition.number);
  }
  for (const auto& [assigned, text] : variables.assignments) {
    if (assigned == &definition) {
      return text;
    }
  }
  return std::string(definition.initial_value);
}

TypedValue to_typed_value(const VariableDefinition& definition,
                          const std::optional<std::string>& text, Arena& arena) {
  switch (definition.kind) {
    case Kind::kBoolean:
      return {Value::from_boolean(text == "ON"), make_integer_type(TypeId::kBigInt, false, 1)};
    case Kind::kUnsigned:
      return {Value::from_unsigned(parse_number<std::uint64_t>(*text)),
              make_integer_type(TypeId::kBigInt, true, 21)};
    case Kind::kSeconds: {
      ExpressionType type = make_floating_type();
      type.scale = kMaxFractionDigits;
      return {Value::from_double(parse_number<double>(*text)), type};
    }
    case Kind::kString:
      break;
  }
  ExpressionType type =
      make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb3), kMaxValueBytes);
  type.coercibility = Coercibility::kSystemConstant;
  return {text ? Value::from_string(arena.copy(*text)) : Value(), type};
}

std::string to_variable_text(SessionContext& context, const VariableDefinition& definition,
                             const TypedValue& value) {
  if (value.value.is_null()) {
    if (!definition.is_nullable) {
      throw_wrong_value(definition, "NULL");
    }
    return "";
  }
  std::string text = format_value(value.value, value.type);
  const bool is_string = value.value.kind() == ValueKind::kString;
  const bool is_integral = value.value.is_integral();
  if (text.size() > kMaxValueBytes) {
    throw_wrong_value(definition, text);
  }
  if (definition.kind == Kind::kBoolean && (is_string || is_integral)) {
    return to_boolean_text(definition, text);
  }
  // GREATEST() of an unsigned variable and a signed constant is such a decimal.
  const bool is_whole_decimal = value.type.id == TypeId::kDecimal && value.type.scale == 0;
  if (definition.kind == Kind::kUnsigned && (is_integral || is_whole_decimal)) {
    const __int128 number =
        clamp_number(context, definition,
                     to_integer(value.value, value.type, context.make_conversion_context()), text);
    return std::to_string(static_cast<std::uint64_t>(number));
  }
  if (definition.kind == Kind::kSeconds && value.type.is_numeric()) {
    return fmt::format("{:.6f}",
                       clamp_number(context, definition, parse_number<double>(text), text));
  }
  if (definition.kind != Kind::kString || (!is_string && !is_integral)) {
    throw_error(ErrorNumber::kWrongTypeForVariable, "Incorrect argument type to variable '{}'",
                definition.name);
  }
  return text;
}

void assign_variable(SystemVariables& variables, const VariableDefinition& definition,
                     std::string text) {
  if (definition.access == VariableDefinition::Access::kReadOnly) {
    throw_error(ErrorNumber::kReadOnlyVariable, "Variable '{}' is a read only variable",
                definition.name);
  }
  if (definition.access == VariableDefinition::Access::kDefaultOnly) {
    if (!are_names_equal(text, definition.initial_value)) {
      throw_not_supported(fmt::format("SET {} = '{}'", definition.name, text));
    }
    return;
  }
  if (definition.write != nullptr) {
    definition.write(variables, text);
  } else if (definition.flag != nullptr) {
    variables.*definition.flag = text == "ON";
  } else if (definition.number != nullptr) {
    variables.*definition.number = parse_number<std::uint64_t>(text);
  }
  std::erase_if(variables.assignments,
                [&definition](const auto& assignment) { return assignment.first == &definition; });
  variables.assignments.emplace_back(&definition, std::move(text));
}

const Collation& resolve_collation(std::string_view charset_name, std::string_view collation_name,
                                   const Collation& inherited) {
  if (collation_name.empty()) {
    return charset_name.empty() ? inherited : get_default_collation(get_charset(charset_name));
  }
  const Collation& collation = get_collation(qualify_collation_name(
      collation_name, charset_name.empty() ? inherited.charset : get_charset(charset_name)));
  if (!charset_name.empty() && get_charset(charset_name) != collation.charset) {
    throw_error(ErrorNumber::kCollationCharsetMismatch,
                "COLLATION '{}' is not valid for CHARACTER SET '{}'", collation.name, charset_name);
  }
  return collation;
}

}  // namespace tenantdb::sql
