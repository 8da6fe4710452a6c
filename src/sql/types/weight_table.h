#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace tenantdb::sql {

// The characters from `first_character` to the next run. A character's weights are a prefix that
// the run shares, then `last_weight` + `step` * (character - `first_character`).
struct WeightRun {
  std::uint32_t first_character;
  std::uint16_t last_weight = 0;
  std::uint16_t prefix_offset : 15 = 0;
  std::uint16_t step : 1 = 0;
};

// The weights of a contraction, such as the Czech "ch", or of a character that a language moves.
struct WeightRule {
  std::array<char32_t, 3> characters;  // Padded with zeros.
  std::uint16_t weights_offset;        // In the table's `prefixes`.
};

struct CharacterWeights {
  std::span<const std::uint16_t> prefix;
  std::uint16_t last_weight;
  bool is_ignorable;  // The character has no weight at all.

  bool operator==(const CharacterWeights& other) const {
    return last_weight == other.last_weight && is_ignorable == other.is_ignorable &&
           std::ranges::equal(prefix, other.prefix);
  }
};

// Maps code points, or the bytes of a single-byte character set, to weights.
struct WeightTable {
  static constexpr std::uint16_t kIgnorableOffset = 1;

  std::span<const WeightRun> runs;  // Each ASCII character is a run of its own.
  const std::uint16_t* prefixes;    // Each is a length, then the weights.
  // Sorted. Without a `base`, all are contractions with no ASCII character after the first.
  std::span<const WeightRule> rules{};
  // Set for a language, which has no runs, and whose rules take precedence over those of `base`.
  const WeightTable* base = nullptr;

  bool has_rules() const { return !rules.empty(); }
  // The rules of this table alone that start with `character`.
  std::span<const WeightRule> find_rules(char32_t character) const;
  CharacterWeights get_weights(const WeightRule& rule) const;

  CharacterWeights get_weights(char32_t character) const {
    if (base != nullptr) [[unlikely]]
      return get_tailored_weights(character);
    const WeightRun& run =
        character < 0x80
            ? runs[character]
            : *(std::ranges::upper_bound(runs, character, {}, &WeightRun::first_character) - 1);
    return {
        {prefixes + run.prefix_offset + 1, prefixes[run.prefix_offset]},
        static_cast<std::uint16_t>(run.last_weight + run.step * (character - run.first_character)),
        run.prefix_offset == kIgnorableOffset};
  }
  CharacterWeights get_tailored_weights(char32_t character) const;
};

extern const WeightTable kAsciiGeneral, kLatin1Swedish, kLatin1General, kLatin1GeneralCs,
    kLatin1German1, kLatin1German2, kLatin1Danish, kLatin1Spanish, kUnicodeGeneral, kUnicode400,
    kUnicode520;

// The simple case mappings of utf8mb4_general_ci, up to U+FFFF.
extern const WeightTable kUpperCase, kLowerCase;

}  // namespace tenantdb::sql
