#include "sql/inspect/table_check.h"

#include <xxhash.h>

#include <vector>

#include "sql/catalog/row_codec.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

// Sets of entries are compared by the sums of their hashes.
using HashSum = unsigned __int128;

HashSum hash_entry(std::string_view key, std::string_view value) {
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
  return HashSum{hash.high64} << 64 | hash.low64;
}

}  // namespace

void scan_rows(const Table& table, SpaceScanner scan,
               absl::FunctionRef<void(std::string_view key, std::span<const Value> row)> visit) {
  const TableDefinition& definition = *table.definition;
  std::vector<Value> row(definition.columns.size());
  const RowDecoder decoder = RowDecoder::for_rows(definition, std::vector<bool>(row.size(), true));
  Arena arena;
  scan(table.get_row_space(), [&](std::string_view key, std::string_view value) {
    arena.reset();
    decoder.decode(value, row.data(), arena);
    visit(key, row);
  });
}

std::optional<std::string> find_inconsistent_index(const Table& table, SpaceScanner scan) {
  const TableDefinition& definition = *table.definition;
  std::vector<HashSum> differences(definition.indexes.size());
  const std::size_t first_secondary = definition.has_primary_key() ? 1 : 0;
  std::string key_buffer;
  std::string value_buffer;
  scan_rows(table, scan, [&](std::string_view row_key, std::span<const Value> row) {
    if (definition.has_primary_key()) {
      key_buffer.clear();
      append_index_key(key_buffer, definition, definition.indexes.front(), row);
      differences.front() += key_buffer != row_key ? 1 : 0;
    }
    for (std::size_t index = first_secondary; index < differences.size(); ++index) {
      visit_index_entries(definition, definition.indexes[index], row, row_key, key_buffer,
                          value_buffer, [&](std::string_view key, std::string_view value) {
                            differences[index] += hash_entry(key, value);
                          });
    }
  });
  for (std::size_t index = 0; index < differences.size(); ++index) {
    if (index >= first_secondary) {
      scan(table.get_index_space(index), [&](std::string_view key, std::string_view value) {
        differences[index] -= hash_entry(key, value);
      });
    }
    if (differences[index] != 0) {
      return definition.indexes[index].name;
    }
  }
  return std::nullopt;
}

std::uint32_t compute_table_checksum(const Table& table, SpaceScanner scan) {
  HashSum sum = 0;
  std::string bytes;
  scan_rows(table, scan, [&](std::string_view, std::span<const Value> row) {
    bytes.clear();
    for (const Value value : row) {
      append_value(bytes, value);
    }
    sum += hash_entry({}, bytes);
  });
  return static_cast<std::uint32_t>(sum);
}

}  // namespace tenantdb::sql
