// Functions that write a JSON document in another layout, or as a key.

#include <algorithm>
#include <map>

#include "sql/expression/function_tables.h"
#include "sql/functions/json_arguments.h"
#include "sql/types/encoding.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

// As in MySQL, members order by the key's length and then its bytes, and the last of equal keys
// wins.
auto sort_children(const JsonNode& node) {
  const bool is_object = node.kind == JsonKind::kObject;
  std::map<std::pair<std::size_t, std::string>, const JsonNode*> children;
  for (const JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
    std::string key = is_object ? unquote_json_string(child->key) : "";
    const std::size_t rank = is_object ? key.size() : children.size();
    children[{rank, std::move(key)}] = child;
  }
  return children;
}

// MySQL's layout, in which strings and fractions are rewritten.
void append_mysql_json(std::string& output, const JsonNode& node,
                       const ConversionContext& context) {
  if (node.kind == JsonKind::kString)
    return append_json_string(output, unquote_json_string(node.text));
  if (node.kind == JsonKind::kNumber && node.text.find_first_of(".eE") != node.text.npos) {
    const std::string_view text =
        to_text(Value::from_double(parse_double(node.text).number), make_floating_type(), context);
    output.append(text).append(text.find_first_of(".e") == text.npos ? ".0" : "");
    return;
  }
  if (!node.is_container()) return append_json(output, node);
  const bool is_object = node.kind == JsonKind::kObject;
  output += is_object ? '{' : '[';
  for (std::string_view separator; const auto& [order, child] : sort_children(node)) {
    output += std::exchange(separator, ", ");
    if (is_object) {
      append_json_string(output, order.second);
      output += ": ";
    }
    append_mysql_json(output, *child, context);
  }
  output += is_object ? '}' : ']';
}

// MySQL's CAST(value AS JSON): a string is parsed, and any other value becomes a scalar.
Value cast_to_json(const Arguments& arguments) {
  ExpressionType type = arguments.get_type(0);
  std::string text;
  if (!type.is_string()) {
    if (type.is_temporal() && type.id != TypeId::kDate) type.scale = kMaxFractionDigits;
    append_as_json(text, arguments.values[0], type, arguments.context);
  } else if (const JsonNode* root = parse_json(arguments.get_text(0), *arguments.context.arena)) {
    append_mysql_json(text, *root, arguments.context);
  } else {
    throw_error(ErrorNumber::kInvalidJsonText, "Invalid JSON text in the operand of CAST: '{}'",
                describe_value(arguments.values[0], type, arguments.context));
  }
  return arguments.make_string(text);
}

ExpressionPtr build_json_cast(const Call& call) {
  ExpressionType type = make_json_type();
  type.traits.is_extracted_json = true;
  return call.build(type, cast_to_json, {.charset = Charset::kUtf8mb4});
}

// Orders as MySQL orders JSON: by kind, and then by value. No key is a prefix of another.
void append_comparison_key(std::string& key, const JsonNode& node, Arena& arena) {
  // By JsonKind: null < number < string < object < array < boolean. 0 ends a container.
  constexpr char kRanks[] = {1, 6, 2, 3, 5, 4};
  const Collation& binary = get_bin_collation(Charset::kBinary);
  key += kRanks[static_cast<int>(node.kind)];
  if (node.kind == JsonKind::kNumber) {
    // Integers that one double stands for differ in their exact value.
    append_key(key, Value::from_double(parse_double(node.text).number), make_floating_type());
    append_key(key, Value::from_decimal(Decimal::parse(node.text).number, arena),
               make_decimal_type(Decimal::kMaxPrecision, Decimal::kMaxScale));
  } else if (!node.is_container()) {
    binary.append_key(key, node.kind == JsonKind::kString ? unquote_json_string(node.text)
                                                          : std::string(node.text));
  } else {
    for (const auto& [order, child] : sort_children(node)) {
      binary.append_key(key += '\1', order.second);
      append_comparison_key(key, *child, arena);
    }
    key += '\0';
  }
}

Value make_comparison_key(const Arguments& arguments) {
  std::string text;
  append_as_json(text, arguments.values[0], arguments.get_type(0), arguments.context);
  const JsonNode* root = parse_json(text, *arguments.context.arena);
  if (root == nullptr) return {};
  std::string key;
  append_comparison_key(key, *root, *arguments.context.arena);
  return arguments.make_string(key);
}

ExpressionPtr build_comparison_key(const Call& call) {
  return call.build(get_binary_result(kMaxResultBytes), make_comparison_key);
}

// As in MariaDB, a member's container starts on a new line, and an array of one scalar takes one.
void append_indented_json(std::string& output, const JsonNode& node, std::size_t depth,
                          std::size_t indent_width) {
  const JsonNode* first = node.first_child;
  const bool is_object = node.kind == JsonKind::kObject;
  if (!node.is_container() || (!is_object && (first == nullptr || (first->next_sibling == nullptr &&
                                                                   !first->is_container())))) {
    return append_json(output, node);
  }
  const auto start_line = [&](std::size_t level) {
    output.append(1, '\n').append(level * indent_width, ' ');
  };
  output += is_object ? '{' : '[';
  for (const JsonNode* child = first; child != nullptr; child = child->next_sibling) {
    if (child != first) output += ',';
    start_line(depth + 1);
    if (is_object) output.append(child->key).append(": ");
    if (is_object && child->is_container()) start_line(depth + 1);
    append_indented_json(output, *child, depth + 1, indent_width);
    if (output.size() > kMaxResultBytes) return;
  }
  start_line(depth);
  output += is_object ? '}' : ']';
}

Value indent_json(const Arguments& arguments) {
  constexpr std::int64_t kDefaultIndentWidth = 4;
  constexpr std::int64_t kMaxIndentWidth = 8;
  const JsonNode* root = read_document(arguments, 0);
  if (root == nullptr) return {};
  const std::int64_t width = arguments.size() > 1 ? arguments.get_integer(1) : kDefaultIndentWidth;
  std::string text;
  append_indented_json(text, *root, 0, std::clamp<std::int64_t>(width, 0, kMaxIndentWidth));
  return arguments.check_result_size(text.size()) ? arguments.make_string(text) : Value();
}

ExpressionPtr build_indentation(const Call& call) {
  return build_json_function(call, get_json_result(call), indent_json,
                             {.charset = Charset::kUtf8mb4});
}

constexpr FunctionDefinition kFunctions[] = {
    {"cast as json", 1, 1, build_json_cast},
    {"json comparison key", 1, 1, build_comparison_key},
    {"json_detailed,json_pretty", 1, 2, build_indentation},
};

}  // namespace

FunctionTable get_json_format_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
