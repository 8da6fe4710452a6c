#pragma once

#include <cstdint>
#include <memory>

#include "base/resources/account_usage.h"
#include "base/resources/allocation_sampler.h"

namespace tenantdb {

// During its lifetime, charges memory that was allocated outside any request to the session that
// has taken it over. It charges nothing if it is constructed outside a request.
class AdoptedMemory {
 public:
  explicit AdoptedMemory(std::int64_t byte_count) : byte_count_(byte_count) {
    const ChargeTarget target = exchange_charge_target(nullptr);
    exchange_charge_target(target);
    if (target != nullptr) {
      charge_ = *target;
      charge_->add_bytes(byte_count_);
    }
  }
  AdoptedMemory(const AdoptedMemory&) = delete;
  ~AdoptedMemory() {
    if (charge_ != nullptr) {
      charge_->add_bytes(-byte_count_);
    }
  }

 private:
  const std::int64_t byte_count_;
  std::shared_ptr<MemoryCharge> charge_;
};

}  // namespace tenantdb
