#include "sql/ddl/partition_functions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/binder/column_dependencies.h"
#include "sql/binder/partitions.h"
#include "sql/binder/scope.h"
#include "sql/ddl/columns.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/session/session_context.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxColumnCount = 16;

constexpr std::string_view kNumericFunctions = " + - * % div mod abs ceil ceiling floor ";
constexpr std::string_view kTemporalFunctions =
    " datediff day dayofmonth dayofweek dayofyear extract hour microsecond minute month quarter "
    "second time_to_sec to_days to_seconds unix_timestamp weekday year yearweek ";

bool is_listed(std::string_view names, std::string_view name) {
  return names.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

[[noreturn]] void throw_unstable_function() {
  throw_error(ErrorNumber::kPartitionFunctionIsConstant,
              "Constant, random or timezone-dependent expressions in (sub)partitioning function "
              "are not allowed");
}

[[noreturn]] void throw_wrong_column_type(const ColumnDefinition& column) {
  throw_error(ErrorNumber::kPartitionColumnWrongType,
              "Field '{}' is of a not allowed type for this type of partitioning", column.name);
}

// `caller` is the function of which `node` is an argument, or empty.
void validate_node(const ast::Expression& node, std::string_view caller,
                   const TableDefinition& definition) {
  if (const auto* column = node.try_as<ast::Column>()) {
    const std::optional<std::uint32_t> index = definition.find_column(column->name);
    if (!index)
      throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in 'PARTITION BY'",
                  column->name);
    const Type& type = definition.columns[*index].type;
    if ((type.id == TypeId::kTimestamp) != (caller == "unix_timestamp") && !caller.empty())
      throw_unstable_function();
    if (is_listed(kTemporalFunctions, caller) &&
        (!type.is_temporal() ||
         (type.id == TypeId::kTime &&
          !is_listed(" extract hour microsecond minute second time_to_sec ", caller))))
      throw_unstable_function();
    return;
  }
  if (node.kind == ast::ExpressionKind::kLiteral) return;
  const auto* call = node.try_as<ast::Call>();
  if (call == nullptr || call->database ||
      (!is_listed(kNumericFunctions, call->name) && !is_listed(kTemporalFunctions, call->name))) {
    throw_error(ErrorNumber::kPartitionFunctionNotAllowed,
                "This partition function is not allowed: {}", node.text);
  }
  if (call->arguments.empty()) throw_unstable_function();
  for (const ast::Expression* argument : call->arguments)
    validate_node(*argument, call->name, definition);
}

Type validate_expression(SessionContext& context, const std::string& text,
                         const TableDefinition& definition) {
  Arena arena;
  const ast::Expression& expression = parse_expression(text, arena);
  validate_node(expression, {}, definition);
  if (list_used_columns(text, definition).empty()) throw_unstable_function();
  // The binder gives the type of a generated column's expression.
  TableDefinition probe{
      .name = definition.name, .columns = definition.columns, .collation = definition.collation};
  probe.columns.push_back({.name = "!partition function!",
                           .type = make_integer_type(TypeId::kBigInt),
                           .generated_expression = text});
  probe.reset_fields();
  const ExpressionType type =
      context.get_executor().validate_expressions(probe, context.make_statement_context()).back();
  if (type.is_integer() || type.id == TypeId::kYear || type.id == TypeId::kBit)
    return type.get_column_type();
  if (const auto* column = expression.try_as<ast::Column>())
    throw_wrong_column_type(definition.columns[*definition.find_column(column->name)]);
  throw_error(ErrorNumber::kPartitionFunctionWrongType,
              "The PARTITION function returns the wrong type");
}

void validate_column(const PartitionFunction& function, const ColumnDefinition& column) {
  const Type& type = column.type;
  if (type.is_large_object())
    throw_error(ErrorNumber::kPartitionOnBlob, "A BLOB field is not allowed in partition function");
  const bool is_ordered_type = type.is_integer() ||
                               (type.is_temporal() && type.id != TypeId::kTimestamp) ||
                               (type.is_string() && !type.has_members());
  if (function.method != PartitionMethod::kKey && !is_ordered_type) throw_wrong_column_type(column);
}

void validate_unique_keys(const std::set<std::uint32_t>& columns,
                          const TableDefinition& definition) {
  for (const IndexDefinition& index : definition.indexes) {
    const auto is_in_index = [&index](std::uint32_t column) {
      return std::ranges::any_of(index.parts, [column](const KeyPart& part) {
        return part.column_index == column && part.prefix_length == 0;
      });
    };
    if (index.is_unique() && !std::ranges::all_of(columns, is_in_index)) {
      throw_error(ErrorNumber::kUniqueKeyLacksPartitionColumn,
                  "A {} must include all columns in the table's partitioning function",
                  index.kind == IndexKind::kPrimary ? "PRIMARY KEY" : "UNIQUE INDEX");
    }
  }
}

// For a function with an expression.
std::string append_integer_bound(std::string& key, const TypedValue& bound,
                                 const Type& input_type) {
  if (!bound.value.is_integral())
    throw_error(ErrorNumber::kPartitionValueNotInteger,
                "VALUES value for a partition must have type INT");
  if (input_type.is_unsigned && bound.value.as_wide_integer() < 0)
    throw_error(ErrorNumber::kPartitionValueOutOfDomain,
                "Partition constant is out of partition function domain");
  append_key(key, bound.value, bound.type);
  return fmt::to_string(bound.value.as_wide_integer());
}

std::string append_column_bound(std::string& key, const TypedValue& bound, const Type& column_type,
                                ConversionContext context) {
  Diagnostics warnings;
  context.diagnostics = &warnings;
  context.are_warnings_errors = false;
  context.sql_mode.flags = 0;
  const Value value = convert_for_assignment(bound.value, bound.type, column_type, {}, context);
  const bool has_errors =
      std::ranges::count(warnings.conditions(), Severity::kWarning, &Condition::severity) != 0;
  if (has_errors || bound.value.is_integral() != column_type.is_integer())
    throw_error(ErrorNumber::kPartitionValueWrongType, "Partition column values of incorrect type");
  append_key(key, value, column_type);
  if (column_type.is_integer()) return fmt::to_string(value.as_wide_integer());
  if (column_type.is_string() && column_type.get_charset() == Charset::kBinary) {
    const std::string_view bytes = to_text(bound.value, bound.type, context);
    if (!is_ascii(bytes))
      return fmt::format(
          "x'{:02x}'",
          fmt::join(std::span(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()),
                    ""));
  }
  return quote_string(to_text_in_charset(bound.value, bound.type, Charset::kUtf8mb4, context));
}

TypedValue evaluate_bound(SessionContext& context, const ast::Expression& expression,
                          bool is_stored) {
  const auto* literal = expression.try_as<ast::Literal>();
  if (is_stored && literal != nullptr && literal->type == ast::LiteralType::kString) {
    return {Value::from_string(literal->value),
            make_string_type(TypeId::kLongText, get_default_collation(Charset::kUtf8mb4))};
  }

  if (literal == nullptr && contains_node(expression, [](const ast::Expression& node) {
        return node.kind == ast::ExpressionKind::kColumn;
      })) {
    throw_error(ErrorNumber::kPartitionValueNotConstant,
                "Expression in RANGE/LIST VALUES must be constant");
  }
  print_table_expression(context,
                         expression);  // It refuses variables, subqueries and stored functions.
  return context.evaluate(expression);
}

}  // namespace

PartitionFunction make_partition_function(SessionContext& context,
                                          const ast::PartitionFunction& syntax) {
  return {syntax.method,
          syntax.is_linear,
          syntax.expression != nullptr
              ? print_table_expression(context, *syntax.expression, /*must_be_deterministic=*/false)
              : "",
          {syntax.columns.begin(), syntax.columns.end()}};
}

std::vector<Type> validate_partition_function(SessionContext& context,
                                              const PartitionFunction& function,
                                              const TableDefinition& definition) {
  std::vector<Type> types;
  std::set<std::uint32_t> columns;
  if (!function.expression.empty()) {
    types.push_back(validate_expression(context, function.expression, definition));
    columns = list_used_columns(function.expression, definition);
  }
  for (const std::uint32_t index : list_partition_columns(function, definition)) {
    const ColumnDefinition& column = definition.columns[index];
    if (!columns.insert(index).second)
      throw_error(ErrorNumber::kDuplicatePartitionColumn, "Duplicate partition field name '{}'",
                  column.name);
    validate_column(function, column);
    types.push_back(column.type);
  }
  if (types.size() > kMaxColumnCount)
    throw_error(ErrorNumber::kTooManyKeyParts, "A partition function can have {} columns",
                kMaxColumnCount);
  validate_unique_keys(columns, definition);
  return types;
}

PartitionTuple evaluate_partition_tuple(SessionContext& context, const PartitionFunction& function,
                                        std::span<const Type> input_types,
                                        ast::ExpressionList values, bool is_stored) {
  if (values.size() != input_types.size())
    throw_error(ErrorNumber::kSyntaxError,
                "Inconsistency in usage of column lists for partitioning");
  PartitionTuple tuple;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index] == nullptr) {
      tuple.literals.emplace_back(PartitionTuple::kMaxValue);
      tuple.key += '\xFF';
      continue;
    }
    const TypedValue bound = evaluate_bound(context, *values[index], is_stored);
    if (bound.value.is_null()) {
      if (function.method == PartitionMethod::kRange)
        throw_error(ErrorNumber::kNullInPartitionRange,
                    "Not allowed to use NULL value in VALUES LESS THAN");
      tuple.literals.emplace_back("NULL");
      tuple.key += kNullKey;
    } else {
      tuple.literals.push_back(function.expression.empty()
                                   ? append_column_bound(tuple.key, bound, input_types[index],
                                                         context.make_conversion_context())
                                   : append_integer_bound(tuple.key, bound, input_types[index]));
    }
  }
  return tuple;
}

}  // namespace tenantdb::sql
