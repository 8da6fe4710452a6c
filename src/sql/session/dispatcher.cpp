#include "sql/session/dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include "sql/access/access_statements.h"
#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/ddl/programs.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/views.h"
#include "sql/parser/parser.h"
#include "sql/scoped_value.h"
#include "sql/session/commands.h"
#include "sql/session/crash_guard.h"
#include "sql/show/show.h"
#include "sql/stack_check.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

using Kind = ast::StatementKind;

constexpr std::size_t kMaxNamedStatementCount = 1024;
constexpr std::uint32_t kMaxParameterCount = 65'535;

bool is_run_by_executor(const ast::Statement& statement) {
  return statement.kind <= Kind::kExplain;
}

const ast::LocalFile* find_local_file(const ast::Statement& statement) {
  const auto* insert = statement.try_as<ast::InsertStatement>();
  return insert != nullptr ? insert->file : nullptr;
}

bool is_constant_assignment(const ast::VariableAssignment& assignment) {
  using enum ast::VariableAssignment::Type;
  if (assignment.type == kNames) {
    return !assignment.name.empty();
  }
  return (assignment.type == kSystemVariable || assignment.type == kNextTransaction) &&
         assignment.scope != ast::VariableScope::kGlobal && assignment.value != nullptr &&
         assignment.value->kind == ast::ExpressionKind::kLiteral;
}

bool is_prefix_assignment(const ast::VariableAssignment& assignment) {
  return assignment.type == ast::VariableAssignment::Type::kSystemVariable &&
         assignment.name != "autocommit";
}

// Those of SET and DO.
std::vector<const ast::Expression*> list_evaluated_expressions(const ast::Statement& statement) {
  std::vector<const ast::Expression*> expressions;
  if (const auto* command = statement.try_as<ast::Do>()) {
    expressions.assign(command->expressions.begin(), command->expressions.end());
  } else if (const auto* set = statement.try_as<ast::Set>()) {
    for (const ast::VariableAssignment& assignment : set->assignments) {
      if (assignment.value != nullptr) {
        expressions.push_back(assignment.value);
      }
    }
  }
  return expressions;
}

// These would let prepared statements run each other, and only a query can request a file.
bool is_preparable(const ast::Statement& statement) {
  if (const auto* set = statement.try_as<ast::SetStatement>()) {
    return is_preparable(*set->statement);
  }
  return statement.kind != Kind::kPrepare && statement.kind != Kind::kExecute &&
         statement.kind != Kind::kDeallocate && find_local_file(statement) == nullptr;
}

// Preparing these clears the warnings, as in MariaDB, although it opens no table.
bool is_table_command(const ast::Statement& statement) {
  constexpr std::array kKinds{Kind::kAlterTable,  Kind::kCreateTable,  Kind::kCreateView,
                              Kind::kDropTable,   Kind::kLockTables,   Kind::kMaintainTable,
                              Kind::kRenameTable, Kind::kTruncateTable};
  const auto* flush = statement.try_as<ast::Flush>();
  return std::ranges::count(kKinds, statement.kind) != 0 || (flush && flush->has_table_names);
}

// Whether it only creates an empty temporary table, or drops temporary tables.
bool is_temporary_definition(const ast::Statement& statement) {
  const auto* create = statement.try_as<ast::CreateTable>();
  const auto* drop = statement.try_as<ast::DropTable>();
  return (create != nullptr && create->is_temporary && create->query == nullptr) ||
         (drop != nullptr && drop->is_temporary);
}

// Whether the statement ends in one commit whose outcome holds all that its stored functions
// change.
bool allows_function_effects(const ast::Statement& statement) {
  return statement.kind == Kind::kSet || statement.kind == Kind::kDo;
}

void reject_stored_calls(const ast::Expression& expression) {
  if (contains_node(expression, [](const ast::Expression& node) {
        const auto* call = node.try_as<ast::Call>();
        return call != nullptr && is_stored_call(*call);
      })) {
    throw_error(ErrorNumber::kSubqueryNotAllowed,
                "PREPARE and EXECUTE do not support stored functions");
  }
}

// A schema change is a transaction of its own, so a deadlock's victim can start again. The locks of
// LOCK TABLES and changes to temporary tables would outlast the rollback. `change_schema` may clear
// `is_repeatable`.
void retry_after_deadlock(SessionContext& context, absl::FunctionRef<void()> change_schema,
                          bool& is_repeatable, bool is_preferred_victim = false) {
  constexpr int kMaxAttemptCount = 100;
  constexpr double kDelayStepSeconds = 0.001;
  is_repeatable &=
      context.get_settings().table_locks.empty() && context.get_settings().temporary_tables.empty();
  for (int attempt = 1;; ++attempt) {
    context.get_inputs().get_transaction_inputs().is_preferred_victim =
        is_preferred_victim && is_repeatable && attempt < kMaxAttemptCount / 2;
    try {
      return change_schema();
    } catch (const StorageError& error) {
      if (error.cause().code != ErrorCode::kDeadlock || !is_repeatable ||
          attempt == kMaxAttemptCount || context.get_transactions().is_nested() ||
          context.get_transactions().is_multi_statement()) {
        throw;
      }
    }
    context.get_transactions().discard_transaction();
    context.get_diagnostics().clear();
    context.get_timer().sleep(
        kDelayStepSeconds *
        static_cast<double>(1 + context.get_inputs().generate_random() % attempt));
  }
}

bool is_of_last_insert_id(const ast::VariableAssignment& assignment) {
  return assignment.name == "last_insert_id" || assignment.name == "identity";
}

// Applies to `output` the assignments that lead from `before` to `after`, except those of the
// variables that `prefix` lists.
void copy_new_assignments(const SystemVariables& before, const SystemVariables& after,
                          const ast::SetStatement& prefix, SystemVariables& output) {
  // An assignment moves its variable to the end of the list.
  auto old_entry = before.assignments.begin();
  for (const auto& entry : after.assignments) {
    old_entry = std::find(old_entry, before.assignments.end(), entry);
    const auto is_same_variable = [&entry](const ast::VariableAssignment& assignment) {
      return assignment.name == entry.first->name;
    };
    if (old_entry == before.assignments.end() &&
        std::ranges::none_of(prefix.assignments, is_same_variable)) {
      assign_variable(output, *entry.first, entry.second);
    }
  }
}

}  // namespace

const ExecutionResult& Dispatcher::run_text(std::string_view text,
                                            std::span<const Value> parameters,
                                            std::string_view* remaining_text, ResultSink& sink) {
  const Dialect dialect = context_.get_dialect();
  if (normalize_statement(text, dialect, context_.get_arena(), normalized_) &&
      (remaining_text != nullptr || normalized_.remaining_text.empty()) &&
      normalized_.parameter_count == parameters.size()) [[likely]] {
    if (remaining_text != nullptr) {
      *remaining_text = normalized_.remaining_text;
    }
    return context_.get_executor().execute(normalized_, parameters,
                                           context_.make_statement_context(), sink);
  }
  const ast::Statement& statement =
      parse_statement(text, dialect, context_.get_arena(), remaining_text);
  if (statement.parameter_count != parameters.size()) {
    throw_error(ErrorNumber::kSyntaxError,
                "You have an error in your SQL syntax: '?' is valid only in a prepared statement");
  }
  if (statement.kind == Kind::kEmpty && text.find_first_not_of("; \t\r\n") == text.npos) {
    throw_error(ErrorNumber::kEmptyQuery, "Query was empty");
  }
  return run_statement(statement, parameters, sink);
}

const ExecutionResult& Dispatcher::run_prepared(const PreparedStatement& statement,
                                                std::span<const Value> parameters,
                                                ResultSink& sink) {
  if (parameters.size() != statement.parameter_count) {
    throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to EXECUTE");
  }
  context_.adopt_environment(statement);
  return run_text(statement.text, parameters, nullptr, sink);
}

PreparedStatement Dispatcher::prepare_statement(std::string_view text, ResultSink* sink) {
  const ast::Statement& statement =
      parse_statement(text, context_.get_dialect(), context_.get_arena());
  if (!is_preparable(statement)) {
    throw_error(ErrorNumber::kNotPreparable,
                "This command is not supported in the prepared statement protocol yet");
  }
  if (statement.parameter_count > kMaxParameterCount) {
    throw_error(ErrorNumber::kTooManyParameters,
                "Prepared statement contains too many placeholders");
  }
  describe_statement(statement, sink);
  return {std::string(text),
          std::string(context_.get_default_database()),
          context_.get_sql_mode().flags,
          statement.parameter_count,
          get_default_collation(context_.get_client_charset()).id,
          context_.get_connection_collation().id};
}

void Dispatcher::describe_statement(const ast::Statement& statement, ResultSink* sink) {
  if (is_run_by_executor(statement)) {
    const StatementContext context = context_.make_statement_context();
    const std::vector<ResultColumn> columns = context_.get_executor().describe(statement, context);
    if (sink != nullptr && !columns.empty()) {
      sink->send_columns(columns, {context.result_collation, context.time_zone, context.database});
    }
  } else if (sink != nullptr && statement.kind == Kind::kMaintainTable) {
    describe_maintenance(context_, statement.as<ast::MaintainTable>(), *sink);
  } else if (sink != nullptr && statement.kind == Kind::kShow) {
    describe_show(context_, statement.as<ast::Show>(), *sink);
  } else if (const auto* prefixed = statement.try_as<ast::SetStatement>()) {
    describe_with_variables(*prefixed, sink);
  }
  for (const ast::Expression* expression : list_evaluated_expressions(statement)) {
    context_.get_executor().resolve_expression(*expression, context_.make_statement_context());
  }
  if (is_table_command(statement)) {
    context_.note_table_use();
  }
}

// A preparation must have no effect, so it applies only the assignments of literals.
void Dispatcher::describe_with_variables(const ast::SetStatement& statement, ResultSink* sink) {
  check_stack();
  SqlMode unused_mode;
  ProgramEnvironment* const program = context_.get_frame().program;
  const ScopedValue restores_mode(program != nullptr ? program->sql_mode : unused_mode,
                                  context_.get_sql_mode());
  const absl::Cleanup restore_variables = [&, variables = context_.get_variables(),
                                           counts = context_.get_progress().counts] {
    context_.change_settings().variables = variables;
    context_.get_progress().counts.last_insert_id = counts.last_insert_id;
    context_.get_prefix_values().clear();
  };
  if (statement.statement->kind != Kind::kSetStatement) {
    for (const ast::VariableAssignment& assignment : statement.assignments) {
      if (is_prefix_assignment(assignment) && is_constant_assignment(assignment)) {
        assign_variables(context_, {&assignment, 1}, {}, /*is_prefix=*/true);
      }
    }
    context_.apply_limits();
  }
  describe_statement(*statement.statement, sink);
}

const ExecutionResult& Dispatcher::run_statement(const ast::Statement& statement,
                                                 std::span<const Value> parameters,
                                                 ResultSink& sink) {
  if (const ast::LocalFile* file = find_local_file(statement);
      file && !context_.get_frame().local_file) {
    // Reports a missing table or privilege before the client sends the file.
    context_.get_transactions().avoid_implicit_begin();
    context_.get_executor().describe(statement, context_.make_statement_context());
    return result_ = {.requested_file = std::string(file->name)};
  }
  if (is_run_by_executor(statement)) {
    return context_.get_executor().execute(statement, parameters, context_.make_statement_context(),
                                           sink);
  }
  if (const auto* set = statement.try_as<ast::SetStatement>()) {
    return run_with_variables(*set, parameters, sink);
  }
  if (const auto* execute = statement.try_as<ast::Execute>()) {
    return run_named(*execute, sink);
  }
  result_ = {};
  std::string_view& restriction = context_.get_frame().effect_restriction;
  const ScopedValue restricts_effects(
      restriction, allows_function_effects(statement) || context_.get_transactions().is_nested()
                       ? restriction
                       : "this statement");
  run_command(statement, parameters, sink);
  return result_;
}

void Dispatcher::run_command(const ast::Statement& statement, std::span<const Value> parameters,
                             ResultSink& sink) {
  if (TransactionControl& transactions = context_.get_transactions();
      is_temporary_definition(statement) && !transactions.is_in_transaction() &&
      !transactions.is_nested()) {
    transactions.avoid_implicit_begin();
  }
  bool is_repeatable = true;
  switch (statement.kind) {
    case Kind::kBegin:
      return begin_transaction(context_, statement.as<ast::Begin>());
    case Kind::kEndTransaction:
      return end_transaction(context_, statement.as<ast::EndTransaction>());
    case Kind::kSavepoint:
      return run_savepoint(context_, statement.as<ast::Savepoint>());
    case Kind::kLockTables:
      return lock_tables(context_, statement.as<ast::LockTables>());
    case Kind::kUnlockTables:
      return unlock_tables(context_);
    case Kind::kFlush:
      return context_.get_transactions().commit();
    case Kind::kKill:
      return kill_connection(context_, statement.as<ast::Kill>(), parameters);
    case Kind::kUse:
      return use_database(context_, statement.as<ast::Use>().database);
    case Kind::kSet:
      assign_variables(context_, statement.as<ast::Set>().assignments, parameters);
      result_.is_constant_set =
          context_.get_prefix_values().empty() &&
          std::ranges::all_of(statement.as<ast::Set>().assignments, is_constant_assignment);
      return;
    case Kind::kDo:
      for (const ast::Expression* expression : statement.as<ast::Do>().expressions) {
        context_.evaluate(*expression, parameters);
      }
      return;
    case Kind::kShow:
      result_ = run_show(context_, statement.as<ast::Show>(), parameters, sink);
      return;
    case Kind::kMaintainTable:
      context_.get_commit_description().is_repeatable = true;
      context_.get_timer().lift_account_time_limit();
      result_ = maintain_tables(context_, statement.as<ast::MaintainTable>(), sink);
      return;
    case Kind::kCreateTable:
      context_.require_effects_allowed();
      return retry_after_deadlock(
          context_,
          [&] {
            result_ =
                create_table(context_, statement.as<ast::CreateTable>(), parameters, is_repeatable);
          },
          is_repeatable);
    case Kind::kAnonymousProgram:
      return request_anonymous_program(statement, parameters);
    case Kind::kPrepare:
      return prepare_named(statement.as<ast::Prepare>());
    case Kind::kDeallocate: {
      const std::string_view name = statement.as<ast::Deallocate>().name;
      get_named(name, "DEALLOCATE PREPARE");
      context_.change_settings().prepared_statements.erase(fold_name(name));
      return;
    }
    default:
      // A restart lets waiting writes go first, which in a swap would reach the retired table.
      return retry_after_deadlock(
          context_, [&] { run_schema_change(statement); }, is_repeatable,
          /*is_preferred_victim=*/statement.kind == Kind::kRenameTable &&
              statement.as<ast::RenameTable>().pairs.size() == 1);
  }
}

void Dispatcher::request_anonymous_program(const ast::Statement& statement,
                                           std::span<const Value> parameters) {
  ProgramDefinition definition{
      .database_collation = &context_.get_statement_host().get_database_collation(),
      .has_invoker_rights = true};
  set_program_body(context_, definition, statement.text);
  ProgramRequest request{
      {.definition = std::make_shared<const ProgramDefinition>(std::move(definition)),
       .database = std::string(context_.get_default_database()),
       .marker_variables = std::vector<std::string>(parameters.size()),
       .sends_out_parameters = true}};
  for (Value value : parameters) {
    if (value.kind() == ValueKind::kString && !value.is_blob()) {
      const std::uint16_t collation_id = value.get_collation_id();
      value = Value::from_string(convert_client_text(
          value.as_string(), context_.make_statement_context(), context_.get_arena()));
      value.set_collation_id(collation_id);
    }
    request.marker_values.emplace_back(value);
    request.source.variable_types.push_back(
        get_marker_type(value, context_.get_connection_collation()));
  }
  request_program(std::move(request));
}

void Dispatcher::run_schema_change(const ast::Statement& statement) {
  if (statement.parameter_count != 0) {
    throw_not_supported("parameters in this statement");
  }
  context_.require_effects_allowed();
  context_.get_timer().lift_account_time_limit();
  switch (statement.kind) {
    case Kind::kCreateDatabase:
      result_.affected_rows = create_database(context_, statement.as<ast::CreateDatabase>());
      return;
    case Kind::kAlterDatabase:
      result_.affected_rows = 1;
      return alter_database(context_, statement.as<ast::AlterDatabase>());
    case Kind::kDropDatabase:
      result_.affected_rows = drop_database(context_, statement.as<ast::DropDatabase>());
      return;
    case Kind::kAlterTable:
      result_ = alter_table(context_, statement.as<ast::AlterTable>());
      return;
    case Kind::kDropTable:
      return drop_tables(context_, statement.as<ast::DropTable>());
    case Kind::kDefineProgram:
      return define_program(context_, statement.as<ast::DefineProgram>());
    case Kind::kDropProgram:
      return drop_program(context_, statement.as<ast::DropProgram>());
    case Kind::kRenameTable:
      return rename_tables(context_, statement.as<ast::RenameTable>());
    case Kind::kTruncateTable:
      return truncate_table(context_, statement.as<ast::TruncateTable>());
    case Kind::kCreateView:
      return create_view(context_, statement.as<ast::CreateView>());
    case Kind::kCreateUser:
      return create_users(context_, statement.as<ast::CreateUser>());
    case Kind::kAlterUser:
      return alter_users(context_, statement.as<ast::AlterUser>());
    case Kind::kDropUser:
      return drop_users(context_, statement.as<ast::DropUser>());
    case Kind::kGrant:
      return change_grants(context_, statement.as<ast::Grant>());
    default:
      TDB_CHECK(statement.kind == Kind::kEmpty, "kind={}", static_cast<int>(statement.kind));
  }
}

const ExecutionResult& Dispatcher::run_with_variables(const ast::SetStatement& statement,
                                                      std::span<const Value> parameters,
                                                      ResultSink& sink) {
  check_stack();
  // As in MariaDB, only the last of consecutive SET STATEMENT clauses applies.
  if (const auto* inner = statement.statement->try_as<ast::SetStatement>()) {
    for (const ast::VariableAssignment& assignment : statement.assignments) {
      get_variable_definition(assignment.name);
    }
    return run_with_variables(*inner, parameters, sink);
  }
  for (const ast::VariableAssignment& assignment : statement.assignments) {
    if (!is_prefix_assignment(assignment)) {
      throw_not_supported("this assignment in SET STATEMENT");
    }
  }
  if (context_.get_transactions().is_nested()) {
    context_.get_settings_store().save_nested_settings();
  }
  SqlMode unused_mode;
  ProgramEnvironment* const program = context_.get_frame().program;
  const ScopedValue restores_mode(program != nullptr ? program->sql_mode : unused_mode,
                                  context_.get_sql_mode());
  SystemVariables variables = context_.get_variables();
  const std::uint64_t last_insert_id = context_.get_progress().counts.last_insert_id;
  assign_variables(context_, statement.assignments, parameters, /*is_prefix=*/true);
  const absl::Cleanup restore_variables = [&, prefixed = context_.get_variables()] {
    if (std::ranges::any_of(statement.assignments, is_of_last_insert_id)) {
      context_.get_progress().counts.last_insert_id = last_insert_id;
    }
    copy_new_assignments(prefixed, context_.get_variables(), statement, variables);
    context_.change_settings().variables = std::move(variables);
  };
  context_.apply_limits();
  const ExecutionResult& result = run_statement(*statement.statement, parameters, sink);
  if (take_program_request()) {
    throw_not_supported("SET STATEMENT for CALL or a compound statement");
  }
  return result;
}

PreparedStatement Dispatcher::prepare_source(const ast::Expression& source) {
  reject_stored_calls(source);
  const ScopedValue restricts_effects(context_.get_frame().effect_restriction,
                                      std::string_view("PREPARE"));
  const TypedValue value = context_.evaluate(source);
  if (value.value.is_null()) {
    return prepare_statement("NULL", nullptr);
  }
  std::string_view text = to_text(value.value, value.type, context_.make_conversion_context());
  if (const Charset charset = value.type.get_charset(); charset != Charset::kBinary) {
    const Charset client_charset = context_.get_client_charset();
    text = convert_charset(text, charset, client_charset, context_.get_arena()).text;
  }
  CrashGuard::set_statement(text);
  return prepare_statement(text, nullptr);
}

void Dispatcher::prepare_named(const ast::Prepare& statement) {
  const std::string name = fold_name(statement.name);
  context_.change_settings().prepared_statements.erase(name);
  if (context_.get_settings().prepared_statements.size() == kMaxNamedStatementCount) {
    throw_error(ErrorNumber::kTooManyPreparedStatements,
                "A session can have {} named prepared statements", kMaxNamedStatementCount);
  }
  PreparedStatement prepared = prepare_source(*statement.source);
  context_.get_settings_store().require_settings_space(prepared.text.size());
  context_.change_settings().prepared_statements.emplace(name, std::move(prepared));
  result_.info = "Statement prepared";
}

const PreparedStatement& Dispatcher::get_named(std::string_view name,
                                               std::string_view operation) const {
  const auto& statements = context_.get_settings().prepared_statements;
  const auto entry = statements.find(fold_name(name));
  if (entry == statements.end()) {
    throw_error(ErrorNumber::kUnknownPreparedStatement,
                "Unknown prepared statement handler ({}) given to {}", name, operation);
  }
  return entry->second;
}

const ExecutionResult& Dispatcher::run_named(const ast::Execute& statement, ResultSink& sink) {
  Arena& arena = context_.get_arena();
  const PreparedStatement& prepared =
      statement.source != nullptr
          ? *arena.create<PreparedStatement>(prepare_source(*statement.source))
          : get_named(statement.name, "EXECUTE");
  std::vector<Value> parameters;
  for (const ast::Expression* argument : statement.arguments) {
    reject_stored_calls(*argument);
    const ScopedValue restricts_effects(context_.get_frame().effect_restriction,
                                        std::string_view("EXECUTE"));
    auto [value, type] = context_.evaluate(*argument);
    if (value.kind() == ValueKind::kDatetime) {
      const std::int64_t local = *to_datetime(value, type, context_.make_conversion_context());
      value = type.id == TypeId::kDate ? Value::from_date(local) : Value::from_datetime(local);
    } else if (!value.is_null() && type.is_uuid()) {
      value = Value::from_uuid(value.as_string());
    } else if (!value.is_null() && type.has_collation()) {
      // A parameter's text is in the client's character set, whatever its collation.
      const std::string_view text = to_text(value, type, context_.make_conversion_context());
      const Charset client_charset = context_.get_client_charset();
      value = type.get_charset() == Charset::kBinary
                  ? Value::from_blob(text)
                  : Value::from_string(
                        convert_charset(text, type.get_charset(), client_charset, arena).text);
      if (type.collation != nullptr) value.set_collation_id(type.collation->id);
    }
    // The largest scale also stands for an unknown one.
    if (!value.is_null() && type.is_temporal() && type.scale < kMaxFractionDigits)
      value.set_declared_scale(type.scale);
    parameters.push_back(value);
  }
  CrashGuard::set_statement(prepared.text);  // Its name may stand for any statement.
  const ExecutionResult& result = run_prepared(prepared, parameters, sink);
  if (program_request_) {
    ProgramSource& source = program_request_->source;
    source.sends_out_parameters = false;
    std::ranges::transform(statement.arguments, source.marker_variables.begin(),
                           [](const ast::Expression* argument) {
                             const auto* variable = argument->try_as<ast::UserVariable>();
                             return variable != nullptr ? variable->name : "";
                           });
  }
  return result;
}

}  // namespace tenantdb::sql
