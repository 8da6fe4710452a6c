#include "sql/executor/fulltext/result.h"

#include <algorithm>

#include "sql/executor/fulltext/innodb_search.h"
#include "sql/executor/fulltext/myisam_search.h"

namespace tenantdb::sql {
namespace {

// Bounds the size of the parsed form.
constexpr std::size_t kBytesPerPatternByte = 64;

}  // namespace

FulltextResult::FulltextResult(const FulltextSearch& search, Execution& execution)
    : search_(search), execution_(execution), memory_(execution) {
  const Value pattern = search.pattern->evaluate(execution);
  if (pattern.is_null()) return;
  const std::size_t pattern_bytes = pattern.as_string().size() * kBytesPerPatternByte;
  memory_.update_charge(pattern_bytes);
  pattern_text_ = pattern.as_string();
  const bool is_innodb =
      execution.get_table(search.table).definition->engine == TableEngine::kInnoDb;
  if (!is_innodb && search.is_boolean_mode)
    myisam_pattern_.emplace(pattern_text_, search.pattern->type().get_charset());
  if (!search.unindexed_columns.empty()) return;
  WordIndex index(search, execution);
  const auto find_rows = [&] {
    relevances_ = is_innodb ? search_innodb_index(index, pattern_text_, search.is_boolean_mode)
                  : myisam_pattern_ ? search_myisam_index(index, *myisam_pattern_, execution)
                                    : search_myisam_index(index, pattern_text_);
    memory_.update_charge(pattern_text_.size() * kBytesPerPatternByte +
                          relevances_.size() * kBytesPerMatch);
  };
  find_rows();
  if (!search.expands_query) return;
  expand_pattern(index, is_innodb);
  find_rows();
}

void FulltextResult::expand_pattern(WordIndex& index, bool is_innodb) {
  constexpr std::size_t kMaxMyIsamRowCount = 20;  // MariaDB's ft_query_expansion_limit.
  std::vector<std::string_view> row_keys = list_row_keys();
  if (!is_innodb) row_keys.resize(std::min(row_keys.size(), kMaxMyIsamRowCount));
  KeySet known_words(execution_);
  const auto is_new = [&](std::string_view word) {
    return known_words.insert(make_word_key(word, false, index.get_type())).is_new;
  };
  std::ranges::for_each(list_words(pattern_text_, index.get_type().get_charset()), is_new);
  for (const std::string_view row_key : row_keys) {
    const RowScope scope(execution_);
    for (const WordList& words : index.read_words(row_key)) {
      for (const std::string_view word : words) {
        // MyISAM weighs a word by its number of occurrences in the pattern.
        if (is_new(word) || !is_innodb) (pattern_text_ += ' ') += word;
      }
    }
    memory_.update_charge(pattern_text_.size() + relevances_.size() * kBytesPerMatch);
  }
}

double FulltextResult::compute_relevance() const {
  if (!search_.unindexed_columns.empty())
    return myisam_pattern_ ? match_unindexed_row(search_, *myisam_pattern_, execution_) : 0;
  const Value row_key = execution_.slots[search_.row_key_slot];
  const auto entry = row_key.is_null() ? relevances_.end() : relevances_.find(row_key.as_string());
  return entry == relevances_.end() ? 0 : static_cast<float>(entry->second);
}

std::vector<std::string_view> FulltextResult::list_row_keys() const {
  std::vector<std::pair<double, std::string_view>> entries;
  for (const auto& [row_key, relevance] : relevances_) entries.emplace_back(-relevance, row_key);
  if (!myisam_pattern_) std::ranges::sort(entries);
  std::vector<std::string_view> row_keys;
  for (const auto& entry : entries) row_keys.push_back(entry.second);
  return row_keys;
}

}  // namespace tenantdb::sql
