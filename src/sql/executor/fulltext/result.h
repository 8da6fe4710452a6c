#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/fulltext/myisam_pattern.h"

namespace tenantdb::sql {

// The rows that a MATCH finds, with the semantics of the table's declared engine.
class FulltextResult {
 public:
  // Runs the search, if it has an index.
  FulltextResult(const FulltextSearch& search, Execution& execution);

  // Returns the relevance of the row in the slots, which is 0 if it does not match.
  double compute_relevance() const;
  // Returns the keys of the rows, most relevant first, except in MyISAM's boolean mode.
  std::vector<std::string_view> list_row_keys() const;

 private:
  const FulltextSearch& search_;
  Execution& execution_;
  OperatorMemory memory_;
  std::string pattern_text_;
  std::optional<MyIsamPattern> myisam_pattern_;
  Relevances relevances_;
};

}  // namespace tenantdb::sql
