// CREATE, ALTER and DROP of stored programs, and the entry points for their bodies.

#include <algorithm>
#include <string>

#include "sql/parser/grammar.h"
#include "sql/parser/parser.h"
#include "sql/parser/program_builder.h"

namespace tenantdb::sql {
namespace grammar {
namespace {

using Role = ast::VariableDeclaration::Role;

template <typename Enumeration, std::size_t kCount>
Enumeration read_keyword(TokenStream& tokens,
                         const std::array<std::string_view, kCount>& keywords) {
  for (std::size_t index = 0; index < kCount; ++index) {
    if (tokens.accept(keywords[index])) {
      return static_cast<Enumeration>(index);
    }
  }
  tokens.throw_syntax_error();
}

// Whether the text between two tokens opens or closes an executable comment.
bool has_comment_marker(std::string_view gap) {
  return gap.find("/*!") != gap.npos || gap.find("/*M!") != gap.npos ||
         gap.find("*/") < gap.find("/*");
}

// Returns the text from the next token of `start` to the last one that `end` has consumed. It omits
// the markers of executable comments, because their counterparts may lie outside that text.
std::string_view copy_source_text(TokenStream start, TokenStream& end) {
  std::string text;
  const char* copied_end = start.get_position();
  for (; start.get_position() != end.get_position(); start.advance()) {
    const std::string_view gap(copied_end, start.get_position());
    const std::string_view token = start.get_token().text;
    text.append(has_comment_marker(gap) ? " " : gap).append(token);
    copied_end = token.data() + token.size();
  }
  return end.copy_text(text);
}

// Parses the list between the parentheses.
void parse_parameters(TokenStream& tokens) {
  ProgramBuilder& program = *tokens.get_program();
  if (tokens.is_at(")") || tokens.is_at_end()) {
    return;
  }
  do {
    const Role role = tokens.accept("OUT")     ? Role::kOut
                      : tokens.accept("INOUT") ? Role::kInOut
                                               : Role::kIn;
    if (role == Role::kIn) {
      tokens.accept("IN");
    } else if (program.get_kind() == ProgramKind::kFunction) {
      throw_not_supported("OUT parameters of a function");
    }
    const std::string_view name = tokens.read_identifier();
    ast::VariableDeclaration declaration = parse_variable_type(tokens);
    declaration.role = role;
    declaration.name = name;
    program.declare_variable(declaration);
    ++program.get_program().parameter_count;
  } while (tokens.accept(","));
}

bool try_parse_characteristic(TokenStream& tokens, ast::DefineProgram& routine) {
  if (tokens.accept("COMMENT")) {
    routine.comment = tokens.read_string();
  } else if (tokens.accept("SQL", "SECURITY")) {
    routine.has_invoker_rights = tokens.is_at("INVOKER");
    tokens.expect_any({"DEFINER", "INVOKER"});
  } else if (!routine.is_alter &&
             (tokens.is_at("DETERMINISTIC") || tokens.is_at("NOT", "DETERMINISTIC"))) {
    routine.is_deterministic = !tokens.accept("NOT");
    tokens.advance();
  } else if (tokens.accept("CONTAINS", "SQL")) {
    routine.data_access = DataAccess::kContainsSql;
  } else if (tokens.accept("NO", "SQL")) {
    routine.data_access = DataAccess::kNoSql;
  } else if (tokens.accept("READS", "SQL", "DATA")) {
    routine.data_access = DataAccess::kReadsData;
  } else if (tokens.accept("MODIFIES", "SQL", "DATA")) {
    routine.data_access = DataAccess::kModifiesData;
  } else {
    return tokens.accept("LANGUAGE", "SQL");
  }
  return true;
}

void parse_body(TokenStream& tokens, ast::DefineProgram& definition) {
  const TokenStream start = tokens;
  parse_program_statement(tokens);
  definition.body = copy_source_text(start, tokens);
}

void parse_routine(TokenStream& tokens, ast::DefineProgram& routine) {
  ProgramBuilder program(tokens, routine.program_kind);
  if (!routine.is_alter) {
    if (tokens.is_at("RETURNS")) {
      throw_not_supported("loadable functions");
    }
    tokens.expect("(");
    const TokenStream start = tokens;
    parse_parameters(tokens);
    routine.parameters = copy_source_text(start, tokens);
    tokens.expect(")");
    if (routine.program_kind == ProgramKind::kFunction) {
      tokens.expect("RETURNS");
      if (tokens.is_at("TYPE")) {
        tokens.throw_syntax_error();
      }
      routine.return_type = parse_variable_type(tokens).type;
    }
  }
  while (try_parse_characteristic(tokens, routine)) {
  }
  if (!routine.is_alter) {
    parse_body(tokens, routine);
  }
}

void parse_trigger(TokenStream& tokens, ast::DefineProgram& trigger) {
  trigger.timing = read_keyword<TriggerTiming>(tokens, kTriggerTimingKeywords);
  trigger.event = read_keyword<TriggerEvent>(tokens, kTriggerEventKeywords);
  tokens.expect("ON");
  trigger.table = tokens.read_table_name();
  tokens.expect("FOR", "EACH", "ROW");
  trigger.precedes = tokens.is_at("PRECEDES");
  if (tokens.accept_any({"FOLLOWS", "PRECEDES"})) {
    trigger.adjacent_trigger = tokens.read_name();
  }
  ProgramBuilder program(tokens, ProgramKind::kTrigger);
  parse_body(tokens, trigger);
}

ast::EventSchedule parse_schedule(TokenStream& tokens) {
  if (tokens.accept("AT")) {
    return {parse_expression(tokens)};
  }
  tokens.expect("EVERY");
  ast::EventSchedule schedule{.interval = parse_expression(tokens)};
  schedule.interval_unit = parse_interval_unit(tokens)->as<ast::Literal>().value;
  schedule.start = tokens.accept("STARTS") ? parse_expression(tokens) : nullptr;
  schedule.end = tokens.accept("ENDS") ? parse_expression(tokens) : nullptr;
  return schedule;
}

void parse_event(TokenStream& tokens, ast::DefineProgram& event) {
  if (!event.is_alter || tokens.is_at("ON", "SCHEDULE") || tokens.is_at_end()) {
    tokens.expect("ON", "SCHEDULE");
    event.schedule = parse_schedule(tokens);
  }
  if (tokens.accept("ON", "COMPLETION")) {
    event.is_preserved = !tokens.accept("NOT");
    tokens.expect("PRESERVE");
  }
  if (event.is_alter && tokens.accept("RENAME", "TO")) {
    event.new_name = tokens.read_table_name();
  }
  if (tokens.accept("ENABLE")) {
    event.status = EventStatus::kEnabled;
  } else if (tokens.accept("DISABLE")) {
    event.status = tokens.accept("ON", "SLAVE") || tokens.accept("ON", "REPLICA")
                       ? EventStatus::kDisabledOnReplica
                       : EventStatus::kDisabled;
  }
  if (tokens.accept("COMMENT")) {
    event.comment = tokens.read_string();
  }
  if (event.is_alter && !tokens.is_at("DO")) {
    return;
  }
  tokens.expect("DO");
  if (tokens.get_program() != nullptr) {
    throw_error(ErrorNumber::kNestedEventBody,
                "Recursion of EVENT DDL statements is forbidden when body is present");
  }
  ProgramBuilder program(tokens, ProgramKind::kEvent);
  parse_body(tokens, event);
}

void reject_routine_change_in_program(const TokenStream& tokens, ProgramKind kind) {
  if (tokens.get_program() != nullptr && kind <= ProgramKind::kFunction) {
    throw_error(ErrorNumber::kNestedRoutineChange,
                "Can't drop or alter a {} from within another stored routine",
                get_keyword(kProgramKeywords, kind));
  }
}

}  // namespace

std::optional<ProgramKind> accept_program_keyword(TokenStream& tokens) {
  return tokens.is_at_any({"PROCEDURE", "FUNCTION", "TRIGGER", "EVENT"})
             ? std::optional(read_keyword<ProgramKind>(tokens, kProgramKeywords))
             : std::nullopt;
}

ast::DefineProgram* try_parse_program_definition(TokenStream& tokens, bool is_alter) {
  const auto parse_definer = [](TokenStream& stream) {
    return stream.accept("DEFINER", "=") ? parse_user_name(stream) : ast::UserName();
  };
  TokenStream lookahead = tokens;
  parse_definer(lookahead);
  const std::optional<ProgramKind> kind = accept_program_keyword(lookahead);
  if (!kind || (is_alter && kind == ProgramKind::kTrigger)) {
    return nullptr;
  }
  if (is_alter) {
    reject_routine_change_in_program(tokens, *kind);
  } else if (tokens.get_program() != nullptr && kind != ProgramKind::kEvent) {
    throw_error(ErrorNumber::kNestedRoutineCreation,
                "Can't create a {} from within another stored routine",
                get_keyword(kProgramKeywords, *kind));
  }
  auto& definition = tokens.create<ast::DefineProgram>();
  definition.program_kind = *kind;
  definition.is_alter = is_alter;
  definition.definer = parse_definer(tokens);
  tokens.advance();
  definition.if_not_exists = !is_alter && accept_if_not_exists(tokens);
  definition.name = tokens.read_table_name();
  if (kind == ProgramKind::kTrigger) {
    parse_trigger(tokens, definition);
  } else if (kind == ProgramKind::kEvent) {
    parse_event(tokens, definition);
  } else {
    parse_routine(tokens, definition);
  }
  return &definition;
}

ast::Statement* try_parse_drop_program(TokenStream& tokens) {
  const std::optional<ProgramKind> kind = accept_program_keyword(tokens);
  if (kind) {
    reject_routine_change_in_program(tokens, *kind);
  } else if (!tokens.accept("SEQUENCE")) {
    return nullptr;
  }
  auto& drop = tokens.create<ast::DropProgram>();
  drop.program_kind = kind;
  drop.if_exists = accept_if_exists(tokens);
  drop.name = tokens.read_table_name();
  return &drop;
}

ast::Statement* try_parse_anonymous_program(TokenStream& tokens) {
  if (tokens.get_program() != nullptr ||
      (!tokens.is_at_any(
           {"CALL", "IF", "CASE", "LOOP", "WHILE", "REPEAT", "FOR", "SIGNAL", "RESIGNAL", "GET"}) &&
       !tokens.is_at("BEGIN", "NOT", "ATOMIC"))) {
    return nullptr;
  }
  ProgramBuilder program(tokens, ProgramKind::kAnonymous);
  parse_program_statement(tokens);
  return &tokens.create<ast::AnonymousProgram>();
}

}  // namespace grammar

const ast::Program& parse_program(const ProgramText& text, Dialect dialect, Arena& arena) {
  grammar::TokenStream tokens(text.body, dialect, arena);
  grammar::ProgramBuilder program(tokens, text.kind);
  for (std::size_t index = 0; index < text.marker_count; ++index) {
    program.declare_variable({ast::VariableDeclaration::Role::kMarker});
  }
  grammar::TokenStream parameters(text.parameters, dialect, arena);
  parameters.set_program(&program);
  grammar::parse_parameters(parameters);
  grammar::parse_program_statement(tokens);
  if (!tokens.is_at_end() || tokens.get_parameter_count() != text.marker_count) {
    tokens.throw_syntax_error();
  }
  return program.finish_program();
}

}  // namespace tenantdb::sql
