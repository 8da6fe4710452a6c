#include "mysql/gateway/buffer_budget.h"

#include <algorithm>

namespace tenantdb::mysql {

bool BufferBudget::replace_charge(AccountId account, std::size_t old_bytes, std::size_t new_bytes) {
  const std::lock_guard guard(lock_);
  std::size_t& total_bytes = charged_bytes_[account];
  const bool fits = total_bytes - old_bytes + new_bytes <= max_account_bytes_;
  if (fits) {
    total_bytes = total_bytes - old_bytes + new_bytes;
  }
  if (total_bytes == 0) {
    charged_bytes_.erase(account);
  }
  return fits;
}

bool BufferReservation::try_resize(std::size_t byte_count) {
  const std::size_t new_bytes = byte_count - std::min(byte_count, kFreeBytes);
  if (new_bytes != charged_bytes_ && !budget_.replace_charge(account_, charged_bytes_, new_bytes)) {
    return false;
  }
  charged_bytes_ = new_bytes;
  return true;
}

}  // namespace tenantdb::mysql
