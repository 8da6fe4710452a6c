#include "txn/transaction/counters.h"

#include <algorithm>
#include <limits>
#include <mutex>

namespace tenantdb::txn {

std::uint64_t Counters::advance(Space space, std::uint64_t minimum, std::uint64_t count) {
  std::unique_lock lock(lock_);
  auto entry = values_.find(space);
  if (entry == values_.end()) {
    lock.unlock();
    const std::uint64_t stored = pipeline_ == nullptr ? 0 : pipeline_->get_stored_counter(space);
    lock.lock();
    entry = values_.try_emplace(space, stored).first;
  }
  const std::uint64_t value = std::max(entry->second, minimum);
  entry->second = value + std::min(count, std::numeric_limits<std::uint64_t>::max() - value);
  return value;
}

void Counters::forget(Space space) {
  const std::lock_guard guard(lock_);
  values_.erase(space);
}

void Counters::export_values(std::string& output) {
  const std::lock_guard guard(lock_);
  append_varint(output, values_.size());
  for (const auto& [space, value] : values_) {
    append_fixed(output, space);
    append_varint(output, value);
  }
}

void Counters::import_values(ByteReader& input) {
  for (std::uint64_t count = input.read_varint(); count > 0 && input.ok(); --count) {
    const auto space = input.read_fixed<Space>();
    advance(space, input.read_varint(), 0);
  }
}

}  // namespace tenantdb::txn
