// SHOW, DESCRIBE and EXPLAIN.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using Type = ast::Show::Type;

void parse_database_clause(TokenStream& tokens, ast::Show& show) {
  if (tokens.accept_any({"FROM", "IN"})) {
    show.table.database = tokens.read_identifier();
  }
}

// After CREATE.
void parse_show_create(TokenStream& tokens, ast::Show& show) {
  if (tokens.accept_any({"DATABASE", "SCHEMA"})) {
    show.type = Type::kCreateDatabase;
    show.if_not_exists = accept_if_not_exists(tokens);
    show.table.database = tokens.read_identifier();
  } else if (tokens.accept("USER")) {
    show.type = Type::kCreateUser;
    show.user = tokens.is_at_end() ? ast::UserName() : parse_user_name(tokens);
  } else if (const std::optional<ProgramKind> kind = accept_program_keyword(tokens)) {
    show.type = Type::kCreateProgram;
    show.program_kind = kind;
    show.table = tokens.read_table_name();
  } else {
    tokens.reject_any({"PACKAGE", "SEQUENCE"}, "SHOW CREATE ");
    show.type = tokens.is_at("VIEW") ? Type::kCreateView : Type::kCreateTable;
    tokens.expect_any({"TABLE", "VIEW"});
    show.table = tokens.read_table_name();
  }
}

// The forms that take no LIKE or WHERE.
bool try_parse_unfiltered_form(TokenStream& tokens, ast::Show& show) {
  show.is_count = tokens.accept("COUNT", "(", "*", ")");
  if (show.is_count || tokens.is_at_any({"WARNINGS", "ERRORS"})) {
    show.type = tokens.is_at("ERRORS") ? Type::kErrors : Type::kWarnings;
    tokens.expect_any({"WARNINGS", "ERRORS"});
    show.limit = parse_limit(tokens);
  } else if (tokens.accept("CREATE")) {
    parse_show_create(tokens, show);
  } else if (tokens.accept("GRANTS")) {
    show.type = Type::kGrants;
    show.user = tokens.accept("FOR") ? parse_user_name(tokens) : ast::UserName();
  } else if (tokens.accept("PROCESSLIST")) {
    show.type = Type::kProcessList;
  } else if (tokens.accept("ENGINES") || tokens.accept("STORAGE", "ENGINES")) {
    show.type = Type::kEngines;
  } else if (tokens.accept("PLUGINS")) {
    show.type = Type::kPlugins;
  } else if (tokens.accept("PRIVILEGES")) {
    show.type = Type::kPrivileges;
  } else {
    return false;
  }
  return true;
}

Type parse_filtered_type(TokenStream& tokens) {
  if (tokens.accept("TABLES")) {
    return Type::kTables;
  }
  if (tokens.accept_any({"COLUMNS", "FIELDS"})) {
    return Type::kColumns;
  }
  if (tokens.accept_any({"INDEX", "INDEXES", "KEYS"})) {
    return Type::kIndexes;
  }
  if (tokens.accept_any({"DATABASES", "SCHEMAS"})) {
    return Type::kDatabases;
  }
  if (tokens.accept("TABLE", "STATUS")) {
    return Type::kTableStatus;
  }
  if (tokens.accept("VARIABLES")) {
    return Type::kVariables;
  }
  if (tokens.accept("STATUS")) {
    return Type::kStatus;
  }
  if (tokens.accept("COLLATION")) {
    return Type::kCollations;
  }
  if (accept_character_set_keyword(tokens)) {
    return Type::kCharacterSets;
  }
  if (tokens.accept("TRIGGERS")) {
    return Type::kTriggers;
  }
  if (tokens.accept("EVENTS")) {
    return Type::kEvents;
  }
  if (tokens.accept("PACKAGE", "BODY") || tokens.accept_any({"FUNCTION", "PROCEDURE", "PACKAGE"})) {
    tokens.expect("STATUS");
    return Type::kRoutines;
  }
  tokens.reject_any({"MASTER", "SLAVE", "REPLICA", "ALL", "BINARY", "BINLOG", "RELAYLOG", "ENGINE",
                     "OPEN", "PROFILE", "PROFILES", "EXPLAIN", "LOCALES"},
                    "SHOW ");
  tokens.throw_syntax_error();
}

}  // namespace

ast::Statement& parse_show(TokenStream& tokens) {
  auto& show = tokens.create<ast::Show>();
  show.is_full = tokens.accept("FULL");
  if (tokens.accept("GLOBAL")) {
    show.scope = ast::VariableScope::kGlobal;
  } else if (tokens.accept_any({"SESSION", "LOCAL"})) {
    show.scope = ast::VariableScope::kSession;
  }
  if (try_parse_unfiltered_form(tokens, show)) {
    return show;
  }
  if (tokens.is_at_any({"FUNCTION", "PROCEDURE"})) {
    show.program_kind = tokens.is_at("FUNCTION") ? ProgramKind::kFunction : ProgramKind::kProcedure;
  }
  show.type = parse_filtered_type(tokens);
  if (show.type == Type::kColumns || show.type == Type::kIndexes) {
    tokens.expect_any({"FROM", "IN"});
    show.table = tokens.read_table_name();
  }
  parse_database_clause(tokens, show);
  if (tokens.accept("LIKE")) {
    show.like_pattern = tokens.read_string();
  } else {
    show.where = parse_where(tokens);
  }
  return show;
}

ast::Statement& parse_describe(TokenStream& tokens) {
  if (tokens.is_at("FORMAT", "=")) {
    throw_not_supported("EXPLAIN FORMAT");
  }
  tokens.reject_any({"ANALYZE", "FOR"}, "EXPLAIN ");
  const bool has_modifier = tokens.accept_any({"EXTENDED", "PARTITIONS"});
  if (tokens.is_at_any({"SELECT", "WITH", "(", "INSERT", "REPLACE", "UPDATE", "DELETE"})) {
    auto& explain = tokens.create<ast::ExplainStatement>();
    explain.statement = &parse_any_statement(tokens);
    return explain;
  }
  if (has_modifier) {
    tokens.throw_syntax_error();
  }
  auto& show = tokens.create<ast::Show>();
  show.type = Type::kColumns;
  show.table = tokens.read_table_name();
  if (!tokens.is_at_end()) {
    show.like_pattern = tokens.is_at_string() ? tokens.read_string() : tokens.read_name();
  }
  return show;
}

}  // namespace tenantdb::sql::grammar
