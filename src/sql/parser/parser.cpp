#include "sql/parser/parser.h"

#include "sql/parser/grammar.h"

namespace tenantdb::sql {
namespace grammar {
namespace {

ast::Statement* try_parse_data_statement(TokenStream& tokens) {
  if (tokens.is_at_any({"SELECT", "WITH", "(", "VALUES"})) {
    return &parse_select_statement(tokens);
  }
  if (tokens.accept("INSERT")) {
    return &parse_insert(tokens, false);
  }
  if (tokens.accept("REPLACE")) {
    return &parse_insert(tokens, true);
  }
  if (tokens.accept("UPDATE")) {
    return &parse_update(tokens);
  }
  if (tokens.accept("LOAD", "DATA")) {
    return &parse_load_data(tokens);
  }
  return tokens.accept("DELETE") ? &parse_delete(tokens) : nullptr;
}

ast::Statement* try_parse_maintenance(TokenStream& tokens) {
  using Operation = ast::MaintainTable::Operation;
  static constexpr std::pair<std::string_view, Operation> kOperations[] = {
      {"ANALYZE", Operation::kAnalyze},   {"CHECK", Operation::kCheck},
      {"CHECKSUM", Operation::kChecksum}, {"OPTIMIZE", Operation::kOptimize},
      {"REPAIR", Operation::kRepair},
  };
  for (const auto& [keyword, operation] : kOperations) {
    if (tokens.accept(keyword)) {
      return &parse_maintenance(tokens, operation);
    }
  }
  return nullptr;
}

ast::Statement& parse_schema_statement(TokenStream& tokens) {
  if (tokens.accept("SHOW")) {
    return parse_show(tokens);
  }
  if (tokens.accept_any({"DESCRIBE", "DESC", "EXPLAIN"})) {
    return parse_describe(tokens);
  }
  if (tokens.accept("CREATE")) {
    return parse_create(tokens);
  }
  if (tokens.accept("ALTER")) {
    return parse_alter(tokens);
  }
  if (tokens.accept("DROP")) {
    return parse_drop(tokens);
  }
  if (tokens.accept("RENAME")) {
    return parse_rename(tokens);
  }
  if (tokens.accept("TRUNCATE")) {
    return parse_truncate(tokens);
  }
  if (const bool is_revoke = tokens.accept("REVOKE"); is_revoke || tokens.accept("GRANT")) {
    return parse_grant(tokens, is_revoke);
  }
  if (ast::Statement* statement = try_parse_maintenance(tokens)) {
    return *statement;
  }
  tokens.reject_any({"LOAD", "HANDLER", "XA", "HELP", "CHANGE", "STOP", "RESET", "PURGE", "INSTALL",
                     "UNINSTALL", "SHUTDOWN", "BACKUP", "BINLOG", "CACHE"},
                    "statement ");
  tokens.throw_syntax_error();
}

void expect_end_of_text(TokenStream& tokens) {
  while (tokens.accept(";")) {
  }
  if (tokens.get_token().type != TokenType::kEnd) {
    tokens.throw_syntax_error();
  }
}

}  // namespace

ast::Statement& parse_any_statement(TokenStream& tokens) {
  const TokenStream::Level level(tokens);
  const char* const start = tokens.get_position();
  ast::Statement* statement = try_parse_data_statement(tokens);
  if (statement == nullptr) {
    statement = try_parse_anonymous_program(tokens);
  }
  if (statement == nullptr) {
    statement = try_parse_command(tokens);
  }
  if (statement == nullptr) {
    statement = &parse_schema_statement(tokens);
  }
  statement->text = tokens.get_text_since(start);
  statement->parameter_count = tokens.get_parameter_count();
  return *statement;
}

}  // namespace grammar

const ast::Statement& parse_statement(std::string_view text, Dialect dialect, Arena& arena,
                                      std::string_view* remaining_text) {
  grammar::TokenStream tokens(text, dialect, arena);
  ast::Statement& statement =
      tokens.is_at_end() ? tokens.create<ast::Empty>() : grammar::parse_any_statement(tokens);
  // The change log records the text, so it must have both ends of each executable comment.
  if (statement.kind > ast::StatementKind::kExplain &&
      (statement.text.find("/*") != text.npos || statement.text.find("*/") != text.npos)) {
    statement.text = {text.data(), tokens.get_token().text.data()};
  }
  if (remaining_text != nullptr && tokens.is_at_end()) {
    *remaining_text = tokens.get_remaining_text();
  } else {
    grammar::expect_end_of_text(tokens);
  }
  return statement;
}

const ast::Query& parse_query(std::string_view text, Arena& arena) {
  grammar::TokenStream tokens(text, {}, arena);
  const ast::Query* query = grammar::parse_query(tokens);
  grammar::expect_end_of_text(tokens);
  return *query;
}

const ast::Expression& parse_expression(std::string_view text, Arena& arena) {
  grammar::TokenStream tokens(text, {}, arena);
  const ast::Expression* expression = grammar::parse_expression(tokens);
  grammar::expect_end_of_text(tokens);
  return *expression;
}

}  // namespace tenantdb::sql
