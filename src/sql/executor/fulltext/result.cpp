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
  relevances_ = is_innodb ? search_innodb_index(index, pattern_text_, search.is_boolean_mode)
                : myisam_pattern_ ? search_myisam_index(index, *myisam_pattern_, execution)
                                  : search_myisam_index(index, pattern_text_);
  memory_.update_charge(pattern_bytes + relevances_.size() * kBytesPerMatch);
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
