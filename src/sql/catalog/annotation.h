#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tenantdb::sql {

// What a database's last commit keeps of it, so that its change log stays readable.
struct DroppedDatabase {
  std::string name;
  // Every retained version of every table, in stored form and key order. Absent if too large.
  std::optional<std::vector<std::string>> table_versions;
};

// A DDL statement with all that decides its effect, for a reader of the binlog.
struct ReplicatedStatement {
  std::string text;  // In the character set of `client_collation_id`.
  std::string database;
  std::uint64_t sql_mode = 0;
  std::uint16_t client_collation_id = 0;
  std::uint16_t connection_collation_id = 0;
  std::uint16_t server_collation_id = 0;
  std::uint16_t auto_increment_increment = 1;
  std::uint16_t auto_increment_offset = 1;
  std::string time_zone;
  std::int64_t start_time = 0;  // In microseconds since 1970.
  bool checks_foreign_keys = false;
};

// How a replica repeats a commit that changes a table. Part of the stored format.
enum class ReplicationMethod : std::uint8_t {
  kUnknown,  // Written by a release without a binlog, or not by a DDL statement.
  // Tables are dropped and created as the catalog's changes show, and the commit has all new rows.
  kDefinitions,
  // Rows may have been kept or copied, so the replica runs the statement.
  kStatement,
};

// What a DDL commit adds to a change log.
struct CommitAnnotation {
  std::string statement;  // UTF-8, without passwords.
  std::optional<DroppedDatabase> dropped_database;
  // Neither is stored with `dropped_database`.
  ReplicationMethod replication_method = ReplicationMethod::kUnknown;
  // With kStatement, in the commit's first database. It is absent if no row or definition changes.
  std::optional<ReplicatedStatement> replicated_statement;
};

std::string encode_annotation(const CommitAnnotation& annotation);
Result<CommitAnnotation> decode_annotation(std::string_view bytes);

}  // namespace tenantdb::sql
