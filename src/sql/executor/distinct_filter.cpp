#include "sql/executor/distinct_filter.h"

namespace tenantdb::sql {

bool DistinctFilter::add_row() {
  key_.clear();
  append_keys(key_, block_.distinct_keys, execution_);
  if (!keys_.memory().is_full()) return keys_.insert(key_).is_new;
  if (keys_.find(key_) == nullptr) {
    deferred_row_.assign({Value::from_string(key_), Value::from_unsigned(deferred_count_)});
    append_slots(deferred_row_, execution_, block_.distinct_input_slots);
    if (!deferred_rows_) deferred_rows_.emplace(execution_, deferred_row_.size());
    deferred_rows_->add_row(key_, deferred_count_++, deferred_row_);
  }
  return false;
}

void DistinctFilter::emit_deferred_rows(Continuation consume) {
  if (!deferred_rows_) return;
  SpilledRows first_rows(execution_, block_.distinct_input_slots.size());
  key_.clear();
  deferred_rows_->emit_rows([&](std::span<const Value> row) {
    if (row[0].as_string() != key_) {
      key_ = row[0].as_string();
      first_rows.add_row({}, row[1].as_unsigned(), row.subspan(2));
    }
    return true;
  });
  deferred_rows_.reset();
  first_rows.emit_rows([&](std::span<const Value> row) {
    restore_slots(execution_, block_.distinct_input_slots, row.data());
    return consume();
  });
}

}  // namespace tenantdb::sql
