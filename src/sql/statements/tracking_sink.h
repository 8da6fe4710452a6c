#pragma once

#include "sql/preemption.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

// Reports the progress of a large result.
class TrackingSink final : public ResultSink {
 public:
  explicit TrackingSink(SessionContext& context) : context_(context) {}

  void start_statement(ResultSink* target) {
    target_ = target;
    unreported_bytes_ = 0;
  }

  void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) override {
    target_->send_columns(columns, format);
  }
  void send_row(std::span<const Value> row) override {
    std::size_t row_bytes = 0;
    for (const Value value : row) {
      row_bytes += sizeof(Value) + value.get_external_bytes().size();
    }
    if (row_bytes >= kLargeInputBytes) [[unlikely]] {
      admit_large_row(row_bytes);
    }
    target_->send_row(row);
    unreported_bytes_ += row_bytes;
    if (unreported_bytes_ >= kProgressBytes) [[unlikely]] {
      unreported_bytes_ = 0;
      context_.restart_account_time_limit();
      pass_preemption_point();
    }
  }
  bool accepts_out_parameters() const override { return target_->accepts_out_parameters(); }
  bool encode_rows(absl::FunctionRef<void(ResultSink&)> send_rows, std::string& output) override {
    return target_->encode_rows(send_rows, output);
  }

 private:
  // Each time this much of a result has been sent, the account's time limit restarts.
  static constexpr std::size_t kProgressBytes = std::size_t{1} << 20;

  void admit_large_row(std::size_t row_bytes) const {
    if (row_bytes > context_.get_max_row_bytes()) {
      throw_error(ErrorNumber::kOutOfMemory,
                  "Out of memory: a result row of {} bytes exceeds the limit of {} bytes",
                  row_bytes, context_.get_max_row_bytes());
    }
    admit_input(row_bytes);
  }

  SessionContext& context_;
  std::size_t unreported_bytes_ = 0;
  ResultSink* target_ = nullptr;
};

}  // namespace tenantdb::sql
