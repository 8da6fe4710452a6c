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

  // Its evicted sessions that have not freed their memory yet.
  std::atomic<std::size_t> victim_count = 0;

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
  // Whether the sum exceeded the budget at its last change. Unlike the sum, this is rarely written.
  static bool is_budget_exceeded() { return budget_.is_exceeded.load(std::memory_order_relaxed); }
  static void set_budget_bytes(std::int64_t byte_count) {
    if (budget_.byte_count != byte_count) {
      budget_.byte_count = byte_count;
    }
    compare_with_budget(process_bytes_);
  }

  std::int64_t get_bytes() const { return bytes_; }
  void add_bytes(std::int64_t byte_count) {
    bytes_ += byte_count;
    account_->memory_bytes += byte_count;
    const std::int64_t total_bytes = process_bytes_ += byte_count;
    for (std::int64_t peak = peak_process_bytes_;
         peak < total_bytes && !peak_process_bytes_.compare_exchange_weak(peak, total_bytes);) {
    }
    compare_with_budget(total_bytes);
  }

 private:
  struct alignas(64) Budget {
    std::atomic<std::int64_t> byte_count;
    std::atomic<bool> is_exceeded;
  };

  static void compare_with_budget(std::int64_t total_bytes) {
    if (const bool is_exceeded = total_bytes > budget_.byte_count;
        is_exceeded != is_budget_exceeded()) {
      budget_.is_exceeded = is_exceeded;
    }
  }

  static inline constinit Budget budget_{INT64_MAX, false};
  static inline constinit std::atomic<std::int64_t> process_bytes_ = 0;
  static inline constinit std::atomic<std::int64_t> peak_process_bytes_ = 0;
  static inline constinit std::atomic<std::int64_t> page_release_bytes_ = INT64_MAX;

  const std::shared_ptr<AccountUsage> account_;
  std::atomic<std::int64_t> bytes_ = 0;
};

}  // namespace tenantdb
