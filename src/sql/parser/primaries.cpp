// Literals, names, variables and parenthesized expressions.

#include <algorithm>
#include <array>
#include <string>

#include "sql/error.h"
#include "sql/parser/grammar.h"
#include "sql/parser/program_builder.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Expression;
using ast::LiteralType;

// These character sets are not supported, but must not be mistaken for column names.
constexpr auto kUnsupportedIntroducers = std::to_array<std::string_view>(
    {"_UCS2", "_UTF16", "_UTF32", "_BIG5", "_GBK", "_SJIS", "_UJIS"});

bool is_introducer(const Token& token) {
  return token.text.starts_with('_') &&
         (find_charset(token.text.substr(1)) ||
          std::ranges::any_of(kUnsupportedIntroducers,
                              [&token](std::string_view name) { return token.matches(name); }));
}

ast::Literal& read_literal(TokenStream& tokens, LiteralType type) {
  auto& literal = tokens.create<ast::Literal>();
  literal.type = type;
  literal.text = tokens.get_token().text;
  literal.value = tokens.read_contents();
  return literal;
}

void append_adjacent_strings(TokenStream& tokens, ast::Literal& literal) {
  if (literal.type != LiteralType::kString || !tokens.is_at_string()) {
    return;
  }
  std::string value(literal.value);
  while (tokens.is_at_string()) {
    value.append(tokens.read_contents());
  }
  literal.value = tokens.copy_text(value);
  literal.text = tokens.get_text_since(literal.text.data());
  literal.literal_index = ast::kNoLiteralIndex;
}

ast::Literal* try_parse_token_literal(TokenStream& tokens) {
  const Token token = tokens.get_token();
  ast::Literal* literal = nullptr;
  if (token.is_plain_literal()) {
    literal = &read_literal(tokens, token.get_literal_type());
    literal->literal_index =
        tokens.get_program() == nullptr ? token.literal_index : ast::kNoLiteralIndex;
  } else if (token.type == TokenType::kNationalString) {
    literal = &read_literal(tokens, LiteralType::kString);
    literal->character_set = "utf8mb3";
  } else if (token.type == TokenType::kHexNumber) {
    literal = &read_literal(tokens, LiteralType::kHexNumber);
  } else if (token.type == TokenType::kHexString) {
    literal = &read_literal(tokens, LiteralType::kHexString);
  } else if (token.type == TokenType::kBitString) {
    literal = &read_literal(tokens, LiteralType::kBit);
  } else {
    return nullptr;
  }
  append_adjacent_strings(tokens, *literal);
  return literal;
}

const Expression* parse_introduced_literal(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  const std::string_view character_set = tokens.to_lower_case(tokens.read_contents().substr(1));
  const bool is_number = tokens.get_token().is_plain_literal() && !tokens.is_at_string();
  ast::Literal* literal = is_number ? nullptr : try_parse_token_literal(tokens);
  if (literal == nullptr) {
    tokens.throw_syntax_error();
  }
  literal->type = LiteralType::kString;
  literal->character_set = character_set;
  literal->literal_index = ast::kNoLiteralIndex;
  literal->text = tokens.get_text_since(start);
  return literal;
}

const Expression* try_parse_temporal_literal(TokenStream& tokens) {
  if (!tokens.is_at_any({"DATE", "TIME", "TIMESTAMP"}) ||
      tokens.peek_token().type != TokenType::kString) {
    return nullptr;
  }
  const char* const start = tokens.get_position();
  const LiteralType type = tokens.is_at("DATE")   ? LiteralType::kDate
                           : tokens.is_at("TIME") ? LiteralType::kTime
                                                  : LiteralType::kTimestamp;
  tokens.advance();
  const std::string_view value = tokens.read_contents();
  return make_literal(tokens, start, type, value);
}

const Expression* parse_user_variable(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  auto& variable = tokens.create<ast::UserVariable>();
  variable.name = tokens.read_user_variable();
  if (tokens.get_program() != nullptr) {
    tokens.get_program()->get_program().has_user_variables = true;
  }
  if (tokens.accept(":=")) {
    variable.assigned_value = parse_expression(tokens);
  }
  return finish_expression(tokens, variable, start);
}

// After "(".
const Expression* parse_parenthesized(TokenStream& tokens, const char* start) {
  const ParenthesizedContents contents = parse_parenthesized_contents(tokens);
  tokens.expect(")");
  if (contents.query != nullptr) {
    auto& subquery = tokens.create<ast::Subquery>();
    subquery.query = contents.query;
    return finish_expression(tokens, subquery, start);
  }
  if (contents.expressions.size() > 1) {
    auto& row = tokens.create<ast::Row>();
    row.elements = contents.expressions;
    return finish_expression(tokens, row, start);
  }
  // The node is still private to the parser.
  auto* inner = const_cast<Expression*>(contents.expressions.front());
  inner->text = tokens.get_text_since(start);
  return inner;
}

// After CASE.
const Expression* parse_case(TokenStream& tokens, const char* start) {
  auto& call = tokens.create<ast::Call>();
  call.name = tokens.is_at("WHEN") ? "case" : "case_value";
  ListBuilder<const Expression*> arguments;
  if (!tokens.is_at("WHEN")) {
    arguments.push_back(parse_expression(tokens));
  }
  tokens.expect("WHEN");
  do {
    arguments.push_back(parse_expression(tokens));
    tokens.expect("THEN");
    arguments.push_back(parse_expression(tokens));
  } while (tokens.accept("WHEN"));
  if (tokens.accept("ELSE")) {
    arguments.push_back(parse_expression(tokens));
  }
  tokens.expect("END");
  call.arguments = tokens.copy_list(arguments);
  return finish_expression(tokens, call, start);
}

// Parses an optional "-", then the function INTERVAL(a, b, ...) or `INTERVAL amount UNIT + date`.
const Expression* parse_leading_interval(TokenStream& tokens, const char* start) {
  const bool is_negated = tokens.accept("-");
  const char* const keyword = tokens.get_position();
  tokens.expect("INTERVAL");
  const Expression* amount =
      tokens.is_at("(") ? parse_primary(tokens) : parse_operand(tokens, Precedence::kOr);
  if (const auto* row = amount->try_as<ast::Row>()) {
    auto& call = tokens.create<ast::Call>();
    call.name = "interval";
    call.arguments = row->elements;
    const Expression* result = finish_expression(tokens, call, keyword);
    return is_negated ? make_call(tokens, start, "negate", {result}) : result;
  }
  const Expression* unit = parse_interval_unit(tokens);
  tokens.expect("+");
  const Expression* date = parse_operand(tokens, Precedence::kBitOr);
  return make_call(tokens, start, is_negated ? "date_sub" : "date_add", {date, amount, unit});
}

const Expression* record_function_call(TokenStream& tokens, const Expression* expression) {
  if (const auto* call = expression->try_as<ast::Call>(); call && tokens.get_program()) {
    tokens.get_program()->add_function_call(*call);
  }
  return expression;
}

// Starts after the "(" that follows a qualified or quoted name.
const Expression* parse_qualified_call(TokenStream& tokens, const ast::Column& name) {
  auto& call = tokens.create<ast::Call>();
  call.name = tokens.to_lower_case(name.name);
  call.database = name.table.name;
  if (!tokens.is_at(")")) {
    call.arguments = tokens.read_list(parse_expression);
  }
  tokens.expect(")");
  return record_function_call(tokens, finish_expression(tokens, call, name.text.data()));
}

const Expression* parse_name(TokenStream& tokens) {
  const ast::Column* column = parse_column(tokens);
  if (column->table.database.empty() && tokens.accept("(")) {
    return parse_qualified_call(tokens, *column);
  }
  if (tokens.get_program() != nullptr) {
    if (const auto index = tokens.get_program()->find_variable(*column)) {
      tokens.get_program()->mark_read(*index);
      return make_program_variable(tokens, column->text.data(), *index);
    }
  }
  return column;
}

const Expression* parse_column_or_path(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  const Expression* column = parse_name(tokens);
  const bool unquotes = tokens.accept("->>");
  if (!unquotes && !tokens.accept("->")) {
    return column;
  }
  if (!tokens.is_at_string()) {
    tokens.throw_syntax_error();
  }
  const Expression* value =
      make_call(tokens, start, "json_extract", {column, try_parse_literal(tokens)});
  return unquotes ? make_call(tokens, start, "json_unquote", {value}) : value;
}

}  // namespace

const Expression* make_literal(TokenStream& tokens, const char* start, LiteralType type,
                               std::string_view value) {
  auto& literal = tokens.create<ast::Literal>();
  literal.type = type;
  literal.value = value;
  literal.text = tokens.get_text_since(start);
  return &literal;
}

const Expression* try_parse_literal(TokenStream& tokens) {
  if (const Expression* literal = try_parse_token_literal(tokens)) {
    return literal;
  }
  const char* const start = tokens.get_position();
  if (tokens.accept("NULL") || tokens.accept("\\N")) {
    return make_literal(tokens, start, LiteralType::kNull, {});
  }
  if (tokens.accept("TRUE")) {
    return make_literal(tokens, start, LiteralType::kBoolean, "1");
  }
  if (tokens.accept("FALSE")) {
    return make_literal(tokens, start, LiteralType::kBoolean, "0");
  }
  return is_introducer(tokens.get_token()) ? parse_introduced_literal(tokens)
                                           : try_parse_temporal_literal(tokens);
}

const Expression* make_program_variable(TokenStream& tokens, const char* start,
                                        std::uint32_t index) {
  auto& variable = tokens.create<ast::ProgramVariable>();
  variable.index = index;
  variable.text = tokens.get_text_since(start);
  return &variable;
}

const ast::Column* parse_column(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  auto& column = tokens.create<ast::Column>();
  column.name = tokens.read_identifier();
  for (int qualifier_count = 0; qualifier_count < 2 && tokens.accept("."); ++qualifier_count) {
    column.table = {column.table.name, column.name};
    column.name = tokens.read_identifier();
  }
  column.text = tokens.get_text_since(start);
  return &column;
}

const Expression* parse_value_or_default(TokenStream& tokens) {
  if (!tokens.is_at("DEFAULT") || tokens.is_at("DEFAULT", "(")) {
    return parse_expression(tokens);
  }
  auto& value = tokens.create<ast::Default>();
  value.text = tokens.read_contents();
  return &value;
}

const ast::SystemVariable* parse_system_variable(TokenStream& tokens, const char* start) {
  auto& variable = tokens.create<ast::SystemVariable>();
  variable.name = tokens.to_lower_case(tokens.read_name());
  if (tokens.accept(".")) {
    if (variable.name != "global" && variable.name != "session" && variable.name != "local") {
      tokens.throw_syntax_error();
    }
    variable.scope =
        variable.name == "global" ? ast::VariableScope::kGlobal : ast::VariableScope::kSession;
    variable.name = tokens.to_lower_case(tokens.read_name());
  }
  variable.text = tokens.get_text_since(start);
  return &variable;
}

// "((SELECT ...) + 1)" and "((SELECT ...) UNION ...)" differ only after the inner parentheses, so
// those are parsed as an expression and reinterpreted, which needs no backtracking.
ParenthesizedContents parse_parenthesized_contents(TokenStream& tokens) {
  if (is_at_query(tokens)) {
    return {.query = parse_query(tokens)};
  }
  const ast::ExpressionList expressions = tokens.read_list(parse_expression);
  const auto* subquery = expressions.front()->try_as<ast::Subquery>();
  if (expressions.size() == 1 && subquery != nullptr &&
      subquery->type == ast::Subquery::Type::kScalar) {
    return {.query = parse_query_continuation(tokens, subquery->query)};
  }
  return {.expressions = expressions};
}

const Expression* parse_primary(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  tokens.record_height(1);
  if (const Expression* literal = try_parse_literal(tokens)) {
    return literal;
  }
  if (tokens.accept("(")) {
    return parse_parenthesized(tokens, start);
  }
  if (tokens.accept("?")) {
    if (tokens.get_program() != nullptr) {
      return make_program_variable(tokens, start, tokens.allocate_parameter());
    }
    auto& parameter = tokens.create<ast::Parameter>();
    parameter.index = tokens.allocate_parameter();
    parameter.text = tokens.get_text_since(start);
    return &parameter;
  }
  if (tokens.get_token().type == TokenType::kUserVariable) {
    return parse_user_variable(tokens);
  }
  if (tokens.accept("@@")) {
    return parse_system_variable(tokens, start);
  }
  if (tokens.is_at("{")) {
    throw_not_supported("ODBC escapes");
  }
  if (tokens.accept("CASE")) {
    return parse_case(tokens, start);
  }
  if (tokens.is_at("INTERVAL") || tokens.is_at("-", "INTERVAL")) {
    return parse_leading_interval(tokens, start);
  }
  if (const Expression* call = try_parse_function(tokens)) {
    return record_function_call(tokens, call);
  }
  return parse_column_or_path(tokens);
}

}  // namespace tenantdb::sql::grammar
