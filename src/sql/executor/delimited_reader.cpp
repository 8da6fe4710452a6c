#include "sql/executor/delimited_reader.h"

#include <utility>

#include "base/task.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kBytesPerYield = 1023;

char unescape_byte(char letter) {
  constexpr std::string_view kLetters = "0bnrtZ";
  constexpr std::string_view kBytes("\0\b\n\r\t\x1A", kLetters.size());
  const std::size_t index = kLetters.find(letter);
  return index != std::string_view::npos ? kBytes[index] : letter;
}

}  // namespace

DelimitedReader::DelimitedReader(std::string_view contents, const ast::FileFormat& format,
                                 Charset charset)
    : rest_(contents), format_(format), charset_(charset) {
  for (std::uint64_t count = 0; count < format.ignored_line_count && !rest_.empty(); ++count) {
    finish_line();
  }
}

bool DelimitedReader::start_line() {
  const std::size_t offset = rest_.find(format_.line_prefix);
  if (offset == std::string_view::npos) return false;
  rest_.remove_prefix(offset + format_.line_prefix.size());
  return !rest_.empty();
}

std::optional<Value> DelimitedReader::read_field() {
  if (is_at_line_end_ || rest_.empty()) return std::nullopt;
  field_.clear();
  const bool is_enclosed = consume_text(format_.enclosure);
  bool has_escaped_null = false;
  while (is_enclosed || !consume_terminator()) {
    if (rest_.size() % kBytesPerYield == 0) yield_if_due();
    if (rest_.empty()) {
      field_.insert(0, format_.enclosure);  // It was never closed, and so is text.
      break;
    }
    // An escape character that is also the enclosure escapes only itself.
    if (rest_.size() > 1 && format_.escape == rest_.substr(0, 1) &&
        (format_.escape != format_.enclosure || rest_[1] == rest_[0])) {
      has_escaped_null |= rest_[1] == 'N';
      field_ += unescape_byte(rest_[1]);
      rest_.remove_prefix(2);
    } else if (is_enclosed && consume_text(format_.enclosure)) {
      if (!consume_text(format_.enclosure) && consume_terminator()) break;
      field_ += format_.enclosure;
    } else {
      field_ += consume_character();
    }
  }
  const bool is_null = (has_escaped_null && field_.size() == 1) ||
                       (!is_enclosed && !format_.enclosure.empty() && field_ == "NULL");
  return is_null ? Value() : Value::from_string(field_);
}

bool DelimitedReader::finish_line() {
  if (std::exchange(is_at_line_end_, false)) return false;
  bool has_text = false;
  while (!consume_text(format_.line_terminator)) {
    if (rest_.empty()) return false;
    if (rest_.size() % kBytesPerYield == 0) yield_if_due();
    has_text = true;
    consume_text(format_.escape);
    if (!rest_.empty()) consume_character();
  }
  return has_text;
}

std::string_view DelimitedReader::consume_character() {
  const std::size_t length =
      is_double_byte(charset_) && starts_with_double_byte(rest_, charset_) ? 2 : 1;
  return std::exchange(rest_, rest_.substr(length)).substr(0, length);
}

bool DelimitedReader::consume_text(std::string_view text) {
  if (text.empty() || !rest_.starts_with(text)) return false;
  rest_.remove_prefix(text.size());
  return true;
}

bool DelimitedReader::consume_terminator() {
  is_at_line_end_ = rest_.empty() || consume_text(format_.line_terminator);
  return is_at_line_end_ || consume_text(format_.field_terminator);
}

}  // namespace tenantdb::sql
