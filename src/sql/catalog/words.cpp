#include "sql/catalog/words.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include <cmath>
#include "sql/types/ascii.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxWordCharacters = 84;
constexpr std::array<std::string_view, 18> kInnoDbStopWords = {
    "about", "are", "com",  "for",  "from",  "how", "that", "the",  "this",
    "und",   "was", "what", "when", "where", "who", "will", "with", "www"};
constexpr std::string_view kMyIsamStopWords[] = {
#include "sql/catalog/myisam_stop_words.inc"
};

bool is_word_character(char32_t code_point) {
  if (code_point < 0x80) {
    return absl::ascii_isalnum(static_cast<unsigned char>(code_point)) || code_point == '_';
  }
  const bool is_latin_symbol = code_point < 0xC0 || code_point == 0xD7 || code_point == 0xF7;
  const bool is_punctuation = (code_point >= 0x2000 && code_point <= 0x303F) ||
                              (code_point >= 0xFF00 && code_point <= 0xFF0F);
  return !is_latin_symbol && !is_punctuation && code_point <= 0xFFFF;
}

}  // namespace

std::size_t measure_word(std::string_view text, Charset charset) {
  std::size_t length = 0;
  while (length < text.size()) {
    const DecodedCharacter character = decode_character(text.substr(length), charset);
    if (!character.is_valid || !is_word_character(character.code_point)) break;
    length += character.length;
  }
  return length;
}

void visit_words(std::string_view text, Charset charset,
                 absl::FunctionRef<void(std::string_view)> visit) {
  while (!text.empty()) {
    const std::size_t length = measure_word(text, charset);
    if (length > 0) visit(text.substr(0, length));
    text.remove_prefix(length > 0 ? length : decode_character(text, charset).length);
  }
}

bool is_indexed_word(std::string_view word, Charset charset, TableEngine engine) {
  const std::size_t character_count = count_characters(word, charset);
  if (engine == TableEngine::kInnoDb) {
    return character_count >= kMinWordCharacters && character_count <= kMaxWordCharacters &&
           !std::ranges::binary_search(kInnoDbStopWords, std::string_view(ascii::to_lower(word)));
  }
  return character_count > kMinWordCharacters && character_count < kMaxWordCharacters &&
         !std::ranges::binary_search(kMyIsamStopWords, std::string_view(ascii::to_lower(word)));
}

absl::btree_map<std::string, std::uint32_t> count_words(const TableDefinition& definition,
                                                        const IndexDefinition& index,
                                                        std::span<const Value> row) {
  absl::btree_map<std::string, std::uint32_t> counts;
  std::string key;
  for (const KeyPart& part : index.parts) {
    const Value text = row[part.column_index];
    if (text.is_null()) continue;
    const Type& type = definition.columns[part.column_index].type;
    visit_words(text.as_string(), type.get_charset(), [&](std::string_view word) {
      if (!is_indexed_word(word, type.get_charset(), definition.engine)) return;
      key.clear();
      append_key(key, Value::from_string(word), type);
      ++counts[key];
    });
  }
  return counts;
}

double compute_row_weight(const absl::btree_map<std::string, std::uint32_t>& word_counts) {
  constexpr double kLengthPenalty = 0.0115;
  double weight_sum = 0;
  for (const auto& entry : word_counts) weight_sum += 1 + std::log(entry.second);
  const auto distinct_count = static_cast<double>(word_counts.size());
  return word_counts.empty() ? 0
                             : distinct_count / weight_sum / (1 + kLengthPenalty * distinct_count);
}

}  // namespace tenantdb::sql
