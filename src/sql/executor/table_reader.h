#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/planner/key_ranges.h"

namespace tenantdb::sql {

// Reads a base table through one access path into its slots, any number of times.
class TableReader {
 public:
  TableReader(const JoinStep& step, Execution& execution);

  // Returns false if `consume` does.
  bool read_rows(Continuation consume);

 private:
  bool look_up_rows(Continuation consume);
  bool locks_without_gaps() const;
  bool locks_only_matches() const;
  bool scan_and_lock_matches(Continuation consume);
  bool read_ranges(Continuation consume);
  // Whether one scan over all of `ranges_` is likely to cost less than a seek for each.
  bool has_short_gaps() const;
  // Removes the ranges that it has read, and stops early if it skips too many entries between them.
  bool scan_across_gaps(std::span<const IndexRange>& ranges, Continuation consume);
  bool read_range_union(Continuation consume);
  bool read_matches(Continuation consume);
  bool read_row_keys(std::span<const std::string_view> row_keys, Continuation consume);
  bool read_unique_key(std::string_view key, Continuation consume);
  void reset_cursor(txn::KeyRange range);
  bool scan_range(txn::KeyRange range, Continuation consume);
  bool scan_skipping_duplicates(txn::KeyRange range, Continuation consume);
  txn::Transaction::OptionalValue read_value(txn::Space space, std::string_view key,
                                             std::string& buffer);
  // Fills the slots from an entry of the path's index. False if its row is to be skipped.
  bool load_entry(std::string_view key, std::string_view value);
  bool fetch_entry_row(std::string_view entry);
  void hash_intersected_index();
  // Visits the entries of the ranges of another index that a constant predicate selects.
  void visit_entries(const IndexOption& index, const Predicate& predicate,
                     absl::FunctionRef<void(const txn::Cursor&)> visit);
  bool fetch_row(std::string_view row_key);
  void load_row(std::string_view row_key, std::string_view stored_row);

  const JoinStep& step_;
  const Source& source_;
  const AccessPath& path_;
  Execution& execution_;
  const Table& table_;
  txn::Transaction& transaction_;
  const txn::ReadOptions options_;
  const txn::Space space_;
  // A locking read must lock the row itself, even if the index covers it.
  const bool is_index_only_;
  Value* const row_;
  std::string& key_;
  std::string& entry_buffer_;
  std::string& row_buffer_;
  std::unique_ptr<txn::Cursor> cursor_;
  bool is_snapshot_open_ = false;
  bool is_cursor_corrected_ = false;  // See stale_entries.h.
  IndexRangeList ranges_;
  std::unique_ptr<KeyMap<std::string_view>> intersected_entries_;  // By row key.
};

// Reads a key so that its value is valid until `buffer` changes.
txn::Transaction::OptionalValue read_into_buffer(txn::Transaction& transaction, txn::Space space,
                                                 std::string_view key, std::string& buffer,
                                                 txn::ReadOptions options);

}  // namespace tenantdb::sql
