#include "sql/executor/stale_entries.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/executor/open_tables.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// Keyed by the rows' engine keys. It follows savepoints and moves like the writes that it
// describes.
constexpr txn::Space kStaleRowSpace{txn::kTemporaryDatabase, SpaceId{2}};

using Entry = std::pair<std::string, std::string>;

// Skips the entries of stale rows, and merges in those of the transaction's versions of them.
class CorrectedCursor final : public txn::Cursor {
 public:
  CorrectedCursor(std::unique_ptr<txn::Cursor> base, absl::flat_hash_set<std::string> row_keys,
                  std::vector<Entry> entries)
      : base_(std::move(base)), row_keys_(std::move(row_keys)), entries_(std::move(entries)) {
    std::ranges::sort(entries_);
  }

  void reset(txn::KeyRange range, txn::Direction direction) override {
    base_->reset(range, direction);
    is_forward_ = direction == txn::Direction::kForward;
    must_advance_base_ = true;
    const auto find = [&](std::string_view key) {
      return std::ranges::partition_point(entries_,
                                          [&](const Entry& entry) { return entry.first < key; });
    };
    remaining_ = {find(range.lower), range.upper.empty() ? entries_.end() : find(range.upper)};
  }

  Result<bool> next() override {
    while (must_advance_base_) {
      TDB_ASSIGN(has_base_entry_, base_->next());
      must_advance_base_ =
          has_base_entry_ && row_keys_.contains(std::string(get_entry_row_key(base_->value())));
    }
    if (!remaining_.empty()) {
      const Entry& entry = is_forward_ ? remaining_.front() : remaining_.back();
      if (!has_base_entry_ || (entry.first < base_->key()) == is_forward_) {
        key_ = entry.first;
        value_ = entry.second;
        remaining_ = remaining_.subspan(is_forward_ ? 1 : 0, remaining_.size() - 1);
        return true;
      }
    }
    key_ = base_->key();
    value_ = base_->value();
    must_advance_base_ = has_base_entry_;
    return has_base_entry_;
  }

 private:
  const std::unique_ptr<txn::Cursor> base_;
  const absl::flat_hash_set<std::string> row_keys_;
  std::vector<Entry> entries_;
  std::span<const Entry> remaining_;
  bool is_forward_ = true;
  bool must_advance_base_ = true;
  bool has_base_entry_ = false;
};

std::string make_record_key(const Table& table, std::string_view row_key) {
  std::string key;
  txn::append_engine_key(key, table.get_row_space(), row_key);
  return key;
}

void record_stale_row(txn::Transaction& transaction, const Table& table, std::string_view row_key) {
  get_or_throw(transaction.put(kStaleRowSpace, make_record_key(table, row_key), std::nullopt, ""));
}

bool can_have_stale_rows(const txn::Transaction& transaction, const Table& table) {
  const TableDefinition& definition = *table.definition;
  return transaction.has_lasting_snapshot() && !table.is_temporary() &&
         definition.indexes.size() > (definition.has_primary_key() ? 1U : 0U);
}

absl::flat_hash_set<std::string> list_stale_rows(txn::Transaction& transaction,
                                                 const Table& table) {
  const std::string prefix = make_record_key(table, {});
  const std::string end = txn::get_prefix_end(prefix);
  absl::flat_hash_set<std::string> row_keys;
  const auto cursor = transaction.open_cursor(kStaleRowSpace, {prefix, end});
  while (get_or_throw(cursor->next())) row_keys.emplace(cursor->key().substr(prefix.size()));
  return row_keys;
}

}  // namespace

void record_if_stale(txn::Transaction& transaction, const Table& table, std::string_view row_key,
                     txn::Transaction::OptionalValue newest_bytes, std::string& buffer) {
  if (can_have_stale_rows(transaction, table) &&
      get_or_throw(transaction.get(table.get_row_space(), row_key, buffer)) != newest_bytes) {
    record_stale_row(transaction, table, row_key);
  }
}

void record_hidden_entry(txn::Transaction& transaction, const Table& table, std::uint32_t index,
                         std::string_view entry_key, std::string_view row_key) {
  if (!table.definition->indexes[index].is_unique() || !can_have_stale_rows(transaction, table))
    return;
  std::string buffer;
  const auto entry = get_or_throw(transaction.get(table.get_index_space(index), entry_key, buffer));
  if (entry && get_entry_row_key(*entry) != row_key)
    record_stale_row(transaction, table, get_entry_row_key(*entry));
}

std::unique_ptr<txn::Cursor> open_corrected_cursor(const Table& table, std::uint32_t index,
                                                   txn::ReadOptions options, Execution& execution) {
  txn::Transaction& transaction = execution.get_transaction(table);
  const TableDefinition& definition = *table.definition;
  if (options.lock != txn::LockMode::kNone || options.uses_statement_snapshot ||
      !transaction.has_writes() || definition.indexes[index].kind == IndexKind::kPrimary ||
      !can_have_stale_rows(transaction, table)) {
    return nullptr;
  }
  absl::flat_hash_set<std::string> row_keys = list_stale_rows(transaction, table);
  if (row_keys.empty()) return nullptr;

  std::vector<Entry> entries;
  std::vector<Value> row(definition.columns.size());
  std::string row_buffer;
  std::string key_buffer;
  std::string value_buffer;
  for (const std::string& row_key : row_keys) {
    const RowScope scope(execution);
    execution.poll();
    const auto bytes = get_or_throw(transaction.get(table.get_row_space(), row_key, row_buffer));
    if (!bytes) continue;
    decode_row(*bytes, definition, row, *execution.arena);
    visit_index_entries(
        definition, definition.indexes[index], row, row_key, key_buffer, value_buffer,
        [&](std::string_view key, std::string_view value) { entries.emplace_back(key, value); });
  }
  return std::make_unique<CorrectedCursor>(
      transaction.open_cursor(table.get_index_space(index), {}), std::move(row_keys),
      std::move(entries));
}

std::unique_ptr<txn::Cursor> open_index_cursor(const Table& table, std::uint32_t index,
                                               txn::KeyRange range, txn::ReadOptions options,
                                               Execution& execution) {
  txn::Transaction& transaction = execution.get_transaction(table);
  if (options.lock == txn::LockMode::kNone) {
    open_snapshot(table, table.get_index_space(index), transaction, execution.resolver(), options);
  }
  if (auto cursor = open_corrected_cursor(table, index, options, execution)) {
    cursor->reset(range);
    return cursor;
  }
  return transaction.open_cursor(table.get_index_space(index), range, txn::Direction::kForward,
                                 options);
}

}  // namespace tenantdb::sql
