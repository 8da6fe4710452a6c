#pragma once

#include <cstdint>

#include "cluster/directory/records.h"

// Whether the recoveries of an account have kept a log's commits; see journal/recovery.md.
namespace tenantdb::cluster {

enum class Lineage : std::uint8_t {
  kCurrent,    // No recovery has followed the log's last commit.
  kInherited,  // Each later recovery has kept all acknowledged commits of the log.
  // It has commits beyond a lossless recovery: unacknowledged ones, unless a source was an image.
  kUnverified,
  kAbandoned,  // A recovery has omitted its last commits, which may have been acknowledged.
  kUnknown,    // The record does not describe each later recovery.
};

Lineage classify_lineage(const AccountRecord& record, const LogEnd& end);

constexpr bool is_in_newest_lineage(Lineage lineage) {
  return lineage == Lineage::kCurrent || lineage == Lineage::kInherited ||
         lineage == Lineage::kUnverified;
}

// The Recovery::kept_end of a recovery of `record` that loses no acknowledged commit.
LogEnd make_lossless_end(const AccountRecord& record);

// Describes the recovery that has produced `record`.
void add_recovery(AccountRecord& record, const LogEnd& kept_end,
                  const std::optional<LogEnd>& actual_end = std::nullopt);

}  // namespace tenantdb::cluster
