#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

// The names that MariaDB's replication protocol gives to points in an account's history.
namespace tenantdb::sql {

// The offset of a binlog file's first event.
inline constexpr std::uint32_t kBinlogStartOffset = 4;

// Identifies one history of one account. Within it, a sequence always denotes the same commit.
struct BinlogSource {
  // `recovery_count` is that of the owner's epoch.
  static BinlogSource for_account(AccountId account, std::uint64_t recovery_count);

  bool operator==(const BinlogSource&) const = default;

  std::uint32_t domain_id = 0;  // Depends only on the account.
  std::uint32_t server_id = 1;
};

// The point after one commit. A binlog file begins at every such point.
struct BinlogPosition {
  static std::optional<BinlogPosition> parse_file_name(std::string_view name);
  static std::optional<BinlogPosition> parse_gtid(std::string_view text);

  std::string format_file_name() const;
  std::string format_gtid() const;

  BinlogSource source;
  Sequence sequence{};
};

// The user variables with which a client configures COM_BINLOG_DUMP.
struct BinlogDumpSettings {
  std::optional<std::string> start_gtids;  // If set, they replace the file name and the offset.
  bool needs_heartbeats = false;
};

}  // namespace tenantdb::sql
