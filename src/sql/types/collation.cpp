#include "sql/types/collation.h"

#include <algorithm>
#include <cstring>

#include "sql/preemption.h"
#include "sql/types/uuid.h"
#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

constexpr int kEndOfText = -1;
// A malformed byte, which no column stores, equals only itself and orders after all characters.
constexpr int kMalformedByteWeight = 0xFFFF;
constexpr char32_t kFirstMalformedByteCode = 0x110000;

// Follows each padding weight in a key, and tells how the rest orders against more padding.
enum PaddingMarker : char { kRestIsLess = 1, kRestIsEmpty, kRestIsGreater };

// One level of a collation.
struct Level {
  const WeightTable* weights;
  Charset charset;
  bool pads_with_spaces;
};

// As in MariaDB, the levels after the first always pad.
Level get_level(const Collation& collation, const WeightTable* weights) {
  return {weights, collation.charset, collation.pads_with_spaces || weights != collation.weights};
}

// Whether each printable ASCII character has one weight, unless a non-ASCII character follows it.
bool has_plain_ascii(const WeightTable* weights) {
  return weights == nullptr || weights->base == nullptr;
}

// Returns the length of the start of `text` that completes the contraction `rule`, or 0.
std::size_t match_contraction(const WeightRule& rule, std::string_view text, Charset charset) {
  std::size_t length = 0;
  for (std::size_t index = 1; index < rule.characters.size() && rule.characters[index] != 0;
       ++index) {
    if (length == text.size()) return 0;
    const DecodedCharacter next = decode_character(text.substr(length), charset);
    if (!next.is_valid || next.code_point != rule.characters[index]) return 0;
    length += next.length;
  }
  return length;
}

// Yields a string's weights: its bytes when the collation has no table.
class WeightScanner {
 public:
  WeightScanner(const Level& level, std::string_view text) : level_(level), text_(text) {}

  int read_weight() {
    if (!prefix_.empty()) {
      const int weight = prefix_.front();
      prefix_ = prefix_.subspan(1);
      return weight;
    }
    if (last_weight_ != kEndOfText) return std::exchange(last_weight_, kEndOfText);
    while (!text_.empty()) {
      if (text_.size() >= kLargeInputBytes) [[unlikely]] {
        poller_.poll_tick();
      }
      char32_t character = static_cast<std::uint8_t>(text_.front());
      std::size_t length = 1;
      if (character >= 0x80 && level_.weights != nullptr && is_multibyte(level_.charset)) {
        const DecodedCharacter decoded = read_character_code(text_, level_.charset);
        if (!decoded.is_valid) [[unlikely]] {
          text_.remove_prefix(1);
          last_weight_ = static_cast<int>(character);
          return kMalformedByteWeight;
        }
        character = decoded.code_point;
        length = decoded.length;
      }
      text_.remove_prefix(length);
      if (level_.weights == nullptr) return static_cast<int>(character);
      const CharacterWeights weights = read_character_weights(character);
      if (weights.is_ignorable) continue;
      if (weights.prefix.empty()) return weights.last_weight;
      prefix_ = weights.prefix.subspan(1);
      last_weight_ = weights.last_weight;
      return weights.prefix.front();
    }
    return kEndOfText;
  }

 private:
  // Consumes the rest of the longest contraction that `character` starts, if there is one.
  CharacterWeights read_character_weights(char32_t character) {
    const WeightTable& table = *level_.weights;
    CharacterWeights weights = table.get_weights(character);
    if (!table.has_rules() || text_.empty() ||
        (has_plain_ascii(&table) && (text_.front() & 0x80) == 0)) {
      return weights;
    }
    std::size_t longest_length = 0;
    for (const WeightTable* source = &table; source != nullptr; source = source->base) {
      for (const WeightRule& rule : source->find_rules(character)) {
        if (const std::size_t length = match_contraction(rule, text_, level_.charset);
            length > longest_length) {
          longest_length = length;
          weights = source->get_weights(rule);
        }
      }
    }
    text_.remove_prefix(longest_length);
    return weights;
  }

  const Level level_;
  std::string_view text_;
  std::span<const std::uint16_t> prefix_;
  int last_weight_ = kEndOfText;
  InterruptPoller poller_;
};

int get_space_weight(const Level& level) {
  return level.weights != nullptr ? level.weights->get_weights(' ').last_weight : ' ';
}

constexpr std::size_t kMaxWeightBytes = 3;

// Order-preserving and self-delimiting; one byte for ASCII in the general collations. Returns the
// end of the output.
char* write_weight(char* output, const Level& level, int weight) {
  if (weight >= 0x80 && level.weights != nullptr) {
    if (weight >= 0x4000) *output++ = '\xC0';
    *output++ = static_cast<char>(weight >> 8 | (weight < 0x4000 ? 0x80 : 0));
  }
  *output++ = static_cast<char>(weight);
  return output;
}

void append_weight(std::string& key, const Level& level, int weight) {
  char bytes[kMaxWeightBytes];
  key.append(bytes, write_weight(bytes, level, weight) - bytes);
}

bool is_printable_ascii(char byte) {
  return byte > ' ' && byte < '\x7F';
}

// The fast path for the first level of keys. Requires: has_plain_ascii(). Returns the rest of
// `text`.
std::string_view append_printable_prefix(std::string& key, const Level& level,
                                         std::string_view text) {
  std::string_view prefix(text.begin(), std::ranges::find_if_not(text, [](char byte) {
                            return is_printable_ascii(byte);
                          }));
  if (level.weights == nullptr) {
    key += prefix;
  } else {
    if (!prefix.empty() && prefix.size() < text.size()) prefix.remove_suffix(1);
    const std::size_t start = key.size();
    key.resize(start + prefix.size() * kMaxWeightBytes);
    const WeightRun* runs = level.weights->runs.data();
    char* output = key.data() + start;
    const int space_weight = runs[' '].last_weight;
    for (const char& byte : prefix) {
      const int weight = runs[static_cast<std::uint8_t>(byte)].last_weight;
      if (weight == space_weight) [[unlikely]] {
        prefix = {prefix.data(), &byte};
        break;
      }
      output = write_weight(output, level, weight);
    }
    key.resize(output - key.data());
  }
  return text.substr(prefix.size());
}

// A collation without padding terminates its keys as if it padded with a weight below all others.
void append_padding(std::string& key, const Level& level, PaddingMarker marker) {
  append_weight(key, level, level.pads_with_spaces ? get_space_weight(level) : 0);
  key += marker;
}

void append_weights(std::string& key, const Level& level, std::string_view text) {
  const int space_weight = level.pads_with_spaces ? get_space_weight(level) : kEndOfText;
  std::size_t pending_space_count = 0;
  WeightScanner scanner(level, text);
  for (int weight = scanner.read_weight(); weight != kEndOfText; weight = scanner.read_weight()) {
    if (weight == space_weight) {
      ++pending_space_count;
      continue;
    }
    for (; pending_space_count > 0; --pending_space_count) {
      append_padding(key, level, weight < space_weight ? kRestIsLess : kRestIsGreater);
    }
    append_weight(key, level, weight);
    if (weight == 0 && !level.pads_with_spaces) key += kRestIsGreater;
  }
}

int compare_weights(const Level& level, std::string_view left, std::string_view right) {
  if (has_plain_ascii(level.weights)) {
    // Equal leading characters cancel, up to an ASCII character, which may start a contraction.
    std::size_t common_length = std::ranges::mismatch(left, right).in1 - left.begin();
    while (common_length > 0 && (left[common_length - 1] & 0x80) != 0) --common_length;
    if (common_length > 0 && level.weights != nullptr && level.weights->has_rules())
      --common_length;
    left.remove_prefix(common_length);
    right.remove_prefix(common_length);
  }
  WeightScanner left_scanner(level, left);
  WeightScanner right_scanner(level, right);
  const int padding = level.pads_with_spaces ? get_space_weight(level) : kEndOfText;
  while (true) {
    const int left_weight = left_scanner.read_weight();
    const int right_weight = right_scanner.read_weight();
    if (left_weight == kEndOfText && right_weight == kEndOfText) return 0;
    const int difference = (left_weight == kEndOfText ? padding : left_weight) -
                           (right_weight == kEndOfText ? padding : right_weight);
    if (difference != 0) return difference;
  }
}

// LIKE compares single characters, and so knows no contractions. Unlike '=', it distinguishes the
// supplementary characters, for which Unicode 4.0.0's table has one shared weight.
bool have_equal_weights(const Collation& collation, char32_t left, char32_t right) {
  if (collation.weights == nullptr) return false;
  const bool is_unicode_400 =
      collation.weights == &kUnicode400 || collation.weights->base == &kUnicode400;
  if (std::max(left, right) >= (is_unicode_400 ? 0x10000 : kFirstMalformedByteCode)) return false;
  const auto is_equal_at = [&](const WeightTable* table) {
    return table == nullptr || table->get_weights(left) == table->get_weights(right);
  };
  return is_equal_at(collation.weights) &&
         std::ranges::all_of(collation.further_levels, is_equal_at);
}

// Whether a character like `first` may start a contraction with one like the start of `rest`, or
// with any character if `rest` is empty.
bool may_contract(const WeightTable& table, char32_t first, std::string_view rest,
                  Charset charset) {
  const CharacterWeights first_weights = table.get_weights(first);
  for (const WeightTable* source = &table; source != nullptr; source = source->base) {
    char32_t other_character = 0;
    for (const WeightRule& rule : source->rules) {
      if (rule.characters[1] == 0 || rule.characters[0] == other_character) continue;
      if (table.get_weights(rule.characters[0]) != first_weights) {
        other_character = rule.characters[0];
      } else if (rest.empty() ||
                 table.get_weights(rule.characters[1]) ==
                     table.get_weights(decode_character(rest, charset).code_point)) {
        return true;
      }
    }
  }
  return false;
}

struct LikeCharacter {
  char32_t code;  // Indexes the collation's weight table.
  std::size_t length;
};

LikeCharacter read_like_character(std::string_view text, Charset charset) {
  const auto byte = static_cast<std::uint8_t>(text.front());
  if (byte < 0x80 || !is_multibyte(charset)) return {byte, 1};
  const DecodedCharacter decoded = read_character_code(text, charset);
  return {decoded.is_valid ? decoded.code_point : kFirstMalformedByteCode + byte, decoded.length};
}

// Skips the ASCII characters of `text` that cannot match the first of `pattern`.
std::string_view skip_mismatches(std::string_view text, std::string_view pattern,
                                 const Collation& collation, char32_t escape) {
  const char first = pattern.front();
  if (!has_plain_ascii(collation.weights) || !is_printable_ascii(first) || first == '%' ||
      first == '_' || static_cast<char32_t>(first) == escape)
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
  if (is_uuid) [[unlikely]]
    return make_uuid_key(left).compare(make_uuid_key(right));
  int order = compare_weights(get_level(*this, weights), left, right);
  for (const WeightTable* table : further_levels) {
    if (order != 0 || table == nullptr) break;
    order = compare_weights(get_level(*this, table), left, right);
  }
  return order;
}

void Collation::append_key(std::string& key, std::string_view text) const {
  if (is_uuid) [[unlikely]] {
    key += make_uuid_key(text);
    return;
  }
  append_key_prefix(key, text);
  append_padding(key, get_level(*this, weights), kRestIsEmpty);
  for (const WeightTable* table : further_levels) {
    if (table == nullptr) break;
    append_weights(key, get_level(*this, table), text);
    append_padding(key, get_level(*this, table), kRestIsEmpty);
  }
}

void Collation::append_key_prefix(std::string& key, std::string_view prefix) const {
  const Level level = get_level(*this, weights);
  if (has_plain_ascii(weights)) prefix = append_printable_prefix(key, level, prefix);
  if (!prefix.empty()) append_weights(key, level, prefix);
}

std::string_view Collation::trim_contractions(std::string_view prefix) const {
  // A longer prefix hardly narrows a range, and each character costs a pass over the rules.
  constexpr std::size_t kMaxCheckedBytes = 256;
  if (weights == nullptr || !weights->has_rules()) return prefix;
  std::size_t length = 0;
  while (length < std::min(prefix.size(), kMaxCheckedBytes)) {
    const DecodedCharacter character = decode_character(prefix.substr(length), charset);
    if (may_contract(*weights, character.code_point, prefix.substr(length + character.length),
                     charset))
      break;
    length += character.length;
  }
  return prefix.substr(0, length);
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
          have_equal_weights(*this, character.code, token.character.code)) {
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
