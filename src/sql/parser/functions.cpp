// Function calls, including those with a syntax of their own.

#include <algorithm>
#include <array>

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Expression;

constexpr auto kIntervalUnits = std::to_array<std::string_view>({"MICROSECOND",
                                                                 "SECOND",
                                                                 "MINUTE",
                                                                 "HOUR",
                                                                 "DAY",
                                                                 "WEEK",
                                                                 "MONTH",
                                                                 "QUARTER",
                                                                 "YEAR",
                                                                 "SECOND_MICROSECOND",
                                                                 "MINUTE_MICROSECOND",
                                                                 "MINUTE_SECOND",
                                                                 "HOUR_MICROSECOND",
                                                                 "HOUR_SECOND",
                                                                 "HOUR_MINUTE",
                                                                 "DAY_MICROSECOND",
                                                                 "DAY_SECOND",
                                                                 "DAY_MINUTE",
                                                                 "DAY_HOUR",
                                                                 "YEAR_MONTH"});

template <std::size_t kCount>
const std::string_view* find_keyword(const Token& token,
                                     const std::array<std::string_view, kCount>& keywords) {
  const auto match = std::ranges::find_if(
      keywords, [&token](std::string_view keyword) { return token.matches(keyword); });
  return match != keywords.end() ? &*match : nullptr;
}

template <std::size_t kCount>
const Expression* parse_keyword(TokenStream& tokens,
                                const std::array<std::string_view, kCount>& keywords) {
  const char* const start = tokens.get_position();
  const std::string_view* keyword = find_keyword(tokens.get_token(), keywords);
  if (keyword == nullptr) {
    tokens.throw_syntax_error();
  }
  tokens.advance();
  return make_literal(tokens, start, ast::LiteralType::kKeyword, *keyword);
}

// Each of the following productions starts after the opening parenthesis and consumes the closing
// one. `name` is in lower case.
using Production = const Expression* (*)(TokenStream& tokens, const char* start,
                                         std::string_view name);

const Expression* finish_call(TokenStream& tokens, const char* start, std::string_view name,
                              std::initializer_list<const Expression*> arguments) {
  tokens.expect(")");
  return make_call(tokens, start, name, arguments);
}

const Expression* finish_conversion(TokenStream& tokens, const char* start,
                                    const Expression* operand, const ast::DataType& type) {
  tokens.reject_any({"ARRAY"}, "multi-valued indexes: CAST to an ");
  tokens.expect(")");
  auto& cast = tokens.create<ast::Cast>();
  cast.operand = operand;
  cast.type = type;
  return finish_expression(tokens, cast, start);
}

// After USING.
const Expression* parse_transcoding(TokenStream& tokens, const char* start,
                                    const Expression* operand) {
  return finish_conversion(tokens, start, operand,
                           {.name = ast::TypeName::kVarChar, .character_set = tokens.read_name()});
}

const Expression* parse_cast(TokenStream& tokens, const char* start, std::string_view name) {
  const Expression* operand = parse_expression(tokens);
  if (name == "convert" && tokens.accept("USING")) {
    return parse_transcoding(tokens, start, operand);
  }
  tokens.expect(name == "cast" ? "AS" : ",");
  return finish_conversion(tokens, start, operand, parse_cast_type(tokens));
}

const Expression* parse_char(TokenStream& tokens, const char* start, std::string_view name) {
  auto& call = tokens.create<ast::Call>();
  call.name = name;
  call.arguments = tokens.read_list(parse_expression);
  if (tokens.accept("USING")) {
    call.name = "char using";
    return parse_transcoding(tokens, start, finish_expression(tokens, call, start));
  }
  tokens.expect(")");
  return finish_expression(tokens, call, start);
}

const Expression* parse_date_arithmetic(TokenStream& tokens, const char* start,
                                        std::string_view name) {
  const Expression* date = parse_expression(tokens);
  tokens.expect(",");
  const bool has_unit = tokens.accept("INTERVAL");
  if (!has_unit && name.starts_with("date_")) {
    tokens.throw_syntax_error();
  }
  const Expression* amount = parse_expression(tokens);
  const Expression* unit =
      has_unit ? parse_interval_unit(tokens)
               : make_literal(tokens, tokens.get_position(), ast::LiteralType::kKeyword, "DAY");
  const bool is_addition = name == "date_add" || name == "adddate";
  return finish_call(tokens, start, is_addition ? "date_add" : "date_sub", {date, amount, unit});
}

const Expression* parse_extract(TokenStream& tokens, const char* start, std::string_view name) {
  const Expression* unit = parse_interval_unit(tokens);
  tokens.expect("FROM");
  return finish_call(tokens, start, name, {unit, parse_expression(tokens)});
}

const Expression* parse_timestamp_arithmetic(TokenStream& tokens, const char* start,
                                             std::string_view name) {
  const Expression* unit = parse_interval_unit(tokens);
  tokens.expect(",");
  const Expression* first = parse_expression(tokens);
  tokens.expect(",");
  return finish_call(tokens, start, name, {unit, first, parse_expression(tokens)});
}

const Expression* parse_get_format(TokenStream& tokens, const char* start, std::string_view name) {
  const Expression* type = parse_keyword(
      tokens, std::to_array<std::string_view>({"DATE", "TIME", "DATETIME", "TIMESTAMP"}));
  tokens.expect(",");
  return finish_call(tokens, start, name, {type, parse_expression(tokens)});
}

const Expression* parse_position(TokenStream& tokens, const char* start, std::string_view) {
  const Expression* needle = parse_operand(tokens, Precedence::kBitOr);
  tokens.expect("IN");
  return finish_call(tokens, start, "locate", {needle, parse_expression(tokens)});
}

const Expression* parse_substring(TokenStream& tokens, const char* start, std::string_view) {
  const Expression* text = parse_expression(tokens);
  const bool has_keywords = tokens.accept("FROM");
  if (!has_keywords) {
    tokens.expect(",");
  }
  const Expression* position = parse_expression(tokens);
  if (tokens.accept(has_keywords ? "FOR" : ",")) {
    return finish_call(tokens, start, "substr", {text, position, parse_expression(tokens)});
  }
  return finish_call(tokens, start, "substr", {text, position});
}

const Expression* parse_trim(TokenStream& tokens, const char* start, std::string_view name) {
  if (tokens.is_at("LEADING")) {
    name = "ltrim";
  } else if (tokens.is_at("TRAILING")) {
    name = "rtrim";
  }
  const bool has_side = tokens.accept_any({"BOTH", "LEADING", "TRAILING"});
  if (has_side && tokens.accept("FROM")) {
    return finish_call(tokens, start, name, {parse_expression(tokens)});
  }
  const Expression* first = parse_expression(tokens);
  if (!has_side && !tokens.is_at("FROM")) {
    return finish_call(tokens, start, name, {first});
  }
  tokens.expect("FROM");
  return finish_call(tokens, start, name, {parse_expression(tokens), first});
}

// MySQL prints every JSON_VALUE in a view with a RETURNING clause, which is a cast.
const Expression* parse_json_value(TokenStream& tokens, const char* start, std::string_view name) {
  auto& call = tokens.create<ast::Call>();
  call.name = name;
  call.arguments = tokens.read_list(parse_expression);
  if (tokens.accept("RETURNING")) {
    const Expression* operand = finish_expression(tokens, call, start);
    return finish_conversion(tokens, start, operand, parse_cast_type(tokens));
  }
  tokens.expect(")");
  return finish_expression(tokens, call, start);
}

const Expression* parse_inserted_value(TokenStream& tokens, const char* start, std::string_view) {
  return finish_call(tokens, start, "values", {parse_column(tokens)});
}

const Expression* parse_column_default(TokenStream& tokens, const char* start, std::string_view) {
  auto& value = tokens.create<ast::Default>();
  value.column = parse_column(tokens);
  tokens.expect(")");
  return finish_expression(tokens, value, start);
}

const Expression* parse_exists(TokenStream& tokens, const char* start, std::string_view) {
  auto& subquery = tokens.create<ast::Subquery>();
  subquery.type = ast::Subquery::Type::kExists;
  subquery.query = parse_query(tokens);
  tokens.expect(")");
  return finish_expression(tokens, subquery, start);
}

const Expression* parse_row(TokenStream& tokens, const char* start, std::string_view) {
  auto& row = tokens.create<ast::Row>();
  row.elements = tokens.read_list(parse_expression);
  if (row.elements.size() < 2) {
    tokens.throw_syntax_error();
  }
  tokens.expect(")");
  return finish_expression(tokens, row, start);
}

// After the column list.
const Expression* parse_against(TokenStream& tokens, const char* start,
                                ast::List<const ast::Column*> columns) {
  auto& match = tokens.create<ast::Match>();
  match.columns = columns;
  tokens.expect("AGAINST", "(");
  match.pattern = parse_operand(tokens, Precedence::kBitOr);
  match.is_boolean_mode = tokens.accept("IN", "BOOLEAN", "MODE");
  tokens.accept("IN", "NATURAL", "LANGUAGE", "MODE");
  if (tokens.is_at("WITH", "QUERY", "EXPANSION")) {
    throw_not_supported("WITH QUERY EXPANSION");
  }
  tokens.expect(")");
  return finish_expression(tokens, match, start);
}

bool accepts_quantifier(std::string_view name) {
  return name == "count" || name == "sum" || name == "avg" || name == "min" || name == "max" ||
         name == "group_concat" || name == "json_arrayagg";
}

void parse_concatenation_clauses(TokenStream& tokens, ast::Call& call) {
  call.order_by = parse_order_by(tokens);
  if (call.name == "group_concat" && tokens.accept("SEPARATOR")) {
    const TokenType type = tokens.get_token().type;
    call.has_binary_separator = type == TokenType::kHexNumber || type == TokenType::kHexString;
    call.separator = call.has_binary_separator ? tokens.read_contents() : tokens.read_string();
  }
  call.limit = parse_limit(tokens);
}

// The name under which MariaDB prints a function, which schema comparison tools match.
std::string_view get_canonical_name(std::string_view name) {
  using Synonym = std::pair<std::string_view, std::string_view>;
  static constexpr auto kSynonyms = std::to_array<Synonym>({
      {"ceil", "ceiling"},
      {"character_length", "char_length"},
      {"current_date", "curdate"},
      {"current_time", "curtime"},
      {"day", "dayofmonth"},
      {"json_merge", "json_merge_preserve"},
      {"length", "octet_length"},
      {"localtime", "current_timestamp"},
      {"localtimestamp", "current_timestamp"},
      {"lower", "lcase"},
      {"now", "current_timestamp"},
      {"nvl", "ifnull"},
      {"power", "pow"},
      {"schema", "database"},
      {"session_user", "user"},
      {"sha1", "sha"},
      {"system_user", "user"},
      {"upper", "ucase"},
  });
  const auto synonym = std::ranges::find(kSynonyms, name, &Synonym::first);
  return synonym != kSynonyms.end() ? synonym->second : name;
}

const Expression* parse_plain_call(TokenStream& tokens, const char* start, std::string_view name) {
  auto& call = tokens.create<ast::Call>();
  call.name = get_canonical_name(name);
  const bool is_aggregate = accepts_quantifier(name);
  if (is_aggregate && !tokens.accept("ALL")) {
    call.is_distinct = tokens.accept_any({"DISTINCT", "DISTINCTROW"});
  }
  const bool counts_rows = name == "count" && !call.is_distinct && tokens.accept("*");
  if (!counts_rows && (is_aggregate || !tokens.is_at(")"))) {
    call.arguments = tokens.read_list(parse_expression);
  }
  if (name == "group_concat" || name == "json_arrayagg") {
    parse_concatenation_clauses(tokens, call);
  }
  tokens.expect(")");
  if (tokens.accept("OVER")) {
    call.window = parse_window(tokens);
  }
  return finish_expression(tokens, call, start);
}

struct SpecialFunction {
  std::string_view name;
  Production production;
};

// Includes every reserved word that names a function.
constexpr auto kSpecialFunctions = std::to_array<SpecialFunction>({
    {"ADDDATE", parse_date_arithmetic},
    {"CAST", parse_cast},
    {"CHAR", parse_char},
    {"CONVERT", parse_cast},
    {"DATE_ADD", parse_date_arithmetic},
    {"DATE_SUB", parse_date_arithmetic},
    {"DEFAULT", parse_column_default},
    {"EXISTS", parse_exists},
    {"EXTRACT", parse_extract},
    {"GET_FORMAT", parse_get_format},
    {"IF", parse_plain_call},
    {"INSERT", parse_plain_call},
    {"JSON_VALUE", parse_json_value},
    {"LEFT", parse_plain_call},
    {"MID", parse_substring},
    {"MOD", parse_plain_call},
    {"POSITION", parse_position},
    {"REPEAT", parse_plain_call},
    {"REPLACE", parse_plain_call},
    {"RIGHT", parse_plain_call},
    {"ROW", parse_row},
    {"ROW_NUMBER", parse_plain_call},
    {"SUBDATE", parse_date_arithmetic},
    {"SUBSTR", parse_substring},
    {"SUBSTRING", parse_substring},
    {"TIMESTAMPADD", parse_timestamp_arithmetic},
    {"TIMESTAMPDIFF", parse_timestamp_arithmetic},
    {"TRIM", parse_trim},
    {"VALUE", parse_inserted_value},
    {"VALUES", parse_inserted_value},
});

Production find_production(const Token& token) {
  for (const SpecialFunction& function : kSpecialFunctions) {
    if (token.matches(function.name)) {
      return function.production;
    }
  }
  // These names of ast::Call stand for operators, and customers' text must not reach them.
  if (token.matches("NEGATE") || token.matches("CASE_VALUE")) {
    return nullptr;
  }
  return is_reserved_word(token.text) ? nullptr : parse_plain_call;
}

ast::FrameBound parse_frame_bound(TokenStream& tokens) {
  ast::FrameBound bound;
  if (tokens.accept("CURRENT", "ROW")) {
    return bound;
  }
  if (!tokens.accept("UNBOUNDED")) {
    bound.distance = parse_operand(tokens, Precedence::kPrimary);
  }
  bound.type = tokens.is_at("PRECEDING") ? ast::FrameBound::Type::kPreceding
                                         : ast::FrameBound::Type::kFollowing;
  tokens.expect_any({"PRECEDING", "FOLLOWING"});
  return bound;
}

}  // namespace

const Expression* parse_interval_unit(TokenStream& tokens) {
  constexpr std::string_view kOdbcPrefix = "SQL_TSI_";
  Token unprefixed = tokens.get_token();
  if (Token{TokenType::kWord, false, 0, unprefixed.text.substr(0, kOdbcPrefix.size())}.matches(
          kOdbcPrefix)) {
    const char* const start = tokens.get_position();
    unprefixed.text.remove_prefix(kOdbcPrefix.size());
    if (const std::string_view* unit = find_keyword(unprefixed, kIntervalUnits)) {
      tokens.advance();
      return make_literal(tokens, start, ast::LiteralType::kKeyword, *unit);
    }
  }
  return parse_keyword(tokens, kIntervalUnits);
}

const ast::Window* parse_window(TokenStream& tokens) {
  auto& window = tokens.create<ast::Window>();
  if (!tokens.accept("(")) {
    window.base_name = tokens.read_identifier();
    return &window;
  }
  if (tokens.is_at_identifier()) {
    window.base_name = tokens.read_identifier();
  }
  if (tokens.accept("PARTITION", "BY")) {
    window.partition_by = tokens.read_list(parse_expression);
  }
  window.order_by = parse_order_by(tokens);
  if (tokens.is_at_any({"ROWS", "RANGE"})) {
    using Unit = ast::Window::FrameUnit;
    window.frame_unit = tokens.is_at("ROWS") ? Unit::kRows : Unit::kRange;
    tokens.advance();
    const bool has_end = tokens.accept("BETWEEN");
    window.frame_start = parse_frame_bound(tokens);
    if (has_end) {
      tokens.expect("AND");
      window.frame_end = parse_frame_bound(tokens);
    }
    tokens.reject_any({"EXCLUDE"}, "window frames with ");
  }
  tokens.expect(")");
  return &window;
}

const Expression* try_parse_function(TokenStream& tokens) {
  const char* const start = tokens.get_position();
  if (tokens.get_token().type != TokenType::kWord) {
    return nullptr;
  }
  if (tokens.accept("MATCH")) {
    const bool has_parentheses = tokens.accept("(");
    const auto columns = tokens.read_list(parse_column);
    if (has_parentheses) {
      tokens.expect(")");
    }
    return parse_against(tokens, start, columns);
  }
  if (tokens.is_at_any({"CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_USER",
                        "CURRENT_ROLE", "LOCALTIME", "LOCALTIMESTAMP", "UTC_DATE", "UTC_TIME",
                        "UTC_TIMESTAMP"})) {
    const std::string_view name = tokens.to_lower_case(tokens.read_contents());
    return tokens.accept("(") ? parse_plain_call(tokens, start, name)
                              : make_call(tokens, start, get_canonical_name(name), {});
  }
  const Production production =
      tokens.peek_token().matches("(") ? find_production(tokens.get_token()) : nullptr;
  if (production == nullptr) {
    return nullptr;
  }
  const std::string_view name = tokens.to_lower_case(tokens.read_contents());
  tokens.advance();
  return production(tokens, start, name);
}

}  // namespace tenantdb::sql::grammar
