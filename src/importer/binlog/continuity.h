#pragma once

#include <cstdint>
#include <string>

#include "importer/binlog/position.h"

// RESET MASTER reuses file names and offsets, so positions alone do not identify events.
namespace tenantdb::importer {

// Proves that the binlog has not been reset since start() was called.
class BinlogContinuity {
 public:
  static Result<BinlogContinuity> start(Connection& source);

  // Fails with kAborted without that proof. Requires: the source has not restarted.
  Result<void> verify(const Endpoint& endpoint, Connection& source) const;

 private:
  std::int64_t start_time_ = 0;
  std::string reset_count_;
  std::string file_;
};

// Both return Unix seconds. The second fails with kCorruption if `file` is missing.
Result<std::int64_t> read_source_time(Connection& source);
Result<std::int64_t> read_creation_time(const Endpoint& source, const std::string& file);

}  // namespace tenantdb::importer
