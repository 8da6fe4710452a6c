#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// Standard output carries results, and standard error carries progress and errors. Control
// characters in text for people are escaped.
namespace tenantdb::cli {

void print_json(const boost::json::value& value);
void print_line(std::string_view text);
// Prints trusted text as it is. Exits the program if standard output fails.
void print_document(std::string_view text);
void print_diagnostic(std::string_view text);
void print_json_diagnostic(const std::string& serialized_json);

enum class CellFormat : std::uint8_t { kText, kNumber, kByteCount, kMilliseconds };

struct Column {
  std::string_view title;
  std::string_view key;
  CellFormat format = CellFormat::kText;
};

std::string format_cell(const boost::json::value& value, CellFormat format = CellFormat::kText);
// One line per object in `rows`. A missing or null member prints as "-".
void print_table(const std::vector<Column>& columns, const boost::json::array& rows);
// One "title: value" line per member of `object` that `columns` names.
void print_fields(const std::vector<Column>& columns, const boost::json::object& object);

// A self-overwriting line on standard error, shown only on a terminal.
class ProgressBar {
 public:
  ProgressBar();
  ~ProgressBar() { clear(); }

  void update(std::uint64_t completed, std::uint64_t total, std::string_view text);
  void clear();

 private:
  const bool is_terminal_;
};

}  // namespace tenantdb::cli
