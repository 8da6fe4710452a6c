#pragma once

#include "sql/executor/fulltext/myisam_pattern.h"

// Full-text search with the semantics of MyISAM and Aria.
namespace tenantdb::sql {

// Natural language mode, which ignores a word that half of the rows or more contain.
Relevances search_myisam_index(WordIndex& index, std::string_view text);
Relevances search_myisam_index(WordIndex& index, const MyIsamPattern& pattern,
                               Execution& execution);
// Returns the relevance of the current row's `search.unindexed_columns`.
double match_unindexed_row(const FulltextSearch& search, const MyIsamPattern& pattern,
                           Execution& execution);

}  // namespace tenantdb::sql
