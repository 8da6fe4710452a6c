#include "sql/executor/distinct_filter.h"

namespace tenantdb::sql {

bool DistinctFilter::add_row(std::string_view key,
                             absl::FunctionRef<void(std::vector<Value>&)> append_row) {
  if (!keys_.memory().is_full()) return keys_.insert(key).is_new;
  if (keys_.find(key) == nullptr) {
    deferred_row_.assign({Value::from_string(key), Value::from_unsigned(deferred_count_)});
    append_row(deferred_row_);
    if (!deferred_rows_) deferred_rows_.emplace(execution_, deferred_row_.size());
    deferred_rows_->add_row(key, deferred_count_++, deferred_row_);
  }
  return false;
}

bool DistinctFilter::emit_deferred_rows(RowConsumer consume) {
  if (!deferred_rows_) return true;
  SpilledRows first_rows(execution_, deferred_row_.size() - 2);
  std::string previous_key;
  deferred_rows_->emit_rows([&](std::span<const Value> row) {
    if (row[0].as_string() != previous_key) {
      previous_key = row[0].as_string();
      first_rows.add_row({}, row[1].as_unsigned(), row.subspan(2));
    }
    return true;
  });
  deferred_rows_.reset();
  return first_rows.emit_rows(consume);
}

}  // namespace tenantdb::sql
