#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "mysql/backend.h"
#include "mysql/protocol/result_encoder.h"
#include "sql/result_sink.h"

namespace tenantdb::mysql {

enum class RowFormat : std::uint8_t { kText, kBinary };

// Writes one statement's result set, apart from the packet that ends it.
class StreamingSink final : public sql::ResultSink {
 public:
  StreamingSink(ReplyChannel& channel, ResultEncoder& encoder, RowFormat row_format,
                std::uint32_t capabilities, std::uint16_t status_flags)
      : channel_(channel),
        encoder_(encoder),
        row_format_(row_format),
        capabilities_(capabilities),
        status_flags_(status_flags),
        start_(channel.get_writer().get_mark()) {}

  void send_columns(std::span<const sql::ResultColumn> columns,
                    const sql::ResultFormat& format) override;
  void send_row(std::span<const sql::Value> row) override;
  bool encode_rows(absl::FunctionRef<void(ResultSink&)> send_rows, std::string& output) override;
  // Requires: the writer has the sequence id that it had for encode_rows().
  void send_encoded_rows(std::string_view encoded_rows) override;
  bool accepts_multiple_results() const override;
  bool accepts_out_parameters() const override;
  bool end_result_set(const sql::SessionStatus& status, std::uint16_t warning_count) override;

  bool has_columns() const { return has_columns_; }
  // Takes back the packets that have not been flushed. Returns false if others have been.
  bool discard_output();

 private:
  ReplyChannel& channel_;
  ResultEncoder& encoder_;
  const RowFormat row_format_;
  const std::uint32_t capabilities_;
  const std::uint16_t status_flags_;
  const PacketWriter::Mark start_;
  PacketWriter::Mark unflushed_start_ = start_;
  std::uint16_t result_flags_ = 0;  // The status flags that describe the current result set.
  bool has_columns_ = false;
  bool has_flushed_ = false;
};

// Keeps the column definitions of a statement that is prepared and not executed.
class ColumnCollector final : public sql::ResultSink {
 public:
  struct Column {
    std::string name;
    std::string definition;  // The packet's payload.
  };

  explicit ColumnCollector(std::uint32_t capabilities) : encoder_(capabilities) {}

  void send_columns(std::span<const sql::ResultColumn> columns,
                    const sql::ResultFormat& format) override;
  void send_row(std::span<const sql::Value> /*row*/) override {}

  const std::vector<Column>& get_columns() const { return columns_; }

 private:
  ResultEncoder encoder_;
  std::vector<Column> columns_;
};

}  // namespace tenantdb::mysql
