#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "cluster/directory/directory.h"

// The typed contents of the directory. docs/replication.md lists the keys.
namespace tenantdb::cluster {

// Random; identifies one request to move an account.
enum class MoveId : std::uint64_t {};

inline constexpr std::size_t kMaxNameBytes = 64;

struct CopyLocation {
  std::string server;
  CopyId copy_id{};

  bool operator==(const CopyLocation&) const = default;
};

struct MoveRequest {
  MoveId id{};
  std::string destination;

  bool operator==(const MoveRequest&) const = default;
};

// The placement of one account. Its copies are on distinct servers.
struct AccountRecord {
  std::string name;
  AccountId id{};
  Epoch epoch{};
  CopyLocation owner;
  // Holds every committed record, and may take over.
  std::optional<CopyLocation> standby;
  // The copies that are being brought up to date: a move's destination and the next standby.
  std::vector<CopyLocation> candidates;
  std::optional<MoveRequest> move;
  // The only copy may lack acknowledged commits. It does not serve until an operator accepts it.
  bool needs_recovery = false;
  // Of the directory entry; not part of its value.
  Revision revision = kAbsent;
  // False after a hand-over that only servers know of: the entry at `revision` names the source.
  bool is_stored = true;

  bool operator==(const AccountRecord&) const = default;
};

// Orders the versions of one account's record. A hand-over raises the epoch but not the revision.
bool is_newer(const AccountRecord& record, const AccountRecord& other);
// Whether the standby is a move's destination. It may then be the owner already.
bool allows_handover(const AccountRecord& record);
// The servers on which `record` places a copy, the owner first.
std::vector<std::string> get_copy_servers(const AccountRecord& record);

// Valid only while the account called `account_name` exists and has `account_id`.
struct LoginRecord {
  std::string account_name;
  AccountId account_id{};

  bool operator==(const LoginRecord&) const = default;
};

// What a server's configuration says about it.
struct ServerIdentity {
  std::string name;
  std::string zone;
  std::string sql_address;
  std::string peer_address;
  std::string admin_address;
  std::string data_directory;
  std::int64_t pid = 0;
};

struct ServerLoad {
  std::uint64_t total_disk_bytes = 0;
  std::uint64_t available_disk_bytes = 0;
  std::uint64_t owner_count = 0;    // Accounts that it owns.
  std::uint64_t standby_count = 0;  // Accounts of which it is the standby.
  std::uint64_t commits_per_second = 0;
};

// A server's registration. Only that server writes it, every few seconds while it changes.
struct ServerRecord {
  ServerIdentity identity;
  ServerLoad load;
  bool draining = false;
  WallTime update_time{};
  std::uint64_t store_id = 0;  // Identifies the contents of its data directory.
  // The server's WAL was durable up to here, so a shorter one comes from an old or empty disk.
  Lsn wal_watermark{};
  // Such a disk was found, and not all account records reflect it yet.
  bool disk_rolled_back = false;
};

// Account and server names have 1 to kMaxNameBytes ASCII letters, digits, '_', '-' or '.', and
// start with a letter, a digit or '_'. `kind` names the parameter in the kInvalidArgument error.
Result<void> validate_name(std::string_view kind, std::string_view name);

}  // namespace tenantdb::cluster
