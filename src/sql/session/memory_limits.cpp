#include "sql/session/memory_limits.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// Prevents overflow in multiples of a limit.
constexpr std::size_t kMaxEffectiveMemoryLimit = std::size_t{1} << 56;

}  // namespace

void MemoryLimits::apply_limits() {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->set_limits(this);
  }
}

void MemoryLimits::lift_limits() {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->set_limits(nullptr);
  }
}

MemoryLimit MemoryLimits::get_memory_limit() const {
  return {login_.get_limits().max_query_memory_bytes.value_or(options_.max_query_memory_bytes),
          &login_.get_catalog().get_account_memory()};
}

// Whatever the account's limit, a client can read back what it was able to send.
std::uint64_t MemoryLimits::get_max_row_bytes() const {
  return std::max(get_memory_limit().byte_count, 2 * options_.max_allowed_packet);
}

// These two bound all allocations, such as syntax trees, plans, uncommitted writes and locks.
std::uint64_t MemoryLimits::get_max_statement_bytes() const {
  return 2 * std::min(get_memory_limit().byte_count, kMaxEffectiveMemoryLimit) +
         options_.max_transaction_memory_bytes;
}

std::uint64_t MemoryLimits::get_max_account_bytes() const {
  return MemoryLimit::kAccountFactor *
             std::min(get_memory_limit().byte_count, kMaxEffectiveMemoryLimit) +
         2 * options_.max_transaction_memory_bytes;
}

}  // namespace tenantdb::sql
