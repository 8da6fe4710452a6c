#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"

// The stored forms of rows and index entries; docs/queries.md gives the formats. A `row` has one
// value per column of the definition, each of its column's type. Decoded strings refer to the
// input. Decoders throw error 1030 for malformed bytes.
namespace tenantdb::sql {

void append_row(std::string& output, const Table& table, std::span<const Value> row);
// Any version of the table that has the same row space can decode a row.
void decode_row(std::string_view bytes, const TableDefinition& definition, std::span<Value> row,
                Arena& arena);

// Decodes a fixed set of columns from rows or from the entries of one index.
class RowDecoder {
 public:
  RowDecoder() = default;
  // `definition` must outlive the decoder.
  static RowDecoder for_rows(const TableDefinition& definition, const std::vector<bool>& columns);
  // Decodes those of `columns` that the entries hold.
  static RowDecoder for_index(const TableDefinition& definition, const IndexDefinition& index,
                              const std::vector<bool>& columns);

  // `bytes` is the value of a row or of an index entry. Other columns of `row` keep their values.
  void decode(std::string_view bytes, Value* row, Arena& arena) const;

 private:
  struct Field {
    std::uint32_t field_index;
    std::uint32_t column_index;
  };

  const TableDefinition* definition_ = nullptr;
  bool is_for_index_ = false;
  std::vector<Field> fields_;  // In stored order.
};

// Per column, whether the entries of the secondary `index` hold its whole value.
std::vector<bool> find_covered_columns(const TableDefinition& definition,
                                       const IndexDefinition& index);

void append_key_part(std::string& key, Value value, const Type& type, const KeyPart& part);
// Inverts the bytes from `start` on, which reverses their order.
void invert_key(std::string& key, std::size_t start);
// Appends the key of `index`'s own columns. Returns false if one of them is NULL.
bool append_index_key(std::string& key, const TableDefinition& definition,
                      const IndexDefinition& index, std::span<const Value> row);

// The row key in the value of any index entry.
std::string_view get_entry_row_key(std::string_view entry_value);
// The weight of a FULLTEXT entry's word in its row. For InnoDB, that is its number of occurrences.
double get_entry_word_weight(std::string_view entry_value, TableEngine engine);

// Calls `visit` with the key and value of each entry that a row has in a secondary index. `row_key`
// is the row's key in the row space. `key` and `value` are scratch buffers.
void visit_index_entries(const TableDefinition& definition, const IndexDefinition& index,
                         std::span<const Value> row, std::string_view row_key, std::string& key,
                         std::string& value,
                         absl::FunctionRef<void(std::string_view, std::string_view)> visit);

}  // namespace tenantdb::sql
