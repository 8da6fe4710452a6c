#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/buffers.h"

namespace tenantdb::sql {

// The rows that a MATCH finds. As in InnoDB, relevance is the sum of TF * IDF * IDF over the words.
class FulltextResult {
 public:
  using Relevances = absl::btree_map<std::string, double, std::less<>>;  // By row key.

  // Runs the search.
  FulltextResult(const FulltextSearch& search, Execution& execution);

  // 0 for a row that does not match.
  double get_relevance(std::string_view row_key) const;
  // The keys of the rows, most relevant first.
  std::vector<std::string_view> list_by_relevance() const;

 private:
  OperatorMemory memory_;
  Relevances relevances_;
};

}  // namespace tenantdb::sql
