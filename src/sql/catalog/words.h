#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

// How FULLTEXT indexes split text, following InnoDB's defaults. Part of the stored format.
namespace tenantdb::sql {

// The length in bytes of the word that `text` starts with: letters, digits and underscores.
std::size_t measure_word(std::string_view text, Charset charset);
void visit_words(std::string_view text, Charset charset,
                 absl::FunctionRef<void(std::string_view)> visit);

// False for stop words and for words of fewer than 3 or more than 84 characters.
bool is_indexed_word(std::string_view word, Charset charset);

// The number of occurrences of each indexed word in a row's indexed columns, by the word's key.
absl::btree_map<std::string, std::uint32_t> count_words(const TableDefinition& definition,
                                                        const IndexDefinition& index,
                                                        std::span<const Value> row);

}  // namespace tenantdb::sql
