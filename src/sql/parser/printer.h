#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include <optional>

#include "sql/parser/ast.h"
#include "sql/parser/resolved_names.h"
#include "sql/types/charset.h"

// Writes syntax trees as UTF-8 text in the default dialect, in MariaDB's style, for the catalog.
// Parsing the text gives an equivalent tree. Throws SqlError for a variable or a parameter marker,
// which cannot be stored.
namespace tenantdb::sql {

struct PrintOptions {
  // Of string literals without an introducer.
  Charset literal_charset = Charset::kUtf8mb4;
  // Names in this database are written unqualified.
  std::string_view own_database;
  // Qualifies other table names, unless it is `own_database`.
  std::string_view default_database;
  // If set, returns the name to write for each column, which is then written unqualified.
  std::function<std::string(const ast::Column&)> map_column;
  // If set, is called with each call, cast and subquery.
  std::function<void(const ast::Expression&)> inspect;
  // If set, stars are expanded, USING and NATURAL become ON, and each column of a table is
  // qualified by an unambiguous alias.
  const ResolvedNames* resolved_names = nullptr;
  // If set, is written in each cast to CHAR that names no character set.
  std::optional<Charset> cast_charset;
  bool has_binary_casts = false;  // Such a cast also gets the attribute BINARY.
  // Tells which calls are of stored functions, whose names are qualified as those of tables are.
  bool (*is_stored_call)(const ast::Call&) = nullptr;
};

std::string print_expression(const ast::Expression& expression, const PrintOptions& options = {});
// Gives the result's columns the aliases `column_names`.
std::string print_query(const ast::Query& query, std::span<const std::string> column_names,
                        const PrintOptions& options = {});

std::string quote_identifier(std::string_view name, char quote = '`');
std::string quote_string(std::string_view text);

}  // namespace tenantdb::sql
