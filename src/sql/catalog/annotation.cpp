#include "sql/catalog/annotation.h"

#include "base/coding.h"

namespace tenantdb::sql {
namespace {

enum class AnnotationFormat : std::uint8_t { kStatement = 1, kDrop, kDropWithTables };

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
