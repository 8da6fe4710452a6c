#include "sql/types/collation.h"

#include <algorithm>
#include <cstring>

#include "sql/types/ascii.h"
#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

// For each character set, the default collation comes first and the bin collation second.
constexpr Collation kCollations[] = {
    {45, "utf8mb4_general_ci", Charset::kUtf8mb4, true, true, &kUnicodeGeneral},
    {46, "utf8mb4_bin", Charset::kUtf8mb4, false, true, nullptr},
    {224, "utf8mb4_unicode_ci", Charset::kUtf8mb4, false, true, &kUnicode400},
    {246, "utf8mb4_unicode_520_ci", Charset::kUtf8mb4, false, true, &kUnicode520},
    {63, "binary", Charset::kBinary, true, false, nullptr},
    {33, "utf8mb3_general_ci", Charset::kUtf8mb3, true, true, &kUnicodeGeneral},
    {83, "utf8mb3_bin", Charset::kUtf8mb3, false, true, nullptr},
    {192, "utf8mb3_unicode_ci", Charset::kUtf8mb3, false, true, &kUnicode400},
    {214, "utf8mb3_unicode_520_ci", Charset::kUtf8mb3, false, true, &kUnicode520},
    {8, "latin1_swedish_ci", Charset::kLatin1, true, true, &kLatin1Swedish},
    {47, "latin1_bin", Charset::kLatin1, false, true, nullptr},
    {48, "latin1_general_ci", Charset::kLatin1, false, true, &kLatin1General},
    {49, "latin1_general_cs", Charset::kLatin1, false, true, &kLatin1GeneralCs},
    {5, "latin1_german1_ci", Charset::kLatin1, false, true, &kLatin1German1},
    {31, "latin1_german2_ci", Charset::kLatin1, false, true, &kLatin1German2},
    {15, "latin1_danish_ci", Charset::kLatin1, false, true, &kLatin1Danish},
    {94, "latin1_spanish_ci", Charset::kLatin1, false, true, &kLatin1Spanish},
    {11, "ascii_general_ci", Charset::kAscii, true, true, &kAsciiGeneral},
    {65, "ascii_bin", Charset::kAscii, false, true, nullptr},
    {1069, "utf8mb4_general_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicodeGeneral},
    {1070, "utf8mb4_nopad_bin", Charset::kUtf8mb4, false, false, nullptr},
    {1248, "utf8mb4_unicode_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicode400},
    {1270, "utf8mb4_unicode_520_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicode520},
};

// The default collations of MySQL 8 and MariaDB 11, mapped to the closest that MariaDB 10.11 has,
// so that their dumps import and ours load into MariaDB.
struct CollationAlias {
  std::string_view name;
  std::uint16_t id;
  std::uint16_t target_id;
};

constexpr CollationAlias kAliases[] = {
    {"utf8mb4_0900_ai_ci", 255, 1270},
    {"utf8mb4_0900_bin", 309, 1070},
    {"utf8mb4_uca1400_ai_ci", 2304, 246},
    {"utf8mb3_uca1400_ai_ci", 2048, 214},
};

constexpr int kEndOfText = -1;

// Follows each padding weight in a key, and tells how the rest orders against more padding.
enum PaddingMarker : char { kRestIsLess = 1, kRestIsEmpty, kRestIsGreater };

// Yields a string's weights: its bytes when the collation has no table.
class WeightScanner {
 public:
  WeightScanner(const Collation& collation, std::string_view text)
      : collation_(collation), text_(text) {}

  int read_weight() {
    if (!prefix_.empty()) {
      const int weight = prefix_.front();
      prefix_ = prefix_.subspan(1);
      return weight;
    }
    if (last_weight_ != kEndOfText) return std::exchange(last_weight_, kEndOfText);
    while (!text_.empty()) {
      char32_t character = static_cast<std::uint8_t>(text_.front());
      std::size_t length = 1;
      if (character >= 0x80 && collation_.weights != nullptr && is_utf8(collation_.charset)) {
        const DecodedCharacter decoded = decode_character(text_, collation_.charset);
        character = decoded.is_valid ? decoded.code_point : U'\uFFFD';
        length = decoded.length;
      }
      text_.remove_prefix(length);
      if (collation_.weights == nullptr) return static_cast<int>(character);
      const CharacterWeights weights = collation_.weights->get_weights(character);
      if (weights.is_ignorable) continue;
      if (weights.prefix.empty()) return weights.last_weight;
      prefix_ = weights.prefix.subspan(1);
      last_weight_ = weights.last_weight;
      return weights.prefix.front();
    }
    return kEndOfText;
  }

 private:
  const Collation& collation_;
  std::string_view text_;
  std::span<const std::uint16_t> prefix_;
  int last_weight_ = kEndOfText;
};

int get_space_weight(const Collation& collation) {
  return collation.weights != nullptr ? collation.weights->get_weights(' ').last_weight : ' ';
}

constexpr std::size_t kMaxWeightBytes = 3;

// Order-preserving and self-delimiting; one byte for ASCII in the general collations. Returns the
// end of the output.
char* write_weight(char* output, const Collation& collation, int weight) {
  if (weight >= 0x80 && collation.weights != nullptr) {
    if (weight >= 0x4000) *output++ = '\xC0';
    *output++ = static_cast<char>(weight >> 8 | (weight < 0x4000 ? 0x80 : 0));
  }
  *output++ = static_cast<char>(weight);
  return output;
}

void append_weight(std::string& key, const Collation& collation, int weight) {
  char bytes[kMaxWeightBytes];
  key.append(bytes, write_weight(bytes, collation, weight) - bytes);
}

bool is_printable_ascii(char byte) {
  return byte > ' ' && byte < '\x7F';
}

// The fast path for keys: a printable ASCII character has exactly one weight in every collation,
// and it is not the space's. Returns the rest of `text`.
std::string_view append_printable_prefix(std::string& key, const Collation& collation,
                                         std::string_view text) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, [](char byte) {
                                  return is_printable_ascii(byte);
                                }));
  if (collation.weights == nullptr) {
    key += prefix;
  } else {
    const std::size_t start = key.size();
    key.resize(start + prefix.size() * kMaxWeightBytes);
    const WeightRun* runs = collation.weights->runs.data();
    char* output = key.data() + start;
    for (char byte : prefix)
      output = write_weight(output, collation, runs[static_cast<std::uint8_t>(byte)].last_weight);
    key.resize(output - key.data());
  }
  return text.substr(prefix.size());
}

// A collation without padding terminates its keys as if it padded with a weight below all others.
void append_padding(std::string& key, const Collation& collation, PaddingMarker marker) {
  append_weight(key, collation, collation.pads_with_spaces ? get_space_weight(collation) : 0);
  key += marker;
}

struct LikeCharacter {
  char32_t code;  // Indexes the collation's weight table.
  std::size_t length;
};

LikeCharacter read_like_character(std::string_view text, Charset charset) {
  const auto byte = static_cast<std::uint8_t>(text.front());
  if (byte < 0x80 || !is_utf8(charset)) return {byte, 1};
  const DecodedCharacter decoded = decode_character(text, charset);
  return {decoded.code_point, decoded.length};
}

// Skips the ASCII characters of `text` that cannot match the first of `pattern`.
std::string_view skip_mismatches(std::string_view text, std::string_view pattern,
                                 const Collation& collation, char32_t escape) {
  const char first = pattern.front();
  if (!is_printable_ascii(first) || first == '%' || first == '_' ||
      static_cast<char32_t>(first) == escape)
    return text;
  const auto get_weight = [table = collation.weights](char byte) -> int {
    return table != nullptr ? table->runs[byte].last_weight : byte;
  };
  const auto candidate = std::ranges::find_if(text, [&, weight = get_weight(first)](char byte) {
    return (byte & 0x80) != 0 || get_weight(byte) == weight;
  });
  return {candidate, text.end()};
}

struct LikeToken {
  enum Kind { kCharacter, kAnyCharacter, kAnySequence } kind;
  LikeCharacter character;
  std::size_t length;  // Includes an escape character.
};

LikeToken read_like_token(std::string_view pattern, Charset charset, char32_t escape) {
  const LikeCharacter first = read_like_character(pattern, charset);
  if (first.code == '%') return {LikeToken::kAnySequence, first, 1};
  if (first.code == escape && first.length < pattern.size()) {
    const LikeCharacter second = read_like_character(pattern.substr(first.length), charset);
    return {LikeToken::kCharacter, second, first.length + second.length};
  }
  return {first.code == '_' ? LikeToken::kAnyCharacter : LikeToken::kCharacter, first,
          first.length};
}

}  // namespace

int Collation::compare(std::string_view left, std::string_view right) const {
  if (weights == nullptr && !pads_with_spaces) return left.compare(right);
  // No collation has contractions, so equal leading characters cancel.
  std::size_t common_length = std::ranges::mismatch(left, right).in1 - left.begin();
  while (common_length > 0 && (left[common_length - 1] & 0x80) != 0) --common_length;
  WeightScanner left_scanner(*this, left.substr(common_length));
  WeightScanner right_scanner(*this, right.substr(common_length));
  const int padding = pads_with_spaces ? get_space_weight(*this) : kEndOfText;
  while (true) {
    const int left_weight = left_scanner.read_weight();
    const int right_weight = right_scanner.read_weight();
    if (left_weight == kEndOfText && right_weight == kEndOfText) return 0;
    const int difference = (left_weight == kEndOfText ? padding : left_weight) -
                           (right_weight == kEndOfText ? padding : right_weight);
    if (difference != 0) return difference;
  }
}

void Collation::append_key(std::string& key, std::string_view text) const {
  append_key_prefix(key, text);
  append_padding(key, *this, kRestIsEmpty);
}

void Collation::append_key_prefix(std::string& key, std::string_view prefix) const {
  const int space_weight = pads_with_spaces ? get_space_weight(*this) : kEndOfText;
  std::size_t pending_space_count = 0;
  WeightScanner scanner(*this, append_printable_prefix(key, *this, prefix));
  for (int weight = scanner.read_weight(); weight != kEndOfText; weight = scanner.read_weight()) {
    if (weight == space_weight) {
      ++pending_space_count;
      continue;
    }
    for (; pending_space_count > 0; --pending_space_count) {
      append_padding(key, *this, weight < space_weight ? kRestIsLess : kRestIsGreater);
    }
    append_weight(key, *this, weight);
    if (weight == 0 && !pads_with_spaces) key += kRestIsGreater;
  }
}

bool Collation::matches_like(std::string_view text, std::string_view pattern, char32_t escape,
                             absl::FunctionRef<void()> check_interrupt) const {
  constexpr std::uint64_t kStepsPerCheck = 1 << 14;
  // Only the last '%' needs backtracking: these are the positions at which to retry it.
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  for (std::uint64_t step = 1; !text.empty(); ++step) {
    if (step % kStepsPerCheck == 0) check_interrupt();
    if (!pattern.empty()) {
      const LikeToken token = read_like_token(pattern, charset, escape);
      pattern.remove_prefix(token.length);
      if (token.kind == LikeToken::kAnySequence) {
        if (pattern.empty()) return true;
        retry_pattern = pattern;
        retry_text = text;
        continue;
      }
      const LikeCharacter character = read_like_character(text, charset);
      if (token.kind == LikeToken::kAnyCharacter || character.code == token.character.code ||
          (weights != nullptr &&
           weights->get_weights(character.code) == weights->get_weights(token.character.code))) {
        text.remove_prefix(character.length);
        continue;
      }
    }
    if (!retry_pattern) return false;
    retry_text.remove_prefix(read_like_character(retry_text, charset).length);
    text = retry_text = skip_mismatches(retry_text, *retry_pattern, *this, escape);
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

std::span<const Collation> list_collations() {
  return kCollations;
}

const Collation* find_collation(std::string_view name) {
  std::string canonical_name = ascii::to_lower(name);
  if (canonical_name.starts_with("utf8_")) canonical_name.insert(4, "mb3");
  for (const Collation& collation : kCollations) {
    if (collation.name == canonical_name) return &collation;
  }
  for (const CollationAlias& alias : kAliases) {
    if (alias.name == canonical_name) return find_collation(alias.target_id);
  }
  return nullptr;
}

const Collation* find_collation(std::uint16_t id) {
  for (const Collation& collation : kCollations) {
    if (collation.id == id) return &collation;
  }
  for (const CollationAlias& alias : kAliases) {
    if (alias.id == id) return find_collation(alias.target_id);
  }
  return nullptr;
}

const Collation& get_default_collation(Charset charset) {
  return *std::ranges::find(kCollations, charset, &Collation::charset);
}

const Collation& get_bin_collation(Charset charset) {
  return (&get_default_collation(charset))[charset == Charset::kBinary ? 0 : 1];
}

std::string get_like_prefix(std::string_view pattern, Charset charset, char32_t escape) {
  std::string prefix;
  while (!pattern.empty()) {
    const LikeToken token = read_like_token(pattern, charset, escape);
    if (token.kind != LikeToken::kCharacter) break;
    prefix += pattern.substr(token.length - token.character.length, token.character.length);
    pattern.remove_prefix(token.length);
  }
  return prefix;
}

}  // namespace tenantdb::sql
