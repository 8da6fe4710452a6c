#pragma once

#include <optional>

#include "sql/parser/ast.h"
#include "sql/parser/token_stream.h"

// The productions that the parser's files share. A statement's production starts after the
// keywords that select it, unless its comment says otherwise.
namespace tenantdb::sql::grammar {

// Binding strength, from the loosest.
enum class Precedence : std::uint8_t {
  kOr,
  kXor,
  kAnd,
  kNot,
  kComparison,
  kBetween,
  kPredicate,
  kBitOr,
  kBitAnd,
  kShift,
  kAdditive,
  kMultiplicative,
  kBitXor,
  kConcatenation,
  kUnary,
  kPrimary,
};

inline Precedence get_next_tighter(Precedence precedence) {
  return static_cast<Precedence>(static_cast<int>(precedence) + 1);
}

// operators.cpp
// Of the binary operator whose ast::Call has this name.
std::optional<Precedence> find_operator_precedence(std::string_view name);
const ast::Expression* parse_expression(TokenStream& tokens);
// Stops before an operator that binds more loosely than `minimum`.
const ast::Expression* parse_operand(TokenStream& tokens, Precedence minimum);
// Sets the node's text, and counts it as one higher than anything parsed in the current Level.
const ast::Expression* finish_expression(TokenStream& tokens, ast::Expression& node,
                                         const char* start);
const ast::Expression* make_call(TokenStream& tokens, const char* start, std::string_view name,
                                 std::initializer_list<const ast::Expression*> arguments);

// primaries.cpp
const ast::Expression* parse_primary(TokenStream& tokens);
// Returns null, having consumed nothing, if no literal is next.
const ast::Expression* try_parse_literal(TokenStream& tokens);
const ast::Expression* make_literal(TokenStream& tokens, const char* start, ast::LiteralType type,
                                    std::string_view value);
const ast::Expression* make_program_variable(TokenStream& tokens, const char* start,
                                             std::uint32_t index);
const ast::Column* parse_column(TokenStream& tokens);
const ast::Expression* parse_value_or_default(TokenStream& tokens);
// After "@@".
const ast::SystemVariable* parse_system_variable(TokenStream& tokens, const char* start);
// Between parentheses, which it does not consume: a subquery or a list of expressions. Sets either
// `query` or `expressions`.
struct ParenthesizedContents {
  const ast::Query* query = nullptr;
  ast::ExpressionList expressions;
};
ParenthesizedContents parse_parenthesized_contents(TokenStream& tokens);

// functions.cpp
// Returns null, having consumed nothing, if the next word does not start a call.
const ast::Expression* try_parse_function(TokenStream& tokens);
const ast::Expression* parse_interval_unit(TokenStream& tokens);
const ast::Window* parse_window(TokenStream& tokens);

// data_types.cpp
ast::DataType parse_column_type(TokenStream& tokens);
ast::DataType parse_cast_type(TokenStream& tokens);
bool accept_character_set_keyword(TokenStream& tokens);

// queries.cpp
bool is_at_query(const TokenStream& tokens);
const ast::Query* parse_query(TokenStream& tokens);
// Continues a query whose first operand was parenthesized and has been parsed.
const ast::Query* parse_query_continuation(TokenStream& tokens, const ast::Query* first);
// From its first token.
ast::Statement& parse_select_statement(TokenStream& tokens);
ast::List<ast::SelectItem> parse_select_items(TokenStream& tokens);
ast::List<ast::ExpressionList> parse_value_rows(TokenStream& tokens);
// Each of these parses an optional clause with its keywords.
const ast::Expression* parse_where(TokenStream& tokens);
ast::List<ast::OrderItem> parse_order_by(TokenStream& tokens);
ast::Limit parse_limit(TokenStream& tokens);
std::optional<std::uint32_t> parse_lock_timeout(TokenStream& tokens);

// table_references.cpp
const ast::TableReference* parse_table_references(TokenStream& tokens);
std::string_view parse_table_alias(TokenStream& tokens);

// data_changes.cpp
ast::Statement& parse_load_data(TokenStream& tokens);
ast::Statement& parse_insert(TokenStream& tokens, bool is_replace);
ast::Statement& parse_update(TokenStream& tokens);
ast::Statement& parse_delete(TokenStream& tokens);

// table_elements.cpp
using TableChanges = ListBuilder<ast::TableChange>;
// Accepts an option that turns encryption off. Throws error 1235 for one that turns it on.
bool accept_disabled_encryption(TokenStream& tokens);
// Reads the name of a column in DDL, and skips the database and table that may qualify it.
std::string_view read_column_name(TokenStream& tokens);
bool accept_if_exists(TokenStream& tokens);
bool accept_if_not_exists(TokenStream& tokens);
// Completes `change` with a column and appends it, then the keys that the column declares.
void parse_column_definition(TokenStream& tokens, ast::TableChange change, TableChanges& changes);
// Returns false, having consumed nothing, if no key or constraint is next.
bool try_parse_constraint(TokenStream& tokens, TableChanges& changes);
const ast::Expression* parse_default_value(TokenStream& tokens);
// The key parts and index options.
void parse_index_body(TokenStream& tokens, ast::IndexDefinition& index);
void parse_index_algorithm(TokenStream& tokens, ast::IndexDefinition& index);
bool try_parse_character_set_option(TokenStream& tokens, ast::CharacterSetClause& clause);
bool try_parse_table_option(TokenStream& tokens, ast::TableOptions& options);

// definitions.cpp
ast::Statement& parse_create(TokenStream& tokens);
ast::Statement& parse_alter(TokenStream& tokens);
ast::Statement& parse_drop(TokenStream& tokens);
ast::Statement& parse_rename(TokenStream& tokens);
ast::Statement& parse_truncate(TokenStream& tokens);
ast::Statement& parse_maintenance(TokenStream& tokens, ast::MaintainTable::Operation operation);

// alterations.cpp
ast::Statement& parse_alter_table(TokenStream& tokens, bool is_ignore);
// From [UNIQUE | FULLTEXT | SPATIAL] INDEX.
ast::Statement& parse_create_index(TokenStream& tokens, bool or_replace);
ast::Statement& parse_drop_index(TokenStream& tokens);

// access_control.cpp
ast::UserName parse_user_name(TokenStream& tokens);
ast::Statement& parse_create_user(TokenStream& tokens, bool or_replace);
ast::Statement& parse_alter_user(TokenStream& tokens);
ast::Statement& parse_drop_user(TokenStream& tokens);
ast::Statement& parse_set_password(TokenStream& tokens);
ast::Statement& parse_grant(TokenStream& tokens, bool is_revoke);

// show.cpp
ast::Statement& parse_show(TokenStream& tokens);
ast::Statement& parse_describe(TokenStream& tokens);

// commands.cpp
// From its first token. Returns null if that does not start a session or transaction command.
ast::Statement* try_parse_command(TokenStream& tokens);

// programs.cpp. Each returns null or nullopt, having consumed nothing, if it does not apply.

std::optional<ProgramKind> accept_program_keyword(TokenStream& tokens);
ast::DefineProgram* try_parse_program_definition(TokenStream& tokens, bool is_alter);
ast::Statement* try_parse_drop_program(TokenStream& tokens);
// From its first token.
ast::Statement* try_parse_anonymous_program(TokenStream& tokens);

// compound_statements.cpp

// Adds the next statement's instructions to tokens.get_program().
void parse_program_statement(TokenStream& tokens);
ast::VariableDeclaration parse_variable_type(TokenStream& tokens);

// program_statements.cpp

// As parse_program_statement(), for a statement that contains no other.
void parse_simple_statement(TokenStream& tokens);
// An error number, or SQLSTATE and its value.
ast::HandlerCondition parse_condition_value(TokenStream& tokens);
// Both add the table to those of the program that is being parsed, if there is one.
void record_used_table(TokenStream& tokens, const ast::TableName& name);
ast::TableName read_used_table(TokenStream& tokens);
ast::VariableTarget parse_variable_target(TokenStream& tokens);

// parser.cpp
// From its first token.
ast::Statement& parse_any_statement(TokenStream& tokens);

}  // namespace tenantdb::sql::grammar
