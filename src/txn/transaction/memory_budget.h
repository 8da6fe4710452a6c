#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "base/result.h"

namespace tenantdb::txn {

// The memory of all write sets and row locks of one account. Thread-safe.
class MemoryBudget {
 public:
  // Charges are rounded down to a multiple of this, so a small transaction never touches the shared
  // counter and is never refused.
  static constexpr std::size_t kGranuleBytes = std::size_t{64} << 10;

  // One write set's or lock owner's share. It must not outlive the budget.
  class Charge {
   public:
    Charge() = default;
    Charge(Charge&& other) noexcept
        : budget_(other.budget_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    ~Charge() { release(); }

    void set_bytes(MemoryBudget& budget, std::size_t byte_count) {
      if (byte_count -= byte_count % kGranuleBytes; byte_count != byte_count_) [[unlikely]] {
        budget_ = &budget;
        budget.used_bytes_ += byte_count - byte_count_;  // Wraps for a decrease.
        byte_count_ = byte_count;
      }
    }
    std::size_t get_bytes() const { return byte_count_; }
    void release() {
      if (byte_count_ != 0) {
        set_bytes(*budget_, 0);
      }
    }
    // Fails with kResourceExhausted if this charge is not 0 and the budget is exceeded.
    Result<void> check_growth() const {
      if (byte_count_ == 0 || budget_->used_bytes_ <= budget_->limit_bytes_) [[likely]] {
        return {};
      }
      return make_error(ErrorCode::kResourceExhausted,
                        "the account's open transactions use too much memory together: "
                        "limit_bytes={}",
                        budget_->limit_bytes_);
    }

   private:
    MemoryBudget* budget_ = nullptr;
    std::size_t byte_count_ = 0;
  };

  explicit MemoryBudget(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  std::size_t get_used_bytes() const { return used_bytes_; }
  bool should_spill_early() const { return used_bytes_ > limit_bytes_ / 4; }
  bool is_half_used() const { return used_bytes_ > limit_bytes_ / 2; }

 private:
  const std::size_t limit_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
};

}  // namespace tenantdb::txn
