#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/parser/ast_query.h"
#include "sql/types/charset.h"
#include "sql/types/value.h"

namespace tenantdb::sql {

// Splits the file of LOAD DATA into lines and fields, by MariaDB's rules.
class DelimitedReader {
 public:
  DelimitedReader(std::string_view contents, const ast::FileFormat& format, Charset charset);

  // Returns false at the end of the file.
  bool start_line();
  // Returns a string that is valid until the next call, NULL, or nothing after the last field.
  std::optional<Value> read_field();
  // Returns whether there was unread text before a line terminator.
  bool finish_line();

 private:
  // Consumes one byte, or both bytes of a double-byte character.
  std::string_view consume_character();
  bool consume_text(std::string_view text);
  // Consumes a field's terminator, or notices the end of the file.
  bool consume_terminator();

  std::string_view rest_;
  const ast::FileFormat& format_;
  const Charset charset_;
  bool is_at_line_end_ = false;
  std::string field_;
};

}  // namespace tenantdb::sql
