#include "txn/cutover_guard.h"

#include <algorithm>
#include <mutex>

namespace tenantdb::txn {

CutoverGuard::Deferral::Deferral(CutoverGuard& guard, TimePoint end_time,
                                 const LockWaitState& lock_wait)
    : guard_(guard) {
  const std::lock_guard lock(guard_.lock_);
  request_ = guard_.requests_.insert(guard_.requests_.end(), {end_time, &lock_wait});
}

CutoverGuard::Deferral::~Deferral() {
  const std::lock_guard lock(guard_.lock_);
  guard_.requests_.erase(request_);
}

bool CutoverGuard::is_cutover_deferred() const {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  return std::ranges::any_of(requests_, [now](const Request& request) {
    return now < request.end_time && !request.lock_wait->is_waiting;
  });
}

}  // namespace tenantdb::txn
