#include "sql/expression/function_tables.h"
#include "sql/functions/json_arguments.h"

// Functions that create or change JSON documents.
namespace tenantdb::sql {
namespace {

std::string format_argument(const Arguments& arguments, std::size_t index) {
  std::string text;
  append_as_json(text, arguments.values[index], arguments.get_type(index), arguments.context);
  return text;
}

std::string quote_text(std::string_view text) {
  std::string quoted;
  append_json_string(quoted, text);
  return quoted;
}

Value create_container(const Arguments& arguments, bool is_object) {
  std::string text = is_object ? "{" : "[";
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (index > 0) text += ", ";
    if (is_object) {
      text += quote_text(arguments.is_null(index) ? "" : arguments.get_text(index)) + ": ";
      ++index;
    }
    text += format_argument(arguments, index);
    if (!arguments.check_result_size(text.size())) return {};
  }
  return arguments.make_string(text += is_object ? '}' : ']');
}

ExpressionPtr build_container(const Call& call) {
  const bool is_object = call.name == "json_object";
  if (is_object && call.size() % 2 != 0) throw_wrong_argument_count(call.name);
  return build_json_function(
      call, get_json_result(call, call.size()),
      [is_object](const Arguments& arguments) { return create_container(arguments, is_object); });
}

ExpressionPtr build_quote(const Call& call) {
  ExpressionType type = make_string_type(TypeId::kLongText, get_bin_collation(Charset::kUtf8mb4));
  type.coercibility = Coercibility::kLiteral;
  return call.build(type, [](const Arguments& arguments) {
    if (arguments.get_type(0).is_numeric()) return Value();
    return arguments.make_string(quote_text(arguments.get_text(0)));
  });
}

ExpressionPtr build_reformat(const Call& call) {
  return build_json_function(
      call, get_json_result(call),
      [is_compact = call.name == "json_compact"](const Arguments& arguments) {
        const JsonNode* root = read_document(arguments, 0);
        return root != nullptr ? make_json_value(arguments, *root, is_compact) : Value();
      });
}

// Keeps the position of `target` in its parent.
void replace_node(JsonNode& target, const JsonNode& source) {
  target = {source.kind, source.text, target.key, source.first_child, target.next_sibling};
}

void wrap_in_array(JsonNode& node, Arena& arena) {
  if (node.kind == JsonKind::kArray) return;
  JsonNode* element = arena.create<JsonNode>();
  replace_node(*element, node);
  replace_node(node, {.kind = JsonKind::kArray, .first_child = element});
}

JsonNode* find_node(JsonNode& root, std::span<const JsonPathStep> steps) {
  std::vector<JsonNode*> matches;
  find_json_nodes(root, steps, matches, {.visits_repeated_keys = false});
  return matches.empty() ? nullptr : matches.front();
}

// The link that the last step of `path` selects; null when its parent is no such container.
JsonNode** find_link(JsonNode& root, const JsonPath& path) {
  const JsonPathStep& step = path.steps.back();
  JsonNode* parent = find_node(root, std::span(path.steps).first(path.steps.size() - 1));
  const bool is_member = step.kind == JsonPathStep::kMember;
  if (!parent || parent->kind != (is_member ? JsonKind::kObject : JsonKind::kArray)) return nullptr;
  return is_member ? &parent->find_member(step.name) : &parent->find_element(step.index);
}

// An edit returns false to make the result NULL.
using Edit = bool (*)(JsonNode& root, const JsonPath& path, JsonNode& value, Arena& arena);

template <bool Inserts, bool Replaces>
bool store_value(JsonNode& root, const JsonPath& path, JsonNode& value, Arena& arena) {
  if (JsonNode* existing = find_node(root, path.steps)) {
    if (Replaces) replace_node(*existing, value);
    return true;
  }
  JsonNode* parent = find_node(root, std::span(path.steps).first(path.steps.size() - 1));
  if (!Inserts || parent == nullptr) return true;
  if (path.steps.back().kind == JsonPathStep::kElement) wrap_in_array(*parent, arena);
  value.key = arena.copy(quote_text(path.steps.back().name));
  if (JsonNode** link = find_link(root, path)) *link = &value;
  return true;
}

bool append_element(JsonNode& root, const JsonPath& path, JsonNode& value, Arena& arena) {
  JsonNode* array = find_node(root, path.steps);
  if (array == nullptr) return false;
  wrap_in_array(*array, arena);
  array->find_end() = &value;
  return true;
}

bool insert_element(JsonNode& root, const JsonPath& path, JsonNode& value, Arena&) {
  if (path.steps.empty() || path.steps.back().kind != JsonPathStep::kElement) return false;
  JsonNode** link = find_link(root, path);
  if (link == nullptr) return true;
  // A negative index counts from the end of the new array.
  if (path.steps.back().index < 0) {
    JsonPath shifted = path;
    std::int64_t& index = shifted.steps.back().index;
    index = index == -1 ? INT64_MAX : index + 1;
    link = find_link(root, shifted);
  }
  value.next_sibling = std::exchange(*link, &value);
  return true;
}

Value apply_edits(const Arguments& arguments, Edit edit) {
  Arena& arena = *arguments.context.arena;
  JsonNode* root = read_document(arguments, 0);
  for (std::size_t index = 1; index < arguments.size() && root != nullptr; index += 2) {
    const std::optional<JsonPath> path = read_path(arguments, index, false);
    JsonNode* value = parse_json(arena.copy(format_argument(arguments, index + 1)), arena);
    if (!path || value == nullptr || !edit(*root, *path, *value, arena)) return {};
  }
  return root != nullptr ? make_json_value(arguments, *root) : Value();
}

template <Edit Function>
ExpressionPtr build_edit(const Call& call) {
  if (call.size() % 2 == 0) throw_wrong_argument_count(call.name);
  return build_json_function(call, get_json_result(call), [](const Arguments& arguments) {
    return apply_edits(arguments, Function);
  });
}

Value remove_paths(const Arguments& arguments) {
  JsonNode* root = read_document(arguments, 0);
  if (root == nullptr) return {};
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::optional<JsonPath> path = read_path(arguments, index, false);
    if (!path) return {};
    if (path->steps.empty()) {
      arguments.context.warn(
          ErrorNumber::kJsonPathEmpty,
          fmt::format("Path expression '$' is not allowed in argument {}", index + 1));
      return {};
    }
    JsonNode** link = find_link(*root, *path);
    if (link != nullptr && *link != nullptr) *link = (*link)->next_sibling;
  }
  return make_json_value(arguments, *root);
}

ExpressionPtr build_remove(const Call& call) {
  return build_json_function(call, get_json_result(call), remove_paths);
}

void merge_preserving(JsonNode& target, JsonNode& source, EvaluationContext& context) {
  if (target.kind != JsonKind::kObject || source.kind != JsonKind::kObject) {
    wrap_in_array(target, *context.arena);
    wrap_in_array(source, *context.arena);
    target.find_end() = source.first_child;
    return;
  }
  for (JsonNode* next = source.first_child; next != nullptr;) {
    context.session->check_interrupt();
    JsonNode& member = *next;
    next = std::exchange(member.next_sibling, nullptr);
    JsonNode*& link = target.find_member(unquote_json_string(member.key));
    if (link != nullptr) {
      merge_preserving(*link, member, context);
    } else {
      link = &member;
    }
  }
}

// RFC 7396.
void merge_patch(JsonNode& target, JsonNode& patch, EvaluationContext& context) {
  if (patch.kind != JsonKind::kObject) return replace_node(target, patch);
  if (target.kind != JsonKind::kObject) replace_node(target, {.kind = JsonKind::kObject});
  for (JsonNode* member = patch.first_child; member != nullptr; member = member->next_sibling) {
    context.session->check_interrupt();
    JsonNode*& link = target.find_member(unquote_json_string(member->key));
    if (member->kind == JsonKind::kNull) {
      if (link != nullptr) link = link->next_sibling;
      continue;
    }
    if (link == nullptr) link = context.arena->create<JsonNode>(JsonNode{.key = member->key});
    merge_patch(*link, *member, context);
  }
}

template <void (*Merge)(JsonNode&, JsonNode&, EvaluationContext&)>
ExpressionPtr build_merge(const Call& call) {
  return build_json_function(
      call, get_json_result(call, call.size()), [](const Arguments& arguments) {
        JsonNode* root = read_document(arguments, 0);
        for (std::size_t index = 1; index < arguments.size(); ++index) {
          JsonNode* source = read_document(arguments, index);
          const bool replaces = Merge == merge_patch && source && source->kind != JsonKind::kObject;
          if (replaces || source == nullptr) {
            root = source;
          } else if (root != nullptr) {
            Merge(*root, *source, arguments.context);
          }
        }
        return root != nullptr ? make_json_value(arguments, *root) : Value();
      });
}

// Each edit can nest a document deeper, and printing it recurses.
constexpr std::uint32_t kMaxEditArguments = 255;

constexpr FunctionDefinition kFunctions[] = {
    {"json_array,json_object", 0, kVariadic, build_container},
    {"json_quote", 1, 1, build_quote},
    {"json_compact,json_loose", 1, 1, build_reformat},
    {"json_set", 3, kMaxEditArguments, build_edit<store_value<true, true>>},
    {"json_insert", 3, kMaxEditArguments, build_edit<store_value<true, false>>},
    {"json_replace", 3, kMaxEditArguments, build_edit<store_value<false, true>>},
    {"json_array_append", 3, kMaxEditArguments, build_edit<append_element>},
    {"json_array_insert", 3, kMaxEditArguments, build_edit<insert_element>},
    {"json_remove", 2, kVariadic, build_remove},
    {"json_merge,json_merge_preserve", 2, kMaxEditArguments, build_merge<merge_preserving>},
    {"json_merge_patch", 2, kMaxEditArguments, build_merge<merge_patch>},
};

}  // namespace

FunctionTable get_json_update_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
