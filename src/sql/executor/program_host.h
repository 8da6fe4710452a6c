#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_cache.h"
#include "sql/planner/plan.h"

// How a statement runs stored functions and triggers. Every method throws SqlError.
namespace tenantdb::sql {

class Execution;

// One call site of a stored function, for the length of one Execution.
class FunctionCaller {
 public:
  virtual ~FunctionCaller() = default;

  // The result is allocated from the execution's row arena.
  virtual Value call_function(const ExpressionList& arguments) = 0;
};

// A row that the event lacks is empty.
struct TriggerRows {
  std::span<const Value> old_row;
  std::span<Value> new_row;  // Assigned values are allocated from the execution's row arena.
  absl::InlinedVector<std::uint32_t, 8> assigned_columns;  // Triggers append to it.
};

// One trigger, for the length of one Execution.
class TriggerCaller {
 public:
  virtual ~TriggerCaller() = default;

  virtual void call_trigger(TriggerRows& rows) = 0;
  virtual bool reads_generated_columns() const = 0;
};

struct ProgramTable {
  QualifiedName name;
  bool is_written = false;
  std::size_t use_count = 0;  // How often the programs name it.
};

// What a function or a trigger may do, also through other programs and views.
struct ProgramDependencies {
  bool has_side_effects = false;  // See FunctionSignature.
  bool has_user_variables = false;
  std::vector<ProgramTable> tables;
  std::vector<txn::Space> routine_lock_spaces;  // Of the routines, including a function itself.
  std::uint64_t body_hash = 0;  // The sum of the hashes of all the programs' bodies.
};

class ProgramHost {
 public:
  // It returns null if there is no such function.
  virtual std::shared_ptr<const ProgramDependencies> find_function_dependencies(
      CatalogCache& catalog, std::string_view database, std::string_view name) = 0;
  virtual std::shared_ptr<const ProgramDependencies> get_trigger_dependencies(
      CatalogCache& catalog, const Table& table, const ProgramDefinitionPtr& trigger) = 0;
  // Also checks the EXECUTE privilege.
  virtual FunctionSignature get_signature(CatalogCache& catalog, std::string_view database,
                                          std::string_view name, const ViewScope& scope) = 0;
  virtual std::unique_ptr<FunctionCaller> open_function(const FunctionReference& function,
                                                        Execution& execution) = 0;
  virtual std::unique_ptr<TriggerCaller> open_trigger(const Table& table,
                                                      const ProgramDefinitionPtr& trigger,
                                                      Execution& execution) = 0;

 protected:
  ~ProgramHost() = default;
};

}  // namespace tenantdb::sql
