#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <vector>

namespace tenantdb::cluster {

// Divides a server's disk space among its witnesses' logs. The owner of a log beyond its share
// replaces it once the archive has its commits, and meanwhile limits its writes. Thread-safe.
class WitnessBudget {
 public:
  static constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

  // `usable_bytes` is what the server's own commits can still use.
  void update_shares(const std::vector<std::uint64_t>& log_sizes, std::uint64_t usable_bytes);

  std::uint64_t get_share_bytes() const { return share_bytes_; }
  // In bytes per second, for each log beyond its share.
  std::uint64_t get_write_rate() const { return write_rate_; }
  bool is_any_share_exceeded() const { return is_any_share_exceeded_; }
  bool do_logs_exceed_usable_space() const { return do_logs_exceed_usable_space_; }

 private:
  std::atomic<std::uint64_t> share_bytes_ = kUnlimited;
  std::atomic<std::uint64_t> write_rate_ = 0;
  std::atomic<bool> is_any_share_exceeded_ = false;
  std::atomic<bool> do_logs_exceed_usable_space_ = false;
};

}  // namespace tenantdb::cluster
