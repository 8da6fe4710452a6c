#pragma once

#include <cstdint>

#include "base/result.h"

namespace tenantdb::txn {

// Of transfer.proto. Added fields do not change it.
inline constexpr std::uint32_t kTransferFormatVersion = 6;

inline Error make_malformed_transfer_error() {
  return {ErrorCode::kCorruption, "carried transactions are malformed"};
}

}  // namespace tenantdb::txn
