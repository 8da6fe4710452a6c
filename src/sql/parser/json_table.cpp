// JSON_TABLE.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using Column = ast::JsonColumn;

Column parse_nested_columns(TokenStream& tokens);

void parse_fallbacks(TokenStream& tokens, Column& column) {
  while (tokens.is_at_any({"NULL", "ERROR", "DEFAULT"})) {
    Column::Fallback fallback{.is_error = tokens.is_at("ERROR")};
    if (tokens.accept("DEFAULT")) {
      fallback.default_text = tokens.read_string();
    } else {
      tokens.advance();
    }
    tokens.expect("ON");
    (tokens.is_at("EMPTY") ? column.on_empty : column.on_error) = fallback;
    tokens.expect_any({"EMPTY", "ERROR"});
  }
}

Column parse_json_column(TokenStream& tokens) {
  if (tokens.accept("NESTED", "PATH") ||
      (tokens.peek_token().type == TokenType::kString && tokens.accept("NESTED"))) {
    return parse_nested_columns(tokens);
  }
  Column column{.name = tokens.read_identifier()};
  if (tokens.accept("FOR", "ORDINALITY")) {
    column.kind = Column::Kind::kOrdinality;
    return column;
  }
  const char* const type_start = tokens.get_position();
  column.type = parse_column_type(tokens);
  if (tokens.accept("COLLATE")) column.type.collation = tokens.read_name();
  column.type_text = tokens.get_text_since(type_start);
  if (tokens.accept("EXISTS")) column.kind = Column::Kind::kExists;
  tokens.expect("PATH");
  column.path = tokens.read_string();
  if (column.kind == Column::Kind::kValue) parse_fallbacks(tokens, column);
  return column;
}

// From the path.
Column parse_nested_columns(TokenStream& tokens) {
  const TokenStream::Level level(tokens);
  Column nested{.kind = Column::Kind::kNested, .path = tokens.read_string()};
  tokens.expect("COLUMNS", "(");
  const ast::List<Column> columns = tokens.read_list(parse_json_column);
  tokens.expect(")");
  nested.first_nested_column = columns.data();
  nested.nested_column_count = columns.size();
  return nested;
}

}  // namespace

const ast::TableReference* parse_json_table(TokenStream& tokens) {
  auto& table = tokens.create<ast::JsonTable>();
  table.document = parse_expression(tokens);
  tokens.expect(",");
  table.rows = parse_nested_columns(tokens);
  tokens.expect(")");
  table.alias = parse_table_alias(tokens);
  if (table.alias.empty())
    throw_error(ErrorNumber::kJsonTableNeedsAlias, "Every table function must have an alias.");
  return &table;
}

}  // namespace tenantdb::sql::grammar
