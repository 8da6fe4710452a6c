#include "sql/types/weight_table.h"

namespace tenantdb::sql {

#include "sql/types/collation_weights.inc"

std::span<const WeightRule> WeightTable::find_rules(char32_t character) const {
  const auto get_first = [](const WeightRule& rule) { return rule.characters.front(); };
  const auto first = std::ranges::lower_bound(rules, character, {}, get_first);
  return {first, std::find_if(first, rules.end(), [&](const WeightRule& rule) {
            return get_first(rule) != character;
          })};
}

CharacterWeights WeightTable::get_weights(const WeightRule& rule) const {
  const std::span weights(prefixes + rule.weights_offset + 1, prefixes[rule.weights_offset]);
  if (weights.empty()) return {{}, 0, true};
  return {weights.first(weights.size() - 1), weights.back(), false};
}

CharacterWeights WeightTable::get_tailored_weights(char32_t character) const {
  const std::span<const WeightRule> matches = find_rules(character);
  return !matches.empty() && matches.front().characters[1] == 0 ? get_weights(matches.front())
                                                                : base->get_weights(character);
}

}  // namespace tenantdb::sql
