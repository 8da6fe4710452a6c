#include "sql/types/charset.h"

#include <algorithm>
#include <array>

#include "base/coding.h"
#include "sql/types/ascii.h"
#include "sql/types/double_byte.h"

namespace tenantdb::sql {
namespace {

struct CodePage {
  std::string_view name;
  std::string_view description;
  std::array<char16_t, 128> code_points;  // Of the bytes from 0x80; 0 for an unassigned one.
  std::array<std::uint8_t, 256> upper_case;
  std::array<std::uint8_t, 256> lower_case;
};

// The character sets between latin1 and big5.
constexpr CodePage kCodePages[] = {
#include "sql/types/code_pages.inc"
};
static_assert(std::size(kCodePages) ==
              static_cast<int>(Charset::kBig5) - static_cast<int>(Charset::kLatin2));

const CodePage* find_code_page(Charset charset) {
  return charset > Charset::kLatin1 && !is_multibyte(charset)
             ? &kCodePages[static_cast<int>(charset) - static_cast<int>(Charset::kLatin2)]
             : nullptr;
}

// The index in the lists of the other character sets.
std::size_t get_list_index(Charset charset) {
  return static_cast<std::size_t>(charset) - (is_multibyte(charset) ? std::size(kCodePages) : 0);
}

// MySQL's latin1 is Windows-1252, which differs from Unicode in the bytes 0x80 to 0x9F.
constexpr char32_t kWindows1252[] = {
    0x20AC, 0x0081, 0x201A, 0x0192, 0x201E, 0x2026, 0x2020, 0x2021, 0x02C6, 0x2030, 0x0160,
    0x2039, 0x0152, 0x008D, 0x017D, 0x008F, 0x0090, 0x2018, 0x2019, 0x201C, 0x201D, 0x2022,
    0x2013, 0x2014, 0x02DC, 0x2122, 0x0161, 0x203A, 0x0153, 0x009D, 0x017E, 0x0178};

std::size_t get_ascii_length(std::string_view text) {
  std::size_t length = 0;
  while (length + 8 <= text.size() &&
         (load_fixed<std::uint64_t>(text.data() + length) & 0x8080808080808080) == 0) {
    length += 8;
  }
  while (length < text.size() && static_cast<std::uint8_t>(text[length]) < 0x80) ++length;
  return length;
}

DecodedCharacter decode_utf8(std::string_view text, std::size_t max_length) {
  static constexpr char32_t kMinCodePoints[] = {0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<std::uint8_t>(text.front());
  const DecodedCharacter malformed{lead, 1, false};
  const auto length = static_cast<std::uint8_t>(std::countl_one(lead));
  if (length < 2 || length > std::min(max_length, text.size())) return malformed;
  char32_t code_point = lead & (0x7F >> length);
  for (char byte : text.substr(1, length - 1)) {
    if ((byte & 0xC0) != 0x80) return malformed;
    code_point = code_point << 6 | (byte & 0x3F);
  }
  if (code_point < kMinCodePoints[length] || code_point > 0x10FFFF) return malformed;
  return {code_point, length, true};
}

bool append_utf8(std::string& output, char32_t code_point, std::uint32_t max_length) {
  const std::uint32_t length = code_point < 0x800 ? 2 : code_point < 0x10000 ? 3 : 4;
  if (length > max_length) return false;
  output += static_cast<char>((0xF00 >> length) | (code_point >> (6 * (length - 1))));
  for (std::uint32_t index = length - 1; index-- > 0;) {
    output += static_cast<char>(0x80 | ((code_point >> (6 * index)) & 0x3F));
  }
  return true;
}

}  // namespace

std::vector<Charset> list_charsets() {
  std::vector<Charset> charsets(static_cast<std::size_t>(Charset::kUtf8mb4) + 1);
  for (std::size_t index = 0; index < charsets.size(); ++index)
    charsets[index] = static_cast<Charset>(index);
  return charsets;
}

std::optional<Charset> find_charset(std::string_view name) {
  if (ascii::equals_ignoring_case(name, "utf8")) return Charset::kUtf8mb3;
  for (Charset charset : list_charsets()) {
    if (ascii::equals_ignoring_case(name, get_charset_name(charset))) return charset;
  }
  return std::nullopt;
}

std::string_view get_charset_name(Charset charset) {
  static constexpr std::string_view kNames[] = {"binary", "ascii", "latin1",  "big5",
                                                "gbk",    "sjis",  "utf8mb3", "utf8mb4"};
  const CodePage* page = find_code_page(charset);
  return page != nullptr ? page->name : kNames[get_list_index(charset)];
}

std::string_view get_charset_description(Charset charset) {
  static constexpr std::string_view kDescriptions[] = {
      "Binary pseudo charset",  "US ASCII",
      "cp1252 West European",   "Big5 Traditional Chinese",
      "GBK Simplified Chinese", "Shift-JIS Japanese",
      "UTF-8 Unicode",          "UTF-8 Unicode"};
  const CodePage* page = find_code_page(charset);
  return page != nullptr ? page->description : kDescriptions[get_list_index(charset)];
}

bool starts_with_double_byte(std::string_view text, Charset charset) {
  if (!is_double_byte(charset) || text.size() < 2) return false;
  const auto is_in_range = [text](std::size_t index, std::uint8_t first, std::uint8_t last) {
    return static_cast<std::uint8_t>(text[index]) >= first &&
           static_cast<std::uint8_t>(text[index]) <= last;
  };
  const bool has_low_trail = is_in_range(1, 0x40, 0x7E);
  if (charset == Charset::kBig5)
    return is_in_range(0, 0xA1, 0xF9) && (has_low_trail || is_in_range(1, 0xA1, 0xFE));
  if (charset == Charset::kGbk)
    return is_in_range(0, 0x81, 0xFE) && (has_low_trail || is_in_range(1, 0x80, 0xFE));
  return (is_in_range(0, 0x81, 0x9F) || is_in_range(0, 0xE0, 0xFC)) &&
         (has_low_trail || is_in_range(1, 0x80, 0xFC));
}

bool is_inside_character(std::string_view text, std::size_t offset, Charset charset) {
  if (!is_multibyte(charset)) return false;
  // No byte of UTF-8 can both start and continue a character.
  std::size_t boundary = is_utf8(charset) ? offset - std::min<std::size_t>(offset, 3) : 0;
  while (boundary < offset) boundary += read_character_code(text.substr(boundary), charset).length;
  return boundary != offset;
}

DecodedCharacter read_character_code(std::string_view text, Charset charset) {
  const auto byte = static_cast<std::uint8_t>(text.front());
  if (byte < 0x80 || !is_multibyte(charset)) return {byte, 1, true};
  if (is_utf8(charset)) return decode_utf8(text, get_max_character_bytes(charset));
  if (starts_with_double_byte(text, charset))
    return {static_cast<char32_t>(byte << 8 | static_cast<std::uint8_t>(text[1])), 2, true};
  return {byte, 1, get_double_byte_code_point(byte, charset) != 0};
}

DecodedCharacter decode_character(std::string_view text, Charset charset) {
  const auto byte = static_cast<std::uint8_t>(text.front());
  if (byte < 0x80) return {byte, 1, true};
  if (is_utf8(charset)) return decode_utf8(text, get_max_character_bytes(charset));
  if (is_double_byte(charset)) {
    const DecodedCharacter character = read_character_code(text, charset);
    const char32_t code_point = get_double_byte_code_point(character.code_point, charset);
    return {code_point != 0 ? code_point : byte, character.length, code_point != 0};
  }
  if (const CodePage* page = find_code_page(charset)) {
    const char32_t code_point = page->code_points[byte - 0x80];
    return {code_point != 0 ? code_point : byte, 1, code_point != 0};
  }
  if (charset == Charset::kLatin1 && byte < 0xA0) return {kWindows1252[byte - 0x80], 1, true};
  return {byte, 1, charset != Charset::kAscii};
}

bool append_character(std::string& output, char32_t code_point, Charset charset) {
  if (code_point >= 0x80) {
    if (is_utf8(charset)) return append_utf8(output, code_point, get_max_character_bytes(charset));
    if (is_double_byte(charset)) {
      const std::uint16_t code = get_double_byte_code(code_point, charset);
      if (code == 0) return false;
      if (code > 0xFF) output += static_cast<char>(code >> 8);
      code_point = code & 0xFF;
    }
    if (const CodePage* page = find_code_page(charset)) {
      const auto* entry = std::ranges::find(page->code_points, code_point);
      if (entry == page->code_points.end()) return false;
      code_point = 0x80 + (entry - page->code_points.begin());
    }
    if (charset == Charset::kLatin1 && (code_point < 0xA0 || code_point > 0xFF)) {
      const char32_t* entry = std::ranges::find(kWindows1252, code_point);
      if (entry == std::end(kWindows1252)) return false;
      code_point = 0x80 + (entry - kWindows1252);
    }
    if (charset == Charset::kAscii || code_point > 0xFF) return false;
  }
  output += static_cast<char>(code_point);
  return true;
}

char map_code_page_case(char byte, Charset charset, bool is_to_upper) {
  const CodePage& page = *find_code_page(charset);
  return static_cast<char>(
      (is_to_upper ? page.upper_case : page.lower_case)[static_cast<std::uint8_t>(byte)]);
}

bool is_ascii(std::string_view text) {
  return get_ascii_length(text) == text.size();
}

std::size_t get_valid_length(std::string_view text, Charset charset) {
  if (charset == Charset::kBinary || (is_code_page(charset) && !is_multibyte(charset)))
    return text.size();
  std::size_t length = get_ascii_length(text);
  while (length < text.size()) {
    const DecodedCharacter character = read_character_code(text.substr(length), charset);
    if (!character.is_valid) break;
    length += character.length;
    length += get_ascii_length(text.substr(length));
  }
  return length;
}

std::size_t count_characters(std::string_view text, Charset charset) {
  if (!is_multibyte(charset)) return text.size();
  std::size_t count = get_ascii_length(text);
  for (text.remove_prefix(count); !text.empty(); ++count) {
    text.remove_prefix(decode_character(text, charset).length);
  }
  return count;
}

std::string_view get_prefix(std::string_view text, std::size_t character_count, Charset charset) {
  if (!is_multibyte(charset) || character_count >= text.size())
    return text.substr(0, character_count);
  std::size_t length = get_ascii_length(text.substr(0, character_count));
  for (std::size_t count = length; count < character_count && length < text.size(); ++count) {
    length += decode_character(text.substr(length), charset).length;
  }
  return text.substr(0, length);
}

ConvertedText convert_charset(std::string_view text, Charset from, Charset to, Arena& arena) {
  if (to == Charset::kBinary) return {text};
  if (from == Charset::kBinary) from = to;
  const bool shares_encoding = from == to || (is_utf8(from) && is_utf8(to));
  const std::size_t unchanged_length =
      shares_encoding ? get_valid_length(text, std::min(from, to)) : get_ascii_length(text);
  if (unchanged_length == text.size()) return {text};

  std::string output(text.substr(0, unchanged_length));
  std::optional<std::size_t> error_offset;
  for (std::size_t offset = unchanged_length; offset < text.size();) {
    const DecodedCharacter character = from == to ? read_character_code(text.substr(offset), from)
                                                  : decode_character(text.substr(offset), from);
    if (character.is_valid && from == to) {
      output += text.substr(offset, character.length);
    } else if (!character.is_valid || !append_character(output, character.code_point, to)) {
      output += '?';
      error_offset = error_offset.value_or(offset);
    }
    offset += character.length;
  }
  return {arena.copy(output), error_offset};
}

}  // namespace tenantdb::sql
