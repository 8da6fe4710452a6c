#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/buffers.h"

namespace tenantdb::sql {

using Relevances = absl::btree_map<std::string, double, std::less<>>;  // By row key.
using WordList = std::vector<std::string_view>;

// The memory that is charged for one entry of Relevances.
inline constexpr std::size_t kBytesPerMatch = 64;

WordList list_words(std::string_view text, Charset charset);
// Returns the bytes with which the keys of `word`, or with `is_prefix` of its extensions, start.
std::string make_word_key(std::string_view word, bool is_prefix, const Type& type);
bool contains_phrase(std::span<const WordList> columns, const WordList& phrase,
                     const Collation& collation);

// Reads the FULLTEXT index of a search.
class WordIndex {
 public:
  WordIndex(const FulltextSearch& search, Execution& execution);

  const Type& get_type() const { return type_; }
  // Returns the word's weight in each row that has it.
  Relevances find_rows(std::string_view word, bool is_prefix);
  double count_table_rows();
  bool has_phrase(std::string_view row_key, const WordList& phrase);

 private:
  Execution& execution_;
  const Table& table_;
  const std::uint32_t index_position_;
  const IndexDefinition& index_;
  const Type& type_;
  txn::Transaction& transaction_;
  const txn::ReadOptions options_;
  std::optional<std::uint64_t> row_count_;
};

}  // namespace tenantdb::sql
