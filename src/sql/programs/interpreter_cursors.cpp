// The part of Interpreter that runs OPEN and FETCH.

#include "sql/programs/interpreter.h"
#include "sql/programs/row_collectors.h"

namespace tenantdb::sql {

CursorState& Interpreter::get_open_cursor(const ast::Instruction& instruction) {
  CursorState& cursor = get_activation().cursors[instruction.cursor];
  if (!cursor.is_open) {
    throw_error(ErrorNumber::kCursorNotOpen, "Cursor is not open");
  }
  return cursor;
}

void Interpreter::open_cursor(const ast::Instruction& instruction, const Code& code) {
  CursorState& cursor = get_activation().cursors[instruction.cursor];
  if (cursor.is_open) {
    throw_error(ErrorNumber::kCursorAlreadyOpen, "Cursor is already open");
  }
  const AffectedRows affected_rows = context_.get_progress().counts.affected_rows;
  run_step(code, [&] {
    stack_.opened_cursor = {};
    CursorCollector collector(stack_.opened_cursor,
                              context_.get_memory_limits().get_memory_limit().byte_count);
    const ExecutionResult& result = execute_statement(code, collector);
    result_ = {.found_rows = result.found_rows};
    if (result.has_deferred_rows) {
      context_.get_executor().send_deferred_rows(collector);
    }
    return &result_;
  });
  context_.get_progress().counts.affected_rows = affected_rows;  // OPEN keeps ROW_COUNT().
  cursor = std::exchange(stack_.opened_cursor, {});
  cursor.is_open = true;
}

void Interpreter::fetch_row(const ast::Instruction& instruction) {
  CursorState& cursor = get_open_cursor(instruction);
  if (instruction.targets.size() != cursor.types.size()) {
    throw_error(ErrorNumber::kWrongFetchCount, "Incorrect number of FETCH variables");
  }
  if (cursor.fetched_bytes == cursor.rows.size()) {
    error_ = {Severity::kError, ErrorNumber::kNoRowsFetched, std::string(kNoRowsMessage)};
    return;
  }
  std::string_view row = std::string_view(cursor.rows).substr(cursor.fetched_bytes);
  std::string_view remaining_rows = row;
  skip_values(remaining_rows, cursor.types.size());
  cursor.fetched_bytes = cursor.rows.size() - remaining_rows.size();
  for (std::size_t index = 0; index < cursor.types.size(); ++index) {
    store_target(instruction.targets[index], read_value(row, value_arena_), cursor.types[index]);
  }
}

}  // namespace tenantdb::sql
