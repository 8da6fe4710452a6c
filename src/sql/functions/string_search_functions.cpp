#include <algorithm>
#include <cstring>

#include "sql/expression/function_tables.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kNotFound = std::string_view::npos;

// Unlike string_view::find, memmem takes linear time. Requires: a character starts at `offset`.
std::size_t find_bytes(std::string_view text, std::string_view needle, std::size_t offset,
                       const Arguments& arguments) {
  while (const void* match =
             memmem(text.data() + offset, text.size() - offset, needle.data(), needle.size())) {
    const std::size_t match_offset = static_cast<const char*>(match) - text.data();
    if (!is_inside_character(text.substr(offset), match_offset - offset, arguments.charset))
      return match_offset;
    arguments.context.session->check_interrupt();
    offset = match_offset + 1;
  }
  return kNotFound;
}

using CollatedImplementation = Value (*)(const Arguments&, const Collation&);

// The first two arguments are compared in their common collation.
template <CollatedImplementation Evaluate>
ExpressionPtr build_collated(const Call& call) {
  // MariaDB's LOCATE starts from the collation of its second argument.
  Call ordered = call;
  if ((call.name == "locate" || call.name == "position") &&
      (call.get_type(0).traits.is_json_type_name || call.get_type(1).traits.is_json_type_name))
    std::swap(ordered.arguments[0], ordered.arguments[1]);
  const Collation* collation = &ordered.get_comparison_collation(0, 2);
  return call.build(
      get_integer_result(),
      [collation](const Arguments& arguments) { return Evaluate(arguments, *collation); },
      {.charset = collation->charset, .unified_arguments = ordered.unified_arguments});
}

Value compare_strings(const Arguments& arguments, const Collation& collation) {
  const int order = collation.compare(arguments.get_text(0), arguments.get_text(1));
  return Value::from_integer((order > 0) - (order < 0));
}

bool are_equal_without_padding(std::string_view left, std::string_view right, Collation collation) {
  collation.pads_with_spaces = false;
  return collation.compare(left, right) == 0;
}

// As in MariaDB, a match has as many bytes as the needle.
Value locate_text(const Arguments& arguments, const Collation& collation) {
  constexpr std::size_t kBytesPerCheck = 1 << 16;
  std::size_t compared_bytes = 0;
  const std::string_view needle = arguments.get_text(0);
  std::string_view text = arguments.get_text(1);
  std::int64_t position = arguments.size() > 2 ? arguments.get_integer(2) : 1;
  if (position < 1 || (arguments.size() > 2 && static_cast<std::size_t>(position) > text.size())) {
    return Value::from_integer(0);
  }
  text.remove_prefix(get_prefix(text, position - 1, collation.charset).size());
  for (; text.size() >= needle.size(); ++position) {
    if (are_equal_without_padding(text.substr(0, needle.size()), needle, collation)) {
      return Value::from_integer(position);
    }
    text.remove_prefix(decode_character(text, collation.charset).length);
    if ((compared_bytes += needle.size()) >= kBytesPerCheck) {
      compared_bytes = 0;
      arguments.context.session->check_interrupt();
    }
  }
  return Value::from_integer(0);
}

ExpressionPtr build_instr(const Call& call) {
  return call.factory.make_call("locate", {call.arguments[1], call.arguments[0]});
}

Value find_in_set(const Arguments& arguments, const Collation& collation) {
  const std::string_view needle = arguments.get_text(0);
  const std::string_view list = arguments.get_text(1);
  std::int64_t position = 1;
  for (std::size_t start = 0; !list.empty() && start <= list.size(); ++position) {
    arguments.context.poll_tick();
    const std::size_t end = std::min(list.find(',', start), list.size());
    const std::string_view member = list.substr(start, end - start);
    if (list.size() >= needle.size() && are_equal_without_padding(member, needle, collation)) {
      return Value::from_integer(position);
    }
    start = end + 1;
  }
  return Value::from_integer(0);
}

// For a SET column and a constant that spells a member, the result is its position in the
// definition.
ExpressionPtr build_find_in_set(const Call& call) {
  if (call.get_type(1).id != TypeId::kSet || call.arguments[1]->kind() == ExpressionKind::kOther ||
      !call.arguments[0]->is_statement_constant()) {
    return build_collated<find_in_set>(call);
  }
  call.get_comparison_collation();  // Throws for collations that conflict.
  return call.build(
      get_integer_result(),
      [](const Arguments& arguments) {
        const ExpressionType& type = arguments.get_type(1);
        const std::optional<std::size_t> index = find_member(type, arguments.get_text(0));
        if (!index || (*type.members)[*index].size() != arguments.get_text(0).size()) {
          return find_in_set(arguments, *type.collation);
        }
        const bool is_present = (arguments.get_bits(1) >> *index & 1) != 0;
        return Value::from_integer(is_present ? static_cast<std::int64_t>(*index) + 1 : 0);
      },
      {.charset = call.get_type(1).get_charset()});
}

// As in MariaDB, a NULL replacement goes unnoticed if the needle is empty, or is absent from a text
// whose collation is binary or single-byte.
Value replace_text(const Arguments& arguments) {
  if (arguments.is_null(0) || arguments.is_null(1)) return {};
  const std::string_view text = arguments.get_text(0);
  const std::string_view needle = arguments.get_text(1);
  if (needle.empty()) return Value::from_string(text);
  if (arguments.is_null(2)) {
    const bool searches_first =
        !arguments.node.type().traits.is_json_type_name &&
        (!is_multibyte(arguments.charset) || arguments.node.type().collation->weights == nullptr);
    return searches_first && find_bytes(text, needle, 0, arguments) == kNotFound
               ? Value::from_string(text)
               : Value();
  }
  const std::string_view replacement = arguments.get_text(2);
  std::string result;
  std::size_t start = 0;
  for (std::size_t match = 0; (match = find_bytes(text, needle, start, arguments)) != kNotFound;) {
    result.append(text.substr(start, match - start)).append(replacement);
    if (!arguments.check_result_size(result.size())) return {};
    start = match + needle.size();
  }
  return arguments.make_string(result.append(text.substr(start)));
}

ExpressionPtr build_replace(const Call& call) {
  call.get_comparison_collation();
  const std::uint64_t length = std::uint64_t{call.get_type(0).get_display_length()} *
                               std::max(call.get_type(2).get_display_length(), 1U);
  return call.build(call.get_string_result(length), replace_text, {.accepts_null = true});
}

// The offset of match number `count`, among the matches that a search from the left finds. A
// negative `count` numbers them from the right.
std::size_t find_delimiter(std::string_view text, std::string_view delimiter, std::int64_t count,
                           const Arguments& arguments) {
  const auto find_next = [&](std::size_t match) {
    return find_bytes(text, delimiter, match + delimiter.size(), arguments);
  };
  const std::size_t first_match = find_bytes(text, delimiter, 0, arguments);
  std::int64_t skipped_count = count > 0 ? count - 1 : count;
  for (std::size_t match = first_match; count < 0 && match != kNotFound; match = find_next(match)) {
    ++skipped_count;
  }
  std::size_t match = skipped_count < 0 ? kNotFound : first_match;
  for (; skipped_count > 0 && match != kNotFound; --skipped_count) match = find_next(match);
  return match;
}

Value get_substring_by_delimiter(const Arguments& arguments) {
  const std::string_view text = arguments.get_text(0);
  const std::string_view delimiter = arguments.get_text(1);
  const std::int64_t count = std::max(arguments.get_integer(2), -INT64_MAX);
  if (delimiter.empty() || count == 0) return Value::from_string("");
  // Single-byte text is searched from the right, which matters for a delimiter that overlaps
  // itself.
  if (count < 0 && delimiter.size() > 1 && !is_multibyte(arguments.charset)) {
    const std::size_t length =
        find_delimiter(std::string(text.rbegin(), text.rend()),
                       std::string(delimiter.rbegin(), delimiter.rend()), -count, arguments);
    return Value::from_string(text.substr(text.size() - std::min(length, text.size())));
  }
  const std::size_t match = find_delimiter(text, delimiter, count, arguments);
  if (match == kNotFound) return Value::from_string(text);
  return Value::from_string(count > 0 ? text.substr(0, match)
                                      : text.substr(match + delimiter.size()));
}

ExpressionPtr build_substring_index(const Call& call) {
  call.get_comparison_collation(0, 2);
  return call.build(call.get_string_result(call.get_type(0).get_display_length(), 0, 2),
                    get_substring_by_delimiter);
}

constexpr FunctionDefinition kFunctions[] = {
    {"strcmp", 2, 2, build_collated<compare_strings>},
    {"locate,position", 2, 3, build_collated<locate_text>},
    {"instr", 2, 2, build_instr},
    {"find_in_set", 2, 2, build_find_in_set},
    {"replace", 3, 3, build_replace},
    {"substring_index", 3, 3, build_substring_index},
};

}  // namespace

FunctionTable get_string_search_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
