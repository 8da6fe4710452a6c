#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "importer/connection.h"
#include "importer/findings.h"

namespace tenantdb::importer {

struct ObjectName {
  std::string database;
  std::string name;

  std::string to_quoted() const;
  auto operator<=>(const ObjectName&) const = default;
};

// Selects a value's text form; see importer/row_text.h.
enum class ValueFormat : std::uint8_t {
  kInteger,
  kDecimal,
  kFloating,
  kOrdinal,
  kTemporal,
  kUuid,
  kText,
  kBinary
};

struct Column {
  std::string quoted_name;
  ValueFormat format = ValueFormat::kBinary;
  std::string charset;
  // Of FLOAT(M,D) or DOUBLE(M,D), such as 99.9. The stored value that is nearest can be larger.
  std::string max_value;
  // Of a virtual column that calls a JSON function: the SQL condition that an operand is malformed.
  // MariaDB then reads the text up to the fault, and tenantdb may compute another value.
  std::string malformed_json_condition;
  bool has_update_action = false;  // A table with ON UPDATE CASCADE or SET NULL references it.
  bool is_unsigned = false;
  bool is_key = false;  // It is part of the primary key, or of the unique key that serves as one.
  bool is_generated = false;
  bool is_virtual = false;
  bool updates_to_current_time = false;

  bool is_numeric() const { return format <= ValueFormat::kOrdinal; }
};

struct Table {
  ObjectName name;
  std::string quoted_name;
  std::string definition;
  std::uint64_t definition_hash = 0;  // It does not cover the AUTO_INCREMENT counter.
  bool has_snapshots = false;         // Its engine is InnoDB.
  std::uint64_t estimated_bytes = 0;
  std::uint64_t estimated_row_count = 0;
  std::vector<Column> columns;
  // The first column of the primary key, if that is an integer.
  std::optional<std::size_t> range_column;
  // Equal for tables that foreign keys connect. The binlog omits the effects of cascades, so the
  // destination repeats them, and needs such tables at one position.
  std::size_t group = 0;
  bool has_delete_action = false;  // A child table has ON DELETE CASCADE or SET NULL.
  // A function or trigger may change foreign_key_checks between two rows of one statement, and the
  // binlog has only the first row's setting.
  bool has_uncertain_cascades = false;

  bool has_virtual_json_column() const;
};

struct Database {
  std::string name;
  std::string collation;
};

struct Schema {
  std::vector<Database> databases;
  std::map<ObjectName, Table> tables;
};

// Fails with kNotFound if concurrent DDL removes an object.
Result<Schema> read_schema(Connection& source, std::span<const std::string> databases,
                           Findings& findings);

// Runs `query` for each database, whose name replaces {0}, in one round trip. MariaDB answers such
// a query of information_schema without opening other databases.
Result<std::vector<Row>> query_each_database(Connection& connection, std::string_view query,
                                             std::span<const std::string> databases);

// These work on the source and on the destination.
Result<std::vector<ObjectName>> list_tables(Connection& connection,
                                            std::span<const std::string> databases);
// The next AUTO_INCREMENT value of each table that has one.
Result<std::map<ObjectName, std::uint64_t>> read_counters(Connection& connection,
                                                          std::span<const std::string> databases);

}  // namespace tenantdb::importer
