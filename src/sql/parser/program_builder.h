#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/token_stream.h"

namespace tenantdb::sql::grammar {

// The instructions and the visible names of a program while it is parsed. For its lifetime, it is
// the TokenStream's program. Methods throw SqlError.
class ProgramBuilder {
 public:
  enum class SymbolKind : std::uint8_t { kVariable, kCondition, kCursor };

  struct Symbol {
    std::uint32_t index = 0;  // Of a variable or a cursor.
    ast::HandlerCondition condition;
    const ast::Statement* query = nullptr;
    ast::List<ast::VariableTarget> cursor_parameters;
    std::size_t scope_depth = 0;
  };

  ProgramBuilder(TokenStream& tokens, ProgramKind kind);
  ProgramBuilder(const ProgramBuilder&) = delete;
  ~ProgramBuilder() { tokens_.set_program(nullptr); }

  ProgramKind get_kind() const { return kind_; }
  // Gives access to the flags. finish_program() fills in the lists.
  ast::Program& get_program() { return program_; }
  const ast::Program& finish_program();

  // Names.

  void open_scope() { scopes_.emplace_back(); }
  void close_scope();
  void declare_symbol(SymbolKind kind, std::string_view name, Symbol symbol);
  const Symbol* find_symbol(SymbolKind kind, std::string_view name) const;
  Symbol get_symbol(SymbolKind kind, std::string_view name) const;
  // A variable without a name is hidden.
  std::uint32_t declare_variable(const ast::VariableDeclaration& declaration);
  const ast::VariableDeclaration& get_variable(std::uint32_t index) const {
    return variables_[index];
  }
  // Returns the variable that `column` names, which may be a trigger's NEW.name or OLD.name.
  std::optional<std::uint32_t> find_variable(const ast::Column& column);
  void mark_read(std::uint32_t index);
  // Returns false for a trigger's column that cannot change.
  bool try_mark_assigned(std::uint32_t index);

  // Code.

  std::uint32_t get_next_index() const { return static_cast<std::uint32_t>(instructions_.size()); }
  std::uint32_t add_instruction(ast::Instruction instruction);
  // The reference is valid until the next instruction is added.
  ast::Instruction& get_instruction(std::uint32_t index) { return instructions_[index]; }
  void add_assignment(std::uint32_t variable, const ast::Expression* value);
  void add_handler(const ast::Handler& handler) { handlers_.push_back(handler); }
  void add_function_call(const ast::Call& call) { function_calls_.push_back(&call); }
  void add_table(const ast::TableName& name) { tables_.push_back({name}); }
  std::size_t get_table_count() const { return tables_.size(); }
  // `name` is a copy of one that was added at `first_index` or later.
  void mark_table_written(std::size_t first_index, const ast::TableName& name);
  // Each of `common_tables` is in scope from its table count in the ascending `scope_starts` on.
  void mark_common_tables(ast::List<ast::CommonTable> common_tables,
                          std::span<const std::size_t> scope_starts);

 private:
  using SymbolKey = std::pair<SymbolKind, std::string>;

  std::uint32_t get_row_variable(bool is_new, std::string_view column_name);

  TokenStream& tokens_;
  const ProgramKind kind_;
  ast::Program program_;
  ListBuilder<ast::VariableDeclaration> variables_;
  ListBuilder<ast::Instruction> instructions_;
  ListBuilder<ast::Handler> handlers_;
  ListBuilder<const ast::Call*> function_calls_;
  ListBuilder<ast::TableUse> tables_;
  absl::flat_hash_map<SymbolKey, std::vector<Symbol>> symbols_;  // The innermost one is the last.
  std::vector<std::vector<SymbolKey>> scopes_;
  absl::flat_hash_map<std::pair<bool, std::string>, std::uint32_t> row_variables_;
};

}  // namespace tenantdb::sql::grammar
