// SELECT, set operations and common table expressions.

#include <bit>
#include <vector>

#include "sql/error.h"
#include "sql/parser/grammar.h"
#include "sql/parser/program_builder.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Expression;
using ast::Query;

// A query block costs its consumers more stack than an expression node does.
constexpr std::size_t kQueryHeight = 4;

// Receives INTO, which only the outermost query of a SELECT statement may have.
using IntoVariables = ast::List<ast::VariableTarget>;

void parse_into(TokenStream& tokens, IntoVariables* into) {
  if (into == nullptr || !into->empty() || !tokens.accept("INTO")) {
    return;
  }
  tokens.reject_any({"OUTFILE", "DUMPFILE"}, "SELECT INTO ");
  *into = tokens.read_list(parse_variable_target);
}

const Expression* try_parse_star(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  ast::TableName table;
  if (!tokens.is_at("*")) {
    if (!tokens.peek_token().matches(".")) {
      return nullptr;
    }
    if (!tokens.peek_token(2).matches("*")) {
      if (!tokens.peek_token(3).matches(".") || !tokens.peek_token(4).matches("*")) {
        return nullptr;
      }
      table.database = tokens.read_identifier();
      tokens.expect(".");
    }
    table.name = tokens.read_identifier();
    tokens.expect(".");
  }
  tokens.expect("*");
  auto& star = tokens.create<ast::Star>();
  star.table = table;
  star.text = tokens.get_text_since(start);
  return &star;
}

bool is_at_window_clause(const TokenStream& tokens) {
  return tokens.is_at("WINDOW") && tokens.peek_token(2).matches("AS");
}

ast::SelectItem parse_select_item(TokenStream& tokens) {
  if (const Expression* star = try_parse_star(tokens)) {
    return {star, {}};
  }
  ast::SelectItem item{parse_expression(tokens), {}};
  if (tokens.accept("AS") || tokens.is_at_string() ||
      (tokens.is_at_identifier() && !is_at_window_clause(tokens))) {
    item.alias = tokens.is_at_string() ? tokens.read_string() : tokens.read_identifier();
  }
  return item;
}

ast::OrderItem parse_order_item(TokenStream& tokens) {
  ast::OrderItem item{parse_expression(tokens)};
  item.is_descending = !tokens.accept("ASC") && tokens.accept("DESC");
  return item;
}

const Expression* parse_limit_operand(TokenStream& tokens) {
  if (const char* const start = tokens.get_position(); tokens.is_at_identifier()) {
    return make_program_variable(tokens, start, *parse_variable_target(tokens).index);
  }
  if (tokens.get_token().type != TokenType::kInteger && !tokens.is_at("?")) {
    tokens.throw_syntax_error();
  }
  return parse_primary(tokens);
}

void parse_select_options(TokenStream& tokens, ast::Select& select) {
  while (true) {
    if (tokens.accept_any({"DISTINCT", "DISTINCTROW"})) {
      select.is_distinct = true;
    } else if (tokens.accept("STRAIGHT_JOIN")) {
      select.is_straight_join = true;
    } else if (tokens.accept("SQL_CALC_FOUND_ROWS")) {
      select.calculates_found_rows = true;
    } else if (!tokens.accept_any({"ALL", "HIGH_PRIORITY", "SQL_SMALL_RESULT", "SQL_BIG_RESULT",
                                   "SQL_BUFFER_RESULT", "SQL_CACHE", "SQL_NO_CACHE"})) {
      return;
    }
  }
}

ast::NamedWindow parse_named_window(TokenStream& tokens) {
  const std::string_view name = tokens.read_identifier();
  tokens.expect("AS");
  return {name, parse_window(tokens)};
}

// After SELECT, up to ORDER BY.
Query* parse_select(TokenStream& tokens, IntoVariables* into) {
  auto& select = tokens.create<ast::Select>();
  parse_select_options(tokens, select);
  select.items = parse_select_items(tokens);
  parse_into(tokens, into);
  if (tokens.accept("FROM") && !tokens.accept("DUAL")) {
    select.from = parse_table_references(tokens);
  }
  select.where = parse_where(tokens);
  if (tokens.accept("GROUP", "BY")) {
    select.group_by = tokens.read_list(parse_order_item);
    select.has_rollup = tokens.accept("WITH", "ROLLUP");
  }
  if (tokens.accept("HAVING")) {
    select.having = parse_expression(tokens);
  }
  if (tokens.accept("WINDOW")) {
    select.windows = tokens.read_list(parse_named_window);
  }
  return &select;
}

// The node is still private to the parser.
Query* to_mutable(const Query* query) {
  return const_cast<Query*>(query);
}

// A locking clause after a set operation applies to its last SELECT.
void parse_lock_clause(TokenStream& tokens, Query* query) {
  ast::LockClause lock;
  if (tokens.accept("FOR", "UPDATE")) {
    lock.mode = ast::RowLock::kExclusive;
  } else if (tokens.accept("LOCK", "IN", "SHARE", "MODE") || tokens.accept("FOR", "SHARE")) {
    lock.mode = ast::RowLock::kShared;
  } else {
    return;
  }
  if (tokens.get_program() != nullptr) {
    tokens.get_program()->get_program().has_side_effects = true;
  }
  tokens.reject_any({"OF"}, "FOR UPDATE ");
  lock.skips_locked_rows = tokens.accept("SKIP", "LOCKED");
  lock.timeout_seconds = parse_lock_timeout(tokens);
  while (query->kind != ast::QueryKind::kSelect) {
    if (const auto* operation = query->try_as<ast::SetOperation>()) {
      query = to_mutable(operation->right);
    } else if (const auto* nested = query->try_as<ast::NestedQuery>()) {
      query = to_mutable(nested->query);
    } else {
      return;
    }
  }
  static_cast<ast::Select*>(query)->lock = lock;
}

Query* group_operand(const Query* query) {
  Query* operand = to_mutable(query);
  operand->is_grouped_operand = true;
  return operand;
}

Query* parse_query_primary(TokenStream& tokens, IntoVariables* into) {
  if (tokens.accept("(")) {
    const Query* query = parse_query(tokens);
    tokens.expect(")");
    return group_operand(query);
  }
  if (tokens.accept("VALUES")) {
    auto& values = tokens.create<ast::Values>();
    values.rows = parse_value_rows(tokens);
    return &values;
  }
  tokens.expect("SELECT");
  Query* select = parse_select(tokens, into);
  parse_lock_clause(tokens, select);
  return select;
}

// Parses the operator and its quantifier.
ast::SetOperation& parse_set_operator(TokenStream& tokens, const Query* left) {
  using Type = ast::SetOperation::Type;
  auto& operation = tokens.create<ast::SetOperation>();
  operation.left = left;
  operation.type = tokens.is_at("UNION")    ? Type::kUnion
                   : tokens.is_at("EXCEPT") ? Type::kExcept
                                            : Type::kIntersect;
  tokens.advance();
  operation.is_distinct = tokens.accept("DISTINCT") || !tokens.accept("ALL");
  return operation;
}

Query* parse_intersections(TokenStream& tokens, Query* left) {
  while (tokens.is_at("INTERSECT")) {
    ast::SetOperation& operation = parse_set_operator(tokens, left);
    operation.right = parse_query_primary(tokens, nullptr);
    left = &operation;
    tokens.record_height(tokens.get_height() + 1);
  }
  return left;
}

// Relinks the left-deep chain `operations`, whose first operand is `first`, as a balanced tree.
const Query* balance_chain(const Query* first, std::span<ast::SetOperation* const> operations) {
  if (operations.empty()) {
    return first;
  }
  const std::size_t middle = operations.size() / 2;
  ast::SetOperation* root = operations[middle];
  root->left = balance_chain(first, operations.first(middle));
  root->right = balance_chain(root->right, operations.subspan(middle + 1));
  return root;
}

// Parses one EXCEPT, or all consecutive UNIONs that have the same quantifier.
Query* parse_operator_run(TokenStream& tokens, const Query* first) {
  std::vector<ast::SetOperation*> operations;
  do {
    operations.push_back(
        &parse_set_operator(tokens, operations.empty() ? first : operations.back()));
    operations.back()->right =
        group_operand(parse_intersections(tokens, parse_query_primary(tokens, nullptr)));
  } while (operations.back()->type == ast::SetOperation::Type::kUnion && tokens.is_at("UNION") &&
           tokens.is_at("UNION", "ALL") != operations.back()->is_distinct);
  tokens.record_height(tokens.get_height() + std::bit_width(operations.size()));
  return to_mutable(balance_chain(first, operations));
}

Query* wrap_query(TokenStream& tokens, const Query* query) {
  auto& nested = tokens.create<ast::NestedQuery>();
  nested.query = query;
  return &nested;
}

// Parses what follows a query's first operand.
Query* parse_query_tail(TokenStream& tokens, Query* query, IntoVariables* into) {
  query = parse_intersections(tokens, query);
  while (tokens.is_at("UNION") || tokens.is_at("EXCEPT")) {
    query = parse_operator_run(tokens, query);
  }
  const ast::List<ast::OrderItem> order_by = parse_order_by(tokens);
  const ast::Limit limit = parse_limit(tokens);
  if (!order_by.empty() || limit.row_count != nullptr) {
    if (query->limit.row_count != nullptr || (!order_by.empty() && !query->order_by.empty())) {
      query = wrap_query(tokens, query);
    }
    if (!order_by.empty()) {
      query->order_by = order_by;
    }
    query->limit = limit;
  }
  tokens.reject_any({"PROCEDURE"}, "SELECT with ");
  parse_into(tokens, into);
  parse_lock_clause(tokens, query);
  parse_into(tokens, into);
  return query;
}

ast::CommonTable parse_common_table(TokenStream& tokens) {
  ast::CommonTable table;
  table.name = tokens.read_identifier();
  if (tokens.is_at("(")) {
    table.column_names = tokens.read_identifier_list();
  }
  tokens.expect("AS", "(");
  table.query = parse_query(tokens);
  tokens.expect(")");
  return table;
}

const Query* parse_query_with_into(TokenStream& tokens, IntoVariables* into) {
  const TokenStream::Level level(tokens);
  ast::List<ast::CommonTable> common_tables;
  bool is_recursive = false;
  ProgramBuilder* const program = tokens.get_program();
  const std::size_t first_index = program != nullptr ? program->get_table_count() : 0;
  std::vector<std::size_t>
      scope_starts;  // For each common table, an index of the program's tables.
  if (tokens.accept("WITH")) {
    is_recursive = tokens.accept("RECURSIVE");
    common_tables = tokens.read_list([&](TokenStream& stream) {
      const ast::CommonTable table = parse_common_table(stream);
      if (program != nullptr) {
        scope_starts.push_back(is_recursive ? first_index : program->get_table_count());
      }
      return table;
    });
  }
  Query* query = parse_query_tail(tokens, parse_query_primary(tokens, into), into);
  if (program != nullptr && !common_tables.empty()) {
    program->mark_common_tables(common_tables, scope_starts);
  }
  if (!common_tables.empty()) {
    query = query->common_tables.empty() ? query : wrap_query(tokens, query);
    query->common_tables = common_tables;
    query->is_recursive = is_recursive;
  }
  tokens.record_height(tokens.get_height() + kQueryHeight);
  return query;
}

ast::ExpressionList parse_value_row(TokenStream& tokens) {
  tokens.expect("(");
  const ast::ExpressionList values =
      tokens.is_at(")") ? ast::ExpressionList() : tokens.read_list(parse_value_or_default);
  tokens.expect(")");
  return values;
}

// OFFSET n ROWS FETCH FIRST n ROWS ONLY.
ast::Limit parse_standard_limit(TokenStream& tokens) {
  ast::Limit limit;
  const char* const start = tokens.get_position();
  if (tokens.accept("OFFSET")) {
    limit.offset = parse_limit_operand(tokens);
    tokens.expect_any({"ROW", "ROWS"});
  }
  if (!tokens.accept("FETCH")) {
    limit.row_count =
        make_literal(tokens, start, ast::LiteralType::kInteger, "18446744073709551615");
    return limit;
  }
  tokens.expect_any({"FIRST", "NEXT"});
  limit.row_count = tokens.is_at_any({"ROW", "ROWS"})
                        ? make_literal(tokens, start, ast::LiteralType::kInteger, "1")
                        : parse_limit_operand(tokens);
  tokens.expect_any({"ROW", "ROWS"});
  if (tokens.is_at("WITH", "TIES")) {
    throw_not_supported("FETCH WITH TIES");
  }
  tokens.expect("ONLY");
  return limit;
}

}  // namespace

bool is_at_query(const TokenStream& tokens) {
  return tokens.is_at("SELECT") || tokens.is_at("WITH") ||
         (tokens.is_at("VALUES", "(") && tokens.peek_token(2).type != TokenType::kWord &&
          tokens.peek_token(2).type != TokenType::kQualifiedWord &&
          tokens.peek_token(2).type != TokenType::kQuotedIdentifier);
}

const Query* parse_query(TokenStream& tokens) {
  return parse_query_with_into(tokens, nullptr);
}

const Query* parse_query_continuation(TokenStream& tokens, const Query* first) {
  return parse_query_tail(tokens, group_operand(first), nullptr);
}

ast::Statement& parse_select_statement(TokenStream& tokens) {
  auto& statement = tokens.create<ast::SelectStatement>();
  statement.query = parse_query_with_into(tokens, &statement.into_variables);
  return statement;
}

ast::List<ast::SelectItem> parse_select_items(TokenStream& tokens) {
  return tokens.read_list(parse_select_item);
}

ast::List<ast::ExpressionList> parse_value_rows(TokenStream& tokens) {
  return tokens.read_list(parse_value_row);
}

const Expression* parse_where(TokenStream& tokens) {
  return tokens.accept("WHERE") ? parse_expression(tokens) : nullptr;
}

ast::List<ast::OrderItem> parse_order_by(TokenStream& tokens) {
  if (!tokens.accept("ORDER")) {
    return {};
  }
  tokens.expect("BY");
  return tokens.read_list(parse_order_item);
}

ast::Limit parse_limit(TokenStream& tokens) {
  if (tokens.is_at("OFFSET") || tokens.is_at("FETCH")) {
    return parse_standard_limit(tokens);
  }
  if (!tokens.accept("LIMIT")) {
    return {};
  }
  ast::Limit limit{parse_limit_operand(tokens)};
  if (tokens.accept(",")) {
    limit = {parse_limit_operand(tokens), limit.row_count};
  } else if (tokens.accept("OFFSET")) {
    limit.offset = parse_limit_operand(tokens);
  }
  if (tokens.is_at("ROWS", "EXAMINED")) {
    throw_not_supported("LIMIT ROWS EXAMINED");
  }
  return limit;
}

std::optional<std::uint32_t> parse_lock_timeout(TokenStream& tokens) {
  if (tokens.accept("NOWAIT")) {
    return 0;
  }
  return tokens.accept("WAIT") ? std::optional(tokens.read_length()) : std::nullopt;
}

}  // namespace tenantdb::sql::grammar
