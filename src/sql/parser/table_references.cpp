// The FROM clause.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::TableReference;

const TableReference* parse_table_factor(TokenStream& tokens, bool allows_bare_query);

ast::IndexHint parse_index_hint(TokenStream& tokens) {
  using Hint = ast::IndexHint;
  Hint hint;
  hint.type = tokens.is_at("USE")     ? Hint::Type::kUse
              : tokens.is_at("FORCE") ? Hint::Type::kForce
                                      : Hint::Type::kIgnore;
  tokens.advance();
  tokens.expect_any({"INDEX", "KEY"});
  if (tokens.accept("FOR", "JOIN")) {
    hint.scope = Hint::Scope::kJoin;
  } else if (tokens.accept("FOR", "ORDER", "BY")) {
    hint.scope = Hint::Scope::kOrderBy;
  } else if (tokens.accept("FOR", "GROUP", "BY")) {
    hint.scope = Hint::Scope::kGroupBy;
  }
  tokens.expect("(");
  if (hint.type != Hint::Type::kUse || !tokens.is_at(")")) {
    hint.index_names = tokens.read_list([](TokenStream& stream) {
      return stream.accept("PRIMARY") ? std::string_view("PRIMARY") : stream.read_identifier();
    });
  }
  tokens.expect(")");
  return hint;
}

const TableReference* parse_named_table(TokenStream& tokens) {
  if (tokens.is_at("JSON_TABLE", "(")) {
    throw_not_supported("JSON_TABLE");
  }
  auto& table = tokens.create<ast::NamedTable>();
  table.name = read_used_table(tokens);
  tokens.reject_any({"PARTITION"});
  if (tokens.is_at("FOR", "SYSTEM_TIME")) {
    throw_not_supported("FOR SYSTEM_TIME");
  }
  table.alias = parse_table_alias(tokens);
  ListBuilder<ast::IndexHint> hints;
  while (tokens.is_at_any({"USE", "FORCE", "IGNORE"})) {
    hints.push_back(parse_index_hint(tokens));
  }
  table.index_hints = tokens.copy_list(hints);
  return &table;
}

ast::Join& create_join(TokenStream& tokens, const TableReference* left) {
  auto& join = tokens.create<ast::Join>();
  join.left = left;
  tokens.record_height(tokens.get_height() + 1);
  return join;
}

bool is_at_join(const TokenStream& tokens) {
  return tokens.is_at_any({"JOIN", "INNER", "LEFT", "RIGHT", "CROSS", "NATURAL", "STRAIGHT_JOIN"});
}

void parse_join_keywords(TokenStream& tokens, ast::Join& join) {
  join.is_straight = tokens.accept("STRAIGHT_JOIN");
  if (join.is_straight) {
    return;
  }
  join.is_natural = tokens.accept("NATURAL");
  if (tokens.is_at_any({"LEFT", "RIGHT"})) {
    join.type = tokens.is_at("LEFT") ? ast::Join::Type::kLeft : ast::Join::Type::kRight;
    tokens.advance();
    tokens.accept("OUTER");
  } else {
    tokens.accept_any({"INNER", "CROSS"});
  }
  tokens.expect("JOIN");
}

bool try_parse_join_condition(TokenStream& tokens, ast::Join& join) {
  // In INSERT ... SELECT, ON may also start ON DUPLICATE KEY UPDATE.
  if (!tokens.is_at("ON", "DUPLICATE", "KEY") && tokens.accept("ON")) {
    join.condition = parse_expression(tokens);
    return true;
  }
  if (tokens.accept("USING")) {
    join.using_columns = tokens.read_identifier_list();
    return true;
  }
  return false;
}

// Makes `join` the leftmost operation of the chain `joins`, whose first table is `join.right`.
const TableReference* prepend_join(ast::Join& join, const TableReference* joins) {
  if (joins == join.right) {
    return &join;
  }
  const auto* parent = &joins->as<ast::Join>();
  while (parent->left != join.right) {
    parent = &parent->left->as<ast::Join>();
  }
  // The node is still private to the parser.
  const_cast<ast::Join*>(parent)->left = &join;
  return joins;
}

// In "a JOIN b JOIN c ON x ON y", the first join's right operand is "b JOIN c ON x". Without the
// last condition the chain is left-deep, which is known only after the operand has been parsed.
const TableReference* parse_joins(TokenStream& tokens, const TableReference* left) {
  const TokenStream::Level level(tokens);
  while (is_at_join(tokens)) {
    ast::Join& join = create_join(tokens, left);
    parse_join_keywords(tokens, join);
    join.right = parse_table_factor(tokens, false);
    left = &join;
    if (join.is_natural || try_parse_join_condition(tokens, join)) {
      continue;
    }
    const TableReference* joins = parse_joins(tokens, join.right);
    if (try_parse_join_condition(tokens, join)) {
      join.right = joins;
    } else if (join.type == ast::Join::Type::kInner) {
      left = prepend_join(join, joins);
    } else {
      tokens.throw_syntax_error();
    }
  }
  return left;
}

const TableReference* parse_remaining_references(TokenStream& tokens, const TableReference* first) {
  const TableReference* left = parse_joins(tokens, first);
  while (tokens.accept(",")) {
    ast::Join& join = create_join(tokens, left);
    join.right = parse_joins(tokens, parse_table_factor(tokens, false));
    left = &join;
  }
  return left;
}

// A parenthesized query without an alias is returned as a DerivedTable if `allows_bare_query`,
// because it may be the first operand of a set operation in enclosing parentheses.
const TableReference* parse_table_factor(TokenStream& tokens, bool allows_bare_query) {
  if (!tokens.accept("(")) {
    return parse_named_table(tokens);
  }
  const TokenStream::Level level(tokens);
  const ast::Query* query = nullptr;
  if (is_at_query(tokens) || tokens.is_at("VALUES")) {
    query = parse_query(tokens);
  } else {
    const TableReference* first = parse_table_factor(tokens, true);
    const auto* bare_query = first->try_as<ast::DerivedTable>();
    if (bare_query == nullptr || !bare_query->alias.empty()) {
      const TableReference* references = parse_remaining_references(tokens, first);
      tokens.expect(")");
      return references;
    }
    query = parse_query_continuation(tokens, bare_query->query);
  }
  tokens.expect(")");
  auto& table = tokens.create<ast::DerivedTable>();
  table.query = query;
  table.alias = parse_table_alias(tokens);
  if (table.alias.empty() && !allows_bare_query) {
    tokens.throw_syntax_error();
  }
  if (tokens.is_at("(")) {
    table.column_names = tokens.read_identifier_list();
  }
  return &table;
}

}  // namespace

std::string_view parse_table_alias(TokenStream& tokens) {
  const bool has_alias =
      tokens.accept("AS") || (tokens.is_at_identifier() && !tokens.is_at("WINDOW"));
  return has_alias ? tokens.read_identifier() : std::string_view();
}

const TableReference* parse_table_references(TokenStream& tokens) {
  return parse_remaining_references(tokens, parse_table_factor(tokens, false));
}

}  // namespace tenantdb::sql::grammar
