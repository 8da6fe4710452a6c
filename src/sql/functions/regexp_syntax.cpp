#include "sql/functions/regexp_syntax.h"

#include <algorithm>
#include <charconv>

#include "sql/types/ascii.h"
#include "sql/types/charset.h"

namespace tenantdb::sql {
namespace {

// The length of the escape, quoted text, comment, class or single byte that starts `pattern`.
std::size_t get_token_length(std::string_view pattern, bool is_in_class = false) {
  const auto find_end = [pattern](std::string_view terminator) {
    const std::size_t offset = pattern.find(terminator, 2);
    return offset == std::string_view::npos ? pattern.size() : offset + terminator.size();
  };
  if (pattern.starts_with("\\Q")) return find_end("\\E");
  if (pattern.starts_with('\\')) return std::min<std::size_t>(2, pattern.size());
  if (is_in_class) return pattern.starts_with("[:") ? find_end("]") : 1;
  if (pattern.starts_with("(?#") || pattern.starts_with("(*")) return find_end(")");
  if (pattern.starts_with("(?")) return std::min<std::size_t>(3, pattern.size());
  if (!pattern.starts_with('[')) return 1;
  std::size_t length = pattern.starts_with("[^]") ? 3 : pattern.starts_with("[]") ? 2 : 1;
  while (length < pattern.size() && pattern[length] != ']') {
    length += get_token_length(pattern.substr(length), true);
  }
  return std::min(length + 1, pattern.size());
}

// An upper bound on the code point that starts `text`, as the end of a range.
std::uint32_t read_range_end(std::string_view text) {
  constexpr std::uint32_t kMaxCodePoint = 0x10FFFF;
  if (text.empty()) return 0;
  if (text.front() != '\\') return decode_character(text, Charset::kUtf8mb4).code_point;
  std::uint32_t code_point = kMaxCodePoint;
  if (text.starts_with("\\x")) {
    if (!text.starts_with("\\x{")) return 0xFF;
    std::from_chars(text.begin() + 3, text.end(), code_point, 16);
  }
  return std::min(code_point, kMaxCodePoint);
}

// Whether `token` is a quantifier, or may stand between an item and its quantifier.
bool may_continue_item(std::string_view token) {
  return token == "\\E" || token.starts_with("(?#") || ascii::is_space(token.front()) ||
         std::string_view("*+?{#").find(token.front()) != std::string_view::npos;
}

}  // namespace

// Every '[' counts as a class, since what is a comment depends on options that the pattern can set.
RegexpCost estimate_regexp_cost(std::string_view pattern) {
  RegexpCost cost;
  std::size_t class_end = 0;
  for (std::size_t offset = 0; offset < pattern.size(); ++offset) {
    if (pattern[offset] == '[' && offset >= class_end) {
      class_end = offset + get_token_length(pattern.substr(offset));
      cost.max_class_bytes = std::max(cost.max_class_bytes, class_end - offset);
    } else if (pattern[offset] == '-' && offset < class_end) {
      cost.range_code_points += read_range_end(pattern.substr(offset + 1));
    }
  }
  return cost;
}

std::string insert_callouts(std::string_view pattern, std::size_t interval) {
  std::string result;
  std::size_t item_count = interval;  // Groups and quantifiers since the last callout.
  bool follows_item = true;
  while (!pattern.empty()) {
    const std::string_view token = pattern.substr(0, get_token_length(pattern));
    pattern.remove_prefix(token.size());
    // Options such as (*ANYCRLF) must come first.
    if (item_count >= interval && follows_item && !token.starts_with("(*") &&
        !may_continue_item(token)) {
      result += "(?C)";
      item_count = 0;
    }
    result += token;
    const bool ends_item = std::string_view(")*+?}").find(token.front()) != std::string_view::npos;
    item_count += ends_item;
    follows_item = ends_item || (token != "{" && may_continue_item(token));
  }
  return result;
}

}  // namespace tenantdb::sql
