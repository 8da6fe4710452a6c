#include "txn/transaction/export_throttle.h"

#include <algorithm>
#include <mutex>

#include "base/probe.h"

namespace tenantdb::txn {
namespace {

constexpr Duration kExportTimeout = 1s;
constexpr Duration kMaxDelay = 1s;
// A write may be sent twice, in its memtable and then in its run, so a backlog shrinks only
// above 2.
constexpr std::uint64_t kSentBytesPerWrittenByte = 4;
constexpr std::int64_t kMaxCreditBytes = std::int64_t{1} << 20;

}  // namespace

void ExportThrottle::record_export(std::uint64_t byte_count) {
  const std::lock_guard guard(mutex_);
  end_time_ = runtime_.now() + kExportTimeout;
  credit_bytes_ =
      std::min(kMaxCreditBytes,
               credit_bytes_ + static_cast<std::int64_t>(byte_count / kSentBytesPerWrittenByte));
  changed_.notify_all();
}

void ExportThrottle::end_limit() {
  const std::lock_guard guard(mutex_);
  end_time_ = TimePoint::min();
  credit_bytes_ = 0;
  changed_.notify_all();
}

void ExportThrottle::record_writes(std::uint64_t byte_count) {
  const std::lock_guard guard(mutex_);
  if (runtime_.now() < end_time_) {
    credit_bytes_ -= static_cast<std::int64_t>(byte_count);
  }
}

void ExportThrottle::wait_for_credit(TimePoint statement_deadline) {
  const TimePoint start_time = runtime_.now();
  const TimePoint deadline =
      start_time + std::min(kMaxDelay, (statement_deadline - start_time) / 10);
  std::unique_lock lock(mutex_);
  while (credit_bytes_ < 0 && runtime_.now() < std::min(end_time_, deadline)) {
    TDB_PROBE("txn.throttled_by_export");
    changed_.wait_until(lock, std::min(end_time_, deadline));
  }
}

}  // namespace tenantdb::txn
