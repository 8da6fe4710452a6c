#include "importer/binlog_applier.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "importer/binlog/row_statements.h"
#include "importer/binlog/statement_effect.h"
#include "importer/row_text.h"
#include "importer/source/account.h"

namespace tenantdb::importer {
namespace {

constexpr std::size_t kBatchBytes = 256 << 10;
// A larger batch ends with a large row, which may just fit in max_allowed_packet.
constexpr std::size_t kMaxCompoundBatchBytes = 2 * kBatchBytes;
// Rows that follow a savepoint are held back up to this size, so that a rollback can remove them.
constexpr std::size_t kMaxRevocableBatchBytes = 4 << 20;
// Heartbeats accumulate while the stream is not read.
constexpr Duration kVerificationInterval = 500ms;

std::string format_foreign_key_setting(bool checks_foreign_keys) {
  return fmt::format("SET foreign_key_checks = {:d}", checks_foreign_keys);
}

// The empty ENUM value, the largest FLOAT(M,D) value and a generated column's expression can warn
// although the row is exact.
bool may_warn(const Table& table) {
  return std::ranges::any_of(table.columns, [](const Column& column) {
    return column.is_generated || column.format == ValueFormat::kOrdinal ||
           !column.max_value.empty();
  });
}

bool may_cascade_update(const Table& table, const RowImage& before, const RowImage& after) {
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].has_update_action && before[index] != after[index]) {
      return true;
    }
  }
  return false;
}

std::uint64_t count_bytes(const RowImage& row) {
  std::uint64_t byte_count = 0;
  for (const std::optional<std::string>& value : row) {
    byte_count += value ? value->size() : 0;
  }
  return byte_count;
}

// The destination computes such a value again, and the result can depend on the writer's session,
// or on how malformed JSON is read.
bool has_stored_expression(const Table& table) {
  return std::ranges::any_of(table.columns, [](const Column& column) {
    return (column.is_generated && !column.is_virtual) || !column.malformed_json_condition.empty();
  });
}

}  // namespace

Result<void> BinlogApplier::advance_to(const BinlogPosition& target) {
  TDB_TRY(verify_continuity());
  while (context_.state.get_applied_position() < target) {
    Result<void> result = apply_events(target);
    const bool is_unreadable = result.has_error(ErrorCode::kCorruption);
    if (rejected_tables_.empty() && !is_unreadable) {
      return result;
    }
    context_.progress.report_retry(result.error().message);
    TDB_TRY(roll_back());
    TDB_TRY(context_.state.remove_tables(destination_, schema_, [&](const Table& table) {
      return is_unreadable || rejected_tables_.contains(&table);
    }));
    rejected_tables_.clear();
    if (!context_.state.has_tables()) {
      is_schema_outdated_ = true;  // The events that are skipped may include DDL.
      return context_.state.commit_position(destination_, target);
    }
  }
  return {};
}

Result<void> BinlogApplier::verify_continuity() {
  verification_time_ = std::chrono::steady_clock::now();
  return continuity_.verify(context_.source_endpoint, control_);
}

Result<void> BinlogApplier::create_scratch_tables() {
  for (const auto& [name, table] : schema_.tables) {
    if (!has_stored_expression(table) || std::ranges::any_of(table.columns, &Column::is_key) ||
        scratch_tables_.contains(&table)) {
      continue;
    }
    Table scratch{
        .quoted_name = fmt::format("{}.scratch_{}", kStateDatabase, scratch_tables_.size()),
        .columns = table.columns};
    const Result<void> created = destination_.execute(
        fmt::format("CREATE OR REPLACE TABLE {0} LIKE {1}; "
                    "ALTER TABLE {0} ADD tenantdb_scratch_key TINYINT DEFAULT 0 PRIMARY KEY",
                    scratch.quoted_name, table.quoted_name));
    // A table that has no room for another column or index is scanned instead.
    if (!created.has_error(ErrorCode::kFailedPrecondition)) {
      TDB_TRY(created);
      scratch_tables_.emplace(&table, std::move(scratch));
    }
  }
  return {};
}

Result<void> BinlogApplier::apply_events(const BinlogPosition& target) {
  if (!stream_) {
    TDB_TRY(create_scratch_tables());
    TDB_ASSIGN(stream_,
               BinlogStream::open(context_.source_endpoint, context_.state.get_applied_position()));
  }
  while (stream_->get_position() < target) {
    const std::uint64_t start_offset = stream_->get_position().offset;
    TDB_ASSIGN(const BinlogEvent event, stream_->read_event(target));
    if (std::holds_alternative<GroupStartEvent>(event)) {
      decoders_.clear();
      written_tables_.clear();
      savepoints_.clear();
      if (sent_bytes_ > 0 || batch_.size() >= kBatchBytes) {
        TDB_TRY(commit_batch({stream_->get_position().file, start_offset}));
      }
      add_savepoint(std::nullopt);
    } else if (const auto* statement = std::get_if<StatementEvent>(&event)) {
      TDB_TRY(apply_statement(*statement));
    } else if (const auto* map = std::get_if<TableMapEvent>(&event)) {
      map_table(*map);
    } else if (const auto* rows = std::get_if<RowsEvent>(&event)) {
      TDB_TRY(apply_rows(*rows));
    } else if (std::holds_alternative<HeartbeatEvent>(event) &&
               std::chrono::steady_clock::now() > verification_time_ + kVerificationInterval) {
      TDB_TRY(verify_continuity());  // After a reset, `target` may never be reached.
    }
  }
  TDB_TRY(verify_continuity());
  return commit_batch(stream_->get_position());
}

Result<void> BinlogApplier::apply_statement(const StatementEvent& statement) {
  using Kind = StatementEffect::Kind;
  StatementEffect effect = classify_statement(statement, context_.databases);
  if (!effect.other_databases.empty()) {
    TDB_ASSIGN(const bool reaches_account,
               references_.can_reach(control_, effect.other_databases, context_.databases));
    effect.kind = reaches_account ? Kind::kAnyTable : Kind::kNone;
  }
  if (effect.kind == Kind::kSavepoint) {
    add_savepoint(effect.savepoint_name);
    return {};
  }
  if (effect.kind == Kind::kRollback && try_rollback(effect.savepoint_name)) {
    return {};
  }
  if (effect.kind == Kind::kXaEnd && decoders_.empty()) {
    unrelated_xa_ids_.insert(effect.xa_id);
  }
  if (effect.kind == Kind::kRollback || effect.kind == Kind::kXaEnd) {
    return reject_tables(written_tables_, "the binlog has rows that may not have been committed");
  }
  if (effect.kind == Kind::kNone || unrelated_xa_ids_.erase(effect.xa_id) > 0) {
    return {};
  }
  const BinlogPosition& position = stream_->get_position();
  if (effect.kind == Kind::kObjects && statement.connection_id == control_.get_id()) {
    return {};
  }
  const std::string reason = fmt::format(
      "the source logged the statement {} before position={}{}", effect.verb, position.to_string(),
      effect.kind == Kind::kAnyTable ? "; its session may predate binlog_format=ROW" : "");
  std::set<const Table*> tables;
  for (const auto& [name, table] : schema_.tables) {
    if (CopiedTable* copy = context_.state.find_table(name)) {
      // The rows of an XA transaction may precede the copy, whose snapshot did not show them.
      copy->is_compared &= effect.kind != Kind::kXaCommit;
      if (position > copy->schema_position && effect.may_change(name)) {
        tables.insert(&table);
      }
    }
  }
  if (position > schema_position_ && !std::exchange(is_schema_outdated_, true) && tables.empty()) {
    context_.progress.report_retry(reason);
  }
  return reject_tables(std::move(tables), reason);
}

void BinlogApplier::add_savepoint(std::optional<std::string> name) {
  savepoints_.push_back({std::move(name), sent_bytes_, batch_.size(), expected_outcomes_.size(),
                         expected_outcomes_.empty() ? 0 : expected_outcomes_.back().row_count,
                         checks_foreign_keys_});
}

bool BinlogApplier::try_rollback(const std::optional<std::string>& savepoint_name) {
  // The source compares names without regard to accents, and undoes only InnoDB's rows.
  const auto is_ascii = [](const std::optional<std::string>& name) {
    return std::ranges::all_of(name.value_or(""), absl::ascii_isascii);
  };
  const auto entry =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), savepoint_name, &Savepoint::name);
  if (entry == savepoints_.rend() || entry->sent_bytes != sent_bytes_ ||
      !std::ranges::all_of(savepoints_, is_ascii, &Savepoint::name) ||
      !std::ranges::all_of(written_tables_, &Table::has_snapshots)) {
    return false;
  }
  batch_.resize(entry->batch_bytes);
  expected_outcomes_.resize(entry->outcome_count);
  if (!expected_outcomes_.empty()) {
    expected_outcomes_.back().row_count = entry->last_row_count;
  }
  checks_foreign_keys_ = entry->checks_foreign_keys;
  savepoints_.erase(entry.base(), savepoints_.end());
  return true;
}

void BinlogApplier::map_table(const TableMapEvent& map) {
  decoders_.erase(map.table_id);
  const auto entry = schema_.tables.find({std::string(map.database), std::string(map.table)});
  if (entry != schema_.tables.end()) {
    decoders_.emplace(map.table_id, RowDecoder(entry->second, map));
  }
}

bool BinlogApplier::needs_event(const Table& table, const RowImage& row) const {
  const auto& positions = context_.state.find_table(table.name)->range_positions;
  auto range = positions.begin();
  if (!table.has_snapshots && table.range_column) {
    range =
        std::prev(positions.upper_bound(parse_range_key(row[*table.range_column].value_or(""))));
  }
  return stream_->get_position() > range->second;
}

Result<void> BinlogApplier::apply_rows(const RowsEvent& rows) {
  const auto entry = decoders_.find(rows.table_id);
  if (entry == decoders_.end()) {
    return {};
  }
  const RowDecoder& decoder = entry->second;
  const Table& table = decoder.get_table();
  CopiedTable* const copy = context_.state.find_table(table.name);
  if (copy == nullptr || stream_->get_position() <= copy->schema_position) {
    return {};
  }
  copy->last_write_position = stream_->get_position();
  if (!rows.is_readable) {
    return reject_tables({&table}, "libmariadb cannot expand a compressed event of its rows");
  }
  if (std::exchange(checks_foreign_keys_, rows.checks_foreign_keys) != rows.checks_foreign_keys) {
    begin_statement({}) += format_foreign_key_setting(checks_foreign_keys_);
  }
  const bool has_before = rows.operation != RowOperation::kInsert;
  const bool has_after = rows.operation != RowOperation::kDelete;
  RowImage before;
  RowImage after;
  std::size_t row_count = 0;
  bool has_cascade = false;
  for (ByteReader reader(rows.images); !reader.empty(); ++row_count) {
    Result<void> decoded;
    if (has_before) {
      decoded = decoder.read_image(reader, rows.first_columns, before);
    }
    if (has_after && decoded) {
      decoded =
          decoder.read_image(reader, has_before ? rows.second_columns : rows.first_columns, after);
    }
    if (!decoded) {
      return reject_tables({&table}, decoded.error().message);
    }
    has_cascade |= table.has_uncertain_cascades && has_before &&
                   (has_after ? may_cascade_update(table, before, after) : table.has_delete_action);
    const std::uint64_t old_bytes = count_bytes(before);
    copy->max_bytes += std::max(count_bytes(after), old_bytes) - old_bytes;
    // An update can move a row between two ranges, of which only one was read before it.
    const bool removes_row = has_before && needs_event(table, before);
    const bool adds_row = has_after && needs_event(table, after);
    if (removes_row && adds_row) {
      append_update(begin_statement({&table, 1}), table, before, after);
    } else if (removes_row) {
      append_delete(begin_statement({&table, 1}), table, before);
    } else if (adds_row) {
      add_insert(table, after);
    } else {
      continue;
    }
    if (adds_row && has_stored_expression(table)) {
      add_generated_check(table, after);
    }
    written_tables_.insert(&table);
    TDB_TRY(send_batch_if_full());
  }
  if (has_cascade && row_count > 1) {
    require_group_comparison(table);
  }
  return send_batch_if_full();
}

void BinlogApplier::require_group_comparison(const Table& parent) {
  bool was_compared = false;
  for (const auto& [name, table] : schema_.tables) {
    if (CopiedTable* copy = context_.state.find_table(name);
        copy != nullptr && table.group == parent.group &&
        stream_->get_position() > copy->times_position) {
      was_compared |= std::exchange(copy->is_compared, false);
    }
  }
  if (was_compared) {
    context_.progress.report_retry(fmt::format(
        "table {}: a stored program may have changed foreign_key_checks between the rows of one "
        "statement, which the binlog does not show",
        parent.quoted_name));
  }
}

void BinlogApplier::add_insert(const Table& table, const RowImage& row) {
  if (!batch_.empty() && expected_outcomes_.back().is_insert &&
      expected_outcomes_.back().table == &table) {
    ++expected_outcomes_.back().row_count;
    batch_ += ',';
  } else {
    begin_statement({&table, 1, true}) += format_insert_prefix(table);
  }
  append_insert_values(batch_, table, row);
}

void BinlogApplier::add_generated_check(const Table& table, const RowImage& row) {
  const Table* checked_table = &table;
  if (const auto entry = scratch_tables_.find(&table); entry != scratch_tables_.end()) {
    checked_table = &entry->second;
    begin_statement({}) += "DELETE FROM " + checked_table->quoted_name;
    append_insert_values(begin_statement({&table, 1}) += format_insert_prefix(*checked_table),
                         *checked_table, row);
  }
  append_generated_check(begin_statement({&table, 1}), *checked_table, row);
}

std::string& BinlogApplier::begin_statement(const ExpectedOutcome& expected) {
  if (batch_.empty()) {
    // A batch may run twice, and a rollback does not restore the variable.
    batch_ = format_foreign_key_setting(checks_foreign_keys_);
    expected_outcomes_.emplace_back();
  }
  expected_outcomes_.back().end_offset = batch_.size();
  expected_outcomes_.push_back(expected);
  return batch_ += ';';
}

Result<void> BinlogApplier::send_batch_if_full() {
  const std::size_t limit = savepoints_.size() > 1 ? kMaxRevocableBatchBytes : kBatchBytes;
  return batch_.size() >= limit ? send_batch() : Result<void>();
}

Result<void> BinlogApplier::send_batch() {
  if (batch_.empty()) {
    return {};
  }
  expected_outcomes_.back().end_offset = batch_.size();
  TDB_TRY(destination_.execute(sent_bytes_ == 0 ? "BEGIN; SAVEPOINT batch" : "SAVEPOINT batch"));
  TDB_ASSIGN(const bool is_applied, try_compound_statement());
  TDB_TRY(is_applied ? Result<void>() : send_separate_statements());
  context_.progress.add_work(batch_.size());
  sent_bytes_ += batch_.size();
  batch_.clear();
  expected_outcomes_.clear();
  return {};
}

// The owner asks its standby for a confirmation before each separate statement, but only once for
// the steps of a compound one. That declares no variable, which would hide a column of its name.
Result<bool> BinlogApplier::try_compound_statement() {
  if (batch_.size() > kMaxCompoundBatchBytes) {
    return false;
  }
  std::string text = "BEGIN NOT ATOMIC ";
  std::set<const Table*> tables;
  std::size_t offset = 0;
  for (const ExpectedOutcome& expected : expected_outcomes_) {
    text.append(batch_, offset, expected.end_offset - offset) += ';';
    offset = expected.end_offset + 1;
    if (expected.table != nullptr) {
      tables.insert(expected.table);
      text +=
          fmt::format("IF ROW_COUNT()<>{}{} THEN SIGNAL SQLSTATE '45000';END IF;",
                      expected.row_count, may_warn(*expected.table) ? "" : " OR @@warning_count");
    }
  }
  const Result<void> result = destination_.execute(text += "END");
  if (!result.has_error(ErrorCode::kFailedPrecondition)) {
    TDB_TRY(result);
    return true;
  }
  const Result<void> restored = destination_.execute("ROLLBACK TO batch");
  if (restored.has_error(ErrorCode::kFailedPrecondition)) {  // The error has ended the transaction.
    TDB_TRY(reject_tables(std::move(tables), result.error().message));
  }
  TDB_TRY(restored);
  return false;
}

Result<void> BinlogApplier::send_separate_statements() {
  Result<void> result = destination_.execute(batch_);
  const std::vector<WriteOutcome>& outcomes = destination_.get_outcomes();
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const ExpectedOutcome& expected = expected_outcomes_.at(index);
    if (expected.table != nullptr &&
        (outcomes[index].matched_row_count != expected.row_count ||
         (outcomes[index].warning_count > 0 && !may_warn(*expected.table)))) {
      return reject_tables(
          {expected.table},
          fmt::format("a change of {} rows matched {} rows, with {} warnings", expected.row_count,
                      outcomes[index].matched_row_count, outcomes[index].warning_count));
    }
  }
  if (result.has_error(ErrorCode::kFailedPrecondition)) {
    if (const Table* table = expected_outcomes_.at(outcomes.size()).table) {
      return reject_tables({table}, result.error().message);
    }
  }
  return result;
}

Result<void> BinlogApplier::commit_batch(const BinlogPosition& position) {
  if (std::exchange(checks_foreign_keys_, false)) {
    begin_statement({}) += format_foreign_key_setting(false);
  }
  TDB_TRY(send_batch());
  sent_bytes_ = 0;
  return context_.state.commit_position(destination_, position);
}

Result<void> BinlogApplier::reject_tables(std::set<const Table*> tables, std::string_view reason) {
  if (tables.empty()) {
    return {};
  }
  rejected_tables_ = std::move(tables);
  return make_error(ErrorCode::kAborted, "{}: {}",
                    rejected_tables_.size() == 1
                        ? "table " + (*rejected_tables_.begin())->quoted_name
                        : fmt::format("{} tables", rejected_tables_.size()),
                    reason);
}

Result<void> BinlogApplier::roll_back() {
  stream_.reset();
  batch_.clear();
  expected_outcomes_.clear();
  sent_bytes_ = 0;
  checks_foreign_keys_ = false;
  return destination_.execute("ROLLBACK; SET foreign_key_checks = 0");
}

}  // namespace tenantdb::importer
