#include "sql/ddl/replicated_statement.h"

#include <fmt/format.h>

#include <set>

#include "sql/parser/lexer.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

// A statement's text may begin or end inside an executable comment, and a replica of another
// version would enter other comments.
std::string remove_comments(std::string_view statement_text, Dialect dialect) {
  const std::string closed_text = fmt::format("{} */", statement_text);
  Lexer lexer(closed_text, dialect);
  std::string text;
  const char* previous_end = closed_text.data();
  for (Token token = lexer.read_token();
       token.type != TokenType::kEnd && token.type != TokenType::kInvalid;
       token = lexer.read_token()) {
    if (Lexer next = lexer; token.matches("*") && next.read_token().matches("/")) {
      lexer = next;
      continue;
    }
    text.append(token.text.data() != previous_end ? " " : "").append(token.text);
    previous_end = token.text.data() + token.text.size();
  }
  return text;
}

// Omits the pairs that rename temporary tables, which a replica lacks.
std::string format_renaming(SessionContext& context, const ast::RenameTable& statement) {
  std::set<QualifiedName> temporary_names;
  for (const TablePtr& table : context.get_settings().temporary_tables) {
    temporary_names.insert({table->database_name, table->definition->name});
  }
  std::vector<std::string> pairs;
  for (const ast::RenameTable::Pair& pair : statement.pairs) {
    const QualifiedName old_name = context.resolve_table(pair.old_name);
    const QualifiedName new_name = context.resolve_table(pair.new_name);
    if (temporary_names.erase(old_name) != 0) {
      temporary_names.insert(new_name);
    } else {
      pairs.push_back(fmt::format(
          "{}.{} TO {}.{}", quote_identifier(old_name.database), quote_identifier(old_name.name),
          quote_identifier(new_name.database), quote_identifier(new_name.name)));
    }
  }
  return fmt::format("RENAME TABLE {}{}", statement.if_exists ? "IF EXISTS " : "",
                     fmt::join(pairs, ", "));
}

}  // namespace

ReplicationMethod get_replication_method(const ast::Statement& statement) {
  switch (statement.kind) {
    case ast::StatementKind::kAlterTable:
    case ast::StatementKind::kRenameTable:
    case ast::StatementKind::kTruncateTable:
    case ast::StatementKind::kMaintainTable:
      return ReplicationMethod::kStatement;
    default:
      return ReplicationMethod::kDefinitions;
  }
}

std::optional<ReplicatedStatement> make_replicated_statement(SessionContext& context,
                                                             const ast::Statement& statement) {
  if (statement.kind == ast::StatementKind::kMaintainTable) {
    return std::nullopt;
  }
  const auto* renaming = statement.try_as<ast::RenameTable>();
  const Dialect dialect = context.get_dialect();
  const SystemVariables& variables = context.get_variables();
  return ReplicatedStatement{
      .text = renaming != nullptr ? format_renaming(context, *renaming)
                                  : remove_comments(statement.text, dialect),
      .database = std::string(context.get_default_database()),
      .sql_mode = context.get_sql_mode().flags,
      .client_collation_id =
          get_default_collation(renaming != nullptr ? Charset::kUtf8mb4 : dialect.charset).id,
      .connection_collation_id = context.get_connection_collation().id,
      .server_collation_id = variables.server_collation->id,
      .auto_increment_increment = static_cast<std::uint16_t>(variables.auto_increment_increment),
      .auto_increment_offset = static_cast<std::uint16_t>(variables.auto_increment_offset),
      .time_zone = variables.time_zone.get_name(),
      .start_time = context.get_start_time(),
      .checks_foreign_keys = variables.checks_foreign_keys};
}

}  // namespace tenantdb::sql
