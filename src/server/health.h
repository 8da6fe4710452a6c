#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/status.h"

namespace tenantdb::server {

// An account that this server owns, and that does not serve or lacks a copy; or one whose standby
// on this server lacks history.
struct DegradedAccount {
  std::string name;
  std::string_view problem;  // docs/cli.md lists the values.
  std::string detail;
  std::optional<std::string> witness;  // Its server.
  bool commits_alone = false;
  bool is_serving = false;
  AccountId id{};
  Sequence witness_start{};
};

struct CopySummary {
  std::uint64_t owner_count = 0;
  std::uint64_t standby_count = 0;
  std::uint64_t candidate_count = 0;
  std::uint64_t retired_count = 0;
  std::uint64_t alone_count = 0;         // Owned accounts whose commits are on one disk.
  std::uint64_t commits_per_second = 0;  // Of the owned accounts.
  std::vector<DegradedAccount> degraded_accounts;
};

CopySummary summarize_copies(const std::vector<cluster::CopyStatus>& copies,
                             int expected_copy_count);

}  // namespace tenantdb::server
