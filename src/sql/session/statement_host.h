#pragma once

#include <span>
#include <string_view>

#include "sql/executor/statement_context.h"

namespace tenantdb::sql {

class SessionContext;

// Error 1099 if the table is locked for reading, and otherwise 1100.
[[noreturn]] void throw_table_lock_error(std::string_view name, bool is_locked_for_reading);

// Gives the executor a session's tables and variables, and decides which tables it may use.
class SessionStatementHost final : public StatementHost {
 public:
  explicit SessionStatementHost(SessionContext& context) : context_(context) {}

  txn::Transaction& get_transaction() override;
  txn::Transaction& get_temporary_transaction() override;
  void set_lock_timeout(std::uint64_t seconds) override;
  void wait_for_metadata_lock(txn::Space space, txn::LockWait wait) override;
  bool try_run_outside_transaction() override;
  void run_inside_transaction() override;
  double record_estimate(double estimate) override;
  const Table* find_session_table(std::string_view database, std::string_view name) override;
  void check_table_access(std::string_view database, std::string_view name, std::string_view alias,
                          std::uint8_t access, const ViewScope& scope) override;
  void scan_virtual_table(const Table& table, std::span<const VirtualTableFilter> filters,
                          absl::FunctionRef<void(std::span<const Value>)> consume) override;
  std::string_view get_local_file() const override;
  const Collation& get_database_collation() override;
  TypedValue get_user_variable(std::string_view name) override;
  void set_user_variable(std::string_view name, Value value, const ExpressionType& type) override;
  TypedValue get_system_variable(std::string_view name, ast::VariableScope scope,
                                 Arena& arena) override;

 private:
  void check_table_lock(std::string_view database, std::string_view name, std::string_view alias,
                        std::uint8_t access) const;

  SessionContext& context_;
};

}  // namespace tenantdb::sql
