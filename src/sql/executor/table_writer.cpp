#include "sql/executor/table_writer.h"

#include <algorithm>

#include "base/coding.h"
#include "sql/catalog/long_keys.h"
#include "sql/catalog/stored_form.h"
#include "sql/executor/stale_entries.h"
#include "sql/executor/table_reader.h"
#include "sql/storage_error.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

constexpr txn::ReadOptions kExclusiveRead{.lock = txn::LockMode::kExclusive};

}  // namespace

TableWriter::TableWriter(const Table& table, Execution& execution)
    : table_(table),
      definition_(*table.definition),
      execution_(execution),
      transaction_(execution.get_transaction(table)),
      first_secondary_index_(definition_.has_primary_key() ? 1 : 0),
      row_key_(execution.acquire_buffer()),
      row_bytes_(execution.acquire_buffer()),
      entry_key_(execution.acquire_buffer()),
      entry_value_(execution.acquire_buffer()),
      read_buffer_(execution.acquire_buffer()) {
  // Such an index has a lock for each word, so a few rows would reach the usual limit.
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    if (definition_.indexes[index].kind == IndexKind::kFulltext) {
      transaction_.defer_escalation(table_.get_index_space(index));
    }
  }
}

std::optional<TableWriter::Conflict> TableWriter::insert_row(std::span<const Value> row,
                                                             IndexVisitor prepare_index) {
  for (std::uint32_t index = 0; checks_long_keys_first_ && index < definition_.indexes.size();
       ++index) {
    if (!is_long_unique_key(definition_, definition_.indexes[index])) continue;
    if (const auto conflict = find_index_conflict(index, row, {})) return conflict;
  }
  row_key_.clear();
  if (definition_.has_primary_key()) {
    prepare_index(0);
    append_index_key(row_key_, definition_, definition_.indexes.front(), row);
    if (is_row_key_taken()) return Conflict{0, row_key_};
  } else {
    const txn::Space counter{table_.database, kRowIdCounterSpace};
    append_big_endian(row_key_, get_or_throw(transaction_.advance_counter(counter, 1)));
  }
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    prepare_index(index);
    if (const auto conflict = find_index_conflict(index, row, {}))
      return find_first_written_conflict(*conflict, row);
  }

  row_bytes_.clear();
  append_row(row_bytes_, table_, row);
  write_row(row_key_, std::nullopt, row_bytes_);
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    put_entries(index, row_key_, row);
  }
  return std::nullopt;
}

std::optional<TableWriter::Conflict> TableWriter::update_row(const StoredRow& old_row,
                                                             std::span<const Value> row,
                                                             IndexVisitor prepare_index) {
  const bool has_new_primary_values = definition_.has_primary_key() &&
                                      has_changed(definition_.indexes.front(), old_row.values, row);
  row_key_.assign(has_new_primary_values ? std::string_view() : old_row.key);
  if (has_new_primary_values) {
    prepare_index(0);
    append_index_key(row_key_, definition_, definition_.indexes.front(), row);
  }
  const bool has_moved = row_key_ != old_row.key;
  if (has_moved && is_row_key_taken()) return Conflict{0, row_key_};
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    prepare_index(index);
    if (!has_changed(definition_.indexes[index], old_row.values, row)) continue;
    if (const auto conflict = find_index_conflict(index, row, old_row.key)) return conflict;
  }

  row_bytes_.clear();
  append_row(row_bytes_, table_, row);
  if (has_moved) write_row(old_row.key, old_row.bytes, std::nullopt);
  write_row(row_key_, has_moved ? std::nullopt : std::optional(old_row.bytes), row_bytes_);
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    if (has_new_primary_values || has_changed(definition_.indexes[index], old_row.values, row)) {
      erase_entries(index, old_row);
      put_entries(index, row_key_, row);
    }
  }
  return std::nullopt;
}

std::optional<TableWriter::Conflict> TableWriter::find_conflict_without(
    std::uint32_t column, std::span<const Value> row) {
  for (const bool is_first_pass : {true, false}) {
    for (std::uint32_t index = 0; index < definition_.indexes.size(); ++index) {
      const IndexDefinition& key = definition_.indexes[index];
      if (std::ranges::count(key.parts, column, &KeyPart::column_index) != 0 ||
          is_first_pass != (checks_long_keys_first_ && is_long_unique_key(definition_, key))) {
        continue;
      }
      if (index < first_secondary_index_) {
        row_key_.clear();
        append_index_key(row_key_, definition_, key, row);
        if (is_row_key_taken()) return Conflict{0, row_key_};
      } else if (const auto conflict = find_index_conflict(index, row, {})) {
        return conflict;
      }
    }
  }
  return std::nullopt;
}

void TableWriter::delete_row(const StoredRow& row) {
  write_row(row.key, row.bytes, std::nullopt);
  for (std::uint32_t index = first_secondary_index_; index < definition_.indexes.size(); ++index) {
    erase_entries(index, row);
  }
}

std::optional<TableWriter::Conflict> TableWriter::add_to_index(std::uint32_t index,
                                                               std::string_view row_key,
                                                               std::span<const Value> row) {
  const std::optional<Conflict> conflict = find_index_conflict(index, row, {});
  if (!conflict) put_entries(index, row_key, row);
  return conflict;
}

std::optional<StoredRow> TableWriter::read_row(std::string_view row_key,
                                               const RowDecoder& decoder) {
  Arena& arena = *execution_.arena;
  const std::string_view key = arena.copy(row_key);
  const auto bytes =
      get_or_throw(transaction_.get(table_.get_row_space(), key, read_buffer_, kExclusiveRead));
  if (!bytes) return std::nullopt;
  const std::span<Value> values = arena.create_array<Value>(definition_.columns.size());
  const StoredRow row{key, arena.copy(*bytes), values};
  decoder.decode(row.bytes, values.data(), arena);
  return row;
}

std::string TableWriter::format_key(std::uint32_t index_position,
                                    std::span<const Value> row) const {
  const IndexDefinition& index = definition_.indexes[index_position];
  std::string entry;
  for (const KeyPart& part : index.parts) {
    const Type& type = definition_.columns[part.column_index].type;
    Value value = row[part.column_index];
    if (part.prefix_length != 0 && value.kind() == ValueKind::kString) {
      value =
          Value::from_string(get_prefix(value.as_string(), part.prefix_length, type.get_charset()));
    }
    if (&part != &index.parts.front()) entry.push_back('-');
    entry += describe_value(value, ExpressionType(type), execution_);
  }
  return entry;
}

SqlError TableWriter::make_duplicate_error(const Conflict& conflict,
                                           std::span<const Value> row) const {
  return {ErrorNumber::kDuplicateEntry,
          fmt::format("Duplicate entry '{}' for key '{}'", format_key(conflict.index, row),
                      definition_.indexes[conflict.index].name)};
}

bool TableWriter::has_changed(const IndexDefinition& index, std::span<const Value> old_row,
                              std::span<const Value> row) {
  return std::ranges::any_of(index.parts, [&](const KeyPart& part) {
    return !are_identical(old_row[part.column_index], row[part.column_index]);
  });
}

void TableWriter::write_row(std::string_view row_key, txn::Transaction::OptionalValue before,
                            txn::Transaction::OptionalValue after) {
  record_if_stale(transaction_, table_, row_key, before, read_buffer_);
  get_or_throw(transaction_.write(table_.get_row_space(), row_key, before, after));
  // A replay gives other hidden keys to the rows that it inserts.
  transaction_.record_row_write(table_.get_row_space(),
                                definition_.has_primary_key() ? row_key : "", before, after);
}

bool TableWriter::is_row_key_taken() {
  return lock_unique_key(table_.get_row_space(), row_key_).has_value();
}

txn::Transaction::OptionalValue TableWriter::lock_unique_key(txn::Space space,
                                                             std::string_view key) {
  // IGNORE expects duplicates and leaves them as they are, so, as in InnoDB, two transactions may
  // hit the same one. Sharing the lock of an absent key would deadlock two inserts of it instead.
  if (shares_duplicate_locks_ &&
      get_or_throw(transaction_.estimate_key_count(space, {key, txn::get_prefix_end(key)})) != 0) {
    const auto value =
        read_into_buffer(transaction_, space, key, read_buffer_, {.lock = txn::LockMode::kShared});
    if (value) return value;
  }
  // InnoDB writes the primary key before it waits for a parent row or another unique key.
  return read_into_buffer(
      transaction_, space, key, read_buffer_,
      {.lock = txn::LockMode::kExclusive,
       .precedes_insert = true,
       .is_insert_required = are_inserts_required_ && space == table_.get_row_space()});
}

std::optional<TableWriter::Conflict> TableWriter::find_index_conflict(
    std::uint32_t index, std::span<const Value> row, std::string_view own_row_key) {
  const IndexDefinition& definition = definition_.indexes[index];
  if (!definition.is_unique()) return std::nullopt;
  entry_key_.clear();
  if (!append_index_key(entry_key_, definition_, definition, row)) return std::nullopt;
  const auto entry = lock_unique_key(table_.get_index_space(index), entry_key_);
  if (!entry || get_entry_row_key(*entry) == own_row_key) return std::nullopt;
  return Conflict{index, get_entry_row_key(*entry)};
}

TableWriter::Conflict TableWriter::find_first_written_conflict(Conflict conflict,
                                                               std::span<const Value> row) {
  const std::vector<IndexDefinition>& indexes = definition_.indexes;
  for (std::uint32_t index = conflict.index + 1; index < indexes.size(); ++index) {
    if (!indexes[index].is_unique() ||
        indexes[index].write_position >= indexes[conflict.index].write_position)
      continue;
    // The lookup reuses the key's buffer.
    conflict.row_key = execution_.arena->copy(conflict.row_key);
    conflict = find_index_conflict(index, row, {}).value_or(conflict);
  }
  return conflict;
}

void TableWriter::put_entries(std::uint32_t index, std::string_view row_key,
                              std::span<const Value> row) {
  const auto put = [&](std::string_view key, std::string_view value) {
    record_hidden_entry(transaction_, table_, index, key, row_key);
    get_or_throw(transaction_.put(table_.get_index_space(index), key, std::nullopt, value));
  };
  visit_index_entries(definition_, definition_.indexes[index], row, row_key, entry_key_,
                      entry_value_, put);
}

void TableWriter::erase_entries(std::uint32_t index, const StoredRow& row) {
  const auto erase = [&](std::string_view key, std::string_view value) {
    record_hidden_entry(transaction_, table_, index, key, row.key);
    get_or_throw(transaction_.erase(table_.get_index_space(index), key, value));
  };
  visit_index_entries(definition_, definition_.indexes[index], row.values, row.key, entry_key_,
                      entry_value_, erase);
}

}  // namespace tenantdb::sql
