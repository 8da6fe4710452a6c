#include "sql/executor/table_reader.h"

#include <algorithm>

#include "sql/executor/fulltext/result.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/stale_entries.h"
#include "sql/planner/access_paths.h"
#include "sql/planner/input_locks.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// Skipping this many entries costs about as much as one seek.
constexpr std::size_t kMaxGapEntriesPerRange = 4;

bool has_computed_operand(const Predicate* equality) {
  return equality->operand != nullptr &&
         (equality->operand->kind() == ExpressionKind::kUserVariable ||
          equality->operand->kind() == ExpressionKind::kOther);
}

// MariaDB reads such an update's rows in a sort, which is never semi-consistent.
bool sorts_all_rows(Execution& update) {
  const QueryBlock& block = *std::get<ModifyPlan>(update.plan().body).block;
  return !block.order_by.empty() && (!block.limit || block.join.desired_order.empty() ||
                                     !update.get_order(block.join).has_desired_order);
}

txn::ReadOptions choose_read_options(const JoinStep& step, Execution& execution) {
  txn::ReadOptions options = execution.get_read_options(step.source->table);
  // MariaDB scans a covering index instead, which lacks a row whose insert is still waiting.
  options.passes_pending_inserts =
      options.lock != txn::LockMode::kNone && step.path.method == AccessPath::Method::kScan &&
      std::ranges::any_of(step.source->indexes, &IndexOption::is_covering);
  return options;
}

}  // namespace

txn::Transaction::OptionalValue read_into_buffer(txn::Transaction& transaction, txn::Space space,
                                                 std::string_view key, std::string& buffer,
                                                 txn::ReadOptions options) {
  const auto value = get_or_throw(transaction.get(space, key, buffer, options));
  if (!value || value->data() == buffer.data()) return value;
  return buffer.assign(*value);
}

TableReader::TableReader(const JoinStep& step, Execution& execution)
    : step_(step),
      source_(*step.source),
      path_(step.path),
      execution_(execution),
      table_(execution.get_table(source_.table)),
      transaction_(execution.get_transaction(table_)),
      options_(choose_read_options(step, execution)),
      space_(get_index_space(table_, *path_.index)),
      is_index_only_(path_.index->is_covering && options_.lock == txn::LockMode::kNone),
      row_(&execution.slots[source_.first_slot]),
      key_(execution.acquire_buffer()),
      entry_buffer_(execution.acquire_buffer()),
      row_buffer_(execution.acquire_buffer()) {
  if (!path_.index->is_row_space) {
    cursor_ = open_corrected_cursor(table_, *path_.index->index, options_, execution);
    is_cursor_corrected_ = cursor_ != nullptr;
  }
}

bool TableReader::read_rows(Continuation consume) {
  const RowScope scope(execution_);
  if (options_.lock == txn::LockMode::kNone && !std::exchange(is_snapshot_open_, true)) {
    open_snapshot(table_, space_, transaction_, execution_.resolver(), options_);
  }
  if (path_.intersected_index != nullptr && !intersected_entries_) hash_intersected_index();
  switch (path_.method) {
    case AccessPath::Method::kScan:
      return locks_only_matches() ? scan_and_lock_matches(consume) : scan_range({}, consume);
    case AccessPath::Method::kUniqueLookup:
    case AccessPath::Method::kLookup:
      return look_up_rows(consume);
    case AccessPath::Method::kRanges:
      return read_ranges(consume);
    case AccessPath::Method::kRangeUnion:
      return read_range_union(consume);
    case AccessPath::Method::kFulltext:
      break;
  }
  return read_matches(consume);
}

// A key that converts with a warning, as in id = '1x', fails a strict write only if a row has it.
bool TableReader::look_up_rows(Continuation consume) {
  if (!build_lookup_key(source_, *path_.index, path_.equalities, execution_, key_)) {
    // MariaDB searches a unique index even for a computed NULL, which starts the snapshot.
    if (path_.method == AccessPath::Method::kUniqueLookup && is_snapshot_open_ &&
        !table_.is_temporary() && !options_.uses_statement_snapshot &&
        std::ranges::any_of(path_.equalities, has_computed_operand)) {
      get_or_throw(transaction_.acquire_snapshot());
    }
    return true;
  }
  const auto read_key = [this](Continuation accept) {
    return path_.method == AccessPath::Method::kUniqueLookup
               ? read_unique_key(key_, accept)
               : scan_range({key_, txn::get_prefix_end(key_)}, accept);
  };
  if (execution_.diagnostics->count() == 0 || !execution_.are_warnings_errors) [[likely]]
    return read_key(consume);
  return read_key([&] { return !execution_.are_all_true(step_.key_filters) || consume(); });
}

bool TableReader::locks_without_gaps() const {
  return options_.lock != txn::LockMode::kNone &&
         execution_.statement().isolation == txn::Isolation::kReadCommitted;
}

bool TableReader::locks_only_matches() const {
  return locks_without_gaps() && !options_.always_locks_gaps && path_.index->is_row_space &&
         !step_.unlocked_filters.empty() &&
         std::ranges::count(step_.filters, Volatility::kPerCall, &Expression::volatility) == 0;
}

// Under READ COMMITTED, a table scan locks a row only if it matches or had to be waited for. The
// join then tests the locked version again. As in InnoDB's semi-consistent read, an UPDATE of one
// table waits only for rows whose committed version matches.
bool TableReader::scan_and_lock_matches(Continuation consume) {
  txn::ReadOptions options = options_;
  options.scan_locking =
      is_single_table_update(execution_.plan()) && !sorts_all_rows(execution_) &&
              (execution_.plan().tables[source_.table].access & kAccessUpdate) != 0
          ? txn::ScanLocking::kNoKeys
          : txn::ScanLocking::kContendedKeys;
  const auto cursor = transaction_.open_cursor(space_, {}, path_.direction, options);
  while (get_or_throw(cursor->next())) {
    const RowScope scope(execution_);
    execution_.poll();
    load_row(cursor->key(), cursor->value());
    if (execution_.are_all_true(step_.unlocked_filters) && fetch_row(cursor->key()) && !consume())
      return false;
  }
  return true;
}

bool TableReader::read_ranges(Continuation consume) {
  build_index_ranges(source_, *path_.index, source_.predicate,
                     {path_.available_sources, path_.reads_outer_row}, execution_, ranges_);
  if (path_.direction == txn::Direction::kReverse) std::ranges::reverse(ranges_);
  std::span<const IndexRange> ranges = ranges_;
  if (has_short_gaps() && !scan_across_gaps(ranges, consume)) return false;
  return std::ranges::all_of(ranges, [&](const IndexRange& range) {
    const RowScope scope(execution_);
    execution_.poll();
    return range.is_unique_key ? read_unique_key(range.keys.lower, consume)
                               : scan_range(range.keys, consume);
  });
}

// As for `post = outer.id AND tag IN (5, 9)` if a post has few tags. A locking read would also lock
// the entries in the gaps.
bool TableReader::has_short_gaps() const {
  return ranges_.size() > 1 && options_.lock == txn::LockMode::kNone && !path_.index->skip_scan &&
         path_.direction == txn::Direction::kForward &&
         !std::ranges::all_of(path_.equalities, &Predicate::is_constant) &&
         path_.row_count <= static_cast<double>(kMaxGapEntriesPerRange * ranges_.size());
}

bool TableReader::scan_across_gaps(std::span<const IndexRange>& ranges, Continuation consume) {
  reset_cursor({ranges.front().keys.lower, ranges.back().keys.upper});
  RowScope scope(execution_);
  for (std::size_t skip_limit = kMaxGapEntriesPerRange * ranges.size(); skip_limit > 0;) {
    if (!get_or_throw(cursor_->next())) {
      ranges = {};
      break;
    }
    execution_.poll();
    const std::string_view key = cursor_->key();
    while (!ranges.front().keys.is_below_upper(key)) ranges = ranges.subspan(1);
    if (key < ranges.front().keys.lower) {
      --skip_limit;
    } else if (load_entry(key, cursor_->value()) && !consume()) {
      return false;
    }
    scope.rewind();
  }
  return true;
}

void TableReader::visit_entries(const IndexOption& index, const Predicate& predicate,
                                absl::FunctionRef<void(const txn::Cursor&)> visit) {
  IndexRangeList ranges;
  build_index_ranges(source_, index, predicate, {path_.available_sources, path_.reads_outer_row},
                     execution_, ranges);
  for (const IndexRange& range : ranges) {
    const auto cursor = open_index_cursor(table_, *index.index, range.keys, options_, execution_);
    while (get_or_throw(cursor->next())) {
      execution_.poll();
      visit(*cursor);
    }
  }
}

void TableReader::hash_intersected_index() {
  intersected_entries_ = std::make_unique<KeyMap<std::string_view>>(execution_);
  Arena& arena = intersected_entries_->memory().arena();
  visit_entries(*path_.intersected_index, source_.predicate, [&](const txn::Cursor& cursor) {
    intersected_entries_->insert(get_entry_row_key(cursor.value())).mapped =
        arena.copy(cursor.value());
  });
}

bool TableReader::read_range_union(Continuation consume) {
  OperatorMemory memory(execution_);
  std::vector<std::string_view> row_keys;
  for (const auto& disjunct : path_.union_indexes) {
    const IndexOption& index = *disjunct.first;
    visit_entries(index, *disjunct.second, [&](const txn::Cursor& cursor) {
      row_keys.push_back(memory.arena().copy(
          index.is_row_space ? cursor.key() : get_entry_row_key(cursor.value())));
      memory.update_charge(row_keys.capacity() * sizeof(std::string_view));
    });
  }
  std::ranges::sort(row_keys);
  row_keys.erase(std::unique(row_keys.begin(), row_keys.end()), row_keys.end());
  return read_row_keys(row_keys, consume);
}

bool TableReader::read_matches(Continuation consume) {
  const FulltextSearch& search = *source_.required_match;
  return read_row_keys(
      execution_.get_state<FulltextResult>(search.state, search, execution_).list_row_keys(),
      consume);
}

bool TableReader::read_row_keys(std::span<const std::string_view> row_keys, Continuation consume) {
  return std::ranges::all_of(row_keys, [&](std::string_view row_key) {
    const RowScope scope(execution_);
    execution_.poll();
    return !fetch_row(row_key) || consume();
  });
}

bool TableReader::read_unique_key(std::string_view key, Continuation consume) {
  // Unlike a point read, a cursor does not lock a key that is absent.
  if (is_cursor_corrected_ || locks_without_gaps()) {
    return scan_range({key, txn::get_prefix_end(key)}, consume);
  }
  const auto value = read_value(space_, key, entry_buffer_);
  return !value || !load_entry(key, *value) || consume();
}

void TableReader::reset_cursor(txn::KeyRange range) {
  if (cursor_) {
    cursor_->reset(range, path_.direction);
  } else {
    cursor_ = transaction_.open_cursor(space_, range, path_.direction, options_);
  }
}

bool TableReader::scan_range(txn::KeyRange range, Continuation consume) {
  reset_cursor(range);
  if (path_.index->skip_scan && options_.lock == txn::LockMode::kNone && !intersected_entries_ &&
      (!path_.index->skip_scan->needs_extrema || path_.direction == txn::Direction::kForward)) {
    return scan_skipping_duplicates(range, consume);
  }
  txn::Cursor& cursor = *cursor_;
  RowScope scope(execution_);
  while (get_or_throw(cursor.next())) {
    execution_.poll();
    if (load_entry(cursor.key(), cursor.value()) && !consume()) return false;
    scope.rewind();
  }
  return true;
}

bool TableReader::scan_skipping_duplicates(txn::KeyRange range, Continuation consume) {
  const SkipScan& skip_scan = *path_.index->skip_scan;
  const std::span<const KeyPart> parts = path_.index->parts;
  std::string prefix;
  std::string bound;
  RowScope scope(execution_);
  for (std::size_t entry_count = 0; get_or_throw(cursor_->next()); ++entry_count, scope.rewind()) {
    execution_.poll();
    if (!load_entry(cursor_->key(), cursor_->value())) continue;
    if (entry_count % kSkipScanSampleInterval != 0 ||
        (skip_scan.needs_extrema && row_[parts[skip_scan.part_count].column_index].is_null())) {
      if (!consume()) return false;
      continue;
    }
    const bool is_repeated = !prefix.empty() && cursor_->key().starts_with(prefix);
    if (!is_repeated) {
      prefix.clear();
      for (const KeyPart& part : parts.first(skip_scan.part_count)) {
        append_key_part(prefix, row_[part.column_index],
                        table_.definition->columns[part.column_index].type, part);
      }
    }
    if (!consume()) return false;
    if (!is_repeated) continue;
    const bool is_forward = path_.direction == txn::Direction::kForward;
    bound = is_forward ? txn::get_prefix_end(prefix) : prefix;
    if (skip_scan.needs_extrema) {
      cursor_->reset({prefix, bound}, txn::Direction::kReverse);
      if (get_or_throw(cursor_->next()) && load_entry(cursor_->key(), cursor_->value()) &&
          !consume()) {
        return false;
      }
    }
    (is_forward ? range.lower : range.upper) = bound;
    if (bound.empty() || !range.is_below_upper(range.lower)) return true;
    cursor_->reset(range, path_.direction);
  }
  return true;
}

txn::Transaction::OptionalValue TableReader::read_value(txn::Space space, std::string_view key,
                                                        std::string& buffer) {
  return execution_.has_locking_reads()
             ? read_into_buffer(transaction_, space, key, buffer, options_)
             : get_or_throw(transaction_.get(space, key, buffer, options_));
}

bool TableReader::load_entry(std::string_view key, std::string_view value) {
  if (path_.index->is_row_space) {
    // A cascade of this statement may have changed the row since the cursor was opened.
    if (options_.lock == txn::LockMode::kExclusive && !table_.child_tables.empty() &&
        !table_.definition->foreign_keys.empty() && transaction_.has_writes()) {
      return fetch_row(key);
    }
    load_row(key, value);
    return true;
  }
  if (intersected_entries_) {
    const std::string_view* other = intersected_entries_->find(get_entry_row_key(value));
    if (other == nullptr) return false;
    if (path_.is_covered_by_intersection) {
      path_.intersected_index->decoder.decode(*other, row_, *execution_.arena);
      path_.index->decoder.decode(value, row_, *execution_.arena);
      return execution_.are_all_true(step_.entry_filters);
    }
  }
  if (!is_index_only_) return fetch_entry_row(value);
  path_.index->decoder.decode(value, row_, *execution_.arena);
  if (source_.uses_row_key) {
    row_[source_.column_count] = Value::from_string(get_entry_row_key(value));
  }
  return true;
}

bool TableReader::fetch_entry_row(std::string_view entry) {
  if (!step_.entry_filters.empty()) {
    path_.index->decoder.decode(entry, row_, *execution_.arena);
    if (!execution_.are_all_true(step_.entry_filters)) return false;
  }
  if (!fetch_row(get_entry_row_key(entry))) return false;
  // A cascade of this statement may have changed the row since the cursor was opened.
  return table_.definition->foreign_keys.empty() || !execution_.has_locking_reads() ||
         (execution_.are_all_true(step_.key_filters) &&
          execution_.are_all_true(step_.entry_filters));
}

bool TableReader::fetch_row(std::string_view row_key) {
  const auto stored_row = read_value(table_.get_row_space(), row_key, row_buffer_);
  if (stored_row) {
    load_row(row_key, *stored_row);
  } else if (!execution_.has_locking_reads()) {
    // Otherwise SKIP LOCKED has hidden the row, or this statement has removed it.
    throw_error(ErrorNumber::kStorageError, "An index of table '{}' refers to a missing row",
                table_.definition->name);
  }
  return stored_row.has_value();
}

void TableReader::load_row(std::string_view row_key, std::string_view stored_row) {
  source_.row_decoder.decode(stored_row, row_, *execution_.arena);
  row_[source_.column_count] = Value::from_string(row_key);
  row_[source_.column_count + 1] = Value::from_string(stored_row);
}

}  // namespace tenantdb::sql
