#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "sql/catalog/program_definition.h"
#include "sql/catalog/table_engine.h"
#include "sql/types/type.h"
#include "txn/space.h"

// Names and stored SQL text are UTF-8, in the default dialect. Database and table names are case
// sensitive; column and index names are not.
namespace tenantdb::sql {

// The numeric values of the enumerations in this file are part of the stored format.
enum class DefaultKind : std::uint8_t {
  kNone,  // A nullable column then defaults to NULL.
  kValue,
  kCurrentTimestamp,
  kExpression,
};

inline constexpr std::string_view kIndexExpressionPrefix = "!hidden!";

struct ColumnDefinition {
  std::string name;
  Type type;
  // The column's position in stored rows. Until a table is rebuilt, an added column takes
  // TableDefinition::field_count++ and a dropped one leaves a gap, so neither rewrites any row.
  std::uint32_t field_index = 0;
  // The column's value in rows that were stored before it was added.
  OwnedValue absent_value;
  DefaultKind default_kind = DefaultKind::kNone;
  OwnedValue default_value;  // Already converted to `type`.
  std::string default_expression;
  bool updates_to_current_timestamp = false;
  bool is_auto_increment = false;
  // Empty unless the column is generated. VIRTUAL columns are stored too.
  std::string generated_expression;
  bool is_declared_stored = false;
  std::string check_expression;
  std::string comment;
  bool is_invisible = false;  // A statement uses it only by naming it.

  // This is how a JSON column appears in a dump.
  bool has_json_check() const {
    return type.is_string() && check_expression.starts_with("json_valid(");
  }
  // As in MariaDB, ON UPDATE CURRENT_TIMESTAMP makes the zero date a NOT NULL column's default.
  bool lacks_default() const {
    return default_kind == DefaultKind::kNone && !type.is_nullable && !updates_to_current_timestamp;
  }
  bool is_generated() const { return !generated_expression.empty(); }
  // Whether the column exists only to hold a part of an index on an expression. The name marks it,
  // so that it stays one in a dump, which MariaDB can load.
  bool is_index_expression() const {
    return is_invisible && is_generated() && name.starts_with(kIndexExpressionPrefix);
  }
};

struct KeyPart {
  std::uint32_t column_index = 0;
  std::uint32_t prefix_length = 0;  // In characters; 0 for the whole value.
  bool is_descending = false;

  bool operator==(const KeyPart&) const = default;
};

enum class IndexKind : std::uint8_t { kPrimary, kUnique, kPlain, kFulltext };

struct IndexDefinition {
  static constexpr std::uint32_t kUnknownWritePosition = 0;       // Stored by f901cce.
  static constexpr std::uint32_t kNewWritePosition = UINT32_MAX;  // Only in a TableDraft.

  std::string name;
  IndexKind kind = IndexKind::kPlain;
  std::vector<KeyPart> parts;
  std::string comment;
  bool is_implicit = false;  // Created for a foreign key.
  // The order, from 1, in which InnoDB would write the indexes, and check their foreign keys.
  std::uint32_t write_position = kNewWritePosition;
  bool is_spatial = false;  // Declared SPATIAL. It is a plain index on a prefix of the value.
  bool is_declared_btree = false;  // Dumps keep it, since it matters to MariaDB's MEMORY engine.

  bool is_unique() const { return kind == IndexKind::kPrimary || kind == IndexKind::kUnique; }
};

enum class ReferentialAction : std::uint8_t { kRestrict, kNoAction, kCascade, kSetNull };

// See foreign_key_index.h for the index that each of the two tables needs.
struct ForeignKeyDefinition {
  std::string name;
  std::vector<std::uint32_t> column_indexes;
  std::string parent_database;  // Empty for the table's own database.
  std::string parent_table;
  std::vector<std::string> parent_columns;
  ReferentialAction on_delete = ReferentialAction::kRestrict;
  ReferentialAction on_update = ReferentialAction::kRestrict;
};

struct CheckDefinition {
  std::string name;
  std::string expression;
};

enum class CheckOption : std::uint8_t { kNone, kLocal, kCascaded };
inline constexpr std::string_view kCheckOptionNames[] = {"NONE", "LOCAL", "CASCADED"};

// String literals have the collation of the view's TableDefinition.
struct ViewDefinition {
  std::string query_text;  // Unqualified names are in the view's own database.
  std::string definer;
  bool has_invoker_rights = false;
  // The definer did not exist when the view was created, as in a dump from another server. While it
  // is missing, the view serves only logins that have the privileges on its tables themselves.
  bool allows_missing_definer = false;
  CheckOption check_option = CheckOption::kNone;
  // Every column of a table is qualified in `query_text`, so other names are aliases of select
  // items.
  bool has_qualified_columns = false;
  bool is_materialized = false;  // ALGORITHM=TEMPTABLE, which makes the view read-only.

  std::string_view get_algorithm_name() const {
    return is_materialized ? "TEMPTABLE" : "UNDEFINED";
  }
};

enum class TableKind : std::uint8_t {
  kBase,
  kView,     // `columns` holds the names, and the types as of the view's creation.
  kVirtual,  // information_schema; rows come from StatementHost::scan_virtual_table.
};

// The structure of a table, without anything that identifies its database or its storage. Equal
// definitions are one object in memory (intern_definition), and so share cached plans.
struct TableDefinition {
  static constexpr int kDefaultDivisionScaleIncrement = 4;

  std::string name;
  TableKind kind = TableKind::kBase;
  std::vector<ColumnDefinition> columns;
  std::uint32_t field_count = 0;
  // The primary key, if there is one, comes first. Otherwise rows are keyed by a hidden counter.
  std::vector<IndexDefinition> indexes;
  std::vector<ForeignKeyDefinition> foreign_keys;
  std::vector<CheckDefinition> checks;
  const Collation* collation = &get_default_collation(Charset::kUtf8mb4);
  TableEngine engine = TableEngine::kInnoDb;
  std::string row_format;
  std::string comment;
  ViewDefinition view;
  // Rows were stored under the expression rules of f901cce, which therefore stay: literals have
  // utf8mb4_general_ci instead of `collation`, JSON functions return utf8mb4, and quotients are
  // rounded for every comparison.
  bool has_legacy_expressions = false;
  // An expression may have another result in release 0.3.0, which must not open the table.
  bool requires_current_expressions = false;
  // The div_precision_increment of the session that gave the table its first division.
  int division_scale_increment = kDefaultDivisionScaleIncrement;

  // Whether stored rows may still hold the values of dropped columns.
  bool has_dropped_fields() const { return field_count > columns.size(); }
  bool has_generated_column() const;
  bool has_primary_key() const {
    return !indexes.empty() && indexes.front().kind == IndexKind::kPrimary;
  }
  // Whether the first index is a primary key, or a unique key on whole NOT NULL columns, which
  // MariaDB treats as one.
  bool has_clustered_index() const;
  bool is_indexed(std::uint32_t column_index) const;
  std::optional<std::uint32_t> find_column(std::string_view column_name) const;
  std::optional<std::uint32_t> find_index(std::string_view index_name) const;
  std::optional<std::uint32_t> find_auto_increment_column() const;
  // If the auto-increment column starts no index, returns the first one that contains it. MyISAM
  // and Aria then number the rows separately for each value of the preceding parts.
  std::optional<std::uint32_t> find_numbering_index() const;
  // Numbers the fields in column order, for a new or rebuilt table.
  void reset_fields();
};

using TableDefinitionPtr = std::shared_ptr<const TableDefinition>;

// Returns the process's one copy of `definition`. Thread-safe.
TableDefinitionPtr intern_definition(const TableDefinition& definition);

// Compares column, index or alias names.
bool are_names_equal(std::string_view left, std::string_view right);

struct QualifiedName {
  std::string database;
  std::string name;

  auto operator<=>(const QualifiedName&) const = default;
};

// A table or view of one database.
struct Table {
  TableDefinitionPtr definition;
  std::string database_name;
  DatabaseId database{};  // txn::kTemporaryDatabase for a temporary table.
  // Holds the rows by primary key and the auto-increment counter (the largest value used), and is
  // the space that statements lock. Unused for a view.
  SpaceId row_space{};
  // One per index; that of the primary key is `row_space`. An entry holds the primary key too, so
  // changing the primary key or a type in it rebuilds every index.
  std::vector<SpaceId> index_spaces;
  // Written into each row. Rises with each stored change of the table.
  std::uint32_t version = 0;
  std::int64_t creation_time = 0;  // In seconds since 1970.
  // Every commit that changed rows under an earlier version has at most this sequence.
  Sequence valid_after{};
  // The tables whose foreign keys name this one. Filled in when the table is read.
  std::vector<QualifiedName> child_tables;
  // Those with the same timing and event run in this order.
  std::vector<ProgramDefinitionPtr> triggers;

  bool is_temporary() const { return database == txn::kTemporaryDatabase; }
  txn::Space get_row_space() const { return {database, row_space}; }
  txn::Space get_index_space(std::size_t index) const { return {database, index_spaces[index]}; }
};

using TablePtr = std::shared_ptr<const Table>;

struct Database {
  std::string name;
  DatabaseId id{};
  const Collation* collation = &get_default_collation(Charset::kUtf8mb4);
};

}  // namespace tenantdb::sql
