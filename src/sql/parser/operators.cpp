// Operators, by precedence climbing.

#include <algorithm>
#include <array>

#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Expression;

struct BinaryOperator {
  std::string_view spelling;
  std::string_view name;
  Precedence precedence;
};

constexpr auto kBinaryOperators = std::to_array<BinaryOperator>({
    {"=", "=", Precedence::kComparison},
    {"AND", "and", Precedence::kAnd},
    {"OR", "or", Precedence::kOr},
    {"+", "+", Precedence::kAdditive},
    {"-", "-", Precedence::kAdditive},
    {"<", "<", Precedence::kComparison},
    {">", ">", Precedence::kComparison},
    {"<=", "<=", Precedence::kComparison},
    {">=", ">=", Precedence::kComparison},
    {"<>", "<>", Precedence::kComparison},
    {"!=", "<>", Precedence::kComparison},
    {"<=>", "<=>", Precedence::kComparison},
    {"*", "*", Precedence::kMultiplicative},
    {"/", "/", Precedence::kMultiplicative},
    {"%", "%", Precedence::kMultiplicative},
    {"MOD", "%", Precedence::kMultiplicative},
    {"DIV", "div", Precedence::kMultiplicative},
    {"&&", "and", Precedence::kAnd},
    {"||", "or", Precedence::kOr},
    {"XOR", "xor", Precedence::kXor},
    {"|", "|", Precedence::kBitOr},
    {"&", "&", Precedence::kBitAnd},
    {"<<", "<<", Precedence::kShift},
    {">>", ">>", Precedence::kShift},
    {"^", "^", Precedence::kBitXor},
});

const BinaryOperator* find_binary_operator(const TokenStream& tokens) {
  static constexpr BinaryOperator kConcatenation{"||", "concat", Precedence::kConcatenation};
  if (tokens.get_dialect().pipes_as_concat && tokens.is_at("||")) {
    return &kConcatenation;
  }
  for (const BinaryOperator& candidate : kBinaryOperators) {
    if (tokens.is_at(candidate.spelling)) {
      return &candidate;
    }
  }
  return nullptr;
}

const Expression* make_list_call(TokenStream& tokens, const char* start, std::string_view name,
                                 const ListBuilder<const Expression*>& arguments) {
  auto& call = tokens.create<ast::Call>();
  call.name = name;
  call.arguments = tokens.copy_list(arguments);
  return finish_expression(tokens, call, start);
}

const Expression* make_quantified_comparison(TokenStream& tokens, const char* start,
                                             ast::Subquery::Type type, const Expression* left,
                                             std::string_view comparison, const ast::Query* query) {
  auto& subquery = tokens.create<ast::Subquery>();
  subquery.type = type;
  subquery.operand = left;
  subquery.comparison = comparison;
  subquery.query = query;
  return finish_expression(tokens, subquery, start);
}

// A chain of ANDs or of ORs is one call, so that its length does not count as nesting.
const Expression* parse_logical_chain(TokenStream& tokens, const char* start,
                                      const Expression* left, const BinaryOperator& first) {
  ListBuilder<const Expression*> operands{left};
  for (const BinaryOperator* next = &first; next != nullptr && next->name == first.name;
       next = find_binary_operator(tokens)) {
    tokens.advance();
    operands.push_back(parse_operand(tokens, get_next_tighter(first.precedence)));
  }
  return make_list_call(tokens, start, first.name, operands);
}

const Expression* parse_binary(TokenStream& tokens, const char* start, const Expression* left,
                               const BinaryOperator& binary) {
  if (binary.precedence == Precedence::kAnd || binary.precedence == Precedence::kOr) {
    return parse_logical_chain(tokens, start, left, binary);
  }
  tokens.advance();
  if (binary.precedence == Precedence::kComparison) {
    const bool is_all = tokens.accept("ALL", "(");
    if (is_all || tokens.accept("ANY", "(") || tokens.accept("SOME", "(")) {
      const ast::Query* query = parse_query(tokens);
      tokens.expect(")");
      const auto type = is_all ? ast::Subquery::Type::kAll : ast::Subquery::Type::kAny;
      return make_quantified_comparison(tokens, start, type, left, binary.name, query);
    }
  }
  if (binary.precedence == Precedence::kAdditive && tokens.accept("INTERVAL")) {
    const Expression* amount = parse_expression(tokens);
    const Expression* unit = parse_interval_unit(tokens);
    return make_call(tokens, start, binary.name == "+" ? "date_add" : "date_sub",
                     {left, amount, unit});
  }
  const Expression* right = parse_operand(tokens, get_next_tighter(binary.precedence));
  return make_call(tokens, start, binary.name, {left, right});
}

// After IS.
const Expression* parse_truth_test(TokenStream& tokens, const char* start, const Expression* left) {
  const bool is_negated = tokens.accept("NOT");
  std::string_view name = "isnull";
  if (tokens.accept("TRUE")) {
    name = "istrue";
  } else if (tokens.accept("FALSE")) {
    name = "isfalse";
  } else {
    tokens.expect_any({"NULL", "UNKNOWN"});
  }
  const Expression* test = make_call(tokens, start, name, {left});
  return is_negated ? make_call(tokens, start, "not", {test}) : test;
}

// After IN.
const Expression* parse_in(TokenStream& tokens, const char* start, const Expression* left) {
  tokens.expect("(");
  const ParenthesizedContents contents = parse_parenthesized_contents(tokens);
  tokens.expect(")");
  if (contents.query != nullptr) {
    return make_quantified_comparison(tokens, start, ast::Subquery::Type::kAny, left, "=",
                                      contents.query);
  }
  ListBuilder<const Expression*> arguments{left};
  arguments.insert(arguments.end(), contents.expressions.begin(), contents.expressions.end());
  return make_list_call(tokens, start, "in", arguments);
}

const Expression* parse_positive_predicate(TokenStream& tokens, const char* start,
                                           const Expression* left) {
  if (tokens.accept("IN")) {
    return parse_in(tokens, start, left);
  }
  if (tokens.accept("BETWEEN")) {
    const Expression* low = parse_operand(tokens, Precedence::kBetween);
    tokens.expect("AND");
    const Expression* high = parse_operand(tokens, Precedence::kBetween);
    return make_call(tokens, start, "between", {left, low, high});
  }
  const bool is_like = tokens.is_at("LIKE");
  tokens.advance();
  const Expression* pattern = parse_operand(tokens, Precedence::kBitOr);
  if (is_like && tokens.accept("ESCAPE")) {
    const Expression* escape = parse_operand(tokens, Precedence::kBitOr);
    return make_call(tokens, start, "like", {left, pattern, escape});
  }
  return make_call(tokens, start, is_like ? "like" : "regexp", {left, pattern});
}

// Returns null if no operator spelled with keywords and at least as tight as `minimum` is next.
const Expression* try_parse_keyword_operator(TokenStream& tokens, const char* start,
                                             const Expression* left, Precedence minimum) {
  if (tokens.accept("COLLATE")) {
    auto& collate = tokens.create<ast::Collate>();
    collate.operand = left;
    collate.collation = tokens.read_name();
    return finish_expression(tokens, collate, start);
  }
  if (minimum <= Precedence::kComparison && tokens.accept("IS")) {
    return parse_truth_test(tokens, start, left);
  }
  if (minimum > Precedence::kPredicate) {
    return nullptr;
  }
  if (tokens.accept("SOUNDS", "LIKE")) {
    const Expression* right = parse_operand(tokens, Precedence::kBitOr);
    return make_call(tokens, start, "=",
                     {make_call(tokens, start, "soundex", {left}),
                      make_call(tokens, start, "soundex", {right})});
  }
  const bool is_negated = tokens.is_at("NOT");
  const Token keyword = is_negated ? tokens.peek_token() : tokens.get_token();
  if (!keyword.matches("IN") && !keyword.matches("LIKE") && !keyword.matches("REGEXP") &&
      !keyword.matches("RLIKE") &&
      !(minimum <= Precedence::kBetween && keyword.matches("BETWEEN"))) {
    return nullptr;
  }
  tokens.accept("NOT");
  const Expression* predicate = parse_positive_predicate(tokens, start, left);
  return is_negated ? make_call(tokens, start, "not", {predicate}) : predicate;
}

const Expression* parse_prefixed(TokenStream& tokens, Precedence minimum) {
  const char* const start = tokens.get_position();
  const auto parse_unary = [&tokens, start](std::string_view name, Precedence precedence) {
    return make_call(tokens, start, name, {parse_operand(tokens, precedence)});
  };
  while (tokens.accept("+")) {
  }
  if (tokens.is_at("-", "INTERVAL")) {
    return parse_primary(tokens);
  }
  if (tokens.accept("-")) {
    return parse_unary("negate", Precedence::kUnary);
  }
  if (tokens.accept("~")) {
    return parse_unary("~", Precedence::kUnary);
  }
  if (tokens.accept("!") || (tokens.get_dialect().high_not_precedence && tokens.accept("NOT"))) {
    return parse_unary("not", Precedence::kUnary);
  }
  if (minimum <= Precedence::kNot && tokens.accept("NOT")) {
    return parse_unary("not", Precedence::kNot);
  }
  if (tokens.accept("BINARY")) {
    auto& cast = tokens.create<ast::Cast>();
    cast.operand = parse_operand(tokens, Precedence::kUnary);
    cast.type.name = ast::TypeName::kVarBinary;
    return finish_expression(tokens, cast, start);
  }
  return parse_primary(tokens);
}

}  // namespace

std::optional<Precedence> find_operator_precedence(std::string_view name) {
  const auto match = std::ranges::find(kBinaryOperators, name, &BinaryOperator::name);
  return match != kBinaryOperators.end() ? std::optional(match->precedence) : std::nullopt;
}

const Expression* finish_expression(TokenStream& tokens, Expression& node, const char* start) {
  node.text = tokens.get_text_since(start);
  tokens.record_height(tokens.get_height() + 1);
  return &node;
}

const Expression* make_call(TokenStream& tokens, const char* start, std::string_view name,
                            std::initializer_list<const Expression*> arguments) {
  auto& call = tokens.create<ast::Call>();
  call.name = name;
  call.arguments = tokens.copy_list(arguments.begin(), arguments.size());
  return finish_expression(tokens, call, start);
}

const Expression* parse_operand(TokenStream& tokens, Precedence minimum) {
  const TokenStream::Level level(tokens);
  const char* const start = tokens.get_position();
  const Expression* left = parse_prefixed(tokens, minimum);
  while (!tokens.is_at(",") && !tokens.is_at(")")) {
    if (const BinaryOperator* binary = find_binary_operator(tokens)) {
      if (binary->precedence < minimum) {
        break;
      }
      left = parse_binary(tokens, start, left, *binary);
    } else if (const Expression* result =
                   try_parse_keyword_operator(tokens, start, left, minimum)) {
      left = result;
    } else {
      break;
    }
  }
  return left;
}

const Expression* parse_expression(TokenStream& tokens) {
  return parse_operand(tokens, Precedence::kOr);
}

}  // namespace tenantdb::sql::grammar
