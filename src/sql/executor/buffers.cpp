#include "sql/executor/buffers.h"

#include "sql/types/encoding.h"

namespace tenantdb::sql {

void RowBuffer::append(std::span<const Value> row) {
  column_count_ = row.size();
  if (!spilled_rows_ && memory_.is_full())
    spilled_rows_ = std::make_unique<SpilledRows>(execution_, column_count_);
  if (spilled_rows_) {
    spilled_rows_->add_row({}, size(), row);
    ++spilled_row_count_;
    return;
  }
  rows_.push_back(memory_.copy_row(row));
  memory_.update_charge(rows_.capacity() * sizeof(Value*));
}

void RowBuffer::clear() {
  rows_.clear();
  memory_.arena().reset();
  if (spilled_rows_) rows_.shrink_to_fit();
  memory_.update_charge(rows_.capacity() * sizeof(Value*));
  spilled_rows_.reset();
  spilled_row_count_ = 0;
}

bool RowBuffer::emit_rows(RowConsumer consume) const {
  RowScope scope(execution_);
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    execution_.poll();
    if (!consume((*this)[index])) return false;
    scope.rewind();
  }
  return !spilled_rows_ || spilled_rows_->emit_rows(consume);
}

bool SpillingKeySet::insert(std::string_view key) {
  if (!spilled_keys_ && !keys_.memory().is_full()) return keys_.insert(key).is_new;
  if (!spilled_keys_) spilled_keys_ = std::make_unique<SpilledRows>(execution_, 0);
  return keys_.find(key) == nullptr && spilled_keys_->add_key(key);
}

bool append_keys(std::string& key, const ExpressionList& expressions, Execution& execution) {
  bool has_null = false;
  for (const ExpressionPtr& expression : expressions) {
    const Value value = expression->evaluate(execution);
    has_null |= value.is_null();
    append_key(key, value, expression->type());
  }
  return !has_null;
}

void append_sort_keys(std::string& key, std::span<const SortKey> keys, Execution& execution) {
  for (const SortKey& sort_key : keys) {
    const Expression& expression = *sort_key.expression;
    append_key_part(key, expression.evaluate(execution), expression.type(),
                    {.is_descending = sort_key.is_descending});
  }
}

void append_row_key(std::string& key, std::span<const Value> row,
                    std::span<const ResultColumn> columns) {
  for (std::size_t column = 0; column < columns.size(); ++column) {
    append_key(key, row[column], columns[column].type);
  }
}

}  // namespace tenantdb::sql
