// INSERT, REPLACE, LOAD DATA, UPDATE and DELETE. Priority modifiers are skipped: as in InnoDB,
// they have no effect with row locks.

#include <algorithm>

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

ast::Assignment parse_assignment(TokenStream& tokens) {
  const ast::Column* column = parse_column(tokens);
  tokens.expect_any({"=", ":="});
  return {column, parse_value_or_default(tokens)};
}

ast::List<ast::SelectItem> parse_returning(TokenStream& tokens) {
  return tokens.accept("RETURNING") ? parse_select_items(tokens) : ast::List<ast::SelectItem>();
}

// After SET.
void parse_insert_assignments(TokenStream& tokens, ast::InsertStatement& insert) {
  ListBuilder<const ast::Column*> columns;
  const ast::ExpressionList row = tokens.read_list([&columns](TokenStream& stream) {
    const ast::Assignment assignment = parse_assignment(stream);
    columns.push_back(assignment.column);
    return assignment.value;
  });
  insert.columns = tokens.copy_list(columns);
  insert.rows = tokens.copy_list(&row, 1);
}

void parse_insert_source(TokenStream& tokens, ast::InsertStatement& insert) {
  if (tokens.accept("SET")) {
    parse_insert_assignments(tokens, insert);
    return;
  }
  if (!tokens.is_at("(", "SELECT") && !tokens.is_at("(", "WITH") && !tokens.is_at("(", "(") &&
      tokens.accept("(")) {
    if (!tokens.is_at(")")) {
      insert.columns = tokens.read_list(parse_column);
    }
    tokens.expect(")");
  }
  if (tokens.accept_any({"VALUES", "VALUE"})) {
    insert.rows = parse_value_rows(tokens);
  } else {
    insert.query = parse_query(tokens);
  }
}

// "table", "table.*" or "database.table.*".
ast::TableName parse_delete_target(TokenStream& tokens) {
  ast::TableName target{{}, tokens.read_identifier()};
  if (!tokens.accept(".", "*") && tokens.accept(".")) {
    target = {target.name, tokens.read_identifier()};
    tokens.accept(".", "*");
  }
  return target;
}

std::string_view read_bytes(TokenStream& tokens) {
  const TokenType type = tokens.get_token().type;
  if (!tokens.is_at_string() && type != TokenType::kHexNumber && type != TokenType::kHexString) {
    tokens.throw_syntax_error();
  }
  return tokens.read_contents();
}

ast::FileFormat parse_file_format(TokenStream& tokens) {
  ast::FileFormat format;
  const auto accept_option = [&tokens](std::string_view keyword, std::string_view& option) {
    const bool is_present = tokens.accept(keyword, "BY");
    if (is_present) option = read_bytes(tokens);
    return is_present;
  };
  for (bool has_more = tokens.accept_any({"FIELDS", "COLUMNS"}); has_more;) {
    has_more = accept_option("TERMINATED", format.field_terminator) ||
               accept_option("ESCAPED", format.escape) || tokens.accept("OPTIONALLY") ||
               accept_option("ENCLOSED", format.enclosure);
  }
  for (bool has_more = tokens.accept("LINES"); has_more;) {
    has_more = accept_option("TERMINATED", format.line_terminator) ||
               accept_option("STARTING", format.line_prefix);
  }
  if (tokens.accept("IGNORE")) {
    format.ignored_line_count = tokens.read_unsigned();
    tokens.expect_any({"LINES", "ROWS"});
  }
  if (format.enclosure.size() > 1 || format.escape.size() > 1) {
    throw_error(ErrorNumber::kWrongFieldTerminators,
                "The arguments of ENCLOSED BY and ESCAPED BY can have one byte each");
  }
  // Each is compared at every byte of the file.
  constexpr std::size_t kMaxDelimiterBytes = 255;
  if (std::max({format.field_terminator.size(), format.line_terminator.size(),
                format.line_prefix.size()}) > kMaxDelimiterBytes) {
    throw_error(ErrorNumber::kWrongFieldTerminators,
                "A terminator or a line prefix can have {} bytes", kMaxDelimiterBytes);
  }
  if (format.field_terminator.empty() || format.line_terminator.empty() ||
      format.field_terminator == format.line_terminator) {
    throw_not_supported("LOAD DATA with empty or equal terminators");
  }
  return format;
}

const ast::Expression* parse_file_field(TokenStream& tokens) {
  const ast::Expression* field = parse_operand(tokens, Precedence::kPrimary);
  const auto* variable = field->try_as<ast::UserVariable>();
  if (field->kind != ast::ExpressionKind::kColumn &&
      (variable == nullptr || variable->assigned_value != nullptr)) {
    tokens.throw_syntax_error();
  }
  return field;
}

}  // namespace

ast::Statement& parse_load_data(TokenStream& tokens) {
  auto& insert = tokens.create<ast::InsertStatement>();
  auto& file = tokens.create<ast::LocalFile>();
  insert.file = &file;
  tokens.accept_any({"LOW_PRIORITY", "CONCURRENT"});
  tokens.reject_any({"INFILE"}, "files on the server: LOAD DATA without LOCAL before ");
  tokens.expect("LOCAL", "INFILE");
  file.name = read_bytes(tokens);
  insert.is_replace = tokens.accept("REPLACE");
  insert.is_ignore = !insert.is_replace;  // LOCAL implies it.
  if (insert.is_ignore) tokens.accept("IGNORE");
  tokens.expect("INTO", "TABLE");
  insert.table = read_used_table(tokens);
  tokens.reject_any({"PARTITION"});
  if (accept_character_set_keyword(tokens)) file.character_set = tokens.read_name();
  file.format = parse_file_format(tokens);
  if (tokens.accept("(")) {
    if (!tokens.is_at(")")) file.fields = tokens.read_list(parse_file_field);
    tokens.expect(")");
  }
  if (tokens.accept("SET")) file.assignments = tokens.read_list(parse_assignment);
  return insert;
}

ast::Statement& parse_insert(TokenStream& tokens, bool is_replace) {
  auto& insert = tokens.create<ast::InsertStatement>();
  insert.is_replace = is_replace;
  tokens.accept_any({"LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED"});
  insert.is_ignore = !is_replace && tokens.accept("IGNORE");
  tokens.accept("INTO");
  insert.table = read_used_table(tokens);
  tokens.reject_any({"PARTITION"});
  parse_insert_source(tokens, insert);
  if (!is_replace && tokens.accept("ON")) {
    tokens.expect("DUPLICATE", "KEY", "UPDATE");
    insert.on_duplicate_key = tokens.read_list(parse_assignment);
  }
  insert.returning = parse_returning(tokens);
  return insert;
}

ast::Statement& parse_update(TokenStream& tokens) {
  auto& update = tokens.create<ast::UpdateStatement>();
  tokens.accept("LOW_PRIORITY");
  update.is_ignore = tokens.accept("IGNORE");
  update.tables = parse_table_references(tokens);
  tokens.expect("SET");
  update.assignments = tokens.read_list(parse_assignment);
  update.where = parse_where(tokens);
  update.order_by = parse_order_by(tokens);
  if (tokens.is_at("LIMIT")) {
    update.limit = parse_limit(tokens);
  }
  if (update.limit.offset != nullptr) {
    tokens.throw_syntax_error();
  }
  return update;
}

ast::Statement& parse_delete(TokenStream& tokens) {
  auto& deletion = tokens.create<ast::DeleteStatement>();
  while (tokens.is_at_any({"LOW_PRIORITY", "QUICK", "IGNORE"})) {
    deletion.is_ignore |= tokens.is_at("IGNORE");
    tokens.advance();
  }
  const bool starts_with_from = tokens.accept("FROM");
  const ast::List<ast::TableName> targets = tokens.read_list(parse_delete_target);
  if (!starts_with_from || targets.size() > 1 || tokens.is_at("USING")) {
    tokens.expect(starts_with_from ? "USING" : "FROM");
    deletion.targets = targets;
    deletion.tables = parse_table_references(tokens);
    deletion.where = parse_where(tokens);
    return deletion;
  }
  tokens.reject_any({"PARTITION"});
  auto& table = tokens.create<ast::NamedTable>();
  table.name = targets.front();
  record_used_table(tokens, table.name);
  deletion.tables = &table;
  deletion.where = parse_where(tokens);
  deletion.order_by = parse_order_by(tokens);
  if (tokens.is_at("LIMIT")) {
    deletion.limit = parse_limit(tokens);
  }
  if (deletion.limit.offset != nullptr) {
    tokens.throw_syntax_error();
  }
  deletion.returning = parse_returning(tokens);
  return deletion;
}

}  // namespace tenantdb::sql::grammar
