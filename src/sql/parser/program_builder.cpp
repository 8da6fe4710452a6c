#include "sql/parser/program_builder.h"

#include <absl/strings/ascii.h>

#include "sql/types/encoding.h"

namespace tenantdb::sql::grammar {
namespace {

using Role = ast::VariableDeclaration::Role;

struct SymbolErrors {
  std::string_view noun;
  ErrorNumber duplicate;
  ErrorNumber missing;
  std::string_view missing_prefix;
};

// In the order of SymbolKind.
constexpr SymbolErrors kSymbolErrors[] = {
    {"variable", ErrorNumber::kDuplicateVariable, ErrorNumber::kUndeclaredVariable,
     "Undeclared variable"},
    {"condition", ErrorNumber::kDuplicateCondition, ErrorNumber::kUndefinedCondition,
     "Undefined CONDITION"},
    {"cursor", ErrorNumber::kDuplicateCursor, ErrorNumber::kUndefinedCursor, "Undefined CURSOR"},
};

}  // namespace

ProgramBuilder::ProgramBuilder(TokenStream& tokens, ProgramKind kind)
    : tokens_(tokens), kind_(kind) {
  tokens.set_program(this);
  open_scope();
}

const ast::Program& ProgramBuilder::finish_program() {
  program_.variables = tokens_.copy_list(variables_);
  program_.instructions = tokens_.copy_list(instructions_);
  program_.handlers = tokens_.copy_list(handlers_);
  program_.function_calls = tokens_.copy_list(function_calls_);
  program_.tables = tokens_.copy_list(tables_);
  return tokens_.create<ast::Program>() = program_;
}

void ProgramBuilder::close_scope() {
  for (const SymbolKey& key : scopes_.back()) {
    symbols_[key].pop_back();
  }
  scopes_.pop_back();
}

void ProgramBuilder::declare_symbol(SymbolKind kind, std::string_view name, Symbol symbol) {
  symbol.scope_depth = scopes_.size();
  SymbolKey key{kind, make_name_key(name)};
  std::vector<Symbol>& symbols = symbols_[key];
  if (!symbols.empty() && symbols.back().scope_depth == symbol.scope_depth) {
    if (symbol.scope_depth == 1) {
      throw_error(ErrorNumber::kDuplicateParameter, "Duplicate parameter: {}", name);
    }
    const SymbolErrors& errors = kSymbolErrors[static_cast<std::size_t>(kind)];
    throw_error(errors.duplicate, "Duplicate {}: {}", errors.noun, name);
  }
  symbols.push_back(symbol);
  scopes_.back().push_back(std::move(key));
}

const ProgramBuilder::Symbol* ProgramBuilder::find_symbol(SymbolKind kind,
                                                          std::string_view name) const {
  const auto entry = symbols_.find(SymbolKey(kind, make_name_key(name)));
  return entry != symbols_.end() && !entry->second.empty() ? &entry->second.back() : nullptr;
}

ProgramBuilder::Symbol ProgramBuilder::get_symbol(SymbolKind kind, std::string_view name) const {
  const Symbol* symbol = find_symbol(kind, name);
  if (symbol == nullptr) {
    const SymbolErrors& errors = kSymbolErrors[static_cast<std::size_t>(kind)];
    throw_error(errors.missing, "{}: {}", errors.missing_prefix, name);
  }
  return *symbol;
}

std::uint32_t ProgramBuilder::declare_variable(const ast::VariableDeclaration& declaration) {
  const auto index = static_cast<std::uint32_t>(variables_.size());
  variables_.push_back(declaration);
  if (!declaration.name.empty()) {
    declare_symbol(SymbolKind::kVariable, declaration.name, {index});
  }
  return index;
}

std::optional<std::uint32_t> ProgramBuilder::find_variable(const ast::Column& column) {
  if (column.table.name.empty()) {
    const Symbol* symbol = find_symbol(SymbolKind::kVariable, column.name);
    return symbol != nullptr ? std::optional(symbol->index) : std::nullopt;
  }
  const std::string_view row = tokens_.to_lower_case(column.table.name);
  if (kind_ != ProgramKind::kTrigger || !column.table.database.empty() ||
      (row != "new" && row != "old")) {
    return std::nullopt;
  }
  return get_row_variable(row == "new", column.name);
}

std::uint32_t ProgramBuilder::get_row_variable(bool is_new, std::string_view column_name) {
  const auto [entry, is_inserted] = row_variables_.try_emplace(
      {is_new, make_name_key(column_name)}, static_cast<std::uint32_t>(variables_.size()));
  if (is_inserted) {
    variables_.push_back({is_new ? Role::kNewColumn : Role::kOldColumn, column_name});
  }
  return entry->second;
}

void ProgramBuilder::mark_read(std::uint32_t index) {
  if (kind_ == ProgramKind::kTrigger && index < variables_.size()) {
    variables_[index].is_read = true;
  }
}

void ProgramBuilder::mark_table_written(std::size_t first_index, const ast::TableName& name) {
  for (std::size_t index = first_index; index < tables_.size(); ++index) {
    tables_[index].is_written |= tables_[index].name.name.data() == name.name.data();
  }
}

void ProgramBuilder::mark_common_tables(ast::List<ast::CommonTable> common_tables,
                                        std::span<const std::size_t> scope_starts) {
  absl::flat_hash_map<std::string, std::size_t> starts_by_name;
  for (std::size_t index = 0; index < common_tables.size(); ++index) {
    starts_by_name.emplace(absl::AsciiStrToLower(std::string(common_tables[index].name)),
                           scope_starts[index]);
  }
  for (std::size_t index = scope_starts.front(); index < tables_.size(); ++index) {
    ast::TableUse& use = tables_[index];
    const auto start = starts_by_name.find(absl::AsciiStrToLower(std::string(use.name.name)));
    use.is_common_table |=
        use.name.database.empty() && start != starts_by_name.end() && start->second <= index;
  }
}

bool ProgramBuilder::try_mark_assigned(std::uint32_t index) {
  if (kind_ != ProgramKind::kTrigger || index >= variables_.size()) {
    return true;  // A marker has no declaration while its statement is only checked.
  }
  variables_[index].is_assigned = variables_[index].role == Role::kNewColumn;
  return variables_[index].role != Role::kOldColumn;
}

std::uint32_t ProgramBuilder::add_instruction(ast::Instruction instruction) {
  instruction.continuation = get_next_index() + 1;
  instructions_.push_back(instruction);
  return instruction.continuation - 1;
}

void ProgramBuilder::add_assignment(std::uint32_t variable, const ast::Expression* value) {
  const ast::VariableTarget target{.index = variable};
  add_instruction({.operation = ast::Operation::kAssign,
                   .expressions = tokens_.copy_list(&value, 1),
                   .targets = tokens_.copy_list(&target, 1)});
}

}  // namespace tenantdb::sql::grammar
