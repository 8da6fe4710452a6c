#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/arena.h"

namespace tenantdb::sql {

// A string value holds bytes in the character set of its type.
enum class Charset : std::uint8_t {
  kBinary,
  kAscii,
  kLatin1,
  kLatin2,
  kLatin5,
  kLatin7,
  kCp1250,
  kCp1251,
  kCp1256,
  kCp1257,
  kGreek,
  kHebrew,
  kKoi8r,
  kKoi8u,
  kCp850,
  kCp852,
  kCp866,
  kMacroman,
  kBig5,
  kGbk,
  kSjis,
  kUtf8mb3,
  kUtf8mb4
};

std::vector<Charset> list_charsets();
// Ignores letter case; "utf8" is utf8mb3.
std::optional<Charset> find_charset(std::string_view name);
std::string_view get_charset_name(Charset charset);
std::string_view get_charset_description(Charset charset);

inline bool is_utf8(Charset charset) {
  return charset >= Charset::kUtf8mb3;
}
// Whether the bytes above ASCII have a meaning, and it is not that of UTF-8.
inline bool is_code_page(Charset charset) {
  return charset >= Charset::kLatin1 && !is_utf8(charset);
}
// Whether a character has one or two bytes, the second of which may look like ASCII from '@' up.
inline bool is_double_byte(Charset charset) {
  return charset >= Charset::kBig5 && !is_utf8(charset);
}
inline bool is_multibyte(Charset charset) {
  return charset >= Charset::kBig5;
}
inline std::uint32_t get_max_character_bytes(Charset charset) {
  return charset == Charset::kUtf8mb4   ? 4
         : charset == Charset::kUtf8mb3 ? 3
         : is_double_byte(charset)      ? 2
                                        : 1;
}

struct DecodedCharacter {
  char32_t code_point;  // The byte itself when the sequence is malformed.
  std::uint8_t length;  // In bytes; 1 when the sequence is malformed.
  bool is_valid;
};

// Requires: `text` is not empty.
DecodedCharacter decode_character(std::string_view text, Charset charset);
// As decode_character(), but outside UTF-8 `code_point` is the character's bytes as a number, by
// which collations look up its weights.
DecodedCharacter read_character_code(std::string_view text, Charset charset);
// Whether is_double_byte(charset) holds and `text` starts with a character of two bytes.
bool starts_with_double_byte(std::string_view text, Charset charset);
// Whether a byte search's match at `offset` starts after the first byte of a character.
// Requires: a character starts at the start of `text`.
bool is_inside_character(std::string_view text, std::size_t offset, Charset charset);
// Appends nothing and returns false when `charset` lacks the character.
bool append_character(std::string& output, char32_t code_point, Charset charset);

// Requires: is_code_page(charset), other than latin1 and the double-byte ones.
char map_code_page_case(char byte, Charset charset, bool is_to_upper);

bool is_ascii(std::string_view text);
// The length in bytes of the longest well-formed prefix.
std::size_t get_valid_length(std::string_view text, Charset charset);
// A malformed byte counts as one character in both.
std::size_t count_characters(std::string_view text, Charset charset);
std::string_view get_prefix(std::string_view text, std::size_t character_count, Charset charset);

struct ConvertedText {
  std::string_view text;
  // The offset in the source of the first character that was replaced by '?'.
  std::optional<std::size_t> error_offset;
};

// Returns `text` itself when no byte changes. Binary input is validated, not converted.
ConvertedText convert_charset(std::string_view text, Charset from, Charset to, Arena& arena);
// Converts a name or a statement from a client's character set. UTF-8 is not validated.
inline std::string_view convert_code_page_to_utf8(std::string_view text, Charset from,
                                                  Arena& arena) {
  return is_code_page(from) ? convert_charset(text, from, Charset::kUtf8mb4, arena).text : text;
}

}  // namespace tenantdb::sql
