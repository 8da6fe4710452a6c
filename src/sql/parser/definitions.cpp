// CREATE, ALTER, DROP, RENAME, TRUNCATE and table maintenance.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

ast::List<ast::TableName> parse_table_names(TokenStream& tokens) {
  return tokens.read_list([](TokenStream& stream) { return stream.read_table_name(); });
}

[[noreturn]] void reject_object_type(TokenStream& tokens, std::string_view verb) {
  tokens.reject_any({"AGGREGATE", "PACKAGE", "SEQUENCE", "ROLE", "SERVER", "TABLESPACE"}, verb);
  tokens.throw_syntax_error();
}

ast::CharacterSetClause parse_database_options(TokenStream& tokens) {
  ast::CharacterSetClause defaults;
  while (accept_disabled_encryption(tokens) || try_parse_character_set_option(tokens, defaults)) {
  }
  tokens.reject_any({"COMMENT", "UPGRADE"}, "database option ");
  return defaults;
}

ast::Statement& parse_create_database(TokenStream& tokens, bool or_replace) {
  auto& create = tokens.create<ast::CreateDatabase>();
  create.or_replace = or_replace;
  create.if_not_exists = accept_if_not_exists(tokens);
  create.name = tokens.read_identifier();
  create.defaults = parse_database_options(tokens);
  return create;
}

ast::Statement& parse_alter_database(TokenStream& tokens) {
  auto& alter = tokens.create<ast::AlterDatabase>();
  if (tokens.is_at_identifier() && !tokens.is_at("CHARSET")) {
    alter.name = tokens.read_identifier();
  }
  alter.defaults = parse_database_options(tokens);
  return alter;
}

ast::List<ast::TableChange> parse_table_elements(TokenStream& tokens) {
  TableChanges elements;
  do {
    if (!try_parse_constraint(tokens, elements)) {
      parse_column_definition(tokens, {}, elements);
    }
  } while (tokens.accept(","));
  tokens.expect(")");
  return tokens.copy_list(elements);
}

ast::Statement& parse_create_table(TokenStream& tokens, bool or_replace, bool is_temporary) {
  auto& create = tokens.create<ast::CreateTable>();
  create.or_replace = or_replace;
  create.is_temporary = is_temporary;
  create.if_not_exists = accept_if_not_exists(tokens);
  create.name = tokens.read_table_name();
  const bool has_parentheses = tokens.accept("(", "LIKE");
  if (has_parentheses || tokens.accept("LIKE")) {
    create.like_table = tokens.read_table_name();
    if (has_parentheses) {
      tokens.expect(")");
    }
    return create;
  }
  if (!tokens.is_at("(", "SELECT") && !tokens.is_at("(", "WITH") && !tokens.is_at("(", "(") &&
      tokens.accept("(")) {
    create.elements = parse_table_elements(tokens);
  }
  while (try_parse_table_option(tokens, create.options)) {
    tokens.accept(",");
  }
  create.is_ignore = tokens.accept("IGNORE");
  create.is_replace = !create.is_ignore && tokens.accept("REPLACE");
  if (tokens.accept("AS") || is_at_query(tokens) || tokens.is_at("(")) {
    create.query = parse_query(tokens);
  }
  return create;
}

// From the attributes that may precede VIEW.
ast::CreateView& parse_view(TokenStream& tokens, std::string_view verb) {
  auto& view = tokens.create<ast::CreateView>();
  if (tokens.accept("ALGORITHM", "=")) {
    view.is_materialized = tokens.is_at("TEMPTABLE");
    tokens.expect_any({"UNDEFINED", "MERGE", "TEMPTABLE"});
  }
  if (tokens.accept("DEFINER", "=")) {
    view.definer = parse_user_name(tokens);
  }
  if (tokens.accept("SQL", "SECURITY")) {
    view.has_invoker_rights = tokens.is_at("INVOKER");
    tokens.expect_any({"DEFINER", "INVOKER"});
  }
  if (!tokens.accept("VIEW")) {
    reject_object_type(tokens, verb);
  }
  view.if_not_exists = accept_if_not_exists(tokens);
  view.name = tokens.read_table_name();
  if (tokens.is_at("(")) {
    view.column_names = tokens.read_identifier_list();
  }
  tokens.expect("AS");
  view.query = parse_query(tokens);
  if (tokens.accept("WITH")) {
    view.has_check_option = true;
    view.is_check_local = !tokens.accept("CASCADED") && tokens.accept("LOCAL");
    tokens.expect("CHECK", "OPTION");
  }
  return view;
}

ast::RenameTable::Pair parse_rename_pair(TokenStream& tokens) {
  const ast::TableName old_name = tokens.read_table_name();
  tokens.expect("TO");
  return {old_name, tokens.read_table_name()};
}

}  // namespace

ast::Statement& parse_create(TokenStream& tokens) {
  const bool or_replace = tokens.accept("OR", "REPLACE");
  const bool is_temporary = tokens.accept("TEMPORARY", "TABLE");
  if (is_temporary || tokens.accept("TABLE")) {
    return parse_create_table(tokens, or_replace, is_temporary);
  }
  if (tokens.accept_any({"DATABASE", "SCHEMA"})) {
    return parse_create_database(tokens, or_replace);
  }
  if (tokens.is_at_any({"INDEX", "UNIQUE", "FULLTEXT", "SPATIAL"})) {
    return parse_create_index(tokens, or_replace);
  }
  if (tokens.accept("USER")) {
    return parse_create_user(tokens, or_replace);
  }
  if (ast::DefineProgram* program = try_parse_program_definition(tokens, false)) {
    program->or_replace = or_replace;
    return *program;
  }
  ast::CreateView& view = parse_view(tokens, "CREATE ");
  view.or_replace = or_replace;
  return view;
}

ast::Statement& parse_alter(TokenStream& tokens) {
  const bool is_online = tokens.accept("ONLINE");
  const bool is_ignore = tokens.accept("IGNORE");
  if (is_online || is_ignore || tokens.is_at("TABLE")) {
    tokens.expect("TABLE");
    auto& alter = static_cast<ast::AlterTable&>(parse_alter_table(tokens, is_ignore));
    alter.requires_no_lock |= is_online;
    return alter;
  }
  if (tokens.accept_any({"DATABASE", "SCHEMA"})) {
    return parse_alter_database(tokens);
  }
  if (tokens.accept("USER")) {
    return parse_alter_user(tokens);
  }
  if (ast::DefineProgram* program = try_parse_program_definition(tokens, true)) {
    return *program;
  }
  ast::CreateView& view = parse_view(tokens, "ALTER ");
  view.or_replace = true;
  view.must_exist = true;
  return view;
}

ast::Statement& parse_drop(TokenStream& tokens) {
  if (tokens.accept_any({"DATABASE", "SCHEMA"})) {
    auto& drop = tokens.create<ast::DropDatabase>();
    drop.if_exists = accept_if_exists(tokens);
    drop.name = tokens.read_identifier();
    return drop;
  }
  if (tokens.accept("INDEX")) {
    return parse_drop_index(tokens);
  }
  if (tokens.accept("USER")) {
    return parse_drop_user(tokens);
  }
  if (ast::Statement* drop = try_parse_drop_program(tokens)) {
    return *drop;
  }
  auto& drop = tokens.create<ast::DropTable>();
  drop.is_temporary = tokens.accept("TEMPORARY");
  drop.is_view = !drop.is_temporary && tokens.accept("VIEW");
  if (!drop.is_view && !tokens.accept_any({"TABLE", "TABLES"})) {
    reject_object_type(tokens, "DROP ");
  }
  drop.if_exists = accept_if_exists(tokens);
  drop.names = parse_table_names(tokens);
  tokens.accept_any({"RESTRICT", "CASCADE"});
  return drop;
}

ast::Statement& parse_rename(TokenStream& tokens) {
  tokens.reject_any({"USER"}, "RENAME ");
  tokens.expect_any({"TABLE", "TABLES"});
  auto& rename = tokens.create<ast::RenameTable>();
  rename.if_exists = accept_if_exists(tokens);
  rename.pairs = tokens.read_list(parse_rename_pair);
  return rename;
}

ast::Statement& parse_truncate(TokenStream& tokens) {
  auto& truncate = tokens.create<ast::TruncateTable>();
  tokens.accept("TABLE");
  truncate.name = tokens.read_table_name();
  tokens.reject_any({"WAIT", "NOWAIT"}, "DDL with ");
  return truncate;
}

ast::Statement& parse_maintenance(TokenStream& tokens, ast::MaintainTable::Operation operation) {
  auto& maintenance = tokens.create<ast::MaintainTable>();
  maintenance.operation = operation;
  tokens.accept_any({"NO_WRITE_TO_BINLOG", "LOCAL"});
  tokens.reject_any({"SELECT", "UPDATE", "DELETE", "FORMAT"}, "ANALYZE ");
  tokens.expect_any({"TABLE", "TABLES"});
  maintenance.names = parse_table_names(tokens);
  // There is one level of thoroughness.
  while (tokens.accept_any({"QUICK", "FAST", "MEDIUM", "EXTENDED", "CHANGED", "USE_FRM"}) ||
         tokens.accept("FOR", "UPGRADE")) {
  }
  return maintenance;
}

}  // namespace tenantdb::sql::grammar
