#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/parser/ast_query.h"

namespace tenantdb::sql::ast {

struct CharacterSetClause {
  std::string_view character_set;
  std::string_view collation;
  // The keyword DEFAULT stands in place of the name.
  bool has_default_character_set = false;
  bool has_default_collation = false;
};

struct CreateDatabase : NodeOf<Statement, StatementKind::kCreateDatabase> {
  std::string_view name;
  bool if_not_exists = false;
  bool or_replace = false;
  CharacterSetClause defaults;
};

struct AlterDatabase : NodeOf<Statement, StatementKind::kAlterDatabase> {
  std::string_view name;
  CharacterSetClause defaults;
};

struct DropDatabase : NodeOf<Statement, StatementKind::kDropDatabase> {
  std::string_view name;
  bool if_exists = false;
};

// Keys and references that are written inside a column definition appear as separate elements.
struct ColumnDefinition {
  std::string_view name;
  DataType type;
  std::optional<bool> is_nullable;
  const Expression* default_value = nullptr;
  const Expression* on_update = nullptr;  // A call of CURRENT_TIMESTAMP or a synonym.
  bool is_auto_increment = false;
  std::string_view comment;
  const Expression* generated_value = nullptr;
  bool is_stored = false;
  const Expression* check = nullptr;
  bool is_invisible = false;
};

struct KeyPart {
  std::string_view column_name;
  std::optional<std::uint32_t> prefix_length;
  bool is_descending = false;
  const Expression* expression = nullptr;  // Instead of `column_name`.
};

struct IndexDefinition {
  enum class Type : std::uint8_t { kPrimary, kUnique, kPlain, kFulltext, kSpatial };
  Type type = Type::kPlain;
  std::string_view name;
  List<KeyPart> parts;
  std::string_view comment;
  bool is_declared_btree = false;
};

enum class ReferentialAction : std::uint8_t { kRestrict, kNoAction, kCascade, kSetNull };

struct ForeignKeyDefinition {
  std::string_view name;
  std::string_view index_name;
  List<std::string_view> column_names;
  TableName parent;
  List<std::string_view> parent_column_names;  // Empty for the parent's primary key.
  ReferentialAction on_delete = ReferentialAction::kRestrict;
  ReferentialAction on_update = ReferentialAction::kRestrict;
};

struct CheckDefinition {
  std::string_view name;
  const Expression* condition = nullptr;  // Null if NOT ENFORCED.
};

// Options that only tune another engine's files, such as KEY_BLOCK_SIZE, leave no trace.
struct TableOptions {
  std::string_view engine;
  CharacterSetClause defaults;
  std::optional<std::uint64_t> auto_increment;
  std::optional<std::string_view> comment;
  std::string_view row_format;
};

// One element of CREATE TABLE, or one clause of ALTER TABLE.
struct TableChange {
  enum class Type : std::uint8_t {
    kAddColumn,            // `column`, position
    kChangeColumn,         // `name`, `column`, position
    kRenameColumn,         // `name`, `new_name`
    kSetDefault,           // `name`, `default_value` (null for DROP DEFAULT)
    kDropColumn,           // `name`
    kAddIndex,             // `index`
    kDropIndex,            // `name` ("PRIMARY" for the primary key)
    kRenameIndex,          // `name`, `new_name`
    kAddForeignKey,        // `foreign_key`
    kDropForeignKey,       // `name`
    kAddCheck,             // `check`
    kDropConstraint,       // `name`: a check, a foreign key or a unique index
    kConvertCharacterSet,  // `character_set`
  };
  Type type = Type::kAddColumn;
  // IF EXISTS or IF NOT EXISTS.
  bool is_conditional = false;
  std::string_view name;
  std::string_view new_name;
  const ColumnDefinition* column = nullptr;
  bool is_first = false;
  std::string_view after_column;
  const Expression* default_value = nullptr;
  const IndexDefinition* index = nullptr;
  const ForeignKeyDefinition* foreign_key = nullptr;
  const CheckDefinition* check = nullptr;
  CharacterSetClause character_set;
};

struct CreateTable : NodeOf<Statement, StatementKind::kCreateTable> {
  TableName name;
  bool is_temporary = false;
  bool if_not_exists = false;
  bool or_replace = false;
  List<TableChange> elements;
  TableOptions options;
  TableName like_table;
  const Query* query = nullptr;
  // What to do with duplicate keys among the rows of `query`.
  bool is_ignore = false;
  bool is_replace = false;
};

// Also CREATE INDEX and DROP INDEX.
struct AlterTable : NodeOf<Statement, StatementKind::kAlterTable> {
  TableName name;
  bool if_exists = false;
  bool is_ignore = false;
  bool is_index_statement = false;
  bool forces_rebuild = false;    // FORCE
  bool requires_instant = false;  // ALGORITHM=INSTANT
  bool requires_copy = false;     // ALGORITHM=COPY
  bool requires_no_lock = false;  // LOCK=NONE
  bool requires_lock = false;     // LOCK=SHARED or EXCLUSIVE
  List<TableChange> changes;
  TableOptions options;
  TableName new_name;
};

// Also DROP VIEW.
struct DropTable : NodeOf<Statement, StatementKind::kDropTable> {
  List<TableName> names;
  bool is_view = false;
  bool is_temporary = false;
  bool if_exists = false;
};

struct RenameTable : NodeOf<Statement, StatementKind::kRenameTable> {
  struct Pair {
    TableName old_name;
    TableName new_name;
  };
  List<Pair> pairs;
  bool if_exists = false;
};

struct TruncateTable : NodeOf<Statement, StatementKind::kTruncateTable> {
  TableName name;
};

// An empty `name` is CURRENT_USER.
struct UserName {
  std::string_view name;
  std::string_view host = "%";
};

// Also ALTER VIEW.
struct CreateView : NodeOf<Statement, StatementKind::kCreateView> {
  TableName name;
  bool or_replace = false;
  bool if_not_exists = false;
  bool must_exist = false;
  std::optional<bool> is_materialized;  // Whether ALGORITHM, if present, is TEMPTABLE.
  UserName definer;
  bool has_invoker_rights = false;
  bool has_check_option = false;
  bool is_check_local = false;
  List<std::string_view> column_names;
  const Query* query = nullptr;
};

struct MaintainTable : NodeOf<Statement, StatementKind::kMaintainTable> {
  enum class Operation : std::uint8_t { kAnalyze, kCheck, kChecksum, kOptimize, kRepair };
  Operation operation = Operation::kAnalyze;
  List<TableName> names;
};

}  // namespace tenantdb::sql::ast
