#include "binlog/cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <type_traits>

#include "base/coding.h"

namespace tenantdb::binlog {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
static_assert(std::has_unique_object_representations_v<Cursor>);

// An empty list selects the whole history.
Result<sql::BinlogPosition> find_gtid(const std::string& gtids, sql::BinlogSource source) {
  if (gtids.empty()) {
    return sql::BinlogPosition{source};
  }
  for (const absl::string_view part : absl::StrSplit(gtids, ',')) {
    const absl::string_view text = absl::StripAsciiWhitespace(part);
    const auto position = sql::BinlogPosition::parse_gtid({text.data(), text.size()});
    if (position && position->source.domain_id == source.domain_id) {
      return *position;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the GTID position has no entry for this account: domain_id={}",
                    source.domain_id);
}

Result<sql::BinlogPosition> find_file(std::string_view name, sql::BinlogSource source) {
  if (const auto position =
          name.empty() ? sql::BinlogPosition{source} : sql::BinlogPosition::parse_file_name(name)) {
    return *position;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "no binlog file has that name; the first one is {}",
                    sql::BinlogPosition{source}.format_file_name());
}

}  // namespace

Result<Cursor> Cursor::open(const sql::BinlogPosition& end, std::string_view file_name,
                            std::uint64_t offset, const std::optional<std::string>& start_gtids) {
  TDB_ASSIGN(const sql::BinlogPosition file,
             start_gtids ? find_gtid(*start_gtids, end.source) : find_file(file_name, end.source));
  Cursor cursor{.source = file.source, .file_start = file.sequence, .commit = file.sequence};
  cursor.offset = start_gtids ? cursor.offset : std::max(offset, cursor.offset);
  return cursor;
}

Result<Cursor> Cursor::decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto version = reader.read_fixed<std::uint8_t>();
  const auto cursor = reader.read_fixed<Cursor>();
  if (!reader.ok() || version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "malformed binlog cursor: version={} size={}",
                      version, bytes.size());
  }
  return cursor;
}

std::string Cursor::encode() const {
  std::string bytes;
  append_fixed(bytes, kFormatVersion);
  append_fixed(bytes, *this);
  return bytes;
}

Result<void> Cursor::check_history(const sql::BinlogPosition& end) const {
  const std::string gtid = sql::BinlogPosition{source, commit}.format_gtid();
  if (source.domain_id != end.source.domain_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the position belongs to another account: gtid={} binlog_end={}", gtid,
                      end.format_gtid());
  }
  if (source != end.source) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the account has been recovered, so commits up to the position may be lost; "
                      "start from a new dump: gtid={} binlog_end={}",
                      gtid, end.format_gtid());
  }
  if (commit > end.sequence) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the position is beyond the binlog's end: gtid={} binlog_end={}", gtid,
                      end.format_gtid());
  }
  return {};
}

}  // namespace tenantdb::binlog
