#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "mysql/protocol/constants.h"
#include "sql/result_sink.h"

namespace tenantdb::mysql {

// Produces the payloads of a result set's packets. Reusable; each call appends to `output`.
class ResultEncoder {
 public:
  // `capabilities` are those of the client.
  explicit ResultEncoder(std::uint32_t capabilities)
      : has_extended_metadata_((capabilities & kClientExtendedMetadata) != 0) {}

  // The arguments must stay valid while the other functions are called.
  void set_columns(std::span<const sql::ResultColumn> columns, const sql::ResultFormat& format);

  void append_column_definition(std::string& output, std::size_t column_index);
  void append_text_row(std::string& output, std::span<const sql::Value> row);
  void append_binary_row(std::string& output, std::span<const sql::Value> row);

  // The definition that describes each placeholder in the reply to COM_STMT_PREPARE.
  void append_parameter_definition(std::string& output) const;

 private:
  void append_converted(std::string& output, std::string_view text, sql::Charset charset);
  void append_text_value(std::string& output, sql::Value value, const sql::ExpressionType& type);
  void append_binary_value(std::string& output, sql::Value value, std::size_t column_index);

  bool has_extended_metadata_;
  std::span<const sql::ResultColumn> columns_;
  sql::ResultFormat format_;
  sql::Charset result_charset_ = sql::Charset::kBinary;
  std::vector<sql::ColumnMetadata> metadata_;
  std::string scratch_text_;
  sql::Arena arena_;
};

}  // namespace tenantdb::mysql
