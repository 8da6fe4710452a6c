#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "sql/preemption.h"
#include "sql/programs/call_stack.h"
#include "sql/result_sink.h"
#include "sql/types/encoding.h"

// The sinks for result sets that stay within a program.
namespace tenantdb::sql {

class DiscardingSink final : public ResultSink {
 public:
  void send_columns(std::span<const ResultColumn> /*columns*/,
                    const ResultFormat& /*format*/) override {}
  void send_row(std::span<const Value> /*row*/) override {}
  bool encode_rows(absl::FunctionRef<void(ResultSink&)> /*send_rows*/,
                   std::string& /*output*/) override {
    return true;
  }
  bool discards_rows() const override { return true; }
};

// Stores the only row of SELECT ... INTO in `values`, which stays empty without a row.
class RowCollector final : public ResultSink {
 public:
  RowCollector(std::vector<UserVariable>& values, std::size_t column_count)
      : values_(values), column_count_(column_count) {
    values.clear();
  }

  void send_columns(std::span<const ResultColumn> columns,
                    const ResultFormat& /*format*/) override {
    if (columns.size() != column_count_) {
      throw_error(ErrorNumber::kUnionColumnCountMismatch,
                  "The used SELECT statements have a different number of columns");
    }
    columns_ = columns;
  }

  void send_row(std::span<const Value> row) override {
    if (!values_.empty()) {
      throw_error(ErrorNumber::kTooManyRows, "Result consisted of more than one row");
    }
    for (std::size_t index = 0; index < row.size(); ++index) {
      admit_input(row[index].get_external_bytes().size());
      values_.push_back({OwnedValue(row[index]), columns_[index].type});
    }
  }

 private:
  std::vector<UserVariable>& values_;
  const std::size_t column_count_;
  std::span<const ResultColumn> columns_;
};

class CursorCollector final : public ResultSink {
 public:
  CursorCollector(CursorState& cursor, std::size_t max_bytes)
      : cursor_(cursor), max_bytes_(max_bytes) {}

  void send_columns(std::span<const ResultColumn> columns,
                    const ResultFormat& /*format*/) override {
    for (const ResultColumn& column : columns) {
      cursor_.types.push_back(column.type);
    }
  }

  void send_row(std::span<const Value> row) override {
    for (const Value value : row) {
      append_value(cursor_.rows, value);
    }
    if (cursor_.rows.size() > max_bytes_) {
      throw_error(ErrorNumber::kOutOfMemory, "Out of memory: a cursor needs more than {} bytes",
                  max_bytes_);
    }
  }

 private:
  CursorState& cursor_;
  const std::size_t max_bytes_;
};

}  // namespace tenantdb::sql
