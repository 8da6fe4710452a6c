#include "sql/programs/nested_programs.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/ddl/definers.h"
#include "sql/ddl/program_checks.h"
#include "sql/executor/execution.h"
#include "sql/programs/interpreter.h"
#include "sql/programs/nested_scope.h"
#include "sql/programs/program_cache.h"
#include "sql/programs/row_collectors.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// A function or a trigger, prepared to run any number of times within one Execution. Its steps end
// no statement of the transaction, so they take effect, or are undone, with the invoking one.
class Invocation final : private StepRunner {
 public:
  Invocation(SessionContext& context, ProgramPtr program, std::string_view invoker,
             Execution& execution)
      : context_(context), interpreter_(context, stack_, *this) {
    frame_.invoker = &execution;
    frame_.is_part_of_write = execution.is_part_of_write();
    frame_.arena.set_limit(context.get_memory_limits().get_memory_limit());
    stack_.activations.push_back(std::make_unique<Activation>(std::move(program), invoker,
                                                              execution.resolver().get_cache()));
    get_activation().check_anchors(context);
    frame_.invoked_program = &get_activation().environment;
  }

  Activation& get_activation() const { return *stack_.activations.front(); }
  const CompiledProgram& get_program() const { return *get_activation().program; }
  Value get_return_value() const { return interpreter_.get_return_value(); }

  // Returns whether the program has ended with RETURN.
  bool run_program() {
    get_activation().restart();
    NestedScope scope(context_, frame_);
    try {
      const bool has_returned = interpreter_.run() == Interpreter::Status::kReturned;
      stack_.restore_variables(context_);
      if (has_returned) {
        scope.pass_warnings();  // As in MariaDB, a trigger that succeeds passes none.
      }
      return has_returned;
    } catch (const Interpreter::UnhandledError& error) {
      stack_.restore_variables(context_);
      scope.pass_warnings();
      throw SqlError(error);
    } catch (...) {
      stack_.restore_variables(context_);
      throw;
    }
  }

 private:
  bool should_suspend(StepKind /*kind*/) override { return false; }

  void run_step(std::string_view /*text*/, StepBody body) override {
    const absl::Cleanup end_step = [this] { frame_.reset(); };
    frame_.has_used_table = false;
    if (const ExecutionResult* result = body()) {
      context_.record_counts(*result);
    }
    context_.publish_conditions();
  }

  // An error of the transaction needs a rollback of the invoking statement, or a new owner. That
  // includes a lock timeout, which a replay could not repeat.
  bool is_handler_allowed(const SqlError& error) const override {
    return dynamic_cast<const StorageError*>(&error) == nullptr;
  }

  void check_procedure(const CompiledProgram& procedure) override {
    require_nestable(procedure.get_syntax(), get_program().get_definition().kind);
  }

  void record_catalog_read() override {}
  void end_result_set() override {}
  ResultSink& get_sink() override { return sink_; }

  SessionContext& context_;
  StatementFrame frame_;
  CallStack stack_;
  DiscardingSink sink_;
  Interpreter interpreter_;
};

class StoredFunctionCaller final : public FunctionCaller {
 public:
  StoredFunctionCaller(SessionContext& context, ProgramPtr function, std::string_view invoker,
                       Execution& execution)
      : execution_(execution), invocation_(context, std::move(function), invoker, execution) {}

  Value call_function(const ExpressionList& arguments) override {
    const CompiledProgram& function = invocation_.get_program();
    {
      const ScopedValue strictness(execution_.are_warnings_errors, execution_.sql_mode.is_strict());
      for (std::size_t index = 0; index < arguments.size(); ++index) {
        invocation_.get_activation().variables[index].assign(
            convert_for_assignment(arguments[index]->evaluate(execution_), arguments[index]->type(),
                                   function.get_variable_types()[index],
                                   {function.get_syntax().variables[index].name}, execution_));
      }
    }
    if (!invocation_.run_program()) {
      throw_error(ErrorNumber::kFunctionEndedWithoutReturn, "FUNCTION {} ended without RETURN",
                  function.get_definition().name);
    }
    return invocation_.get_return_value().copy_to(*execution_.arena);
  }

 private:
  Execution& execution_;
  Invocation invocation_;
};

class StoredTriggerCaller final : public TriggerCaller {
 public:
  StoredTriggerCaller(SessionContext& context, ProgramPtr trigger, Execution& execution)
      : execution_(execution),
        invocation_(context, std::move(trigger), context.get_session_login().get_definer(),
                    execution) {
    const CompiledProgram& program = invocation_.get_program();
    const std::string_view definer = invocation_.get_activation().environment.definer;
    if (definer != program.get_definition().definer) {
      return;  // The main login has named a definer that does not exist.
    }
    context.get_session_login().require_table_privileges(
        definer, program.get_source().database, program.get_table()->name, kTriggerPrivilege);
    definer_ = &context.get_session_login().get_login(definer);
    definer_privileges_ = definer_->get_privileges(program.get_source().database);
    for (const CompiledProgram::RowVariable& row_variable : program.get_row_variables()) {
      if (program.get_syntax().variables[row_variable.variable].is_read) {
        require_column_privilege(kSelectPrivilege, row_variable.column);
      }
    }
  }

  void call_trigger(TriggerRows& rows) override {
    Activation& activation = invocation_.get_activation();
    const auto& row_variables = activation.program->get_row_variables();
    for (const auto& [variable, column, is_new] : row_variables) {
      activation.variables[variable].assign(is_new ? rows.new_row[column] : rows.old_row[column]);
    }
    invocation_.run_program();
    for (const auto& [variable, column, is_new] : row_variables) {
      if (activation.is_assigned[variable]) {
        require_column_privilege(kUpdatePrivilege, column);
        rows.new_row[column] = activation.variables[variable].get().copy_to(*execution_.arena);
        rows.assigned_columns.push_back(column);
      }
    }
  }

  bool reads_generated_columns() const override {
    const CompiledProgram& program = invocation_.get_program();
    return std::ranges::any_of(
        program.get_row_variables(), [&](const CompiledProgram::RowVariable& variable) {
          return variable.is_new && program.get_table()->columns[variable.column].is_generated();
        });
  }

 private:
  void require_column_privilege(Privilege privilege, std::uint32_t column) const {
    if (definer_ != nullptr && (definer_privileges_ & privilege) == 0) {
      const TableDefinition& table = *invocation_.get_program().get_table();
      throw_error(ErrorNumber::kColumnAccessDenied,
                  "{} command denied to user '{}'@'{}' for column '{}' in table '{}'",
                  list_privilege_names(privilege).front(), definer_->name, definer_->host,
                  table.columns[column].name, table.name);
    }
  }

  Execution& execution_;
  Invocation invocation_;
  const Login* definer_ = nullptr;
  Privileges definer_privileges_ = 0;
};

FunctionSignature make_signature(ProgramCache& programs, const ProgramPtr& function) {
  const ProgramDefinition& definition = function->get_definition();
  ExpressionType type(get_program_value_type(definition.return_type));
  if (type.is_string() || type.has_members()) {
    type.coercibility = Coercibility::kLiteral;  // As in MariaDB, a column's collation wins.
  }
  const auto dependencies = programs.get_dependencies(function);
  return {std::move(type), function->get_syntax().parameter_count, definition.is_deterministic,
          dependencies->has_side_effects, dependencies->has_user_variables};
}

}  // namespace

std::string_view NestedPrograms::get_invoker(CatalogCache& catalog, const ViewScope& scope) const {
  return scope.definer.empty()
             ? context_.get_session_login().get_definer()
             : choose_definer(catalog, scope.definer, scope.allows_missing_definer,
                              context_.get_session_login().get_definer());
}

std::shared_ptr<const ProgramDependencies> NestedPrograms::find_function_dependencies(
    CatalogCache& catalog, std::string_view database, std::string_view name) {
  ProgramCache programs(context_, catalog);
  const ProgramPtr function = programs.find_routine(ProgramKind::kFunction, database, name);
  return function ? programs.get_dependencies(function) : nullptr;
}

std::shared_ptr<const ProgramDependencies> NestedPrograms::get_trigger_dependencies(
    CatalogCache& catalog, const Table& table, const ProgramDefinitionPtr& trigger) {
  ProgramCache programs(context_, catalog);
  return programs.get_dependencies(programs.get_trigger(table, trigger));
}

FunctionSignature NestedPrograms::get_signature(CatalogCache& catalog, std::string_view database,
                                                std::string_view name, const ViewScope& scope) {
  context_.note_table_use();
  ProgramCache programs(context_, catalog);
  const Login& invoker = context_.get_session_login().get_login(get_invoker(catalog, scope));
  FunctionSignature signature = make_signature(
      programs, programs.get_routine(ProgramKind::kFunction, database, name, invoker));
  if (signature.has_side_effects && context_.get_frame().defers_effects) {
    throw DeferredEffects();
  }
  return signature;
}

std::unique_ptr<FunctionCaller> NestedPrograms::open_function(const FunctionReference& function,
                                                              Execution& execution) {
  CatalogCache& catalog = execution.resolver().get_cache();
  const std::string_view database = execution.resolver().resolve_database(function.database);
  ProgramCache programs(context_, catalog);
  ProgramPtr program = programs.find_routine(ProgramKind::kFunction, database, function.name);
  if (program == nullptr || make_signature(programs, program) != function.signature) {
    throw_error(ErrorNumber::kTableDefinitionChanged,
                "FUNCTION {}.{} has changed while the statement ran", database, function.name);
  }
  for (const StatementFrame* frame = &context_.get_frame(); frame != nullptr;
       frame = frame->parent) {
    if (frame->invoked_program &&
        frame->invoked_program->is_of_program(ProgramKind::kFunction, database,
                                              program->get_definition().name)) {
      throw_error(ErrorNumber::kRecursiveFunction,
                  "Recursive stored functions and triggers are not allowed");
    }
  }
  return std::make_unique<StoredFunctionCaller>(context_, std::move(program),
                                                get_invoker(catalog, function.scope), execution);
}

std::unique_ptr<TriggerCaller> NestedPrograms::open_trigger(const Table& table,
                                                            const ProgramDefinitionPtr& trigger,
                                                            Execution& execution) {
  return std::make_unique<StoredTriggerCaller>(
      context_,
      ProgramCache(context_, execution.resolver().get_cache()).get_trigger(table, trigger),
      execution);
}

}  // namespace tenantdb::sql
