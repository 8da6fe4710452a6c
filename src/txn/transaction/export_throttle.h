#pragma once

#include <cstdint>

#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb::txn {

// While a move has a backlog of open transactions to send, limits the large ones to a quarter of
// the rate at which it sends, so that the backlog shrinks. Thread-safe.
class ExportThrottle {
 public:
  explicit ExportThrottle(Runtime& runtime) : runtime_(runtime) {}

  // Reports an export that has left a backlog. The limit ends if no other follows soon.
  void record_export(std::uint64_t byte_count);
  void end_limit();

  void record_writes(std::uint64_t byte_count);
  // Suspends until the exports have made up for the recorded writes. The caller holds locks, so
  // that takes at most a second, and a tenth of the time until `statement_deadline`.
  void wait_for_credit(TimePoint statement_deadline);

 private:
  Runtime& runtime_;
  Mutex mutex_;
  ConditionVariable changed_;
  TimePoint end_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();
  std::int64_t credit_bytes_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::txn
