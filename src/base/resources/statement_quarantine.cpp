#include "base/resources/statement_quarantine.h"

#include "base/hash.h"

namespace tenantdb {

std::uint64_t StatementQuarantine::compute_fingerprint(std::string_view account_name,
                                                       std::string_view text) {
  return compute_hash64(text, compute_hash64(account_name));
}

void StatementQuarantine::add_statement(std::uint64_t fingerprint, TimePoint now) {
  const std::lock_guard guard(mutex_);
  expiry_times_[fingerprint] = now + kDuration;
  is_empty_ = false;
}

bool StatementQuarantine::contains_statement(std::string_view account_name, std::string_view text,
                                             TimePoint now) {
  const std::uint64_t fingerprint = compute_fingerprint(account_name, text);
  const std::lock_guard guard(mutex_);
  absl::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  is_empty_ = expiry_times_.empty();
  return expiry_times_.contains(fingerprint);
}

}  // namespace tenantdb
