#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

namespace tenantdb {

// While sessions use more, a long request returns its freed pages. They would stay in its thread's
// arena, while other requests take the same allowance from other arenas.
inline constexpr std::int64_t kPageReleaseBytes = std::int64_t{512} << 20;

// What the sessions of one account use in this process. Thread-safe.
struct AccountUsage {
  explicit AccountUsage(std::string account_name) : name(std::move(account_name)) {}

  const std::string name;

  std::atomic<std::int64_t> memory_bytes = 0;
  // Totals since ResourceGovernor last converted them to rates.
  std::atomic<std::uint64_t> cpu_nanoseconds = 0;
  std::atomic<std::uint64_t> read_bytes = 0;
  std::atomic<std::uint64_t> written_bytes = 0;

  // Each statement reads this, so it has its own cache line.
  alignas(64) std::atomic<bool> exceeds_cpu_share = false;  // See ResourceGovernor.

  // Guarded by the lock of RequestWorkers.
  std::size_t running_worker_count = 0;
  std::uint64_t last_grant_number = 0;
};

// The heap memory that one session has allocated and nobody has freed yet. It outlives the session
// while any of that memory does. Thread-safe.
class MemoryCharge {
 public:
  explicit MemoryCharge(std::shared_ptr<AccountUsage> account) : account_(std::move(account)) {}

  // The sum of all charges in the process.
  static std::int64_t get_process_bytes() { return process_bytes_; }
  static std::int64_t get_peak_process_bytes() { return peak_process_bytes_; }
  static void reset_peak_process_bytes() { peak_process_bytes_ = process_bytes_.load(); }
  // Whether the pages of a large allocation return to the kernel when it is freed, in any arena.
  static bool should_release_pages() { return process_bytes_ > page_release_bytes_; }
  static void set_page_release_bytes(std::int64_t byte_count) { page_release_bytes_ = byte_count; }

  std::int64_t get_bytes() const { return bytes_; }
  void add_bytes(std::int64_t byte_count) {
    bytes_ += byte_count;
    account_->memory_bytes += byte_count;
    const std::int64_t total_bytes = process_bytes_ += byte_count;
    for (std::int64_t peak = peak_process_bytes_;
         peak < total_bytes && !peak_process_bytes_.compare_exchange_weak(peak, total_bytes);) {
    }
  }

 private:
  static inline constinit std::atomic<std::int64_t> process_bytes_ = 0;
  static inline constinit std::atomic<std::int64_t> peak_process_bytes_ = 0;
  static inline constinit std::atomic<std::int64_t> page_release_bytes_ = INT64_MAX;

  const std::shared_ptr<AccountUsage> account_;
  std::atomic<std::int64_t> bytes_ = 0;
};

}  // namespace tenantdb
