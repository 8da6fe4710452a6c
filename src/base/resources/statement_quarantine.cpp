#include "base/resources/statement_quarantine.h"

namespace tenantdb {

void StatementQuarantine::add_statement(std::uint64_t fingerprint, TimePoint now) {
  const std::lock_guard guard(mutex_);
  expiry_times_[fingerprint] = now + kDuration;
  is_empty_ = false;
}

bool StatementQuarantine::contains_statement(std::uint64_t fingerprint, TimePoint now) {
  const std::lock_guard guard(mutex_);
  absl::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  is_empty_ = expiry_times_.empty();
  return expiry_times_.contains(fingerprint);
}

}  // namespace tenantdb
