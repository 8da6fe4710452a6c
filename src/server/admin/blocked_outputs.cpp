#include "server/admin/blocked_outputs.h"

#include <algorithm>
#include <mutex>

namespace tenantdb::server {

void BlockedOutputs::record_write(net::HttpExchange& exchange, TimePoint now) {
  const std::lock_guard guard(mutex_);
  write_times_[&exchange] = now;
}

void BlockedOutputs::remove_exchange(net::HttpExchange& exchange) {
  const std::lock_guard guard(mutex_);
  write_times_.erase(&exchange);
}

void BlockedOutputs::close_oldest_before(TimePoint start_time) {
  const std::lock_guard guard(mutex_);
  const auto oldest = std::min_element(
      write_times_.begin(), write_times_.end(),
      [](const auto& left, const auto& right) { return left.second < right.second; });
  if (oldest != write_times_.end() && oldest->second < start_time) {
    oldest->first->close_connection();
  }
}

}  // namespace tenantdb::server
