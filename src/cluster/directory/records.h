#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "cluster/directory/directory.h"
#include "cluster/epoch.h"

// The typed contents of the directory. docs/directory.md lists the keys. Each `unknown_fields`
// holds the encoded fields of a later version, which a rewrite of the record keeps.
namespace tenantdb::cluster {

// Random; identifies one request to move an account.
enum class MoveId : std::uint64_t {};

inline constexpr std::size_t kMaxNameBytes = 64;

// Identifies one process among those of a server. It is a revision of the directory from when that
// process registered, and so higher than those of the processes that it replaces. 0 if unknown.
enum class Incarnation : std::int64_t {};

// For a process that has read its server's incarnation key at `read_revision`.
constexpr Incarnation make_incarnation(Revision read_revision) {
  return Incarnation{to_number(read_revision) + 1};
}
constexpr Revision get_start_revision(Incarnation incarnation) {
  return Revision{to_number(incarnation)};
}

struct CopyLocation {
  std::string server;
  CopyId copy_id{};
  std::string unknown_fields;
  // Only of the owner: the last process that has written the record in that role, if one has.
  Incarnation incarnation{};

  bool operator==(const CopyLocation& other) const {
    return server == other.server && copy_id == other.copy_id;
  }
};

struct MoveRequest {
  MoveId id{};
  std::string destination;

  bool operator==(const MoveRequest&) const = default;
};

// The grace period of a dropped account, during which it keeps its copies but serves no client.
struct DropState {
  // Of the record that the drop replaced. It orders the drops of one name without a clock.
  Revision revision = kAbsent;
  WallTime time{};  // Only for display.
  // The owner subtracts the time that its monotonic clock has measured.
  std::chrono::milliseconds remaining_time{};

  bool operator==(const DropState&) const = default;
};

// The member for which commits waited until a write of the record named a witness instead.
struct ReplacedMember {
  CopyLocation location;
  Revision revision = kAbsent;  // Of the record that the write replaced.

  bool operator==(const ReplacedMember&) const = default;
};

// A member that holds only the end of the log, while an account has no standby. Commits and reads
// wait for it as for a standby. Its server may also hold a candidate.
struct Witness {
  CopyLocation location;
  Sequence start{};  // Its log begins after this commit.
  // It may hold commits from while that write was in flight. Not set for a former witness.
  std::optional<ReplacedMember> replaced_member;

  bool operator==(const Witness&) const = default;
};

// The last full member that an account with too few standbys has removed. It need not be a
// candidate.
struct Predecessor {
  CopyLocation location;
  // That copy and the former witnesses together hold every commit through this one.
  Sequence sequence{};

  bool operator==(const Predecessor&) const = default;
};

// The last commit of a log.
struct LogEnd {
  Epoch epoch{};
  Sequence sequence{};

  bool operator==(const LogEnd&) const = default;
};

// An operator's recovery; see lineage.h.
struct Recovery {
  std::uint64_t number = 0;  // The EpochFields::recovery_count that it has produced.
  LogEnd kept_end;           // It has kept each acknowledged commit through this one.
  // Of a lossless one: where its log has ended. Only an old image puts commits beyond that.
  std::optional<LogEnd> actual_end;

  bool operator==(const Recovery&) const = default;
};

// The placement of one account. Its full copies are on distinct servers.
struct AccountRecord {
  std::string name;
  AccountId id{};
  Epoch epoch{};
  CopyLocation owner;
  // Each holds every committed record, and may take over. A move's destination comes first.
  std::vector<CopyLocation> standbys;
  // The copies that are being brought up to date: a move's destination and the next standby.
  std::vector<CopyLocation> candidates;
  std::optional<Witness> witness;
  // These two may hold the only other copy of acknowledged commits, until the next standby has
  // them.
  std::optional<Predecessor> predecessor;
  // The replaced witnesses whose logs no successor has received, the oldest first.
  std::vector<Witness> former_witnesses;
  // The owner has taken over as the witness's predecessor, and may still lack that log.
  bool is_owner_incomplete = false;
  // The owner has found no witness. Only with this does it acknowledge commits that are on one
  // disk.
  bool commits_alone = false;
  // This was committed when the account lost its last standby, so an owner without it has come from
  // an old image of its disk.
  Sequence min_owner_sequence{};
  std::optional<MoveRequest> move;
  int copy_count = 0;  // An operator's choice for this account; 0 selects the owner's default.
  // The only copy may lack acknowledged commits. It does not serve until an operator accepts it.
  bool needs_recovery = false;
  // A rebuild could not tell which copy is the newest. The record only reserves the name.
  bool is_undecided = false;
  // Set exactly while `name` is a result of make_dropped_name().
  std::optional<DropState> drop;
  // Never reset. The directory then maps `id` to `name`, for servers that know an earlier name.
  bool was_renamed = false;
  // The latest ones, the oldest first. Any may be missing, such as those of release 0.4.0.
  std::vector<Recovery> recoveries;
  std::string unknown_fields;
  // Of the directory entry; not part of its value.
  Revision revision = kAbsent;
  // False after a hand-over that only servers know of: the entry at `revision` names the source.
  bool is_stored = true;

  std::optional<CopyLocation> get_first_standby() const;
  bool operator==(const AccountRecord&) const = default;
};

// Orders the versions of one account's record. A hand-over raises the epoch but not the revision.
bool is_newer(const AccountRecord& record, const AccountRecord& other);
// Whether the first standby is a move's destination. It may then be the owner already.
bool allows_handover(const AccountRecord& record);
bool is_standby(const AccountRecord& record, const CopyLocation& location);
bool is_witness(const AccountRecord& record, const CopyLocation& location);
// Whether commits wait for the replica at `location`, as a standby or as the witness.
bool is_synchronous(const AccountRecord& record, const CopyLocation& location);
// Whether the record names the log at `location`, as the witness or as a former one.
bool names_witness_log(const AccountRecord& record, const CopyLocation& location);
// Whether the record says that the copy at `location` holds every commit.
bool is_complete_copy(const AccountRecord& record, const CopyLocation& location);
// The only copy that may take over with the witness's log, or nullptr.
const CopyLocation* find_predecessor(const AccountRecord& record);
// The owner, and then the standbys.
std::vector<CopyLocation> list_full_members(const AccountRecord& record);
// The number of copies that the account should have.
int get_copy_count(const AccountRecord& record, int default_count);
// Whether it has as many standbys as that takes, and awaits none in place of a lost one.
bool has_all_standbys(const AccountRecord& record, int default_copy_count);
// What the loss of the owner's disk would cost an account, the worst first.
enum class Exposure : std::uint8_t {
  kOneDisk,          // The commits that the archive lacks.
  kWitnessOnly,      // Nothing, if the archive reaches the start of the witness's log.
  kWithPredecessor,  // Nor if the witness's predecessor returns.
  kWithStandby,
};
Exposure get_exposure(const AccountRecord& record);
// The servers on which `record` places a full copy, the owner first.
std::vector<std::string> get_copy_servers(const AccountRecord& record);

// "NAME~ID", the name of a dropped account in its grace period. validate_name() refuses it.
inline constexpr char kDroppedNameSeparator = '~';
std::string make_dropped_name(std::string_view name, AccountId id);

// The dropped accounts that a server has held, with the generation in which it learned of each.
using DroppedAccounts = std::map<AccountId, Generation>;

// False for a record from a later generation than the drop: an operator has recovered that account.
bool is_dropped(const AccountRecord& record, const DroppedAccounts& dropped_accounts);

struct GenerationRecord {
  Generation generation{};
  bool needs_rebuild = false;
  std::uint64_t rebuild_id = 0;  // Random; identifies the latest rebuild.
  // That rebuild lacked servers whose accounts it cannot have known, so no name is known to be
  // free.
  bool may_lack_accounts = false;
  std::string unknown_fields;
};

// Valid only while the account called `account_name` exists and has `account_id`.
struct LoginRecord {
  std::string account_name;
  AccountId account_id{};
  std::string unknown_fields;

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
  // These are empty in a record that release 0.2.0 or earlier has stored.
  std::string machine_id;
  std::string peer_listen_address;
  std::vector<std::string> hardware_addresses;  // Of the network interfaces.
  bool supports_undrop = true;                  // False only in the record of an earlier release.
  // Identifies the kernel's boot and the data directory's lock, which two running processes cannot
  // share. Empty unless the process serves under a ServerLease.
  std::string lock_id;
  // The same, if only the accounts that are set to one copy need that lease. Empty in the record of
  // release 0.4.0 or earlier.
  std::string account_lock_id;
};

struct ServerLoad {
  std::uint64_t total_disk_bytes = 0;
  std::uint64_t available_disk_bytes = 0;
  std::uint64_t owner_count = 0;    // Accounts that it owns.
  std::uint64_t standby_count = 0;  // Accounts of which it is the standby.
  std::uint64_t commits_per_second = 0;
};

struct DiskRecord {
  std::uint64_t store_id = 0;  // Identifies the contents of a data directory.
  // The WAL was durable up to here, so a shorter one comes from an old image of the disk.
  Lsn wal_watermark{};
  // Such an image was found, and not all account records reflect it yet.
  bool is_rolled_back = false;
  // Of the last process that has noted its start on the disk. An image without that note is older,
  // however long its WAL is.
  Incarnation incarnation{};
  // The disk has taken the place of another, and until then counts as a possible mount point of a
  // missing volume.
  WallTime confirmation_time{};
  // Of the first process that has noted its start on the disk. 0 if unknown.
  Incarnation first_incarnation{};
  std::string unknown_fields;
};

// A server's registration. Only that server writes it, every few seconds while it changes.
struct ServerRecord {
  ServerIdentity identity;
  ServerLoad load;
  bool draining = false;
  // False for release 0.3.0 and earlier, which know neither a second standby nor a witness.
  bool supports_member_lists = true;
  // An earlier process may still serve the accounts that are set to one copy.
  bool awaits_account_lease = false;
  WallTime update_time{};
  std::uint64_t directory_term = 0;  // Directory::get_term() before that update. 0 if unknown.
  DiskRecord disk;
  // The other disks that have run under this name and may return, the latest first.
  std::vector<DiskRecord> former_disks;
  std::string unknown_fields;
};

// Searches the current disk and the former ones. nullptr if none has `store_id`.
const DiskRecord* find_disk(const ServerRecord& server, std::uint64_t store_id);

// Account and server names have 1 to kMaxNameBytes ASCII letters, digits, '_', '-' or '.', and
// start with a letter, a digit or '_'. `kind` names the parameter in the kInvalidArgument error.
Result<void> validate_name(std::string_view kind, std::string_view name);

// A customer's new login may not start with another account's name. One that an operator restores
// needs only a free name.
enum class LoginOrigin : std::uint8_t { kCreated, kRestored };

}  // namespace tenantdb::cluster
