// SET and USE.

#include "sql/ddl/program_checks.h"
#include "sql/inspect/system_transaction.h"
#include "sql/parser/printer.h"
#include "sql/scoped_value.h"
#include "sql/session/account_defaults.h"
#include "sql/session/commands.h"
#include "sql/session/storage_exemption.h"
#include "sql/show/information_schema.h"

namespace tenantdb::sql {
namespace {

using Assignment = ast::VariableAssignment;

// Returns the variable of a SET GLOBAL. Those without a session value belong to the server.
const VariableDefinition& get_account_variable(SessionContext& context, std::string_view name) {
  const std::span<const VariableDefinition> definitions = list_variable_definitions();
  const auto definition = std::ranges::find(definitions, name, &VariableDefinition::name);
  if (name == "timestamp" || name == "last_insert_id" || name == "identity") {
    throw_error(ErrorNumber::kSessionVariable,
                "Variable '{}' is a SESSION variable and can't be used with SET GLOBAL", name);
  }
  if (!context.get_session_login().get_login().is_main || definition == definitions.end() ||
      definition->access == VariableDefinition::Access::kReadOnly) {
    throw_error(ErrorNumber::kPrivilegeRequired,
                "Access denied; you need (at least one of) the SUPER privilege(s) for this "
                "operation");
  }
  if (name == "character_set_database") {
    throw_not_supported("SET GLOBAL character_set_database; set character_set_server");
  }
  return *definition;
}

std::string format_global_assignments(const SystemVariables& changes) {
  std::string statement;
  for (const auto& [definition, text] : changes.assignments) {
    const bool is_string = definition->kind == VariableDefinition::Kind::kString;
    statement += fmt::format("{} {} = {}", statement.empty() ? "SET GLOBAL" : ",", definition->name,
                             is_string ? quote_string(text) : text);
  }
  return statement;
}

// Collects the effects of one SET statement. Its expressions see the values from before it.
class VariableChange {
 public:
  VariableChange(SessionContext& context, std::span<const Value> parameters)
      : context_(context),
        parameters_(parameters),
        overrides_(context.get_transactions().get_overrides()) {}

  void add_assignment(const Assignment& assignment) {
    switch (assignment.type) {
      case Assignment::Type::kUserVariable:
        user_values_.emplace_back(assignment.name,
                                  context_.evaluate(*assignment.value, parameters_));
        return;
      case Assignment::Type::kProgramVariable:
        throw_not_supported("this assignment in SET STATEMENT");
      case Assignment::Type::kSystemVariable:
        return add_system_variable(assignment);
      case Assignment::Type::kNextTransaction:
        return add_transaction_characteristic(assignment);
      case Assignment::Type::kNames:
      case Assignment::Type::kCharacterSet:
        return add_character_set(assignment);
    }
  }

  // A stored function may have written, so user variables are assigned before the commit, whose
  // outcome holds them. The other changes follow everything that can report a move.
  void apply(bool is_prefix) {
    TransactionControl& transactions = context_.get_transactions();
    const StorageExemption exemption(transactions, default_changes_ && !enables_autocommit_);
    if (default_changes_) [[unlikely]] {
      if (is_prefix) {
        throw_not_supported("GLOBAL in SET STATEMENT");
      }
      write_defaults();
    }
    if (!enables_autocommit_) {
      assign_user_variables();
    }
    if (is_prefix) {
      transactions.finish_prefix();
    } else if (enables_autocommit_) {
      transactions.finish_statement_and_commit();
      assign_user_variables();
    } else {
      transactions.finish_statement();
    }
    if (has_overrides_) {
      transactions.get_overrides() = overrides_;
    }
    if (last_insert_id_) {
      context_.get_progress().counts.last_insert_id = *last_insert_id_;
    }
    if (program_mode_) {
      context_.get_frame().program->sql_mode = *program_mode_;
    }
    if (variables_ && variables_->assignments != context_.get_variables().assignments) {
      if (transactions.is_nested()) {
        context_.get_settings_store().save_nested_settings();
      }
      context_.change_settings().variables = std::move(*variables_);
    }
    for (const VariableDefinition* definition : assigned_variables_) {
      if (is_prefix) {
        context_.get_prefix_values()[definition] =
            read_variable(context_, *definition, ast::VariableScope::kSession).value_or("");
      } else if (!transactions.is_nested()) {
        context_.get_progress().unreported_variables.insert(definition);
      }
    }
  }

 private:
  void assign_user_variables() {
    for (const auto& [name, value] : user_values_) {
      context_.get_statement_host().set_user_variable(name, value.value, value.type);
    }
  }

  SystemVariables& get_variables() {
    return variables_ ? *variables_ : variables_.emplace(context_.get_variables());
  }

  void assign(std::string_view name, std::string_view text) {
    assigned_variables_.push_back(&get_variable_definition(name));
    assign_variable(get_variables(), *assigned_variables_.back(), std::string(text));
  }

  // Includes the earlier assignments of this statement.
  SystemVariables get_defaults() const {
    SystemVariables defaults =
        get_cached_defaults(context_.get_catalog(), context_.get_statement_id());
    if (default_changes_) {
      for (const auto& [definition, text] : default_changes_->assignments) {
        assign_variable(defaults, *definition, text);
      }
    }
    return defaults;
  }

  // SET GLOBAL neither ends the open transaction nor belongs to it. If the statement has no other
  // effect, it commits like any write, whose receipt keeps a new owner from repeating it.
  // Otherwise a new owner runs it again, and store_defaults() recognizes that.
  void write_defaults() {
    TransactionControl& transactions = context_.get_transactions();
    const std::string statement = format_global_assignments(*default_changes_);
    if (statement.empty()) {
      return;
    }
    check_announced_variables(*default_changes_);
    if (transactions.is_in_transaction() || has_overrides_ || !assigned_variables_.empty() ||
        !user_values_.empty()) {
      if (context_.is_replaying()) {
        return;  // The original has committed, and others may have changed the defaults since.
      }
      get_or_throw(run_system_transaction(
          transactions.get_manager(), statement,
          [&](txn::Transaction& transaction) {
            store_defaults(transaction, *default_changes_, context_.get_statement_id());
          },
          {.max_commits_per_second =
               context_.get_session_login().get_limits().max_commits_per_second.value_or(
                   txn::CommitLimits::kUnlimited)}));
      return;
    }
    has_overrides_ = true;  // Those for the next transaction outlast this commit.
    transactions.avoid_implicit_begin();
    txn::Transaction& transaction = transactions.get_main_transaction();
    transactions.note_base_table_write();
    store_defaults(transaction, *default_changes_);
    get_or_throw(transaction.set_annotation(kSystemDatabase, encode_annotation({statement})));
  }

  std::string compute_text(const VariableDefinition& definition, const Assignment& assignment) {
    if (assignment.value == nullptr) {
      const bool is_global = assignment.scope == ast::VariableScope::kGlobal;
      return read_variable(context_, definition, is_global ? SystemVariables() : get_defaults())
          .value_or("");
    }
    return to_variable_text(context_, definition,
                            context_.evaluate(*assignment.value, parameters_));
  }

  bool try_skip_replication_setting(const Assignment& assignment) {
    if (!is_replication_setting(assignment.name)) {
      return false;
    }
    context_.get_diagnostics().add(
        Severity::kWarning, ErrorNumber::kNotSupported,
        fmt::format(
            "'{}' is not set: there is no binary log, and the change log holds every commit",
            assignment.name));
    return true;
  }

  void add_system_variable(const Assignment& assignment) {
    if (try_skip_replication_setting(assignment)) {
      return;
    }
    if (assignment.scope == ast::VariableScope::kGlobal) {
      const VariableDefinition& definition = get_account_variable(context_, assignment.name);
      std::string text = compute_text(definition, assignment);
      return assign_variable(default_changes_ ? *default_changes_ : default_changes_.emplace(),
                             definition, std::move(text));
    }
    const VariableDefinition& definition = get_variable_definition(assignment.name);
    if (definition.flag == &SystemVariables::runs_triggers &&
        !context_.get_session_login().get_login().is_main) {
      throw_error(ErrorNumber::kPrivilegeRequired,
                  "Access denied; only the main login can set '{}'", definition.name);
    }
    std::string text = compute_text(definition, assignment);
    // A replay could compute another value, as from changed defaults. It checks user variables.
    if (assignment.value == nullptr ||
        (assignment.value->kind != ast::ExpressionKind::kLiteral &&
         assignment.value->kind != ast::ExpressionKind::kUserVariable)) {
      context_.get_inputs().record_effect(text);
    }
    assigned_variables_.push_back(&definition);
    if (definition.name == "last_insert_id" || definition.name == "identity") {
      last_insert_id_ = std::stoull(text);
    } else if (definition.name == "sql_mode" && context_.get_frame().program != nullptr) {
      SystemVariables parsed;
      assign_variable(parsed, definition, std::move(text));
      program_mode_ = parsed.sql_mode;
    } else if (definition.name == "autocommit" && context_.get_transactions().is_nested()) {
      throw_autocommit_in_function();
    } else {
      const bool was_autocommit = get_variables().is_autocommit;
      assign_variable(*variables_, definition, std::move(text));
      enables_autocommit_ |= variables_->is_autocommit && !was_autocommit;
      cancel_override(definition);
    }
  }

  // As in MariaDB, the session's new value replaces one for the next transaction.
  void cancel_override(const VariableDefinition& definition) {
    if (context_.get_transactions().is_in_transaction()) {
      return;
    }
    if (definition.flag == &SystemVariables::is_read_only) {
      has_overrides_ |= std::exchange(overrides_.is_read_only, std::nullopt).has_value();
    } else if (definition.name == "tx_isolation" || definition.name == "transaction_isolation") {
      has_overrides_ |= std::exchange(overrides_.isolation, std::nullopt).has_value();
    }
  }

  void add_transaction_characteristic(const Assignment& assignment) {
    if (context_.get_transactions().is_in_transaction() ||
        context_.get_transactions().is_nested()) {
      throw_error(
          ErrorNumber::kTransactionInProgress,
          "Transaction characteristics can't be changed while a transaction is in progress");
    }
    const VariableDefinition& definition = get_variable_definition(assignment.name);
    SystemVariables parsed;
    assign_variable(parsed, definition, compute_text(definition, assignment));
    if (definition.kind == VariableDefinition::Kind::kBoolean) {
      overrides_.is_read_only = parsed.is_read_only;
    } else {
      overrides_.isolation = parsed.isolation;
    }
    has_overrides_ = true;
  }

  void add_character_set(const Assignment& assignment) {
    const Charset charset =
        assignment.name.empty() ? get_defaults().client_charset : get_charset(assignment.name);
    const Collation& collation =
        resolve_collation(assignment.name, assignment.collation, get_default_collation(charset));
    if (assignment.name.empty()) {
      context_.get_inputs().record_effect(collation.name);  // A replay may find other defaults.
    }
    assign("character_set_client", get_charset_name(collation.charset));
    assign("character_set_results", get_charset_name(collation.charset));
    assign("character_set_connection", get_charset_name(collation.charset));
    assign("collation_connection",
           assignment.type == Assignment::Type::kNames
               ? collation.name
               : context_.get_statement_host().get_database_collation().name);
  }

  SessionContext& context_;
  std::span<const Value> parameters_;
  std::optional<SystemVariables> variables_;
  std::optional<SqlMode> program_mode_;
  std::optional<SystemVariables> default_changes_;  // Has the GLOBAL assignments.
  std::vector<const VariableDefinition*> assigned_variables_;
  TransactionControl::Overrides overrides_;
  bool has_overrides_ = false;
  bool enables_autocommit_ = false;  // Even if a later assignment disables it again.
  std::vector<std::pair<std::string_view, TypedValue>> user_values_;
  std::optional<std::uint64_t> last_insert_id_;
};

}  // namespace

void assign_variables(SessionContext& context, ast::List<Assignment> assignments,
                      std::span<const Value> parameters, bool is_prefix) {
  const bool assigns_settings = std::ranges::any_of(assignments, [](const Assignment& assignment) {
    return assignment.type != Assignment::Type::kUserVariable;
  });
  std::string_view& restriction = context.get_frame().effect_restriction;
  const ScopedValue restricts_effects(restriction,
                                      assigns_settings && !context.get_transactions().is_nested()
                                          ? std::string_view("SET of a system variable")
                                          : restriction);
  VariableChange change(context, parameters);
  for (const Assignment& assignment : assignments) {
    change.add_assignment(assignment);
  }
  change.apply(is_prefix);
}

void use_database(SessionContext& context, std::string_view name) {
  if (name.empty()) {
    throw_error(ErrorNumber::kNoDatabaseSelected, "No database selected");
  }
  if (is_information_schema(name)) {
    name = kInformationSchema;
  } else if (!context.get_session_login().can_see_database(name)) {
    context.get_session_login().throw_database_access_denied(name);
  } else if (context.get_catalog().find_database(name) == nullptr) {
    throw_error(ErrorNumber::kUnknownDatabase, "Unknown database '{}'", name);
  }
  if (context.get_variables().database_collation != nullptr) {
    assign_variable(context.change_settings().variables,
                    get_variable_definition("character_set_database"), "");
  }
  context.set_database(name);
}

}  // namespace tenantdb::sql
