#pragma once

#include <cstdint>

#include "base/resources/session_meter.h"
#include "sql/session.h"
#include "sql/session/session_login.h"
#include "sql/session/statement_timer.h"

namespace tenantdb::sql {

// The limits on the memory of a session's running statement.
class MemoryLimits final : private StatementLimits {
 public:
  MemoryLimits(const SqlOptions& options, const SessionLogin& login, const StatementTimer& timer)
      : options_(options), login_(login), timer_(timer) {}

  void apply_limits();
  // From here on, the statement may have committed, so lack of memory no longer fails it.
  void lift_limits();
  MemoryLimit get_memory_limit() const;
  // The most bytes of one result row.
  std::uint64_t get_max_row_bytes() const;

 private:
  // StatementLimits.
  std::uint64_t get_max_statement_bytes() const override;
  std::uint64_t get_max_account_bytes() const override;
  bool is_interrupted() const override { return timer_.is_interrupted(); }

  const SqlOptions& options_;
  const SessionLogin& login_;
  const StatementTimer& timer_;
};

}  // namespace tenantdb::sql
