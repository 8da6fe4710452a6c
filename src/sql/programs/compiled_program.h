#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/executor/program_host.h"
#include "sql/session/program_source.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

class VariableTypeFactory;

// The expressions of an instruction that read only the program's variables, and so need no
// statement.
struct DirectExpressions {
  ExpressionList expressions;
  bool depend_on_variable_values = false;  // They must be bound again for each evaluation.
};

// Throws SqlError.
DirectExpressions bind_direct_expressions(const ast::Instruction& instruction,
                                          const StatementContext& context);

// A parsed program with typed variables. Any number of sessions may run it at once.
class CompiledProgram {
 public:
  // What compilation adds to an ast::Instruction.
  struct Code {
    // The instruction's statement, or a SELECT of its expressions. It is null if there is neither.
    const ast::Statement* statement = nullptr;
    NormalizedStatement cache_key;  // Its key is empty unless the plan is worth caching.
    DirectExpressions direct;       // Empty if the instruction needs its statement.
  };

  // A variable that stands for a column of a trigger's row.
  struct RowVariable {
    std::uint32_t variable = 0;
    std::uint32_t column = 0;
    bool is_new = false;
  };

  // The session's settings that decide which expressions need no step.
  struct TypingSettings {
    int division_scale_increment = 0;
    bool has_time_zone_transitions = false;

    auto operator<=>(const TypingSettings&) const = default;
  };

  // `table` is set for a trigger. `settings` replaces those of the session. Throws SqlError.
  CompiledProgram(ProgramSource source, TableDefinitionPtr table, SessionContext& context,
                  CatalogCache& catalog, std::optional<TypingSettings> settings = {});

  const ProgramSource& get_source() const { return source_; }
  const ProgramDefinition& get_definition() const { return *source_.definition; }
  const TableDefinitionPtr& get_table() const { return table_; }
  const ast::Program& get_syntax() const { return syntax_; }
  const Code& get_code(std::size_t index) const { return code_[index]; }
  const std::vector<ExpressionType>& get_variable_types() const { return source_.variable_types; }
  const std::vector<RowVariable>& get_row_variables() const { return row_variables_; }
  TypingSettings get_typing_settings() const {
    return {typing_.division_scale_increment, typing_.has_time_zone_transitions};
  }
  // Whether Code::direct is valid with these settings.
  bool matches_settings(const SystemVariables& variables, SqlMode sql_mode) const;

  // ProgramCache computes this on first use, and CachedPrograms guards it.
  mutable std::shared_ptr<const ProgramDependencies> dependencies;

 private:
  void add_variable(std::uint32_t index, VariableTypeFactory& types, CatalogCache& catalog);
  Code compile_instruction(const ast::Instruction& instruction, const StatementContext& context);
  const ast::Statement* make_select(ast::ExpressionList expressions);

  ProgramSource source_;
  const TableDefinitionPtr table_;
  Arena arena_;
  const ast::Program& syntax_;
  TypingOptions typing_;
  std::vector<Code> code_;
  std::vector<RowVariable> row_variables_;
};

using ProgramPtr = std::shared_ptr<const CompiledProgram>;

}  // namespace tenantdb::sql
