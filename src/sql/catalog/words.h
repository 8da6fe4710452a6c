#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

// How FULLTEXT indexes split text, following the defaults of the table's engine. Part of the stored
// format.
namespace tenantdb::sql {

inline constexpr std::size_t kMinWordCharacters = 3;

// The length in bytes of the word that `text` starts with: letters, digits and underscores.
std::size_t measure_word(std::string_view text, Charset charset);
void visit_words(std::string_view text, Charset charset,
                 absl::FunctionRef<void(std::string_view)> visit);

// False for the engine's stop words, and for lengths other than 3 to 84 characters in InnoDB and 4
// to 83 in the other engines.
bool is_indexed_word(std::string_view word, Charset charset, TableEngine engine);

// The number of occurrences of each indexed word in a row's indexed columns, by the word's key.
absl::btree_map<std::string, std::uint32_t> count_words(const TableDefinition& definition,
                                                        const IndexDefinition& index,
                                                        std::span<const Value> row);

// MyISAM weighs a word of a row by (1 + ln(its count)) times this factor, which favors short rows.
double compute_row_weight(const absl::btree_map<std::string, std::uint32_t>& word_counts);

}  // namespace tenantdb::sql
