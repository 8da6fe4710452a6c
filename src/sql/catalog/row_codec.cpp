#include "sql/catalog/row_codec.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include <bit>
#include <cmath>
#include "base/coding.h"
#include "sql/catalog/words.h"
#include "sql/error.h"
#include "sql/preemption.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

using ColumnList = absl::InlinedVector<std::uint32_t, 8>;

// The columns whose values an index entry holds: the whole columns of the index, then those of the
// primary key. Keys cannot be decoded, so these make an index covering.
ColumnList list_entry_columns(const TableDefinition& definition, const IndexDefinition& index) {
  ColumnList columns;
  const auto add_parts = [&](const IndexDefinition& source) {
    for (const KeyPart& part : source.parts) {
      if (part.prefix_length == 0 && std::ranges::count(columns, part.column_index) == 0) {
        columns.push_back(part.column_index);
      }
    }
  };
  add_parts(index);
  if (definition.has_primary_key()) add_parts(definition.indexes.front());
  return columns;
}

void require_valid(const ByteReader& reader) {
  if (!reader.ok()) [[unlikely]] {
    throw_error(ErrorNumber::kStorageError, "A stored row or index entry is truncated");
  }
}

}  // namespace

void append_row(std::string& output, const Table& table, std::span<const Value> row) {
  const TableDefinition& definition = *table.definition;
  append_varint(output, table.version);
  absl::InlinedVector<Value, 32> fields(definition.field_count);
  for (std::size_t column = 0; column < row.size(); ++column) {
    fields[definition.columns[column].field_index] = row[column];
  }
  for (const Value field : fields) append_value(output, field);
}

void decode_row(std::string_view bytes, const TableDefinition& definition, std::span<Value> row,
                Arena& arena) {
  RowDecoder::for_rows(definition, std::vector<bool>(row.size(), true))
      .decode(bytes, row.data(), arena);
}

RowDecoder RowDecoder::for_rows(const TableDefinition& definition,
                                const std::vector<bool>& columns) {
  RowDecoder decoder;
  decoder.definition_ = &definition;
  for (std::uint32_t column = 0; column < columns.size(); ++column) {
    if (columns[column])
      decoder.fields_.push_back({definition.columns[column].field_index, column});
  }
  std::ranges::sort(decoder.fields_, {}, &Field::field_index);
  return decoder;
}

RowDecoder RowDecoder::for_index(const TableDefinition& definition, const IndexDefinition& index,
                                 const std::vector<bool>& columns) {
  RowDecoder decoder;
  decoder.definition_ = &definition;
  decoder.is_for_index_ = true;
  const ColumnList entry_columns = list_entry_columns(definition, index);
  for (std::uint32_t field = 0; field < entry_columns.size(); ++field) {
    if (columns[entry_columns[field]]) decoder.fields_.push_back({field, entry_columns[field]});
  }
  return decoder;
}

void RowDecoder::decode(std::string_view bytes, Value* row, Arena& arena) const {
  if (fields_.empty()) return;
  ByteReader reader(bytes);
  const std::uint64_t version_or_key_length = reader.read_varint();
  if (is_for_index_) reader.read_bytes(version_or_key_length);
  require_valid(reader);

  std::string_view input = reader.get_remaining();
  std::uint32_t next_field = 0;
  for (const Field& field : fields_) {
    if (next_field < field.field_index) skip_values(input, field.field_index - next_field);
    next_field = field.field_index + 1;
    if (input.empty()) [[unlikely]] {
      row[field.column_index] = definition_->columns[field.column_index].absent_value.get();
    } else {
      row[field.column_index] = read_value(input, arena);
    }
  }
  if (bytes.size() >= kLargeInputBytes) [[unlikely]] {
    for (const Field& field : fields_)
      admit_input(row[field.column_index].get_external_bytes().size());
  }
}

std::vector<bool> find_covered_columns(const TableDefinition& definition,
                                       const IndexDefinition& index) {
  std::vector<bool> is_covered(definition.columns.size());
  for (const std::uint32_t column : list_entry_columns(definition, index))
    is_covered[column] = true;
  return is_covered;
}

void append_key_part(std::string& key, Value value, const Type& type, const KeyPart& part) {
  const std::size_t start = key.size();
  append_key(key, value, type, part.prefix_length);
  if (part.is_descending) invert_key(key, start);
}

void invert_key(std::string& key, std::size_t start) {
  for (std::size_t index = start; index < key.size(); ++index) {
    key[index] = static_cast<char>(~key[index]);
  }
}

bool append_index_key(std::string& key, const TableDefinition& definition,
                      const IndexDefinition& index, std::span<const Value> row) {
  bool has_null = false;
  for (const KeyPart& part : index.parts) {
    const Value value = row[part.column_index];
    has_null |= value.is_null();
    append_key_part(key, value, definition.columns[part.column_index].type, part);
  }
  return !has_null;
}

std::string_view get_entry_row_key(std::string_view entry_value) {
  ByteReader reader(entry_value);
  const std::string_view row_key = reader.read_length_prefixed();
  require_valid(reader);
  return row_key;
}

double get_entry_word_weight(std::string_view entry_value, TableEngine engine) {
  ByteReader reader(entry_value);
  reader.read_length_prefixed();
  const double weight = engine == TableEngine::kInnoDb
                            ? static_cast<double>(reader.read_varint())
                            : std::bit_cast<float>(reader.read_fixed<std::uint32_t>());
  require_valid(reader);
  return weight;
}

void visit_index_entries(const TableDefinition& definition, const IndexDefinition& index,
                         std::span<const Value> row, std::string_view row_key, std::string& key,
                         std::string& value,
                         absl::FunctionRef<void(std::string_view, std::string_view)> visit) {
  if (index.kind != IndexKind::kFulltext) {
    // A unique key stands alone, so that locking it is enough to keep it unique.
    key.clear();
    if (!append_index_key(key, definition, index, row) || !index.is_unique()) key.append(row_key);
    value.clear();
    append_length_prefixed(value, row_key);
    for (const std::uint32_t column : list_entry_columns(definition, index)) {
      append_value(value, row[column]);
    }
    visit(key, value);
    return;
  }
  const auto word_counts = count_words(definition, index, row);
  const bool stores_counts = definition.engine == TableEngine::kInnoDb;
  const double row_weight = stores_counts ? 0 : compute_row_weight(word_counts);
  for (const auto& [word_key, count] : word_counts) {
    key.assign(word_key).append(row_key);
    value.clear();
    append_length_prefixed(value, row_key);
    if (stores_counts) {
      append_varint(value, count);
    } else {
      append_fixed(value, std::bit_cast<std::uint32_t>(
                              static_cast<float>((1 + std::log(count)) * row_weight)));
    }
    visit(key, value);
  }
}

}  // namespace tenantdb::sql
