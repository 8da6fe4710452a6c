#include "sql/executor/group_numbering.h"

#include <algorithm>

#include "sql/storage_error.h"

namespace tenantdb::sql {

std::uint64_t lock_group_maximum(RowEditor& editor, std::uint32_t index, Execution& execution) {
  constexpr txn::ReadOptions kExclusiveRead{.lock = txn::LockMode::kExclusive};
  const Table& table = editor.writer().table();
  const std::vector<ColumnDefinition>& columns = table.definition->columns;
  const IndexDefinition& definition = table.definition->indexes[index];
  std::string prefix;
  auto part = definition.parts.begin();
  for (; !columns[part->column_index].is_auto_increment; ++part) {
    append_key_part(prefix, editor.row()[part->column_index], columns[part->column_index].type,
                    *part);
  }

  // Gap locks do not exclude each other, so the absent key `prefix` serves as the group's lock.
  txn::Transaction& transaction = editor.writer().transaction();
  std::string buffer;
  get_or_throw(transaction.get(table.get_index_space(index), prefix, buffer, kExclusiveRead));
  const std::string end = txn::get_prefix_end(prefix);
  const auto cursor = transaction.open_cursor(
      table.get_index_space(index), {prefix, end},
      part->is_descending ? txn::Direction::kForward : txn::Direction::kReverse, kExclusiveRead);
  if (!get_or_throw(cursor->next())) return 0;
  const std::optional<StoredRow> row = editor.read_row(
      definition.kind == IndexKind::kPrimary ? cursor->key() : get_entry_row_key(cursor->value()));
  const Value maximum = row ? row->values[part->column_index] : Value();
  if (maximum.is_null()) return 0;
  return static_cast<std::uint64_t>(std::max<__int128>(
      to_integer(maximum, ExpressionType(columns[part->column_index].type), execution), 0));
}

}  // namespace tenantdb::sql
