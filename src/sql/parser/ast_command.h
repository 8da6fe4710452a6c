#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/parser/ast_ddl.h"
#include "sql/program_attributes.h"

namespace tenantdb::sql::ast {

// Only comments.
struct Empty : NodeOf<Statement, StatementKind::kEmpty> {};

struct Use : NodeOf<Statement, StatementKind::kUse> {
  std::string_view database;
};

// SET TRANSACTION appears as assignments to tx_isolation and tx_read_only.
struct VariableAssignment {
  enum class Type : std::uint8_t {
    kUserVariable,
    kProgramVariable,  // `variable_index` is as in ProgramVariable.
    kSystemVariable,
    kNextTransaction,  // SET TRANSACTION without a scope.
    kNames,            // `name` is the character set; empty for DEFAULT, as for the next one.
    kCharacterSet,
  };
  Type type = Type::kSystemVariable;
  VariableScope scope = VariableScope::kUnspecified;
  std::string_view name;
  // Null for DEFAULT. A bare word assigned to a system variable is a string literal.
  const Expression* value = nullptr;
  std::string_view collation;
  std::uint32_t variable_index = 0;
};

struct Set : NodeOf<Statement, StatementKind::kSet> {
  List<VariableAssignment> assignments;
};

struct SetStatement : NodeOf<Statement, StatementKind::kSetStatement> {
  List<VariableAssignment> assignments;
  const Statement* statement = nullptr;
};

struct Do : NodeOf<Statement, StatementKind::kDo> {
  ExpressionList expressions;
};

// Also DESCRIBE of a table.
struct Show : NodeOf<Statement, StatementKind::kShow> {
  enum class Type : std::uint8_t {
    kCharacterSets,
    kCollations,
    kColumns,
    kCreateDatabase,
    kCreateProgram,
    kCreateTable,
    kCreateUser,
    kCreateView,
    kDatabases,
    kEngines,
    kErrors,
    kEvents,
    kGrants,
    kIndexes,
    kPlugins,
    kPrivileges,
    kProcessList,
    kRoutines,
    kStatus,
    kTables,
    kTableStatus,
    kTriggers,
    kVariables,
    kWarnings,
  };
  Type type = Type::kDatabases;
  bool is_full = false;
  bool is_count = false;       // SHOW COUNT(*) WARNINGS
  bool if_not_exists = false;  // SHOW CREATE DATABASE IF NOT EXISTS
  VariableScope scope = VariableScope::kUnspecified;
  TableName table;  // Statements about a database set only `table.database`.
  UserName user;
  std::optional<ProgramKind> program_kind;  // It is absent for packages, which cannot exist.
  std::optional<std::string_view> like_pattern;
  const Expression* where = nullptr;
  Limit limit;
};

struct Begin : NodeOf<Statement, StatementKind::kBegin> {
  bool has_consistent_snapshot = false;
  std::optional<bool> is_read_only;
};

struct EndTransaction : NodeOf<Statement, StatementKind::kEndTransaction> {
  bool is_commit = false;
  bool is_chained = false;
};

struct Savepoint : NodeOf<Statement, StatementKind::kSavepoint> {
  enum class Operation : std::uint8_t { kCreate, kRollBack, kRelease };
  Operation operation = Operation::kCreate;
  std::string_view name;
};

struct LockTables : NodeOf<Statement, StatementKind::kLockTables> {
  struct Item {
    TableName name;
    std::string_view alias;
    bool is_write = false;
  };
  List<Item> items;
  std::optional<std::uint32_t> timeout_seconds;
};

struct UnlockTables : NodeOf<Statement, StatementKind::kUnlockTables> {};

// FLUSH PRIVILEGES, TABLES or STATUS, for which there is no cache to flush.
struct Flush : NodeOf<Statement, StatementKind::kFlush> {
  bool has_table_names = false;
};

struct Kill : NodeOf<Statement, StatementKind::kKill> {
  bool is_query_only = false;
  const Expression* connection_id = nullptr;
};

struct Prepare : NodeOf<Statement, StatementKind::kPrepare> {
  std::string_view name;
  const Expression* source = nullptr;
};

// EXECUTE name, or EXECUTE IMMEDIATE source.
struct Execute : NodeOf<Statement, StatementKind::kExecute> {
  std::string_view name;
  const Expression* source = nullptr;
  ExpressionList arguments;
};

struct Deallocate : NodeOf<Statement, StatementKind::kDeallocate> {
  std::string_view name;
};

struct UserSpecification {
  UserName user;
  std::optional<std::string_view> password;
  std::optional<std::string_view> password_hash;  // mysql_native_password's text form.
};

// An absent option keeps the login's value.
struct LoginOptions {
  std::optional<bool> requires_tls;
  std::optional<bool> is_locked;
  std::optional<std::uint16_t> password_lifetime_days;
  bool expires_password = false;

  bool operator==(const LoginOptions&) const = default;
};

struct CreateUser : NodeOf<Statement, StatementKind::kCreateUser> {
  List<UserSpecification> users;
  LoginOptions options;
  bool if_not_exists = false;
  bool or_replace = false;
};

// Also SET PASSWORD.
struct AlterUser : NodeOf<Statement, StatementKind::kAlterUser> {
  List<UserSpecification> users;
  LoginOptions options;
  bool if_exists = false;
};

struct DropUser : NodeOf<Statement, StatementKind::kDropUser> {
  List<UserName> users;
  bool if_exists = false;
};

// Also REVOKE.
struct Grant : NodeOf<Statement, StatementKind::kGrant> {
  enum class Level : std::uint8_t {
    kAccount,     // ON *.*
    kDatabase,    // ON database.*, or ON * with an empty `database`.
    kEverywhere,  // REVOKE ALL PRIVILEGES, GRANT OPTION
  };
  bool is_revoke = false;
  // Upper case, with single spaces. ALL PRIVILEGES is "ALL".
  List<std::string_view> privileges;
  Level level = Level::kAccount;
  std::string_view database;
  List<UserSpecification> users;
  LoginOptions options;
};

}  // namespace tenantdb::sql::ast
