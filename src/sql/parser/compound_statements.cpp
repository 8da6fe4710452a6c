// The blocks, declarations, branches and loops of a stored program.

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/parser/grammar.h"
#include "sql/parser/program_builder.h"
#include "sql/scoped_value.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::Operation;
using SymbolKind = ProgramBuilder::SymbolKind;

// Methods with large frames are not inlined, so that each level of nesting needs little stack.
class CompoundParser {
 public:
  explicit CompoundParser(TokenStream& tokens) : tokens_(tokens), program_(*tokens.get_program()) {}

  void parse_statement() {
    const TokenStream::Level level(tokens_);
    std::string_view label;
    if (tokens_.is_at_identifier() && tokens_.peek_token().matches(":")) {
      label = tokens_.read_identifier();
      tokens_.advance();
    }
    if (!label.empty() || tokens_.is_at_any({"BEGIN", "LOOP", "WHILE", "REPEAT", "FOR"})) {
      parse_labeled_statement(label);
    } else if (tokens_.accept("IF")) {
      parse_if();
    } else if (tokens_.accept("CASE")) {
      parse_case();
    } else if (tokens_.is_at_any({"LEAVE", "ITERATE"})) {
      parse_jump();
    } else {
      parse_simple_statement(tokens_);
    }
  }

 private:
  using JumpList = std::vector<std::uint32_t>;

  struct Label {
    std::string key;
    bool is_loop = false;
    // The instructions whose destination is its end, and its next iteration.
    JumpList exits;
    JumpList iterations;
  };

  // Declarations must come in this order.
  enum class Section : std::uint8_t { kVariables, kCursors, kHandlers };

  bool is_at_list_end() const {
    return tokens_.is_at_any({"END", "ELSE", "ELSEIF", "WHEN", "UNTIL"});
  }

  void parse_statements() {
    do {
      parse_statement();
      tokens_.expect(";");
    } while (!is_at_list_end());
  }

  std::uint32_t add_jump() { return program_.add_instruction({Operation::kJump}); }

  std::uint32_t add_test(const ast::Expression* condition) {
    return program_.add_instruction(
        {.operation = Operation::kJumpUnless, .expressions = tokens_.copy_list(&condition, 1)});
  }

  void set_destinations(const JumpList& jumps, std::uint32_t destination) {
    for (const std::uint32_t jump : jumps) {
      program_.get_instruction(jump).destination = destination;
    }
  }

  // Makes a CONTINUE handler for an error in `test` skip the rest of the statement that ends here.
  void set_continuation(std::uint32_t test) {
    program_.get_instruction(test).continuation = program_.get_next_index();
  }

  Label* find_label(std::string_view name) {
    const auto label = std::ranges::find(labels_, make_name_key(name), &Label::key);
    return label != labels_.end() ? &*label : nullptr;
  }

  void parse_labeled_statement(std::string_view name) {
    if (!name.empty() && find_label(name) != nullptr) {
      throw_error(ErrorNumber::kLabelRedefined, "Redefining label {}", name);
    }
    labels_.push_back({name.empty() ? "" : make_name_key(name), !tokens_.is_at("BEGIN")});
    program_.open_scope();
    if (tokens_.accept("BEGIN")) {
      parse_block();
    } else if (tokens_.accept("FOR")) {
      parse_for_loop();
    } else {
      parse_loop();
    }
    program_.close_scope();
    set_destinations(labels_.back().exits, program_.get_next_index());
    if (!name.empty() && tokens_.is_at_identifier()) {
      if (const std::string_view end_name = tokens_.read_identifier();
          make_name_key(end_name) != labels_.back().key) {
        throw_error(ErrorNumber::kLabelMismatch, "End-label {} without match", end_name);
      }
    }
    labels_.pop_back();
  }

  [[gnu::noinline]] void parse_jump() {
    const bool is_leave = tokens_.is_at("LEAVE");
    tokens_.advance();
    const std::string_view name = tokens_.read_identifier();
    Label* label = find_label(name);
    if (label == nullptr || (!is_leave && !label->is_loop)) {
      throw_error(ErrorNumber::kUnknownLabel, "{} with no matching label: {}",
                  is_leave ? "LEAVE" : "ITERATE", name);
    }
    (is_leave ? label->exits : label->iterations).push_back(add_jump());
  }

  void parse_loop() {
    const std::uint32_t start = program_.get_next_index();
    if (tokens_.accept("REPEAT")) {
      parse_statements();
      tokens_.expect("UNTIL");
      labels_.back().iterations.push_back(add_test(parse_expression(tokens_)));
      tokens_.expect("END", "REPEAT");
    } else if (tokens_.accept("WHILE")) {
      labels_.back().exits.push_back(add_test(parse_expression(tokens_)));
      tokens_.expect("DO");
      parse_statements();
      tokens_.expect("END", "WHILE");
      labels_.back().iterations.push_back(add_jump());
      set_continuation(start);
    } else {
      tokens_.expect("LOOP");
      parse_statements();
      tokens_.expect("END", "LOOP");
      labels_.back().iterations.push_back(add_jump());
    }
    set_destinations(labels_.back().iterations, start);
  }

  [[gnu::noinline]] void parse_for_loop() {
    const char* const start = tokens_.get_position();
    const std::string_view name = tokens_.read_identifier();
    tokens_.expect("IN");
    const bool is_reverse = tokens_.accept("REVERSE");
    const ast::Expression* lower = parse_expression(tokens_);
    if (tokens_.is_at("DO")) {
      throw_not_supported("FOR loops over a cursor");
    }
    tokens_.expect("..");
    const ast::Expression* upper = parse_expression(tokens_);
    const std::uint32_t counter =
        program_.declare_variable({.name = name, .type = {ast::TypeName::kBigInt}});
    const std::uint32_t limit = program_.declare_variable({.type = {ast::TypeName::kBigInt}});
    program_.add_assignment(counter, is_reverse ? upper : lower);
    program_.add_assignment(limit, is_reverse ? lower : upper);
    const ast::Expression* value = make_program_variable(tokens_, start, counter);
    const ast::Expression* successor =
        make_call(tokens_, start, is_reverse ? "-" : "+",
                  {value, make_literal(tokens_, start, ast::LiteralType::kInteger, "1")});
    const std::uint32_t test = add_test(
        make_call(tokens_, start,
                  is_reverse ? ">=" : "<=", {value, make_program_variable(tokens_, start, limit)}));
    labels_.back().exits.push_back(test);
    tokens_.expect("DO");
    parse_statements();
    tokens_.expect("END", "FOR");
    set_destinations(labels_.back().iterations, program_.get_next_index());
    program_.add_assignment(counter, successor);
    set_destinations({add_jump()}, test);
    set_continuation(test);
  }

  void parse_if() {
    JumpList tests;
    JumpList exits;
    do {
      tests.push_back(add_test(parse_expression(tokens_)));
      tokens_.expect("THEN");
      parse_statements();
      if (!tokens_.is_at("END")) {
        exits.push_back(add_jump());
      }
      set_destinations({tests.back()}, program_.get_next_index());
    } while (tokens_.accept("ELSEIF"));
    if (tokens_.accept("ELSE")) {
      parse_statements();
    }
    tokens_.expect("END", "IF");
    set_destinations(exits, program_.get_next_index());
    for (const std::uint32_t test : tests) {
      set_continuation(test);
    }
  }

  // The conditions become one CASE expression, whose value is the index of the branch.
  [[gnu::noinline]] void parse_case() {
    const char* const start = tokens_.get_position();
    const std::uint32_t selection = program_.add_instruction({Operation::kSwitch});
    auto& selector = tokens_.create<ast::Call>();
    selector.name = tokens_.is_at("WHEN") ? "case" : "case_value";
    ListBuilder<const ast::Expression*> arguments;
    ListBuilder<std::uint32_t> branches;
    JumpList exits;
    const auto parse_branch = [&] {
      arguments.push_back(make_literal(tokens_, start, ast::LiteralType::kInteger,
                                       tokens_.copy_text(std::to_string(branches.size()))));
      branches.push_back(program_.get_next_index());
      parse_statements();
      exits.push_back(add_jump());
    };
    if (!tokens_.is_at("WHEN")) {
      arguments.push_back(parse_expression(tokens_));
    }
    tokens_.expect("WHEN");
    do {
      arguments.push_back(parse_expression(tokens_));
      tokens_.expect("THEN");
      parse_branch();
    } while (tokens_.accept("WHEN"));
    if (tokens_.accept("ELSE")) {
      parse_branch();
    }
    tokens_.expect("END", "CASE");
    selector.arguments = tokens_.copy_list(arguments);
    const ast::Expression* expression = finish_expression(tokens_, selector, start);
    program_.get_instruction(selection).expressions = tokens_.copy_list(&expression, 1);
    program_.get_instruction(selection).branches = tokens_.copy_list(branches);
    set_destinations(exits, program_.get_next_index());
    set_continuation(selection);
  }

  void parse_block() {
    tokens_.accept("NOT", "ATOMIC");
    std::vector<ast::Handler> handlers;
    for (Section section = Section::kVariables; tokens_.accept("DECLARE"); tokens_.expect(";")) {
      section = parse_declaration(section, handlers);
    }
    const std::uint32_t scope_begin = program_.get_next_index();
    if (!tokens_.is_at("END")) {
      parse_statements();
    }
    tokens_.expect("END");
    for (ast::Handler& handler : handlers) {
      handler.scope_begin = scope_begin;
      handler.scope_end = program_.get_next_index();
      program_.add_handler(handler);
    }
  }

  Section parse_declaration(Section section, std::vector<ast::Handler>& handlers) {
    if (tokens_.is_at_any({"CONTINUE", "EXIT"})) {
      handlers.push_back(parse_handler(handlers));
      return Section::kHandlers;
    }
    if (tokens_.peek_token().matches("CURSOR")) {
      if (section == Section::kHandlers) {
        throw_error(ErrorNumber::kCursorAfterHandler,
                    "Cursor declaration after handler declaration");
      }
      parse_cursor();
      return Section::kCursors;
    }
    if (tokens_.peek_token().matches("CONDITION")) {
      const std::string_view name = tokens_.read_identifier();
      tokens_.expect("CONDITION", "FOR");
      program_.declare_symbol(SymbolKind::kCondition, name,
                              {.condition = parse_condition_value(tokens_)});
    } else {
      parse_variables();
    }
    if (section != Section::kVariables) {
      throw_error(ErrorNumber::kVariableAfterCursor,
                  "Variable or condition declaration after cursor or handler declaration");
    }
    return section;
  }

  [[gnu::noinline]] void parse_variables() {
    const auto names =
        tokens_.read_list([](TokenStream& stream) { return stream.read_identifier(); });
    ast::VariableDeclaration declaration = parse_variable_type(tokens_);
    const ast::Expression* value = tokens_.accept("DEFAULT") ? parse_expression(tokens_) : nullptr;
    ListBuilder<ast::VariableTarget> targets;
    for (const std::string_view name : names) {
      declaration.name = name;
      targets.push_back({.index = program_.declare_variable(declaration)});
    }
    program_.add_instruction({.operation = Operation::kAssign,
                              .expressions = tokens_.copy_list(&value, value != nullptr ? 1 : 0),
                              .targets = tokens_.copy_list(targets)});
  }

  [[gnu::noinline]] void parse_cursor() {
    const std::string_view name = tokens_.read_identifier();
    tokens_.expect("CURSOR");
    ProgramBuilder::Symbol cursor{program_.get_program().cursor_count++};
    program_.open_scope();
    if (tokens_.accept("(")) {
      cursor.cursor_parameters = tokens_.read_list([this](TokenStream& stream) {
        stream.accept("IN");
        const std::string_view parameter_name = stream.read_identifier();
        ast::VariableDeclaration declaration = parse_variable_type(stream);
        declaration.name = parameter_name;
        return ast::VariableTarget{.index = program_.declare_variable(declaration)};
      });
      tokens_.expect(")");
    }
    tokens_.expect("FOR");
    if (!is_at_query(tokens_) && !tokens_.is_at("(")) {
      tokens_.throw_syntax_error();
    }
    cursor.query = &parse_any_statement(tokens_);
    if (!cursor.query->as<ast::SelectStatement>().into_variables.empty()) {
      throw_error(ErrorNumber::kCursorWithInto, "Cursor SELECT must not have INTO");
    }
    program_.close_scope();
    program_.declare_symbol(SymbolKind::kCursor, name, cursor);
    program_.add_instruction({.operation = Operation::kDeclareCursor, .cursor = cursor.index});
  }

  ast::HandlerCondition parse_handler_condition() {
    using Type = ast::HandlerCondition::Type;
    if (tokens_.accept("SQLEXCEPTION")) {
      return {Type::kException};
    }
    if (tokens_.accept("SQLWARNING")) {
      return {Type::kWarning};
    }
    if (tokens_.accept("NOT", "FOUND")) {
      return {Type::kNotFound};
    }
    return tokens_.is_at_identifier()
               ? program_.get_symbol(SymbolKind::kCondition, tokens_.read_identifier()).condition
               : parse_condition_value(tokens_);
  }

  ast::Handler parse_handler(const std::vector<ast::Handler>& block_handlers) {
    constexpr std::size_t kMaxConditionCount = 1024;
    ast::Handler handler{.is_exit = tokens_.is_at("EXIT")};
    tokens_.advance();
    tokens_.expect("HANDLER", "FOR");
    std::vector<ast::HandlerCondition> declared;
    for (const ast::Handler& other : block_handlers) {
      declared.insert(declared.end(), other.conditions.begin(), other.conditions.end());
    }
    handler.conditions = tokens_.read_list([&](TokenStream&) {
      const ast::HandlerCondition condition = parse_handler_condition();
      if (std::ranges::count(declared, condition) != 0) {
        throw_error(ErrorNumber::kDuplicateHandler, "Duplicate handler declared in the same block");
      }
      if (declared.size() == kMaxConditionCount) {
        throw_error(ErrorNumber::kUserLimitReached, "A block can handle {} conditions",
                    kMaxConditionCount);
      }
      return declared.emplace_back(condition);
    });
    const std::uint32_t skip = add_jump();
    handler.start = program_.get_next_index();
    const ScopedValue hidden_labels(labels_, {});
    parse_statement();
    program_.add_instruction({Operation::kEndHandler});
    set_destinations({skip}, program_.get_next_index());
    return handler;
  }

  TokenStream& tokens_;
  ProgramBuilder& program_;
  std::vector<Label> labels_;  // The enclosing blocks and loops, also those without a name.
};

}  // namespace

void parse_program_statement(TokenStream& tokens) {
  CompoundParser(tokens).parse_statement();
}

ast::VariableDeclaration parse_variable_type(TokenStream& tokens) {
  if (tokens.is_at("ROW")) {
    throw_not_supported("ROW variables");
  }
  if (!tokens.accept("TYPE", "OF")) {
    ast::DataType type = parse_column_type(tokens);
    if (tokens.accept("COLLATE")) {
      type.collation = tokens.read_name();
    }
    return {.type = type};
  }
  const ast::Column* anchor = parse_column(tokens);
  if (!anchor->table.name.empty()) {
    return {.anchor = anchor};
  }
  const ProgramBuilder& program = *tokens.get_program();
  const ast::VariableDeclaration& other =
      program.get_variable(program.get_symbol(SymbolKind::kVariable, anchor->name).index);
  return {.type = other.type, .anchor = other.anchor};
}

}  // namespace tenantdb::sql::grammar
