// Session, transaction and locking statements.

#include "sql/error.h"
#include "sql/parser/grammar.h"
#include "sql/parser/program_builder.h"

namespace tenantdb::sql::grammar {
namespace {

using Assignment = ast::VariableAssignment;

ast::VariableScope parse_scope(TokenStream& tokens, ast::VariableScope inherited_scope) {
  if (tokens.accept("GLOBAL")) {
    return ast::VariableScope::kGlobal;
  }
  return tokens.accept_any({"SESSION", "LOCAL"}) ? ast::VariableScope::kSession : inherited_scope;
}

std::string_view parse_isolation_level(TokenStream& tokens) {
  if (tokens.accept("REPEATABLE", "READ")) {
    return "REPEATABLE-READ";
  }
  if (tokens.accept("READ", "COMMITTED")) {
    return "READ-COMMITTED";
  }
  if (tokens.accept("READ", "UNCOMMITTED")) {
    return "READ-UNCOMMITTED";
  }
  tokens.expect("SERIALIZABLE");
  return "SERIALIZABLE";
}

bool parse_is_read_only(TokenStream& tokens) {
  if (tokens.accept("READ", "ONLY")) {
    return true;
  }
  tokens.expect("READ", "WRITE");
  return false;
}

Assignment parse_transaction_characteristic(TokenStream& tokens, ast::VariableScope scope) {
  const char* const start = tokens.get_position();
  const bool is_isolation = tokens.accept("ISOLATION", "LEVEL");
  const std::string_view value = is_isolation                 ? parse_isolation_level(tokens)
                                 : parse_is_read_only(tokens) ? "ON"
                                                              : "OFF";
  return {.type = scope == ast::VariableScope::kUnspecified ? Assignment::Type::kNextTransaction
                                                            : Assignment::Type::kSystemVariable,
          .scope = scope,
          .name = is_isolation ? "tx_isolation" : "tx_read_only",
          .value = make_literal(tokens, start, ast::LiteralType::kString, value)};
}

const ast::Expression* parse_system_variable_value(TokenStream& tokens) {
  if (tokens.accept("DEFAULT")) {
    return nullptr;
  }
  const char* const start = tokens.get_position();
  if (tokens.is_at_any({"ON", "ALL", "BINARY"})) {
    const std::string_view word = tokens.read_contents();
    return make_literal(tokens, start, ast::LiteralType::kString, word);
  }
  const ast::Expression* value = parse_expression(tokens);
  const auto* word = value->try_as<ast::Column>();
  return word != nullptr && word->table.name.empty()
             ? make_literal(tokens, start, ast::LiteralType::kString, word->name)
             : value;
}

bool is_transaction_characteristic(std::string_view name) {
  return name == "tx_isolation" || name == "transaction_isolation" || name == "tx_read_only" ||
         name == "transaction_read_only";
}

std::optional<Assignment> try_parse_program_assignment(TokenStream& tokens) {
  if (tokens.get_program() == nullptr || !tokens.is_at_identifier()) {
    return std::nullopt;
  }
  TokenStream lookahead = tokens;
  const std::optional<std::uint32_t> index =
      tokens.get_program()->find_variable(*parse_column(lookahead));
  if (!index || !lookahead.is_at_any({"=", ":="})) {
    return std::nullopt;
  }
  parse_column(tokens);
  tokens.advance();
  return Assignment{.type = Assignment::Type::kProgramVariable,
                    .value = parse_expression(tokens),
                    .variable_index = *index};
}

// A scope keyword also applies to the assignments after it, so `scope` is updated.
Assignment parse_assignment(TokenStream& tokens, ast::VariableScope& scope) {
  if (const std::optional<Assignment> assignment = try_parse_program_assignment(tokens)) {
    return *assignment;
  }
  Assignment assignment;
  const bool is_names = !tokens.is_at("NAMES", "=") && tokens.accept("NAMES");
  if (is_names || accept_character_set_keyword(tokens)) {
    assignment.type = is_names ? Assignment::Type::kNames : Assignment::Type::kCharacterSet;
    assignment.name = tokens.accept("DEFAULT") ? std::string_view() : tokens.read_name();
    if (is_names && tokens.accept("COLLATE") && !tokens.accept("DEFAULT")) {
      assignment.collation = tokens.read_name();
    }
    return assignment;
  }
  if (tokens.get_token().type == TokenType::kUserVariable) {
    assignment.type = Assignment::Type::kUserVariable;
    assignment.name = tokens.read_user_variable();
    tokens.expect_any({"=", ":="});
    assignment.value = parse_expression(tokens);
    return assignment;
  }
  if (const char* const start = tokens.get_position(); tokens.accept("@@")) {
    const ast::SystemVariable* variable = parse_system_variable(tokens, start);
    assignment.scope = variable->scope;
    assignment.name = variable->name;
    if (variable->scope == ast::VariableScope::kUnspecified &&
        is_transaction_characteristic(variable->name)) {
      assignment.type = Assignment::Type::kNextTransaction;
    }
  } else {
    scope = parse_scope(tokens, scope);
    assignment.scope = scope;
    assignment.name = tokens.to_lower_case(tokens.read_identifier());
  }
  tokens.expect_any({"=", ":="});
  assignment.value = parse_system_variable_value(tokens);
  return assignment;
}

ast::List<Assignment> parse_assignments(TokenStream& tokens) {
  auto scope = ast::VariableScope::kUnspecified;
  if (tokens.is_at("TRANSACTION") || (tokens.is_at_any({"SESSION", "LOCAL", "GLOBAL"}) &&
                                      tokens.peek_token().matches("TRANSACTION"))) {
    scope = parse_scope(tokens, scope);
    tokens.advance();
    return tokens.read_list(
        [scope](TokenStream& stream) { return parse_transaction_characteristic(stream, scope); });
  }
  return tokens.read_list(
      [&scope](TokenStream& stream) { return parse_assignment(stream, scope); });
}

ast::Statement& parse_set(TokenStream& tokens) {
  const auto is_at_keyword = [&tokens](std::string_view word) {  // Not at a variable of that name.
    return tokens.is_at(word) && !tokens.is_at(word, "=") && !tokens.is_at(word, ":=");
  };
  if (is_at_keyword("ROLE") || tokens.is_at("DEFAULT", "ROLE")) {
    throw_not_supported("roles");
  }
  if (tokens.accept("PASSWORD")) {
    return parse_set_password(tokens);
  }
  if (is_at_keyword("STATEMENT") && tokens.accept("STATEMENT")) {
    auto& set = tokens.create<ast::SetStatement>();
    set.assignments = parse_assignments(tokens);
    tokens.expect("FOR");
    set.statement = &parse_any_statement(tokens);
    return set;
  }
  auto& set = tokens.create<ast::Set>();
  set.assignments = parse_assignments(tokens);
  return set;
}

// After START.
ast::Statement& parse_start_transaction(TokenStream& tokens) {
  tokens.reject_any({"SLAVE", "REPLICA", "ALL"}, "START ");
  tokens.expect("TRANSACTION");
  auto& begin = tokens.create<ast::Begin>();
  if (tokens.is_at_end()) {
    return begin;
  }
  do {
    if (tokens.accept("WITH", "CONSISTENT", "SNAPSHOT")) {
      begin.has_consistent_snapshot = true;
    } else {
      begin.is_read_only = parse_is_read_only(tokens);
    }
  } while (tokens.accept(","));
  return begin;
}

ast::Statement& parse_savepoint(TokenStream& tokens, ast::Savepoint::Operation operation) {
  auto& savepoint = tokens.create<ast::Savepoint>();
  savepoint.operation = operation;
  savepoint.name = tokens.read_identifier();
  return savepoint;
}

// After COMMIT or ROLLBACK.
ast::Statement& parse_end_transaction(TokenStream& tokens, bool is_commit) {
  tokens.accept("WORK");
  if (!is_commit && tokens.accept("TO")) {
    tokens.accept("SAVEPOINT");
    return parse_savepoint(tokens, ast::Savepoint::Operation::kRollBack);
  }
  auto& end = tokens.create<ast::EndTransaction>();
  end.is_commit = is_commit;
  end.is_chained = !tokens.accept("AND", "NO", "CHAIN") && tokens.accept("AND", "CHAIN");
  if (tokens.is_at("RELEASE")) {
    throw_not_supported("COMMIT and ROLLBACK with RELEASE");
  }
  tokens.accept("NO", "RELEASE");
  return end;
}

ast::LockTables::Item parse_lock_item(TokenStream& tokens) {
  ast::LockTables::Item item;
  item.name = tokens.read_table_name();
  item.alias = parse_table_alias(tokens);
  item.is_write = !tokens.accept("READ", "LOCAL") && !tokens.accept("READ");
  if (item.is_write) {
    tokens.accept("LOW_PRIORITY");
    tokens.expect("WRITE");
    tokens.accept("CONCURRENT");
  }
  return item;
}

ast::Statement& parse_flush(TokenStream& tokens) {
  tokens.accept_any({"NO_WRITE_TO_BINLOG", "LOCAL"});
  auto& flush = tokens.create<ast::Flush>();
  if (tokens.accept_any({"TABLE", "TABLES"})) {
    flush.has_table_names = tokens.is_at_identifier();
    if (flush.has_table_names) {
      tokens.read_list([](TokenStream& stream) { return stream.read_table_name(); });
    }
    if (tokens.is_at_any({"WITH", "FOR"})) {
      throw_not_supported("FLUSH TABLES with a lock");
    }
  } else {
    // An account has none of these logs and caches, and its grants apply at once.
    do {
      if (tokens.accept_any({"BINARY", "ENGINE", "ERROR", "GENERAL", "RELAY", "SLOW"})) {
        tokens.expect("LOGS");
      } else if (!tokens.accept_any({"HOSTS", "LOGS", "PRIVILEGES", "STATUS", "USER_RESOURCES"}) &&
                 !tokens.accept("QUERY", "CACHE")) {
        throw_not_supported("this form of FLUSH");
      }
    } while (tokens.accept(","));
  }
  return flush;
}

ast::Statement* try_parse_transaction_command(TokenStream& tokens) {
  if (tokens.accept("BEGIN")) {
    tokens.accept("WORK");
    return &tokens.create<ast::Begin>();
  }
  if (tokens.accept("COMMIT")) {
    return &parse_end_transaction(tokens, true);
  }
  if (tokens.accept("START")) {
    return &parse_start_transaction(tokens);
  }
  if (tokens.accept("ROLLBACK")) {
    return &parse_end_transaction(tokens, false);
  }
  if (tokens.accept("SAVEPOINT")) {
    return &parse_savepoint(tokens, ast::Savepoint::Operation::kCreate);
  }
  if (tokens.accept("RELEASE", "SAVEPOINT")) {
    return &parse_savepoint(tokens, ast::Savepoint::Operation::kRelease);
  }
  if (tokens.accept("LOCK")) {
    tokens.expect_any({"TABLE", "TABLES"});
    auto& lock = tokens.create<ast::LockTables>();
    lock.items = tokens.read_list(parse_lock_item);
    lock.timeout_seconds = parse_lock_timeout(tokens);
    return &lock;
  }
  if (tokens.accept("UNLOCK")) {
    tokens.expect_any({"TABLE", "TABLES"});
    return &tokens.create<ast::UnlockTables>();
  }
  return nullptr;
}

ast::Statement* try_parse_prepared_command(TokenStream& tokens) {
  if (tokens.accept("PREPARE")) {
    auto& prepare = tokens.create<ast::Prepare>();
    prepare.name = tokens.read_identifier();
    tokens.expect("FROM");
    prepare.source = parse_expression(tokens);
    return &prepare;
  }
  if (tokens.accept("EXECUTE")) {
    auto& execute = tokens.create<ast::Execute>();
    if (tokens.accept("IMMEDIATE")) {
      execute.source = parse_expression(tokens);
    } else {
      execute.name = tokens.read_identifier();
    }
    if (tokens.accept("USING")) {
      execute.arguments = tokens.read_list(parse_expression);
    }
    return &execute;
  }
  if (tokens.accept("DEALLOCATE", "PREPARE") || tokens.accept("DROP", "PREPARE")) {
    auto& deallocate = tokens.create<ast::Deallocate>();
    deallocate.name = tokens.read_identifier();
    return &deallocate;
  }
  return nullptr;
}

}  // namespace

ast::Statement* try_parse_command(TokenStream& tokens) {
  if (ast::Statement* statement = try_parse_transaction_command(tokens)) {
    return statement;
  }
  if (tokens.accept("SET")) {
    return &parse_set(tokens);
  }
  if (tokens.accept("USE")) {
    auto& use = tokens.create<ast::Use>();
    use.database = tokens.read_identifier();
    return &use;
  }
  if (tokens.accept("DO")) {
    auto& evaluation = tokens.create<ast::Do>();
    evaluation.expressions = tokens.read_list(parse_expression);
    return &evaluation;
  }
  if (tokens.accept("FLUSH")) {
    return &parse_flush(tokens);
  }
  if (tokens.accept("KILL")) {
    auto& kill = tokens.create<ast::Kill>();
    tokens.accept_any({"HARD", "SOFT"});
    kill.is_query_only = !tokens.accept("CONNECTION") && tokens.accept("QUERY");
    tokens.reject_any({"USER", "ID"}, "KILL by ");
    kill.connection_id = parse_expression(tokens);
    return &kill;
  }
  return try_parse_prepared_command(tokens);
}

}  // namespace tenantdb::sql::grammar
