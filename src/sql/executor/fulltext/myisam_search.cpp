#include "sql/executor/fulltext/myisam_search.h"

#include <absl/container/btree_set.h>

#include <cmath>

#include "sql/catalog/words.h"

namespace tenantdb::sql {

Relevances search_myisam_index(WordIndex& index, std::string_view text) {
  Relevances result;
  visit_words(text, index.get_type().get_charset(), [&](std::string_view word) {
    const Relevances rows = index.find_rows(word, false);
    const auto match_count = static_cast<double>(rows.size());
    if (rows.empty() || index.count_table_rows() <= 2 * match_count) return;
    const double rarity = std::log((index.count_table_rows() - match_count) / match_count);
    for (const auto& [row_key, weight] : rows) result[row_key] += weight * rarity;
  });
  return result;
}

Relevances search_myisam_index(WordIndex& index, const MyIsamPattern& pattern,
                               Execution& execution) {
  OperatorMemory memory(execution);
  std::size_t match_count = 0;
  std::vector<Relevances> rows_by_word;
  Relevances result;
  for (const MyIsamPattern::Word& word : pattern.get_words()) {
    const Relevances& rows = rows_by_word.emplace_back(index.find_rows(word.text, word.is_prefix));
    result.insert(rows.begin(), rows.end());
    match_count += rows.size();
    memory.update_charge((match_count + result.size()) * kBytesPerMatch);
  }
  for (auto& entry : result) {
    const auto has_word = [&](std::size_t word_index) {
      execution.poll();
      return rows_by_word[word_index].contains(entry.first);
    };
    const auto has_phrase = [&](const WordList& phrase) {
      return index.has_phrase(entry.first, phrase);
    };
    entry.second = pattern.compute_relevance({has_word, has_phrase});
  }
  absl::erase_if(result, [](const auto& entry) { return entry.second == 0; });
  return result;
}

double match_unindexed_row(const FulltextSearch& search, const MyIsamPattern& pattern,
                           Execution& execution) {
  const ExpressionType& type = search.unindexed_columns.front()->type();
  std::vector<WordList> columns;
  absl::btree_set<std::string> word_keys;
  OperatorMemory memory(execution);
  for (const ExpressionPtr& column : search.unindexed_columns) {
    const Value text = column->evaluate(execution);
    if (text.is_null()) continue;
    for (const std::string_view word :
         columns.emplace_back(list_words(text.as_string(), type.get_charset()))) {
      execution.poll();
      if (is_indexed_word(word, type.get_charset(), TableEngine::kMyIsam))
        word_keys.insert(make_word_key(word, false, type));
      memory.update_charge(word_keys.size() * kBytesPerMatch);
    }
  }
  const auto has_word = [&](std::size_t word_index) {
    execution.poll();
    const MyIsamPattern::Word& word = pattern.get_words()[word_index];
    const std::string key = make_word_key(word.text, word.is_prefix, type);
    const auto candidate = word_keys.lower_bound(key);
    return candidate != word_keys.end() && candidate->starts_with(key);
  };
  const auto has_phrase = [&](const WordList& phrase) {
    return contains_phrase(columns, phrase, *type.collation);
  };
  return pattern.compute_relevance({has_word, has_phrase});
}

}  // namespace tenantdb::sql
