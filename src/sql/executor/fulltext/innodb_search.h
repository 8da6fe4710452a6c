#pragma once

#include "sql/executor/fulltext/word_index.h"

namespace tenantdb::sql {

// As in InnoDB, relevance is the sum of TF * IDF * IDF over the words, and a malformed boolean
// pattern throws error 1064.
Relevances search_innodb_index(WordIndex& index, std::string_view pattern, bool is_boolean_mode);

}  // namespace tenantdb::sql
