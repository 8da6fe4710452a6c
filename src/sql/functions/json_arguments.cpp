#include "sql/functions/json_arguments.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

void add_warning(const Arguments& arguments, ErrorNumber number, std::string_view problem,
                 std::size_t index) {
  arguments.context.warn(number, fmt::format("{} in argument {}", problem, index + 1));
}

void append_unicode_escape(std::string& output, std::uint32_t code_point) {
  output += code_point < 0x10000
                ? fmt::format("\\u{:04X}", code_point)
                : fmt::format("\\u{:04X}\\u{:04X}", 0xD800 + ((code_point - 0x10000) >> 10),
                              0xDC00 + (code_point & 0x3FF));
}

}  // namespace

ExpressionType get_json_result(const Call& call, std::size_t argument_count, TypeId id) {
  std::vector<ExpressionType> sources = call.get_types(0, argument_count);
  call.unified_arguments = {0, sources.size()};
  const bool keeps_utf8mb4 = call.factory.options().has_legacy_rules;
  // Text beside bytes must still reach the client in its character set.
  const bool ignores_bytes =
      keeps_utf8mb4 || std::ranges::any_of(sources, [](const ExpressionType& source) {
        return source.get_charset() != Charset::kBinary;
      });
  std::erase_if(sources, [ignores_bytes](const ExpressionType& source) {
    return !source.has_collation() || (ignores_bytes && source.get_charset() == Charset::kBinary);
  });
  const auto [collation, coercibility] = unify_collations(sources, call.name, false);
  ExpressionType type = make_string_type(id, get_default_collation(Charset::kUtf8mb4));
  type.coercibility = std::min(coercibility, Coercibility::kLiteral);
  if (collation != nullptr) {
    type.collation = keeps_utf8mb4 || coercibility > Coercibility::kLiteral
                         ? &get_utf8mb4_collation(*collation)
                         : collation;
  }
  return type;
}

const Collation& get_utf8mb4_collation(const Collation& collation) {
  return collation.charset == Charset::kUtf8mb4 ? collation
         : collation.is_case_sensitive()        ? get_bin_collation(Charset::kUtf8mb4)
                                                : get_default_collation(Charset::kUtf8mb4);
}

Value convert_json_result(Value result, const ExpressionType& type, EvaluationContext& context) {
  const Charset charset = type.get_charset();
  if (result.is_null() || charset == Charset::kUtf8mb4) return result;
  std::string_view text = result.as_string();
  const ConvertedText converted = convert_charset(text, Charset::kUtf8mb4, charset, *context.arena);
  if (!converted.error_offset) return Value::from_string(converted.text);
  if (!type.is_json()) return {};
  std::string output;
  for (bool is_escaped = false; !text.empty();) {
    context.poll_tick();
    const DecodedCharacter character = decode_character(text, Charset::kUtf8mb4);
    text.remove_prefix(character.length);
    if (!append_character(output, character.code_point, charset)) {
      if (is_escaped) output.pop_back();
      append_unicode_escape(output, character.code_point);
    }
    is_escaped = !is_escaped && character.code_point == '\\';
    if (output.size() > kMaxResultBytes) break;
  }
  return check_result_size(output.size(), context) ? Value::from_string(context.arena->copy(output))
                                                   : Value();
}

ExpressionPtr build_json_function(const Call& call, ExpressionType type,
                                  Implementation implementation, const FunctionOptions& options) {
  return call.build(
      std::move(type),
      [implementation = std::move(implementation)](const Arguments& arguments) {
        return convert_json_result(implementation(arguments), arguments.node.type(),
                                   arguments.context);
      },
      options);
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
