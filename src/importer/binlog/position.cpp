#include "importer/binlog/position.h"

#include <absl/strings/numbers.h>

namespace tenantdb::importer {

Result<BinlogPosition> BinlogPosition::parse(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  BinlogPosition position{std::string(text.substr(0, separator))};
  if (position.file.empty() ||
      !absl::SimpleAtoi(std::string(text.substr(separator + 1)), &position.offset)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed binlog position: text={}", text);
  }
  return position;
}

Result<BinlogPosition> read_end_position(Connection& source) {
  TDB_ASSIGN(const Row status, source.query_row("SHOW MASTER STATUS"));
  return BinlogPosition::parse(status.at(0) + ':' + status.at(1));
}

Result<BinlogPosition> read_snapshot_position(Connection& source) {
  // MariaDB passes these values through global variables, which another session's SHOW STATUS can
  // overwrite. So two reads must agree.
  for (std::vector<Row> previous;;) {
    TDB_ASSIGN(std::vector<Row> rows, source.query_rows("SHOW STATUS LIKE 'binlog_snapshot_%'"));
    if (rows == previous) {
      return BinlogPosition::parse(rows.size() == 2 ? rows[0].at(1) + ':' + rows[1].at(1) : "");
    }
    previous = std::move(rows);
  }
}

}  // namespace tenantdb::importer
