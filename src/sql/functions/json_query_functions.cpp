#include <algorithm>
#include <set>

#include "sql/expression/function_tables.h"
#include "sql/functions/json_arguments.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

using Evaluate = Value (*)(const Arguments&);

// The nodes that the paths from argument `first` on select; nullopt when a path is invalid.
std::optional<std::vector<JsonNode*>> select_nodes(const Arguments& arguments, JsonNode& root,
                                                   std::size_t first, bool allows_wildcard) {
  std::vector<JsonNode*> matches;
  if (first >= arguments.size()) matches.push_back(&root);
  for (std::size_t index = first; index < arguments.size(); ++index) {
    const std::optional<JsonPath> path = read_path(arguments, index, allows_wildcard);
    if (!path) return std::nullopt;
    find_json_nodes(root, path->steps, matches);
  }
  return matches;
}

// The node of the first argument at the optional path in argument `path_index`.
JsonNode* select_node(const Arguments& arguments, std::size_t path_index) {
  JsonNode* root = read_document(arguments, 0);
  const auto matches = root ? select_nodes(arguments, *root, path_index, false) : std::nullopt;
  return matches && !matches->empty() ? matches->front() : nullptr;
}

Value extract_nodes(const Arguments& arguments) {
  JsonNode* root = read_document(arguments, 0);
  auto matches = root ? select_nodes(arguments, *root, 1, true) : std::nullopt;
  if (!matches || matches->empty()) return {};
  if (arguments.size() == 2 && !read_path(arguments, 1, true)->has_wildcard()) {
    return make_json_value(arguments, *matches->front());
  }
  std::string text = "[";
  for (const JsonNode* match : *matches) {
    append_json(text.append(text.size() > 1 ? ", " : ""), *match);
    if (!arguments.check_result_size(text.size())) return {};
  }
  return arguments.make_string(text += ']');
}

template <bool SelectsContainer>
Value select_text(const Arguments& arguments) {
  JsonNode* root = read_document(arguments, 0);
  const std::optional<JsonPath> path = root ? read_path(arguments, 1, true) : std::nullopt;
  if (!path) return {};
  std::vector<JsonNode*> matches;
  find_json_nodes(*root, path->steps, matches, {.wraps_scalars = !path->has_wildcard()});
  for (const JsonNode* node : matches) {
    if (node->is_container() != SelectsContainer) continue;
    if (node->kind == JsonKind::kNull) break;
    if (node->kind == JsonKind::kString)
      return arguments.make_string(unquote_json_string(node->text));
    if (node->kind == JsonKind::kBoolean)
      return Value::from_string(node->text == "true" ? "1" : "0");
    return Value::from_string(node->text);
  }
  return {};
}

Value test_validity(const Arguments& arguments) {
  if (arguments.is_null(0)) return {};
  return Value::from_boolean(parse_json(arguments.get_text(0), *arguments.context.arena));
}

Value unquote_text(const Arguments& arguments) {
  if (arguments.is_null(0)) return {};
  const std::string_view text = arguments.get_text(0);
  const JsonNode* node = parse_json(text, *arguments.context.arena);
  if (node == nullptr || node->kind != JsonKind::kString) return Value::from_string(text);
  return arguments.make_string(unquote_json_string(node->text));
}

Value get_kind_name(const Arguments& arguments) {
  static constexpr std::string_view kNames[] = {"NULL",   "BOOLEAN", "INTEGER",
                                                "STRING", "ARRAY",   "OBJECT"};
  const JsonNode* node = read_document(arguments, 0);
  if (node == nullptr) return {};
  const bool is_double =
      node->kind == JsonKind::kNumber && node->text.find('.') != std::string::npos;
  return Value::from_string(is_double ? "DOUBLE" : kNames[static_cast<int>(node->kind)]);
}

Value get_length(const Arguments& arguments) {
  const JsonNode* node = select_node(arguments, 1);
  if (node == nullptr) return {};
  return Value::from_integer(node->is_container() ? node->count_children() : 1);
}

int measure_depth(const JsonNode& node) {
  int depth = 0;
  for (const JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
    depth = std::max(depth, measure_depth(*child));
  }
  return depth + 1;
}

Value get_depth(const Arguments& arguments) {
  const JsonNode* node = read_document(arguments, 0);
  return node != nullptr ? Value::from_integer(measure_depth(*node)) : Value();
}

Value list_keys(const Arguments& arguments) {
  const JsonNode* node = select_node(arguments, 1);
  if (node == nullptr || node->kind != JsonKind::kObject) return {};
  std::set<std::string_view> keys;
  std::string text = "[";
  for (const JsonNode* child = node->first_child; child != nullptr; child = child->next_sibling) {
    if (keys.insert(child->key).second) text.append(text.size() > 1 ? ", " : "").append(child->key);
  }
  return arguments.make_string(text += ']');
}

template <typename Predicate>
bool has_child(const JsonNode& node, Predicate predicate) {
  for (JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
    if (predicate(*child)) return true;
  }
  return false;
}

bool contains_node(JsonNode& target, const JsonNode& candidate, SessionAccess& session) {
  if (!target.is_container()) return are_json_equal(target, candidate, session);
  session.check_interrupt();
  if (target.kind == JsonKind::kObject) {
    return candidate.kind == JsonKind::kObject &&
           !has_child(candidate, [&](const JsonNode& member) {
             session.check_interrupt();
             JsonNode* partner = target.find_member(unquote_json_string(member.key));
             return partner == nullptr || !contains_node(*partner, member, session);
           });
  }
  if (candidate.kind == JsonKind::kArray) {
    return !has_child(candidate, [&](const JsonNode& element) {
      return !contains_node(target, element, session);
    });
  }
  return has_child(target,
                   [&](JsonNode& element) { return contains_node(element, candidate, session); });
}

Value test_containment(const Arguments& arguments) {
  JsonNode* root = read_document(arguments, 0);
  const auto targets = root ? select_nodes(arguments, *root, 2, false) : std::nullopt;
  if (!targets || arguments.is_null(1)) return {};
  if (targets->empty()) return Value::from_boolean(false);
  const JsonNode* candidate = read_document(arguments, 1);
  if (candidate == nullptr) return {};
  return Value::from_boolean(
      contains_node(*targets->front(), *candidate, *arguments.context.session));
}

Value test_equality(const Arguments& arguments) {
  const JsonNode* left = read_document(arguments, 0);
  const JsonNode* right = read_document(arguments, 1);
  return left && right ? Value::from_boolean(are_json_equal(
                             *left, *right, *arguments.context.session, NumberComparison::kExact))
                       : Value();
}

Value test_overlap(const Arguments& arguments) {
  JsonNode* left = read_document(arguments, 0);
  JsonNode* right = read_document(arguments, 1);
  if (left == nullptr || right == nullptr) return {};
  const bool are_objects = left->kind == JsonKind::kObject && right->kind == JsonKind::kObject;
  const auto get_elements = [&](JsonNode* node) {
    return are_objects || node->kind == JsonKind::kArray ? *node : JsonNode{.first_child = node};
  };
  return Value::from_boolean(has_child(get_elements(left), [&](const JsonNode& first) {
    arguments.context.session->check_interrupt();
    return has_child(get_elements(right), [&](const JsonNode& second) {
      return first.key == second.key && are_json_equal(first, second, *arguments.context.session);
    });
  }));
}

// Reads the second argument, 'one' or 'all'.
std::optional<bool> read_requires_all(const Arguments& arguments) {
  if (arguments.is_null(1)) return std::nullopt;
  const std::string mode = ascii::to_lower(arguments.get_text(1));
  if (mode == "one" || mode == "all") return mode == "all";
  if (!arguments.is_null(0))
    arguments.context.warn(ErrorNumber::kJsonOneOrAll, "Argument 2 must be 'one' or 'all'");
  return std::nullopt;
}

Value test_paths(const Arguments& arguments, std::size_t first, std::optional<bool> requires_all) {
  JsonNode* root = read_document(arguments, 0);
  if (root == nullptr || !requires_all) return {};
  std::size_t found_count = 0;
  for (std::size_t index = first; index < arguments.size(); ++index) {
    const std::optional<JsonPath> path = read_path(arguments, index, true);
    if (!path) return {};
    std::vector<JsonNode*> matches;
    find_json_nodes(*root, path->steps, matches);
    found_count += !matches.empty();
  }
  return Value::from_boolean(found_count >= (*requires_all ? arguments.size() - first : 1));
}

Value test_existence(const Arguments& arguments) {
  return test_paths(arguments, 1, true);
}

Value test_contained_paths(const Arguments& arguments) {
  return test_paths(arguments, 2, read_requires_all(arguments));
}

// Collects the paths of the scalars below `scopes` that match a LIKE pattern.
struct StringSearch {
  EvaluationContext& context;
  const Collation& collation;
  std::string_view pattern;
  char32_t escape;
  std::set<const JsonNode*> scopes;
  std::string paths;
  std::size_t match_count = 0;
  std::size_t max_match_count = 1;
  std::string path = "$";  // Of the node that is being visited.

  bool is_match(const JsonNode& node) const {
    const std::string text =
        node.kind == JsonKind::kString ? unquote_json_string(node.text) : std::string(node.text);
    const auto poll_tick = [&] { context.poll_tick(); };
    if (collation.charset != Charset::kUtf8mb4 && escape < 0x80) {
      const auto [source_text, source_pattern] =
          std::pair(convert_charset(text, Charset::kUtf8mb4, collation.charset, *context.arena),
                    convert_charset(pattern, Charset::kUtf8mb4, collation.charset, *context.arena));
      if (!source_text.error_offset && !source_pattern.error_offset)
        return collation.matches_like(source_text.text, source_pattern.text, escape, poll_tick);
    }
    return get_utf8mb4_collation(collation).matches_like(text, pattern, escape, poll_tick);
  }

  void visit(const JsonNode& node, bool is_in_scope) {
    context.poll_tick();
    is_in_scope = is_in_scope || scopes.contains(&node);
    if (match_count == max_match_count || paths.size() > kMaxResultBytes) return;
    if (is_in_scope && !node.is_container() && is_match(node)) {
      paths += fmt::format("{}\"{}\"", match_count++ > 0 ? ", " : "", path);
    }
    const std::size_t path_length = path.size();
    std::size_t index = 0;
    for (const JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
      path += node.kind == JsonKind::kArray
                  ? fmt::format("[{}]", index++)
                  : fmt::format(".{}", child->key.substr(1, child->key.size() - 2));
      visit(*child, is_in_scope);
      path.resize(path_length);
    }
  }
};

Value search_strings(const Arguments& arguments) {
  JsonNode* root = read_document(arguments, 0);
  const std::optional<bool> requires_all = read_requires_all(arguments);
  const auto scopes = root ? select_nodes(arguments, *root, 4, true) : std::nullopt;
  if (!scopes || !requires_all || arguments.is_null(2)) return {};
  const bool has_escape =
      arguments.size() > 3 && !arguments.is_null(3) && !arguments.get_text(3).empty();
  StringSearch search{
      arguments.context,
      *arguments.node.type().collation,
      arguments.get_text(2),
      has_escape ? decode_character(arguments.get_text(3), arguments.charset).code_point : '\\',
      {scopes->begin(), scopes->end()}};
  if (*requires_all) search.max_match_count = SIZE_MAX;
  search.visit(*root, false);
  if (search.match_count == 0) return {};
  return arguments.make_string(search.match_count == 1 ? search.paths : "[" + search.paths + "]");
}

template <Evaluate Function, TypeId Id = TypeId::kJson>
ExpressionPtr build_text(const Call& call) {
  ExpressionType type = get_json_result(call, 1, Id);
  type.traits.is_extracted_json = call.name == "json_extract";
  return build_json_function(call, type, Function);
}

template <Evaluate Function, bool IsBoolean = true>
ExpressionPtr build_number(const Call& call) {
  return call.build(make_nullable(IsBoolean ? get_boolean_result() : get_integer_result()),
                    Function, kJsonOptions);
}

ExpressionPtr build_unquote(const Call& call) {
  ExpressionType type = make_string_type(TypeId::kLongText, get_bin_collation(Charset::kUtf8mb4));
  type.coercibility = Coercibility::kLiteral;
  return call.build(type, unquote_text, kJsonOptions);
}

ExpressionPtr build_kind_name(const Call& call) {
  ExpressionType type = call.get_ascii_result(12);
  type.traits.is_json_type_name = !call.factory.options().has_legacy_rules;
  // MariaDB's collation for it yields to every binary collation, and so conflicts with none.
  if (type.traits.is_json_type_name &&
      (type.get_charset() == Charset::kBinary ||
       (type.get_charset() == Charset::kUtf8mb4 && type.collation->weights == nullptr)))
    type.collation = &get_default_collation(Charset::kUtf8mb4);
  return call.build(type, get_kind_name, kJsonOptions);
}

constexpr FunctionDefinition kFunctions[] = {
    {"json_extract", 2, kVariadic, build_text<extract_nodes>},
    {"json_value", 2, 2, build_text<select_text<false>, TypeId::kLongText>},
    {"json_query", 2, 2, build_text<select_text<true>>},
    {"json_keys", 1, 2, build_text<list_keys>},
    {"json_search", 3, kVariadic, build_text<search_strings>},
    {"json_unquote", 1, 1, build_unquote},
    // Keeps the character set of the document, and the escapes of characters that it lacks.
    {"json comparison text", 1, 1, build_text<unquote_text>},
    {"json_type", 1, 1, build_kind_name},
    {"json_valid", 1, 1, build_number<test_validity>},
    {"json_length", 1, 2, build_number<get_length, false>},
    {"json_depth", 1, 1, build_number<get_depth, false>},
    {"json_contains", 2, 3, build_number<test_containment>},
    {"json_equals", 2, 2, build_number<test_equality>},
    {"json_overlaps", 2, 2, build_number<test_overlap>},
    {"json_exists", 2, 2, build_number<test_existence>},
    {"json_contains_path", 3, kVariadic, build_number<test_contained_paths>},
};

}  // namespace

FunctionTable get_json_query_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
