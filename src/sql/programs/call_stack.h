#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/programs/compiled_program.h"
#include "sql/programs/saved_variables.h"

// The whole state of running programs. It is data, so it can be stored and moved.
namespace tenantdb::sql {

// As in MariaDB, OPEN reads the whole result.
struct CursorState {
  bool is_open = false;
  std::vector<ExpressionType> types;
  std::string rows;                       // From append_value().
  std::optional<std::uint64_t> rows_key;  // CallState caches it here.
  std::size_t fetched_bytes = 0;
};

struct ActiveHandler {
  std::uint32_t handler = 0;  // An index into ast::Program::handlers.
  std::uint32_t continuation = 0;
  Condition condition;
  std::uint64_t diagnostics_version = 0;  // As of its activation.
};

// One invocation of a program.
struct Activation {
  // `invoker` is the caller's ProgramEnvironment::definer. Throws error 1449 without a definer.
  Activation(ProgramPtr compiled_program, std::string_view invoker, CatalogCache& catalog);
  Activation(const Activation&) = delete;

  // Throws unless its login may read the tables of TYPE OF, and no temporary table hides one.
  void check_anchors(SessionContext& context) const;
  // Returns to the first instruction. The variables keep their values.
  void restart();
  const ast::Instruction& get_instruction() const {
    return program->get_syntax().instructions[position];
  }

  const ProgramPtr program;
  std::uint32_t position = 0;  // In a caller, this is its kCall instruction.
  std::vector<OwnedValue> variables;
  std::vector<bool> is_assigned;  // It is empty unless the program is a trigger.
  std::vector<CursorState> cursors;
  std::vector<ActiveHandler> handlers;
  std::uint64_t diagnostics_version = 0;    // As of its start.
  std::uint64_t initial_affected_rows = 0;  // RowCounts::call_affected_rows, likewise.
  ProgramEnvironment environment;
  SavedVariables saved_variables;  // It is empty until a statement may assign a system variable.
  // CallState caches both here.
  std::string encoded_source;
  std::optional<std::uint64_t> source_key;
};

struct CallStack {
  void clear_results() {
    results.clear();
    opened_cursor = {};
  }
  std::string_view get_definer() const {
    return activations.empty() ? std::string_view() : activations.back()->environment.definer;
  }
  // Call it before a statement that may assign system variables.
  void save_variables(SessionContext& context);
  // Ends the innermost program, and restores its saved variables.
  std::unique_ptr<Activation> pop_activation(SessionContext& context);
  // Restores the saved variables of all programs, which end together.
  void restore_variables(SessionContext& context);

  std::vector<std::unique_ptr<Activation>> activations;
  // The values that the current instruction's statement has computed. They are assigned only once
  // that has ended, so that an interrupted instruction has changed nothing else.
  std::vector<UserVariable> results;
  CursorState opened_cursor;
  std::uint64_t diagnostics_version = 0;  // It rises whenever an instruction raises conditions.
};

}  // namespace tenantdb::sql
