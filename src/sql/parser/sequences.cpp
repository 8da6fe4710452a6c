// CREATE and ALTER SEQUENCE, and the functions of sequences.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

// `filler` is a keyword that may precede the number instead of "=".
std::int64_t parse_option_value(TokenStream& tokens, std::string_view filler = "=") {
  tokens.accept_any({"=", filler});
  const bool is_negative = tokens.accept("-");
  if (!is_negative) tokens.accept("+");
  const auto magnitude =
      static_cast<std::int64_t>(std::min<std::uint64_t>(tokens.read_unsigned(), INT64_MAX));
  return is_negative ? -magnitude : magnitude;
}

bool try_parse_sequence_option(TokenStream& tokens, ast::DefineSequence& sequence) {
  if (tokens.accept("START")) {
    sequence.start = parse_option_value(tokens, "WITH");
  } else if (tokens.accept("INCREMENT")) {
    sequence.increment = parse_option_value(tokens, "BY");
  } else if (tokens.accept("MINVALUE")) {
    sequence.minimum = parse_option_value(tokens);
  } else if (tokens.accept("MAXVALUE")) {
    sequence.maximum = parse_option_value(tokens);
  } else if (tokens.accept("NOMINVALUE") || tokens.accept("NO", "MINVALUE")) {
    sequence.minimum.emplace();
  } else if (tokens.accept("NOMAXVALUE") || tokens.accept("NO", "MAXVALUE")) {
    sequence.maximum.emplace();
  } else if (tokens.accept("CACHE")) {
    sequence.cache_size = parse_option_value(tokens);
  } else if (tokens.accept("NOCACHE")) {
    sequence.cache_size = 0;
  } else if (tokens.is_at_any({"CYCLE", "NOCYCLE"})) {
    sequence.cycles = tokens.is_at("CYCLE");
    tokens.advance();
  } else if (sequence.is_alter && tokens.accept("RESTART")) {
    sequence.restart.emplace();
    if (tokens.is_at_any({"WITH", "=", "-"}) || tokens.get_token().type == TokenType::kInteger)
      *sequence.restart = parse_option_value(tokens, "WITH");
  } else {
    return !sequence.is_alter && try_parse_table_option(tokens, sequence.options);
  }
  return true;
}

}  // namespace

ast::DefineSequence& parse_sequence_definition(TokenStream& tokens, bool is_alter) {
  auto& sequence = tokens.create<ast::DefineSequence>();
  sequence.is_alter = is_alter;
  sequence.is_conditional = is_alter ? accept_if_exists(tokens) : accept_if_not_exists(tokens);
  sequence.name = tokens.read_table_name();
  while (try_parse_sequence_option(tokens, sequence)) {
  }
  return sequence;
}

const ast::Expression* try_parse_sequence_call(TokenStream& tokens) {
  if (!tokens.is_at_any({"NEXT", "PREVIOUS", "NEXTVAL", "LASTVAL", "SETVAL"})) return nullptr;
  const char* const start = tokens.get_position();
  const std::string_view name = tokens.is_at("SETVAL")                  ? "setval"
                                : tokens.is_at_any({"NEXT", "NEXTVAL"}) ? "nextval"
                                                                        : "lastval";
  const bool has_parentheses = tokens.accept("NEXTVAL", "(") || tokens.accept("LASTVAL", "(") ||
                               tokens.accept("SETVAL", "(");
  if (!has_parentheses && !tokens.accept("NEXT", "VALUE", "FOR") &&
      !tokens.accept("PREVIOUS", "VALUE", "FOR"))
    return nullptr;
  auto& call = tokens.create<ast::Call>();
  call.name = name;
  call.sequence = &(tokens.create<ast::TableName>() = tokens.read_table_name());
  if (name == "setval") {
    tokens.expect(",");
    call.arguments = tokens.read_list(parse_expression);
    if (call.arguments.size() > 3) tokens.throw_syntax_error();
  }
  if (has_parentheses) tokens.expect(")");
  return finish_expression(tokens, call, start);
}

}  // namespace tenantdb::sql::grammar
