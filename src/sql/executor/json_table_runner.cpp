#include "sql/executor/json_table_runner.h"

#include <algorithm>

#include "sql/planner/json_table.h"

namespace tenantdb::sql {
namespace {

using Kind = ast::JsonColumn::Kind;

class JsonTableRunner {
 public:
  JsonTableRunner(const JsonTable& table, Execution& execution, RowConsumer consume)
      : table_(table),
        execution_(execution),
        consume_(consume),
        row_(execution.arena->create_array<Value>(table.rows.end_index)) {}

  // Yields a row for each match of `nested` and of the paths within it, in which the columns of
  // sibling paths are NULL.
  bool emit_rows(const JsonColumn& nested, JsonNode& parent) {
    std::int64_t ordinal = 0;
    for (JsonNode* node : find_nodes(nested, parent)) {
      const RowScope scope(execution_);
      execution_.poll();
      ++ordinal;
      for (const JsonColumn& column : nested.nested_columns) {
        if (column.kind != Kind::kNested)
          row_[column.first_index] = compute_value(column, *node, ordinal);
      }
      const std::uint64_t earlier_row_count = row_count_;
      for (const JsonColumn& column : nested.nested_columns) {
        if (column.kind == Kind::kNested && !emit_rows(column, *node)) return false;
      }
      if (row_count_ != earlier_row_count) continue;
      ++row_count_;
      if (!consume_(row_)) return false;
    }
    std::ranges::fill(row_.subspan(nested.first_index, nested.end_index - nested.first_index),
                      Value());
    return true;
  }

 private:
  static std::vector<JsonNode*> find_nodes(const JsonColumn& column, JsonNode& root) {
    std::vector<JsonNode*> matches;
    find_json_nodes(root, column.path.steps, matches);
    return matches;
  }

  Value compute_value(const JsonColumn& column, JsonNode& root, std::int64_t ordinal) {
    if (column.kind == Kind::kOrdinality) return Value::from_integer(ordinal);
    const std::vector<JsonNode*> matches = find_nodes(column, root);
    if (column.kind == Kind::kExists) return convert_text(column, matches.empty() ? "0" : "1");
    if (matches.empty())
      return apply_fallback(column, column.on_empty, ErrorNumber::kJsonTableColumnMissing,
                            "no match");
    if (matches.size() > 1)
      return apply_fallback(column, column.on_error, ErrorNumber::kJsonTableMultipleMatches,
                            "multiple matches");
    const JsonNode& node = *matches.front();
    if (column.type.id == TypeId::kJson) return convert_text(column, node.text);
    if (node.is_container())
      return apply_fallback(column, column.on_error, ErrorNumber::kJsonTableScalarExpected,
                            "an array or an object");
    if (node.kind == JsonKind::kNull) return {};
    if (node.kind == JsonKind::kString)
      return convert_text(column, execution_.arena->copy(unquote_json_string(node.text)));
    const bool is_number = !column.type.is_string() && !column.type.is_temporal();
    return convert_text(column, node.kind != JsonKind::kBoolean || !is_number ? node.text
                                : node.text == "true"                         ? "1"
                                                                              : "0");
  }

  Value apply_fallback(const JsonColumn& column, const JsonColumn::Fallback& fallback,
                       ErrorNumber number, std::string_view finding) {
    if (fallback.is_error)
      throw_error(number, "The path of column '{}' of JSON_TABLE '{}' finds {}", column.name,
                  table_.alias, finding);
    return fallback.default_text ? convert_text(column, *fallback.default_text) : Value();
  }

  Value convert_text(const JsonColumn& column, std::string_view text) {
    return convert_for_assignment(Value::from_string(text), text_type_, column.type,
                                  {column.name, row_count_ + 1}, execution_);
  }

  const JsonTable& table_;
  Execution& execution_;
  const RowConsumer consume_;
  const ExpressionType text_type_ =
      make_string_type(TypeId::kLongText, get_default_collation(Charset::kUtf8mb4));
  const std::span<Value> row_;
  std::uint64_t row_count_ = 0;
};

}  // namespace

bool run_json_table(const JsonTable& table, Execution& execution, RowConsumer consume) {
  const RowScope scope(execution);
  const Value document = table.document->evaluate(execution);
  if (document.is_null()) return true;
  const std::string_view text = execution.arena->copy(
      to_text_in_charset(document, table.document->type(), Charset::kUtf8mb4, execution));
  JsonNode* const root = parse_json(text, *execution.arena);
  if (root == nullptr) {
    throw_error(ErrorNumber::kJsonSyntax,
                "Syntax error in JSON text in argument 1 to function 'JSON_TABLE'");
  }
  return JsonTableRunner(table, execution, consume).emit_rows(table.rows, *root);
}

}  // namespace tenantdb::sql
