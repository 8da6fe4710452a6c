#include "sql/ddl/columns.h"

#include <algorithm>
#include <array>

#include "sql/binder/column_dependencies.h"
#include "sql/ddl/names.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/scoped_value.h"
#include "sql/session/session_context.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

using ast::TypeName;

constexpr std::size_t kMaxColumnCommentLength = 1024;
constexpr std::array<std::uint64_t, 4> kTextBytes{0xff, 0xffff, 0xffffff, 0xffffffff};

// Both enumerations list each family of types in the same order.
TypeId get_family_member(TypeName name, TypeName first_name, TypeId first_id) {
  return static_cast<TypeId>(static_cast<int>(first_id) + static_cast<int>(name) -
                             static_cast<int>(first_name));
}

TypeId choose_text_type(std::uint64_t byte_count) {
  const auto size = std::lower_bound(kTextBytes.begin(), kTextBytes.end() - 1, byte_count);
  return static_cast<TypeId>(static_cast<int>(TypeId::kTinyText) + (size - kTextBytes.begin()));
}

// Saturates, so that validate_column_type() still rejects it.
std::uint8_t to_scale(std::optional<std::uint32_t> digits) {
  return static_cast<std::uint8_t>(digits >= kFloatingScale ? UINT8_MAX : digits.value_or(0));
}

const Collation& choose_collation(const ast::DataType& syntax, const Collation& table_collation) {
  const Collation& collation =
      resolve_collation(syntax.character_set, syntax.collation, table_collation);
  return syntax.has_binary_collation && syntax.collation.empty()
             ? get_bin_collation(collation.charset)
             : collation;
}

template <typename Members>
std::vector<std::string> convert_members(const Members& members, Charset from, Charset to) {
  Arena arena;
  std::vector<std::string> converted;
  for (std::string_view member : members) {
    if (to != Charset::kBinary) {
      member = member.substr(0, member.find_last_not_of(' ') + 1);
    }
    converted.emplace_back(convert_charset(member, from, to, arena).text);
  }
  return converted;
}

Type make_numeric_type(const ast::DataType& syntax) {
  Type type;
  if (syntax.name == TypeName::kDecimal) {
    type = make_decimal_type(10, 0);
  } else if (syntax.name == TypeName::kFloat || syntax.name == TypeName::kDouble) {
    type = make_floating_type(syntax.name == TypeName::kFloat ? TypeId::kFloat : TypeId::kDouble);
  } else {
    type = make_integer_type(get_family_member(syntax.name, TypeName::kTinyInt, TypeId::kTinyInt),
                             syntax.is_unsigned);
  }
  if (syntax.length > 0 || syntax.scale > 0) {
    type.length = *syntax.length;
    type.scale = to_scale(syntax.scale);
  }
  type.is_unsigned = syntax.is_unsigned;
  type.is_zerofill = syntax.is_zerofill;
  return type;
}

Type make_large_type(const ast::DataType& syntax, TypeName first_name, const Collation& collation) {
  const std::uint64_t byte_count =
      std::uint64_t{syntax.length.value_or(0)} * get_max_character_bytes(collation.charset);
  return make_string_type(byte_count != 0
                              ? choose_text_type(byte_count)
                              : get_family_member(syntax.name, first_name, TypeId::kTinyText),
                          collation);
}

Type make_type(const ast::DataType& syntax, const Collation& table_collation) {
  const Collation& binary = get_bin_collation(Charset::kBinary);
  const Collation& collation = choose_collation(syntax, table_collation);
  switch (syntax.name) {
    case TypeName::kBit:
      return make_bit_type(std::max<std::uint32_t>(syntax.length.value_or(1), 1));
    case TypeName::kDate:
    case TypeName::kTime:
    case TypeName::kDateTime:
    case TypeName::kTimestamp:
      return make_temporal_type(get_family_member(syntax.name, TypeName::kDate, TypeId::kDate),
                                to_scale(syntax.length));
    case TypeName::kYear:
      if (syntax.length == 2) {
        throw_not_supported("YEAR(2)");
      }
      return make_year_type();
    case TypeName::kChar:
    case TypeName::kBinary:
      return make_string_type(TypeId::kChar, syntax.name == TypeName::kChar ? collation : binary,
                              syntax.length.value_or(1));
    case TypeName::kVarChar:
    case TypeName::kVarBinary:
      return make_string_type(
          TypeId::kVarchar, syntax.name == TypeName::kVarChar ? collation : binary, *syntax.length);
    case TypeName::kEnum:
    case TypeName::kSet:
      return make_member_type(
          syntax.name == TypeName::kEnum ? TypeId::kEnum : TypeId::kSet, collation,
          convert_members(syntax.members, Charset::kUtf8mb4, collation.charset));
    case TypeName::kJson:
      return make_json_type();
    case TypeName::kUuid:
      return make_uuid_type();
    default:
      break;
  }
  if (syntax.name >= TypeName::kPoint) {
    return make_geometry_type(static_cast<GeometryKind>(static_cast<int>(syntax.name) -
                                                        static_cast<int>(TypeName::kPoint) + 1));
  }
  if (syntax.name >= TypeName::kTinyBlob) {
    return make_large_type(syntax, TypeName::kTinyBlob, binary);
  }
  return syntax.name >= TypeName::kTinyText
             ? make_large_type(syntax, TypeName::kTinyText, collation)
             : make_numeric_type(syntax);
}

bool is_current_timestamp(const ast::Expression& expression, const Type& type) {
  const auto* call = expression.try_as<ast::Call>();
  if (call == nullptr || (type.id != TypeId::kDatetime && type.id != TypeId::kTimestamp) ||
      call->name != "current_timestamp") {
    return false;
  }
  if (call->arguments.empty()) {
    return true;
  }
  const auto* digits = call->arguments.front()->try_as<ast::Literal>();
  return call->arguments.size() == 1 && digits != nullptr && digits->value.size() == 1 &&
         digits->value >= std::to_string(type.scale) && digits->value <= "6";
}

bool is_signed_literal(const ast::Expression& expression) {
  const auto* call = expression.try_as<ast::Call>();
  const ast::Expression& operand =
      call != nullptr && call->name == "negate" ? *call->arguments.front() : expression;
  return operand.kind == ast::ExpressionKind::kLiteral;
}

// As in MariaDB, a BLOB gets such a literal in the table's character set.
bool is_text_for_blob(const ast::Expression& expression, const Type& type) {
  const auto* literal = expression.try_as<ast::Literal>();
  return type.is_large_object() && type.get_charset() == Charset::kBinary && literal != nullptr &&
         literal->type == ast::LiteralType::kString && literal->character_set.empty() &&
         !is_ascii(literal->value);
}

[[noreturn]] void throw_invalid_default(const ColumnDefinition& column) {
  throw_error(ErrorNumber::kInvalidDefault, "Invalid default value for '{}'", column.name);
}

void assign_default(SessionContext& context, ColumnDefinition& column, const TypedValue& value) {
  ConversionContext conversion = context.make_conversion_context();
  conversion.are_warnings_errors = true;
  try {
    column.default_value = OwnedValue(
        convert_for_assignment(value.value, value.type, column.type, {column.name}, conversion));
  } catch (const SqlError&) {
    throw_invalid_default(column);
  }
}

// Returns nullopt if the evaluation or the conversion to the column's type fails.
std::optional<Value> try_evaluate_default(SessionContext& context, const ColumnDefinition& column,
                                          const ast::Expression& expression,
                                          const Collation& collation) {
  const ScopedValue ignored_warnings(context.get_diagnostics(), Diagnostics());
  ConversionContext conversion = context.make_conversion_context();
  conversion.are_warnings_errors = true;
  try {
    const TypedValue result = context.evaluate_with_collation(expression, collation);
    return result.value.is_null() ? Value()
                                  : convert_for_assignment(result.value, result.type, column.type,
                                                           {column.name}, conversion);
  } catch (const SqlError& error) {
    if (error.number() == ErrorNumber::kQueryInterrupted ||
        error.number() == ErrorNumber::kOutOfMemory)
      throw;
    return std::nullopt;
  }
}

// MariaDB evaluates such a default when it is defined. That of a TEXT or BLOB column never is.
bool is_constant_default(SessionContext& context, const ColumnDefinition& column,
                         const ast::Expression& expression) {
  bool reads_column = false;
  print_expression(expression, {.literal_charset = context.get_dialect().charset,
                                .map_column = [&](const ast::Column&) {
                                  reads_column = true;
                                  return std::string();
                                }});
  return !column.type.is_large_object() && !reads_column &&
         is_constant_expression(column.default_expression, {});
}

// A constant default must fit its column, and has its value under the defining session's collation.
// Stored text has the table's collation or utf8mb4_general_ci, so a default that differs
// under either is stored as that value.
void evaluate_constant_default(SessionContext& context, ColumnDefinition& column,
                               const ast::Expression& expression,
                               const Collation& table_collation) {
  const Collation& session_collation = context.get_connection_collation();
  std::vector stored_collations{&table_collation, &get_default_collation(Charset::kUtf8mb4)};
  std::erase(stored_collations, &session_collation);

  const auto value = try_evaluate_default(context, column, expression, session_collation);
  if (!value || (value->is_null() && !column.type.is_nullable)) throw_invalid_default(column);
  const auto keeps_value = [&](const Collation* collation) {
    const auto stored_value = try_evaluate_default(context, column, expression, *collation);
    return stored_value && are_identical(*value, *stored_value);
  };
  if (std::ranges::all_of(stored_collations, keeps_value)) return;
  if (value->is_null()) {
    column.default_expression = "NULL";
    return;
  }
  column.default_kind = DefaultKind::kValue;
  column.default_value = OwnedValue(*value);
  column.default_expression.clear();
}

void set_auto_increment(ColumnDefinition& column) {
  if (column.type.is_floating()) {
    throw_not_supported("AUTO_INCREMENT on a floating-point column");
  }
  if (!column.type.is_integer()) {
    throw_error(ErrorNumber::kWrongColumnSpecifier, "Incorrect column specifier for column '{}'",
                column.name);
  }
  if (column.default_kind != DefaultKind::kNone || column.is_generated()) {
    throw_invalid_default(column);
  }
  column.is_auto_increment = true;
}

// As in MariaDB, JSON is text with a check.
void add_json_check(ColumnDefinition& column) {
  if (column.type.id == TypeId::kJson && column.check_expression.empty()) {
    column.check_expression = make_json_check(column.name);
  }
}

const ColumnDefinition* find_source_column(SessionContext& context, const ResultColumn& column) {
  if (column.original_table.empty()) {
    return nullptr;
  }
  const std::string_view database =
      column.is_in_default_database ? context.get_default_database() : column.database;
  const Table* table = context.find_temporary_table(database, column.original_table).get();
  table =
      table != nullptr ? table : context.get_catalog().find_table(database, column.original_table);
  const auto index = table ? table->definition->find_column(column.original_name) : std::nullopt;
  return index ? &table->definition->columns[*index] : nullptr;
}

}  // namespace

Type make_declared_type(const ast::DataType& syntax, const Collation& default_collation,
                        std::string_view name) {
  Type type = make_type(syntax, default_collation);
  validate_column_type(type, name);
  return type;
}

const Collation& resolve_character_set_clause(const ast::CharacterSetClause& clause,
                                              const Collation& current, const Collation& parent) {
  const Collation& inherited =
      clause.has_default_character_set ? get_default_collation(parent.charset)
      : clause.has_default_collation   ? get_default_collation(current.charset)
                                       : current;
  return resolve_collation(clause.character_set, clause.collation, inherited);
}

std::string print_table_expression(SessionContext& context, const ast::Expression& expression,
                                   bool must_be_deterministic) {
  const auto validate_node = [must_be_deterministic](const ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kCast) return;
    const auto* call = node.try_as<ast::Call>();
    if (call == nullptr) {
      throw_error(ErrorNumber::kSubqueryNotAllowed,
                  "A table's definition cannot contain a subquery");
    }
    const bool has_side_effect =
        call->name.ends_with("_lock") || call->name == "release_all_locks" || call->name == "sleep";
    if (has_side_effect || call->database || (must_be_deterministic && !is_deterministic(*call))) {
      throw_error(ErrorNumber::kExpressionNotAllowed,
                  "Function or expression '{}' cannot be used in a table's definition", node.text);
    }
  };
  // A stored cast without a character set means utf8mb4.
  const Collation* collation = context.make_statement_context().typing.connection_collation;
  const Charset charset = collation->charset;
  const bool is_binary = charset != Charset::kBinary && collation == &get_bin_collation(charset);
  return print_expression(
      expression,
      {.literal_charset = context.get_dialect().charset,
       .map_column = [](const ast::Column& column) { return std::string(column.name); },
       .inspect = validate_node,
       .cast_charset =
           charset == Charset::kUtf8mb4 && !is_binary ? std::nullopt : std::optional(charset),
       .has_binary_casts = is_binary});
}

std::string print_generated_expression(SessionContext& context, const ast::Expression& expression) {
  const auto validate_node = [](const ast::Expression& node) {
    if (const auto* call = node.try_as<ast::Call>(); call != nullptr && uses_time_locale(*call)) {
      throw_error(ErrorNumber::kExpressionNotAllowed,
                  "Function or expression '{}' depends on lc_time_names and cannot be stored",
                  node.text);
    }
  };
  std::string text = print_table_expression(context, expression);
  print_expression(expression, {.inspect = validate_node});
  return text;
}

void set_default(SessionContext& context, ColumnDefinition& column, const ast::Expression* value,
                 const Collation& table_collation) {
  column.default_kind = DefaultKind::kNone;
  column.default_value = {};
  column.default_expression.clear();
  if (value == nullptr) {
    return;
  }
  if (is_current_timestamp(*value, column.type)) {
    column.default_kind = DefaultKind::kCurrentTimestamp;
  } else if (!is_signed_literal(*value) || is_text_for_blob(*value, column.type)) {
    column.default_kind = DefaultKind::kExpression;
    column.default_expression = print_table_expression(context, *value, false);
    if (is_constant_default(context, column, *value))
      evaluate_constant_default(context, column, *value, table_collation);
  } else if (const TypedValue constant = context.evaluate(*value); !constant.value.is_null()) {
    column.default_kind = DefaultKind::kValue;
    assign_default(context, column, constant);
  } else if (!column.type.is_nullable) {
    throw_invalid_default(column);
  }
  if (column.default_kind != DefaultKind::kNone &&
      (column.is_auto_increment || column.is_generated())) {
    throw_invalid_default(column);
  }
}

OwnedValue evaluate_constant_default(SessionContext& context, const ColumnDefinition& column,
                                     const TableDefinition& table) {
  if (!is_constant_expression(column.default_expression, table)) return column.default_value;
  const ast::Expression& expression =
      parse_expression(column.default_expression, context.get_arena());
  return OwnedValue(
      try_evaluate_default(context, column, expression, get_default_collation(Charset::kUtf8mb4))
          .value_or(Value()));
}

ColumnDefinition make_column(SessionContext& context, const ast::ColumnDefinition& syntax,
                             const Collation& table_collation) {
  validate_name(syntax.name, "column", ErrorNumber::kWrongColumnName);
  validate_comment(syntax.comment, syntax.name, kMaxColumnCommentLength);
  ColumnDefinition column{std::string(syntax.name), make_type(syntax.type, table_collation)};
  validate_column_type(column.type, column.name);
  column.type.is_nullable = syntax.is_auto_increment || syntax.is_nullable.value_or(true);
  column.comment = syntax.comment;
  column.is_invisible = syntax.is_invisible;
  if (syntax.generated_value != nullptr) {
    column.generated_expression = print_table_expression(context, *syntax.generated_value, false);
    column.is_declared_stored = syntax.is_stored;
  }
  set_default(context, column, syntax.default_value, table_collation);
  if (syntax.is_auto_increment) {
    set_auto_increment(column);
    column.type.is_nullable = syntax.is_nullable.value_or(false);
  }
  if (syntax.on_update != nullptr && !is_current_timestamp(*syntax.on_update, column.type)) {
    throw_error(ErrorNumber::kInvalidOnUpdate, "Invalid ON UPDATE clause for '{}' column",
                column.name);
  }
  column.updates_to_current_timestamp = syntax.on_update != nullptr;
  if (syntax.check != nullptr) {
    column.check_expression = print_table_expression(context, *syntax.check);
  }
  add_json_check(column);
  return column;
}

ColumnDefinition make_column(SessionContext& context, const ResultColumn& result_column) {
  constexpr std::uint32_t kMaxIntWidth = 9;
  validate_name(result_column.name, "column", ErrorNumber::kWrongColumnName);
  ColumnDefinition column{result_column.name, result_column.type.get_column_type()};
  Type& type = column.type;
  if (const ColumnDefinition* source = find_source_column(context, result_column);
      source != nullptr && have_same_definition(source->type, type)) {
    column.comment = source->comment;
    column.updates_to_current_timestamp = source->updates_to_current_timestamp;
    if (source->is_auto_increment) {
      column.default_kind = DefaultKind::kValue;
      column.default_value = OwnedValue(get_implicit_default(type));
    } else if (source->default_kind != DefaultKind::kExpression) {
      column.default_kind = source->default_kind;
      column.default_value = source->default_value;
    }
  } else if (type.id == TypeId::kDecimal && type.length > Decimal::kMaxPrecision) {
    const int excess_digit_count = type.get_precision() - Decimal::kMaxPrecision;
    type.scale = static_cast<std::uint8_t>(std::max(type.scale - excess_digit_count, 0));
    type.length = Decimal::kMaxPrecision;
  } else if (type.id == TypeId::kNull) {
    type = make_string_type(TypeId::kChar, get_bin_collation(Charset::kBinary), 0);
  } else if (type.id == TypeId::kBigInt && type.length <= kMaxIntWidth) {
    type.id = TypeId::kInt;
  } else if ((type.id == TypeId::kChar || type.id == TypeId::kVarchar) && !type.is_uuid()) {
    type =
        make_string_type_for_length(*type.collation, type.length).with_nullable(type.is_nullable);
  }
  // As in MariaDB, the result of a query has no check, which the type JSON would imply.
  if (type.id == TypeId::kJson)
    type = make_string_type(TypeId::kLongText, *type.collation).with_nullable(type.is_nullable);
  return column;
}

void convert_column(SessionContext& context, ColumnDefinition& column, const Collation& collation) {
  const Type old_type = column.type;
  const Charset old_charset = old_type.get_charset();
  if (old_charset == Charset::kBinary || old_type.is_uuid()) {
    return;
  }
  if (old_type.id == TypeId::kJson) {
    add_json_check(column);
    column.type = make_string_type(TypeId::kLongText, collation);
  } else if (old_type.has_members()) {
    column.type = make_member_type(
        old_type.id, collation, convert_members(*old_type.members, old_charset, collation.charset));
  } else if (old_type.is_large_object()) {
    // The new type holds as many characters as the old one.
    const std::uint64_t old_bytes =
        kTextBytes[static_cast<int>(old_type.id) - static_cast<int>(TypeId::kTinyText)];
    const TypeId id = choose_text_type(old_bytes / get_max_character_bytes(old_charset) *
                                       get_max_character_bytes(collation.charset));
    column.type = make_string_type(std::max(id, old_type.id), collation);
  } else {
    column.type = make_string_type(old_type.id, collation, old_type.length);
  }
  column.type.is_nullable = old_type.is_nullable;
  validate_column_type(column.type, column.name);
  if (column.default_kind == DefaultKind::kValue && !old_type.has_members()) {
    assign_default(context, column, {column.default_value.get(), ExpressionType(old_type)});
  }
}

bool is_widening(const Type& old_type, const Type& new_type) {
  if (old_type.is_nullable && !new_type.is_nullable) {
    return false;
  }
  if (have_same_definition(old_type, new_type)) {
    return true;
  }
  if (old_type.collation != new_type.collation || old_type.is_unsigned != new_type.is_unsigned ||
      new_type.id < old_type.id || new_type.is_geometry()) {
    return false;
  }
  if (old_type.is_integer()) {
    return new_type.is_integer();
  }
  if (new_type.id >= TypeId::kText && new_type.id <= TypeId::kLongText) {
    return old_type.id >= TypeId::kVarchar;
  }
  if (old_type.id != new_type.id) {
    return false;
  }
  if (old_type.has_members()) {
    return std::ranges::mismatch(*old_type.members, *new_type.members).in1 ==
           old_type.members->end();
  }
  return (old_type.id == TypeId::kVarchar || old_type.id == TypeId::kDecimal) &&
         old_type.scale == new_type.scale && old_type.length <= new_type.length;
}

bool keeps_innodb_format(const ColumnDefinition& old_column, const ColumnDefinition& column) {
  const Type& type = column.type;
  Type old_type = old_column.type;
  if (old_type.id == TypeId::kJson && type.id == TypeId::kLongText) {
    old_type = make_string_type(TypeId::kLongText, *old_type.collation);
  }
  if ((column.is_auto_increment && !old_column.is_auto_increment) ||
      (type.id == TypeId::kTimestamp && old_type.is_nullable && !type.is_nullable) ||
      old_type.id != type.id) {
    return false;
  }
  if (type.is_string() && !type.is_uuid() &&
      (old_type.get_charset() == type.get_charset() ||
       (old_type.get_charset() == Charset::kUtf8mb3 && type.get_charset() == Charset::kUtf8mb4))) {
    old_type.collation = type.collation;
  }
  if (type.is_floating()) return old_type.is_unsigned == type.is_unsigned;
  // A length above INT8_MAX takes two bytes once the maximum exceeds UINT8_MAX.
  const std::uint64_t old_bytes = get_stored_size(old_column.type);
  if (type.id == TypeId::kVarchar && old_bytes > INT8_MAX && old_bytes <= UINT8_MAX &&
      get_stored_size(type) > UINT8_MAX) {
    return false;
  }
  return type.id == TypeId::kDecimal ? have_same_definition(old_type, type)
                                     : is_widening(old_type.with_nullable(false), type);
}

std::uint64_t get_stored_size(const Type& type) {
  constexpr std::array<std::uint64_t, 5> kIntegerBytes{1, 2, 3, 4, 8};
  constexpr std::uint64_t kLargeObjectReferenceBytes = 12;
  if (type.is_integer()) {
    return kIntegerBytes[static_cast<int>(type.id) - static_cast<int>(TypeId::kTinyInt)];
  }
  if (type.is_large_object()) {
    return kLargeObjectReferenceBytes;
  }
  if (type.is_string()) {
    return std::uint64_t{type.length} * get_max_character_bytes(type.get_charset());
  }
  return type.id == TypeId::kDecimal ? type.length / 2 + 1 : 4;
}

}  // namespace tenantdb::sql
