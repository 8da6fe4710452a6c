#include "sql/catalog/annotation.h"

#include "base/coding.h"

namespace tenantdb::sql {
namespace {

enum class AnnotationFormat : std::uint8_t { kStatement = 1, kDrop, kDropWithTables };

void append_statement(std::string& bytes, const ReplicatedStatement& statement) {
  append_length_prefixed(bytes, statement.text);
  append_length_prefixed(bytes, statement.database);
  append_fixed(bytes, statement.sql_mode);
  append_fixed(bytes, statement.client_collation_id);
  append_fixed(bytes, statement.connection_collation_id);
  append_fixed(bytes, statement.server_collation_id);
  append_fixed(bytes, statement.auto_increment_increment);
  append_fixed(bytes, statement.auto_increment_offset);
  append_length_prefixed(bytes, statement.time_zone);
  append_fixed(bytes, statement.start_time);
  append_fixed(bytes, std::uint8_t{statement.checks_foreign_keys});
}

ReplicatedStatement read_statement(ByteReader& input) {
  return {.text = std::string(input.read_length_prefixed()),
          .database = std::string(input.read_length_prefixed()),
          .sql_mode = input.read_fixed<std::uint64_t>(),
          .client_collation_id = input.read_fixed<std::uint16_t>(),
          .connection_collation_id = input.read_fixed<std::uint16_t>(),
          .server_collation_id = input.read_fixed<std::uint16_t>(),
          .auto_increment_increment = input.read_fixed<std::uint16_t>(),
          .auto_increment_offset = input.read_fixed<std::uint16_t>(),
          .time_zone = std::string(input.read_length_prefixed()),
          .start_time = input.read_fixed<std::int64_t>(),
          .checks_foreign_keys = input.read_fixed<std::uint8_t>() != 0};
}

}  // namespace

std::string encode_annotation(const CommitAnnotation& annotation) {
  const std::optional<DroppedDatabase>& dropped = annotation.dropped_database;
  std::string bytes;
  append_fixed(bytes, !dropped                  ? AnnotationFormat::kStatement
                      : dropped->table_versions ? AnnotationFormat::kDropWithTables
                                                : AnnotationFormat::kDrop);
  append_length_prefixed(bytes, annotation.statement);
  if (dropped) {
    append_length_prefixed(bytes, dropped->name);
  } else if (annotation.replication_method != ReplicationMethod::kUnknown) {
    // Earlier releases ignore these trailing bytes.
    append_fixed(bytes, annotation.replication_method);
    if (annotation.replicated_statement) {
      append_statement(bytes, *annotation.replicated_statement);
    }
  }
  if (dropped && dropped->table_versions) {
    for (const std::string& version : *dropped->table_versions) {
      append_length_prefixed(bytes, version);
    }
  }
  return bytes;
}

Result<CommitAnnotation> decode_annotation(std::string_view bytes) {
  ByteReader input(bytes);
  const auto format = input.read_fixed<AnnotationFormat>();
  CommitAnnotation annotation{std::string(input.read_length_prefixed())};
  if (format == AnnotationFormat::kDrop || format == AnnotationFormat::kDropWithTables) {
    annotation.dropped_database = {std::string(input.read_length_prefixed())};
  } else if (!input.empty()) {
    annotation.replication_method = input.read_fixed<ReplicationMethod>();
    if (!input.empty()) {
      annotation.replicated_statement = read_statement(input);
    }
  }
  if (format == AnnotationFormat::kDropWithTables) {
    std::vector<std::string>& versions = annotation.dropped_database->table_versions.emplace();
    while (input.ok() && !input.empty()) {
      versions.emplace_back(input.read_length_prefixed());
    }
  }
  if (!input.ok() || format < AnnotationFormat::kStatement ||
      format > AnnotationFormat::kDropWithTables) {
    return make_error(ErrorCode::kCorruption, "malformed annotation: format={} size={}",
                      static_cast<int>(format), bytes.size());
  }
  return annotation;
}

}  // namespace tenantdb::sql
