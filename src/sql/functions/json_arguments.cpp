#include "sql/functions/json_arguments.h"

namespace tenantdb::sql {
namespace {

void add_warning(const Arguments& arguments, ErrorNumber number, std::string_view problem,
                 std::size_t index) {
  arguments.context.warn(number, fmt::format("{} in argument {}", problem, index + 1));
}

}  // namespace

Type get_json_result(const Call& call, std::size_t argument_count, TypeId id) {
  Type type = make_string_type(id, get_default_collation(Charset::kUtf8mb4));
  type.coercibility = Coercibility::kLiteral;
  for (const Type& source : call.get_types(0, argument_count)) {
    if (source.get_charset() == Charset::kBinary || source.coercibility >= type.coercibility)
      continue;
    type.coercibility = source.coercibility;
    if (source.get_charset() == Charset::kUtf8mb4) {
      type.collation = source.collation;
    } else if (source.collation->is_case_sensitive()) {
      type.collation = &get_bin_collation(Charset::kUtf8mb4);
    }
  }
  return type;
}

JsonNode* read_document(const Arguments& arguments, std::size_t index) {
  if (arguments.is_null(index)) return nullptr;
  JsonNode* root = parse_json(arguments.get_text(index), *arguments.context.arena);
  if (!root) add_warning(arguments, ErrorNumber::kJsonSyntax, "Syntax error in JSON text", index);
  return root;
}

std::optional<JsonPath> read_path(const Arguments& arguments, std::size_t index,
                                  bool allows_wildcard) {
  if (arguments.is_null(index)) return std::nullopt;
  std::optional<JsonPath> path = parse_json_path(arguments.get_text(index));
  if (path && (allows_wildcard || !path->has_wildcard())) return path;
  add_warning(arguments, ErrorNumber::kJsonPathSyntax,
              path ? "Wildcards in JSON path not allowed" : "Syntax error in JSON path", index);
  return std::nullopt;
}

Value make_json_value(const Arguments& arguments, const JsonNode& node, bool is_compact) {
  std::string text;
  append_json(text, node, is_compact);
  return arguments.make_string(text);
}

}  // namespace tenantdb::sql
