#include "sql/executor/spilled_rows.h"

#include "base/coding.h"
#include "sql/storage_error.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSpace{txn::kTemporaryDatabase, txn::kFirstAllocatedSpace};

}  // namespace

SpilledRows::SpilledRows(Execution& execution, std::size_t column_count)
    : execution_(execution),
      column_count_(column_count),
      transaction_(execution.statement().transactions.begin({.is_single_statement = true})) {
  get_or_throw(transaction_->begin_statement({}));
}

void SpilledRows::add_row(std::string_view key, std::uint64_t arrival, std::span<const Value> row) {
  execution_.poll();
  key_.assign(key);
  append_big_endian(key_, arrival);
  value_.clear();
  for (const Value value : row) append_value(value_, value);
  get_or_throw(transaction_->put(kSpace, key_, std::nullopt, value_));
}

bool SpilledRows::emit_rows(RowConsumer consume, std::string_view key_prefix) {
  const std::string key_end = txn::get_prefix_end(key_prefix);
  const auto cursor = transaction_->open_cursor(kSpace, {key_prefix, key_end});
  while (get_or_throw(cursor->next())) {
    const RowScope scope(execution_);
    execution_.poll();
    const std::span<Value> row = execution_.arena->create_array<Value>(column_count_);
    std::string_view input = cursor->value();
    for (Value& value : row) value = read_value(input, *execution_.arena);
    if (!consume(row)) return false;
  }
  return true;
}

}  // namespace tenantdb::sql
