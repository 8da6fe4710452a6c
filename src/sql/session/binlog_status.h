#pragma once

#include "sql/binlog_position.h"

// A session's view of its account's binlog. The functions throw SqlError.
namespace tenantdb::sql {

class SessionContext;

// It follows every commit that has been acknowledged.
BinlogPosition get_binlog_end(SessionContext& context);
// That of the open transaction's snapshot, or without one the end.
BinlogPosition get_binlog_snapshot_position(SessionContext& context);
// Checks that the session may read the binlog now.
BinlogDumpSettings authorize_binlog_dump(SessionContext& context);

}  // namespace tenantdb::sql
