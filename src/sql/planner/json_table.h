#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/functions/json.h"
#include "sql/parser/ast_query.h"

namespace tenantdb::sql {

// The bound form of ast::JsonColumn.
struct JsonColumn {
  struct Fallback {
    bool is_error = false;
    std::optional<std::string> default_text;
  };

  ast::JsonColumn::Kind kind = ast::JsonColumn::Kind::kValue;
  std::string name;
  ExpressionType type;
  JsonPath path;
  Fallback on_empty;
  Fallback on_error;
  std::vector<JsonColumn> nested_columns;
  // Its range of the table's columns, which has one element unless it is nested.
  std::size_t first_index = 0;
  std::size_t end_index = 0;
};

struct JsonTable {
  std::string alias;
  ExpressionPtr document;
  JsonColumn rows;
};

}  // namespace tenantdb::sql
