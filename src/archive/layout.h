#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "archive/object_store.h"
#include "changelog/record.h"

// The keys of the archive's objects, which also serve as its index. See docs/archive.md.
namespace tenantdb::archive {

using changelog::Head;
using changelog::SequenceRange;

// Within one timeline of an account, a sequence identifies a commit. A higher one begins when the
// account gives up commits.
enum class Timeline : std::uint64_t {};

inline constexpr const char* kMarkerKey = "cluster";
inline constexpr const char* kPackPrefix = "packs/";
inline constexpr const char* kAccountPrefix = "accounts/";
inline constexpr const char* kStatePrefix = "states/";
inline constexpr const char* kErasurePrefix = "erasures/";
// Temporary files of a directory store.
inline constexpr const char* kIncompletePrefix = "incomplete/";

// The owner that wrote an object.
struct Origin {
  AccountId account{};
  Timeline timeline{};
  Epoch epoch{};
};

// Consecutive whole commits in one block of a segment or a pack.
struct Extent {
  Origin origin;
  Head after;
  Head through;
  WallTime first_time;
  WallTime last_time;  // The latest of all its commits.
  // The first fragment of its earliest staged transaction that commits in it, or 0.
  Sequence oldest_staging{};
  std::string key;
  ByteRange block;  // A segment's index precedes it.

  bool is_packed() const { return key.starts_with(kPackPrefix); }
  std::string get_label() const;
  std::string get_index_label() const { return "index of " + get_label(); }
};

struct Snapshot {
  Origin origin;
  Head head;
  WallTime time;  // Of its last commit.
  WallTime upload_time;
  std::uint64_t id = 0;
  std::uint64_t part_count = 0;
  std::uint64_t part_bytes = 0;  // In total, as stored.

  std::string get_key() const;
  std::string get_part_key(std::uint64_t index) const;
};

// A server has found an account's segments through `sequence`.
struct Confirmation {
  Sequence sequence{};
  std::uint64_t server_hash = 0;
  bool is_owner = false;

  std::string get_key(AccountId account) const;
};

// See login_changes.h.
struct LoginChanges {
  Timeline timeline{};
  Sequence first{};
  Sequence last{};
  std::string key;
};

// See name_records.h.
struct NameRecord {
  Timeline timeline{};
  Sequence sequence{};  // The account's head at `time`.
  WallTime time;
  std::string key;
};

// Attests a snapshot's manifest or a name record, whose loss no gap would show. It is written after
// that object, and deleted before it.
struct UploadMarker {
  Timeline timeline{};
  Sequence sequence{};
  std::uint64_t key_hash = 0;

  std::string get_key(AccountId account) const;
};

// A restore has replaced an account that had no copy left to archive its drop.
struct Supersession {
  WallTime time;
  // The account that the restore created. 0 if it was purged before it had committed anything.
  AccountId successor{};

  std::string get_key(AccountId account) const;
};

// What the keys under one account's prefix say.
struct AccountListing {
  // Both omit objects that are incomplete or marked as damaged.
  std::vector<Extent> extents;
  std::vector<Snapshot> snapshots;
  std::vector<Extent> damaged_extents;
  std::vector<Snapshot> damaged_snapshots;
  // The commits through each floor were deleted on purpose, or never archived.
  std::multimap<Timeline, Sequence> floors;
  bool is_purged = false;
  // Known only for an account that a restore has created. Its commits can be older.
  WallTime creation_time = WallTime::min();
  // The account that it has replaced after a loss had existed since then, and has been purged.
  WallTime purged_predecessor_time = WallTime::max();
  // These three are ascending.
  std::vector<Supersession> supersessions;
  std::vector<LoginChanges> login_changes;
  std::vector<NameRecord> name_records;
  std::vector<Confirmation> confirmations;
  std::vector<UploadMarker> upload_markers;
  std::vector<ObjectInfo> objects;  // Of all kinds.

  Sequence get_floor(Timeline timeline) const;
  bool has_object(const std::string& key) const;
  // nullptr if no marker names `successor`.
  const Supersession* find_supersession(AccountId successor) const;
};

// Asks every server to remove an account's commits from its packs.
struct Erasure {
  static Erasure make_purge(AccountId account);
  static std::optional<Erasure> parse_key(const std::string& key);

  std::string get_key() const;
  bool is_purge() const { return *this == make_purge(account); }
  // Whether `extent` has a commit that is to be erased.
  bool overlaps(const Extent& extent) const;
  auto operator<=>(const Erasure&) const = default;

  AccountId account{};
  // The commits through `through`, and all of earlier timelines.
  Timeline timeline{};
  Sequence through{};
};

// The newest commit of the highest timeline.
struct Tip {
  Timeline timeline{};
  Head head;
  Epoch max_epoch{};  // Of all objects.
};

AccountListing parse_listing(AccountId account, std::vector<ObjectInfo> objects);
Tip find_tip(const AccountListing& listing);
UploadMarker make_upload_marker(Timeline timeline, Sequence sequence, std::string_view key);

std::string get_account_prefix(AccountId account);
std::string get_pack_prefix(std::string_view server);
// All keys of the account follow it, except for those of the segments that end by `sequence`.
std::string make_listing_start(AccountId account, Sequence sequence);
// `nonce` distinguishes a replacement from a damaged segment of the same range.
std::string make_segment_key(const Extent& extent, std::uint64_t nonce);
std::string make_floor_key(AccountId account, Timeline timeline, Sequence floor);
std::string make_damage_key(AccountId account, std::string_view damaged_key);
std::string make_creation_key(AccountId account, WallTime time);
std::string make_purged_predecessor_key(AccountId account, WallTime creation_time);
std::string make_login_changes_key(AccountId account, const LoginChanges& changes);
std::string make_name_record_key(AccountId account, const NameRecord& record);
// Asks the account's owner for segments of its packed commits. It is among the erasures, which
// every server lists regularly.
std::string make_repair_key(AccountId account);
std::optional<AccountId> parse_repair_key(const std::string& key);
std::string make_tombstone_key(AccountId account);

// A key's last component is a kind, and hexadecimal numbers that each follow a '-'.
std::string format_name(std::string_view kind, std::initializer_list<std::uint64_t> fields);
// nullopt unless the last component of `key` has that kind and number of fields.
std::optional<std::vector<std::uint64_t>> parse_name(std::string_view key, std::string_view kind,
                                                     std::size_t field_count);
std::uint64_t encode_time(WallTime time);
WallTime decode_time(std::uint64_t microseconds);

}  // namespace tenantdb::archive
