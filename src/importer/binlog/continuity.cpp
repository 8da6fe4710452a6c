#include "importer/binlog/continuity.h"

#include "importer/binlog/stream.h"

namespace tenantdb::importer {
namespace {

Result<std::string> read_reset_count(Connection& source) {
  TDB_ASSIGN(const Row row, source.query_row("SHOW GLOBAL STATUS LIKE 'Com_reset'"));
  return row.at(1);
}

}  // namespace

Result<BinlogContinuity> BinlogContinuity::start(Connection& source) {
  BinlogContinuity continuity;
  TDB_ASSIGN(continuity.start_time_, read_source_time(source));
  TDB_ASSIGN(continuity.reset_count_, read_reset_count(source));
  TDB_ASSIGN(const BinlogPosition end, read_end_position(source));
  continuity.file_ = end.file;
  return continuity;
}

Result<void> BinlogContinuity::verify(const Endpoint& endpoint, Connection& source) const {
  TDB_ASSIGN(const std::string reset_count, read_reset_count(source));
  if (reset_count == reset_count_) {
    return {};
  }
  // The counter includes RESET QUERY CACHE and refused statements, which leave the file.
  const Result<std::int64_t> creation_time = read_creation_time(endpoint, file_);
  if (creation_time.has_error(ErrorCode::kUnavailable)) {
    return creation_time.error();
  }
  if (creation_time && *creation_time < start_time_) {
    return {};
  }
  return make_error(ErrorCode::kAborted, "the source may have reset its binlog: file={}", file_);
}

Result<std::int64_t> read_source_time(Connection& source) {
  TDB_ASSIGN(const Row row, source.query_row("SELECT UNIX_TIMESTAMP()"));
  return std::stoll(row[0]);
}

// The stream starts with a rotation that has no time, and then has the file's first event.
Result<std::int64_t> read_creation_time(const Endpoint& source, const std::string& file) {
  constexpr std::uint64_t kFirstOffset = 4;
  TDB_ASSIGN(BinlogStream stream, BinlogStream::open(source, {file, kFirstOffset}));
  while (stream.get_position().offset == kFirstOffset) {
    TDB_TRY(stream.read_event({file, UINT64_MAX}));
  }
  return stream.get_event_time();
}

}  // namespace tenantdb::importer
