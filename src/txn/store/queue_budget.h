#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace tenantdb::txn {

// Counts the bytes that the record queues of all copies hold for one purpose. Thread-safe.
class QueueBudget {
 public:
  // Charges are rounded down to a multiple of this, so a short queue never writes to the total.
  static constexpr std::uint64_t kStepBytes = std::uint64_t{16} << 10;

  using Total = std::shared_ptr<std::atomic<std::uint64_t>>;

  // One queue's part of the total, until it is destroyed. Not thread-safe.
  class Charge {
   public:
    explicit Charge(QueueBudget& budget) : total_(budget.used_bytes_) {}
    Charge(const Charge&) = delete;
    ~Charge() { set_bytes(0); }

    void set_bytes(std::uint64_t byte_count) {
      byte_count -= byte_count % kStepBytes;
      if (byte_count != byte_count_) {
        *total_ += byte_count - byte_count_;
        byte_count_ = byte_count;
      }
    }

   private:
    const Total total_;
    std::uint64_t byte_count_ = 0;
  };

  explicit QueueBudget(std::uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  std::uint64_t get_limit_bytes() const { return limit_bytes_; }
  std::uint64_t get_used_bytes() const { return *used_bytes_; }
  bool is_exceeded() const { return *used_bytes_ > limit_bytes_; }

 private:
  const std::uint64_t limit_bytes_;
  const Total used_bytes_ = std::make_shared<Total::element_type>(0);
};

}  // namespace tenantdb::txn
