#include "importer/source/table_definition.h"

#include <absl/strings/escaping.h>

#include "sql/parser/lexer.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

struct SuspectLiteral {
  std::size_t offset = 0;
  std::size_t size = 0;
  std::string query;  // It returns the real value.
};

// Assigning a number to a variable of the column's type selects a member.
std::string format_member_query(const Table& table, const Column& column, std::uint64_t number) {
  return fmt::format("BEGIN NOT ATOMIC DECLARE member TYPE OF {}.{} DEFAULT {}; SELECT member; END",
                     table.quoted_name, column.quoted_name, number);
}

// DEFAULT() needs a row, which the outer join supplies also for an empty table.
// A number's sign is a token of its own, and remains.
std::string format_default_query(const Table& table, const Column& column) {
  std::string value = fmt::format("DEFAULT(typed.{})", column.quoted_name);
  if (column.format == ValueFormat::kFloating) {
    value = fmt::format("ABS(CAST({} AS DOUBLE))", value);
  }
  if (!column.max_value.empty()) {
    value = fmt::format("CAST(LEAST({}, {}e0) AS DOUBLE)", value, column.max_value);
  }
  return fmt::format(
      "SELECT {} FROM (SELECT 1) one LEFT JOIN (SELECT {} FROM {} LIMIT 0) typed ON TRUE", value,
      column.quoted_name, table.quoted_name);
}

// Each column has one line of the definition.
std::vector<SuspectLiteral> find_suspect_literals(const Table& table, const Column& column) {
  const std::string_view definition = table.definition;
  const std::size_t start = definition.find("\n  " + column.quoted_name + ' ');
  if (start == std::string_view::npos) {
    return {};
  }
  const std::size_t end = definition.find('\n', start + column.quoted_name.size() + 3);
  sql::Lexer lexer(definition.substr(start, end - start), {});
  lexer.read_token();
  const sql::Token type = lexer.read_token();
  bool is_in_members = type.matches("ENUM") || type.matches("SET");
  bool is_default = false;
  std::uint64_t number = 1;
  std::vector<SuspectLiteral> literals;
  for (sql::Token previous = type, token = lexer.read_token();
       token.type > sql::TokenType::kInvalid; previous = std::exchange(token, lexer.read_token())) {
    is_in_members &= !token.matches(")");
    number += !token.matches(",") ? 0 : type.matches("SET") ? number : 1;
    is_default = previous.matches("DEFAULT") || (is_default && previous.matches("-"));
    const bool may_be_inexact = type.matches("FLOAT")
                                    ? token.is_plain_literal()
                                    : token.type == sql::TokenType::kString &&
                                          token.text.find('?') != std::string_view::npos;
    if (may_be_inexact && (is_in_members || is_default)) {
      literals.push_back({static_cast<std::size_t>(token.text.data() - definition.data()),
                          token.text.size(),
                          is_in_members ? format_member_query(table, column, number)
                                        : format_default_query(table, column)});
    }
  }
  // The default of a TEXT column is an expression, whose text is complete.
  return type.text.ends_with("text") ? std::vector<SuspectLiteral>() : literals;
}

}  // namespace

Result<void> restore_literals(Connection& source, Table& table) {
  for (const Column& column : table.columns) {
    const bool is_binary = column.charset == "binary";
    const bool is_floating = column.format == ValueFormat::kFloating;
    if (!is_binary && !is_floating && column.charset != "utf8mb4") {
      continue;
    }
    const std::vector<SuspectLiteral> literals = find_suspect_literals(table, column);
    for (auto literal = literals.rbegin(); literal != literals.rend(); ++literal) {
      TDB_ASSIGN(const Row value, source.query_row(literal->query));
      table.definition.replace(literal->offset, literal->size,
                               is_floating ? value[0]
                               : is_binary ? "0x" + absl::BytesToHexString(value[0])
                                           : sql::quote_string(value[0]));
    }
  }
  return {};
}

}  // namespace tenantdb::importer
