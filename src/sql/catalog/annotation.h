#pragma once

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

// What a DDL commit adds to a change log.
struct CommitAnnotation {
  std::string statement;  // UTF-8, without passwords.
  std::optional<DroppedDatabase> dropped_database;
};

std::string encode_annotation(const CommitAnnotation& annotation);
Result<CommitAnnotation> decode_annotation(std::string_view bytes);

}  // namespace tenantdb::sql
