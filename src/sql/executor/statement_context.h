#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "sql/expression/factory.h"
#include "sql/parser/ast_expression.h"
#include "sql/parser/dialect.h"
#include "txn/transaction_manager.h"

namespace tenantdb::sql {

// What a statement does to a table: a set of bits.
enum TableAccess : std::uint8_t {
  kAccessSelect = 1,
  kAccessInsert = 2,
  kAccessUpdate = 4,
  kAccessDelete = 8,
  kAccessForUpdate = 16,  // Only for check_table_access(). It needs no privilege.
  kAccessExplain = 32,    // Likewise, for a view or its table. The invoker's privileges apply.

};

// Holds for the column of every row that the statement needs. Text is UTF-8.
struct VirtualTableFilter {
  std::uint32_t column_index = 0;
  std::string_view value;  // The column equals it, unless `admits` is set.
  std::function<bool(std::string_view)> admits;
};

// Where a table's name is written: in the statement itself, or in the query of a view.
struct ViewScope {
  bool is_in_view = false;              // A view's names never refer to temporary tables.
  std::string definer;                  // Empty if the session's own grants apply.
  bool allows_missing_definer = false;  // As in ViewDefinition.
};

// The session's services to the executor. Every method may throw SqlError.
class StatementHost {
 public:
  virtual ~StatementHost() = default;

  // Each returns a transaction on which begin_statement() has been called. The first is requested
  // only by statements that use a base table, the second only for temporary tables.
  virtual txn::Transaction& get_transaction() = 0;
  virtual txn::Transaction& get_temporary_transaction() = 0;
  // For the rest of the statement. Call it before get_transaction().
  virtual void set_lock_timeout(std::uint64_t seconds) = 0;
  // Waits until a metadata lock on `space` is available, and does not keep it.
  virtual void wait_for_metadata_lock(txn::Space space, txn::LockWait wait) = 0;
  // Keeps a query from beginning the transaction that `autocommit = 0` implies. Returns false if it
  // has no effect. Call it before get_transaction().
  virtual bool try_run_outside_transaction() = 0;
  // Reverts that, and releases the statement's metadata locks. Requires: it has read no row.
  virtual void run_inside_transaction() = 0;

  // Plan with the result: it is the same when another server repeats the statement.
  virtual double record_estimate(double estimate) = 0;

  // Returns a table that hides the catalog, or null: a temporary table, a virtual table, or the
  // target of CREATE TABLE ... SELECT. It must stay valid until the statement ends.
  virtual const Table* find_session_table(std::string_view database, std::string_view name) = 0;
  // Checks grants, LOCK TABLES and READ ONLY. Called before the table is looked up.
  virtual void check_table_access(std::string_view database, std::string_view name,
                                  std::string_view alias, std::uint8_t access,
                                  const ViewScope& scope) = 0;
  // Calls `consume` with each row. The filters are hints, which the executor applies again.
  virtual void scan_virtual_table(const Table& table, std::span<const VirtualTableFilter> filters,
                                  absl::FunctionRef<void(std::span<const Value>)> consume) = 0;

  // The contents of the client's file, and the collation of its text unless the statement names
  // one.
  virtual std::string_view get_local_file() const = 0;
  virtual const Collation& get_database_collation() = 0;

  // The value stays valid until the variable changes. An unset user variable is NULL.
  virtual TypedValue get_user_variable(std::string_view name) = 0;
  virtual void set_user_variable(std::string_view name, Value value,
                                 const ExpressionType& type) = 0;
  // The type must depend only on the name. Strings are allocated from `arena`.
  virtual TypedValue get_system_variable(std::string_view name, ast::VariableScope scope,
                                         Arena& arena) = 0;
};

class Execution;
class ProgramHost;

// The variables of the stored program that a statement is part of.
struct ProgramVariables {
  const ExpressionType* types = nullptr;
  const OwnedValue* values = nullptr;
};

struct StatementContext {
  txn::TransactionManager& transactions;
  StatementHost& host;
  SessionAccess& session;
  Diagnostics& diagnostics;
  const TimeZone* time_zone = nullptr;

  std::string_view database;  // Empty if none is selected.
  TypingOptions typing;
  Dialect dialect;                             // Must follow from typing.sql_mode.
  Charset client_charset = Charset::kUtf8mb4;  // Of the statement's text.
  // A `?` marker's text arrives in the first and is converted to the second. They follow SET NAMES,
  // whereas a prepared statement's own text keeps the settings of its preparation.
  Charset parameter_charset = client_charset;
  const Collation* parameter_collation = typing.connection_collation;
  const Collation* result_collation = nullptr;
  std::int64_t start_time = 0;  // In microseconds since 1970.

  txn::Isolation isolation = txn::Isolation::kRepeatableRead;
  bool locks_plain_reads = false;  // SERIALIZABLE outside autocommit.
  bool is_serializable = false;
  // The transaction's snapshot does not apply to the tables of other engines than InnoDB.
  bool bypasses_snapshot = false;
  bool reports_found_rows = false;  // CLIENT_FOUND_ROWS
  bool checks_foreign_keys = true;
  bool enforces_checks = true;
  bool runs_triggers = true;
  std::uint64_t auto_increment_increment = 1;
  std::uint64_t auto_increment_offset = 1;
  std::uint64_t select_limit = std::numeric_limits<std::uint64_t>::max();  // @@sql_select_limit
  MemoryLimit memory_limit{std::size_t{256} << 20};
  ProgramHost* programs = nullptr;
  ProgramVariables program_variables;
  // The statement whose function or trigger this one is part of, or null.
  const Execution* invoker = nullptr;
  bool are_warnings_errors = false;  // For a query; statements that write decide that themselves.
};

}  // namespace tenantdb::sql
