#pragma once

#include <algorithm>
#include <string>
#include <string_view>

// Locale-independent character classes, for keywords and the text forms of numbers and dates.
namespace tenantdb::sql::ascii {

constexpr bool is_digit(char byte) {
  return byte >= '0' && byte <= '9';
}
constexpr bool is_space(char byte) {
  return byte == ' ' || (byte >= '\t' && byte <= '\r');
}
constexpr char to_lower(char byte) {
  return byte >= 'A' && byte <= 'Z' ? byte + 32 : byte;
}
constexpr bool is_letter(char byte) {
  return to_lower(byte) >= 'a' && to_lower(byte) <= 'z';
}
constexpr bool is_punctuation(char byte) {
  return byte > ' ' && byte < 127 && !is_digit(byte) && !is_letter(byte);
}

inline std::string to_lower(std::string_view text) {
  std::string result(text);
  for (char& byte : result) byte = to_lower(byte);
  return result;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, [](char a, char b) { return to_lower(a) == to_lower(b); });
}

inline std::string_view skip_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  return text;
}

// Removes only U+0020, which is what CHAR columns and collations pad with.
inline std::string_view trim_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

inline std::size_t count_leading_digits(std::string_view text) {
  return std::ranges::find_if_not(text, is_digit) - text.begin();
}

inline bool consume(std::string_view& text, char expected) {
  if (!text.starts_with(expected)) return false;
  text.remove_prefix(1);
  return true;
}

}  // namespace tenantdb::sql::ascii
