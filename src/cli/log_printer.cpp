#include "cli/log_printer.h"

#include <boost/json/serialize.hpp>

#include "base/log.h"
#include "server/admin/protocol.h"
#include "sql/types/charset.h"

namespace tenantdb::cli {
namespace {

namespace json = boost::json;
using server::find_text;
using server::get_number;
using server::get_text;
using server::LogLineKind;

constexpr std::size_t kMaxBufferedBytes = std::size_t{1} << 20;

// A utf8mb4 column accepts encoded surrogates, which valid UTF-8 cannot contain.
void append_escaping_surrogates(std::string& output, std::string_view text) {
  for (std::size_t offset = 0; (offset = text.find('\xED')) != text.npos;) {
    const auto character = sql::decode_character(text.substr(offset), sql::Charset::kUtf8mb4);
    const bool is_surrogate = character.code_point >= 0xD800;
    output += text.substr(0, is_surrogate ? offset : offset + character.length);
    if (is_surrogate) {
      output += fmt::format("\\u{:04X}", static_cast<std::uint32_t>(character.code_point));
    }
    text.remove_prefix(offset + character.length);
  }
  output += text;
}

std::string format_change(const json::object& change) {
  const json::value& before = change.at("before");
  const json::value& after = change.at("after");
  std::string text = fmt::format("    {} {} {}", get_text(change, "op"), get_text(change, "table"),
                                 json::serialize(before.is_null() ? after : before));
  if (!before.is_null() && !after.is_null()) {
    json::object changed_columns;
    for (const auto& column : after.as_object()) {
      const json::value* previous = before.as_object().if_contains(column.key());
      if (previous == nullptr || *previous != column.value()) {
        changed_columns.insert(column);
      }
    }
    text += " -> " + json::serialize(changed_columns);
  }
  return text;
}

Result<void> append_text(std::string& output, LogLineKind kind, std::string_view object) {
  TDB_ASSIGN(const json::object fields, server::parse_object(object));
  std::string text;
  if (kind == LogLineKind::kCommitStart) {
    text = fmt::format("{}  position {}  sequence {}  transaction {}", get_text(fields, "time"),
                       get_number(fields, "position"), get_number(fields, "sequence"),
                       get_text(fields, "transaction_id"));
  } else if (kind == LogLineKind::kChange) {
    text = format_change(fields);
  } else if (const auto statement = find_text(fields, "ddl")) {
    text = "    " + *statement;
  } else {
    return {};
  }
  append_escaping_surrogates(output, escape_control_characters(text));
  output.push_back('\n');
  return {};
}

// Joins a commit's objects into one, with the changes as an array between the other members.
void append_json(std::string& output, LogLineKind kind, std::string_view object,
                 std::uint64_t line_index) {
  if (kind == LogLineKind::kCommitStart) {
    output.append(object.substr(0, object.size() - 1)).append(R"(,"changes":[)");
  } else if (kind == LogLineKind::kChange) {
    append_escaping_surrogates(output.append(line_index > 1 ? "," : ""), object);
  } else {
    append_escaping_surrogates(output.append("],"), object.substr(1));
    output.push_back('\n');
  }
}

}  // namespace

void LogPrinter::restart_stream() {
  partial_line_.clear();
  received_line_count_ = 0;
}

Result<void> LogPrinter::add_output(std::string_view part) {
  for (std::size_t end = 0; (end = part.find('\n')) != std::string_view::npos;) {
    partial_line_ += part.substr(0, end);
    part.remove_prefix(end + 1);
    TDB_TRY(add_line(partial_line_));
    partial_line_.clear();
  }
  partial_line_ += part;
  return {};
}

Result<void> LogPrinter::add_line(std::string_view line) {
  if (line.size() < 2 || line[1] != '{') {
    return make_error(ErrorCode::kInvalidArgument, "malformed change log line: position={}",
                      next_position_);
  }
  if (received_line_count_++ < formatted_line_count_) {
    return {};
  }
  const auto kind = static_cast<LogLineKind>(line.front());
  if (prints_json_) {
    append_json(output_, kind, line.substr(1), formatted_line_count_);
  } else {
    TDB_TRY(append_text(output_, kind, line.substr(1)));
  }
  ++formatted_line_count_;
  if (kind == LogLineKind::kCommitEnd) {
    ++next_position_;
    formatted_line_count_ = received_line_count_ = 0;
  }
  if (kind == LogLineKind::kCommitEnd || output_.size() >= kMaxBufferedBytes) {
    print_(output_);
    output_.clear();
  }
  return {};
}

}  // namespace tenantdb::cli
