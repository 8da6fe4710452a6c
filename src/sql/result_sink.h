#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "sql/types/expression_type.h"
#include "sql/types/time_zone.h"

namespace tenantdb::sql {

// Names are UTF-8. Those other than `name` are empty for a computed column.
struct ResultColumn {
  std::string name;
  ExpressionType type;
  std::string database;
  std::string table;  // The alias, if there is one.
  std::string original_table;
  std::string original_name;
  // Plans are shared between databases, so ResultFormat::default_database replaces `database`.
  bool is_in_default_database = false;
  bool is_primary_key = false;
  bool is_unique_key = false;
  bool is_multiple_key = false;
  bool is_auto_increment = false;
  bool has_no_default = false;
};

struct ResultFormat {
  const Collation* collation = nullptr;  // Null when @@character_set_results is NULL.
  const TimeZone* time_zone = nullptr;
  std::string_view default_database;
  std::uint16_t warning_count = 0;    // The statement's count so far. The session sets it.
  bool holds_out_parameters = false;  // Of a prepared CALL.
  bool has_more_statements = false;   // In the request's text. The session sets it.
};

struct SessionStatus;

// Receives the result set of one statement. Both calls may suspend, and may throw SqlError.
class ResultSink {
 public:
  virtual ~ResultSink() = default;

  // Called once, before any row. `columns` and what `format` points to stay valid until the last
  // send_row() has returned.
  virtual void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) = 0;
  // The values are valid only during the call.
  virtual void send_row(std::span<const Value> row) = 0;
  // Appends to `output`, instead of sending it, the result set that `send_rows` passes to its
  // argument; see Reply::encoded_rows. Returns false if that is too large.
  virtual bool encode_rows(absl::FunctionRef<void(ResultSink&)> /*send_rows*/,
                           std::string& /*output*/) {
    return false;
  }
  virtual void send_encoded_rows(std::string_view /*encoded_rows*/) {}

  // A CALL sends any number of result sets before its own reply.
  virtual bool accepts_multiple_results() const { return true; }
  virtual bool accepts_out_parameters() const { return false; }
  virtual bool discards_rows() const { return false; }
  // Ends the current one, after which send_columns() may follow. Returns false if there is none.
  virtual bool end_result_set(const SessionStatus& /*status*/, std::uint16_t /*warning_count*/) {
    return false;
  }
};

}  // namespace tenantdb::sql
