#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tenantdb::sql::ast {

template <typename T>
using List = std::span<const T>;

// The root of a node family. Each concrete node declares its `kKind`.
template <typename Kind>
struct Node {
  Kind kind;

  // Requires: kind == T::kKind.
  template <typename T>
  const T& as() const {
    return static_cast<const T&>(*this);
  }

  // Returns null if the node has another kind.
  template <typename T>
  const T* try_as() const {
    return kind == T::kKind ? &as<T>() : nullptr;
  }
};

// The base of a concrete node.
template <typename Base, auto kNodeKind>
struct NodeOf : Base {
  static constexpr auto kKind = kNodeKind;
  NodeOf() { this->kind = kNodeKind; }
};

struct TableName {
  std::string_view database;
  std::string_view name;
};

enum class StatementKind : std::uint8_t {
  // ast_query.h
  kSelect,
  kInsert,
  kUpdate,
  kDelete,
  kExplain,
  // ast_ddl.h
  kCreateDatabase,
  kAlterDatabase,
  kDropDatabase,
  kCreateTable,
  kAlterTable,
  kDropTable,
  kRenameTable,
  kTruncateTable,
  kCreateView,
  kMaintainTable,
  // ast_command.h
  kEmpty,
  kUse,
  kSet,
  kSetStatement,
  kDo,
  kShow,
  kBegin,
  kEndTransaction,
  kSavepoint,
  kLockTables,
  kUnlockTables,
  kFlush,
  kKill,
  kPrepare,
  kExecute,
  kDeallocate,
  kCreateUser,
  kAlterUser,
  kDropUser,
  kGrant,
  // ast_program.h
  kAnonymousProgram,
  kDefineProgram,
  kDropProgram,
};

struct Statement : Node<StatementKind> {
  // Without the terminating semicolon.
  std::string_view text;
  // The number of `?` markers.
  std::uint32_t parameter_count = 0;
};

}  // namespace tenantdb::sql::ast
