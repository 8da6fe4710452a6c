#include "sql/executor/fulltext/word_index.h"

#include <algorithm>

#include "sql/catalog/words.h"
#include "sql/executor/stale_entries.h"
#include "sql/executor/table_reader.h"
#include "sql/preemption.h"
#include "sql/storage_error.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {

WordList list_words(std::string_view text, Charset charset) {
  WordList words;
  visit_words(text, charset, [&](std::string_view word) { words.push_back(word); });
  return words;
}

std::string make_word_key(std::string_view word, bool is_prefix, const Type& type) {
  std::string key;
  if (is_prefix) {
    append_key_prefix(key, word, type);
  } else {
    append_key(key, Value::from_string(word), type);
  }
  return key;
}

bool contains_phrase(std::span<const WordList> columns, const WordList& phrase,
                     const Collation& collation) {
  InterruptPoller poller;
  const auto is_same = [&](std::string_view left, std::string_view right) {
    poller.poll_tick();
    return collation.compare(left, right) == 0;
  };
  return std::ranges::any_of(columns, [&](const WordList& words) {
    return std::search(words.begin(), words.end(), phrase.begin(), phrase.end(), is_same) !=
           words.end();
  });
}

WordIndex::WordIndex(const FulltextSearch& search, Execution& execution)
    : execution_(execution),
      table_(execution.get_table(search.table)),
      index_position_(search.index),
      index_(table_.definition->indexes[search.index]),
      type_(table_.definition->columns[index_.parts.front().column_index].type),
      transaction_(execution.get_transaction(table_)),
      options_(execution.get_read_options(search.table)) {}

Relevances WordIndex::find_rows(std::string_view word, bool is_prefix) {
  execution_.poll();
  const std::string prefix = make_word_key(word, is_prefix, type_);
  const std::string end = txn::get_prefix_end(prefix);
  Relevances result;
  OperatorMemory memory(execution_);
  const auto cursor =
      open_index_cursor(table_, index_position_, {prefix, end}, options_, execution_);
  while (get_or_throw(cursor->next())) {
    execution_.poll();
    result[std::string(get_entry_row_key(cursor->value()))] +=
        get_entry_word_weight(cursor->value(), table_.definition->engine);
    memory.update_charge(result.size() * kBytesPerMatch);
  }
  return result;
}

// The statistics omit temporary tables and uncommitted rows, which matters only if they report few.
double WordIndex::count_table_rows() {
  constexpr std::uint64_t kMinReliableRowCount = 100;
  if (!row_count_) {
    row_count_ = static_cast<std::uint64_t>(execution_.get_host().record_estimate(
        static_cast<double>(transaction_.get_space_statistics(table_.get_row_space()).key_count)));
    // A locking read must not take the transaction's snapshot.
    const bool may_scan = table_.is_temporary() || options_.lock == txn::LockMode::kNone;
    if (may_scan && *row_count_ < kMinReliableRowCount) {
      const auto cursor =
          transaction_.open_cursor(table_.get_row_space(), {}, txn::Direction::kForward, options_);
      for (row_count_ = 0; get_or_throw(cursor->next()); ++*row_count_) execution_.poll();
    }
  }
  return static_cast<double>(*row_count_);
}

bool WordIndex::has_phrase(std::string_view row_key, const WordList& phrase) {
  const RowScope scope(execution_);
  execution_.poll();
  std::string buffer;
  const auto stored =
      read_into_buffer(transaction_, table_.get_row_space(), row_key, buffer, options_);
  if (!stored) return false;
  const auto row = execution_.arena->create_array<Value>(table_.definition->columns.size());
  decode_row(*stored, *table_.definition, row, *execution_.arena);
  std::vector<WordList> columns;
  for (const KeyPart& part : index_.parts) {
    const Value text = row[part.column_index];
    if (!text.is_null()) columns.push_back(list_words(text.as_string(), type_.get_charset()));
  }
  return contains_phrase(columns, phrase, *type_.collation);
}

}  // namespace tenantdb::sql
