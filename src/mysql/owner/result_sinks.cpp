#include "mysql/owner/result_sinks.h"

#include "base/resources/preemption_tick.h"
#include "base/resources/session_meter.h"
#include "mysql/protocol/replies.h"
#include "sql/error.h"
#include "sql/preemption.h"

namespace tenantdb::mysql {
namespace {

// Growing by doubling would copy the row again, and allocate up to four times its size.
void reserve_large_row(std::string& buffer, std::span<const sql::Value> row) {
  std::size_t row_bytes = 0;
  for (const sql::Value value : row) {
    row_bytes += value.get_external_bytes().size();
  }
  // The buffer stays allocated while the client does not read.
  if (row_bytes >= kFlushThresholdBytes && MemoryCharge::is_budget_exceeded()) [[unlikely]] {
    sql::pass_preemption_point(row_bytes);
  }
  if (row_bytes >= kLargeInputBytes) [[unlikely]] {
    buffer.reserve(buffer.size() + row_bytes + kFlushThresholdBytes);
  }
}

}  // namespace
namespace {

// Holds less than kFlushThresholdBytes.
class BoundedBuffer final : public ReplyChannel {
 public:
  Result<void> flush() override { return Error{ErrorCode::kResourceExhausted, "buffer is full"}; }
};

}  // namespace

void StreamingSink::send_columns(std::span<const sql::ResultColumn> columns,
                                 const sql::ResultFormat& format) {
  has_columns_ = true;
  encoder_.set_columns(columns, format);
  PacketWriter& writer = channel_.get_writer();
  append_length_encoded_integer(writer.begin_packet(), columns.size());
  writer.end_packet();
  for (std::size_t index = 0; index < columns.size(); ++index) {
    encoder_.append_column_definition(writer.begin_packet(), index);
    writer.end_packet();
  }
  result_flags_ = format.holds_out_parameters ? kStatusOutParameters | kStatusMoreResults : 0;
  if (format.has_more_statements) {
    result_flags_ |= kStatusMoreResults;
  }
  const std::uint16_t flags = status_flags_ | result_flags_;
  write_end_of_columns(writer, capabilities_, flags, format.warning_count);
  if ((flags & kStatusMoreResults) != 0 && !format.holds_out_parameters &&
      (capabilities_ & kClientDeprecateEof) == 0) {
    writer.add_untraced_offset(writer.get_bytes().size() - sizeof(flags));
  }
}

void StreamingSink::send_row(std::span<const sql::Value> row) {
  PacketWriter& writer = channel_.get_writer();
  std::string& packet = writer.begin_packet();
  reserve_large_row(packet, row);
  if (row_format_ == RowFormat::kText) {
    encoder_.append_text_row(packet, row);
  } else {
    encoder_.append_binary_row(packet, row);
  }
  writer.end_packet();
  // Earlier replies do not count, so that equal results are flushed at the same rows.
  if (writer.get_bytes().size() - unflushed_start_.byte_count >= kFlushThresholdBytes) {
    has_flushed_ = true;
    const SessionMeter::SendScope send_scope;
    const Result<void> result = channel_.flush();
    unflushed_start_ = writer.get_mark();
    if (!result) {
      sql::throw_error(sql::ErrorNumber::kQueryInterrupted, "Sending the result failed: {}",
                       result.error().message);
    }
  }
}

// The packets are followed by the next sequence id.
bool StreamingSink::encode_rows(absl::FunctionRef<void(ResultSink&)> send_rows,
                                std::string& output) {
  BoundedBuffer buffer;
  PacketWriter& writer = buffer.get_writer();
  writer.set_sequence_id(start_.sequence_id);
  try {
    StreamingSink sink(buffer, encoder_, row_format_, capabilities_, status_flags_);
    send_rows(sink);
  } catch (const sql::SqlError&) {
    return false;
  }
  output.append(writer.get_bytes());
  append_fixed(output, writer.get_sequence_id());
  return true;
}

void StreamingSink::send_encoded_rows(std::string_view encoded_rows) {
  has_columns_ = true;
  channel_.get_writer().append_packets(encoded_rows.substr(0, encoded_rows.size() - 1),
                                       encoded_rows.back());
}

bool StreamingSink::accepts_multiple_results() const {
  return (capabilities_ & kClientMultiResults) != 0;
}

bool StreamingSink::accepts_out_parameters() const {
  return (capabilities_ & kClientPreparedMultiResults) != 0;
}

bool StreamingSink::end_result_set(const sql::SessionStatus& status, std::uint16_t warning_count) {
  if (!std::exchange(has_columns_, false)) {
    return false;
  }
  write_end_of_rows(channel_.get_writer(), capabilities_,
                    get_status_flags(status) | result_flags_ | kStatusMoreResults, warning_count);
  unflushed_start_ = channel_.get_writer().get_mark();
  return true;
}

bool StreamingSink::discard_output() {
  channel_.get_writer().rewind(unflushed_start_);
  return !has_flushed_;
}

void ColumnCollector::send_columns(std::span<const sql::ResultColumn> columns,
                                   const sql::ResultFormat& format) {
  encoder_.set_columns(columns, format);
  columns_.resize(columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    columns_[index].name = columns[index].name;
    encoder_.append_column_definition(columns_[index].definition, index);
  }
}

}  // namespace tenantdb::mysql
