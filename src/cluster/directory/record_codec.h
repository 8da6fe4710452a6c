#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cluster/directory/directory.h"
#include "cluster/directory/records.h"

// The directory's keys, and the encoding of its values.
namespace tenantdb::cluster {

namespace wire {
class CopyLocation;
}

inline constexpr std::string_view kGenerationKey = "generation";
inline constexpr std::string_view kAccountPrefix = "accounts/";
inline constexpr std::string_view kServerPrefix = "servers/";
inline constexpr std::string_view kLoginPrefix = "logins/";
inline constexpr std::string_view kNamePrefix = "names/";
inline constexpr std::string_view kCopyIndexPrefix = "copies/";
inline constexpr std::string_view kCreationPrefix = "creations/";
// No name hashes to this creation key, so writing it voids no creation.
inline constexpr std::string_view kInitializationKey = "creations/first";
inline constexpr std::string_view kTombstonePrefix = "dropped/";
inline constexpr std::string_view kArchivePrefix = "archives/";
// A purged account has such a key until the archive has its tombstone.
inline constexpr std::string_view kErasurePrefix = "erasures/";
inline constexpr std::string_view kRebuildRequestPrefix = "rebuild_requests/";
inline constexpr std::string_view kHeadReportPrefix = "head_reports/";
// Has an empty value, and is rewritten with each change of a key under that prefix.
inline constexpr std::string_view kHeadReportVersionKey = "head_report_version";

std::string make_account_key(std::string_view name);
std::string make_login_key(std::string_view login);
// Holds the current name of an account that has been renamed.
std::string make_name_key(AccountId id);
// Starts with a hash of the name, so that key order is the order of the hash ring.
std::string make_server_key(std::string_view name);
// Rewritten by each start of the server. Every write by that server is conditional on its revision.
// Its value is the Incarnation that holds the name.
std::string make_incarnation_key(std::string_view server);
// One of 4,096 keys. Creating the account `name` is conditional on its revision, and a refused
// creation rewrites it, so that no delayed request of that creation applies after a later drop.
std::string make_creation_key(std::string_view name);
// Followed by an account's name, it is a key with an empty value for each copy on `server`.
std::string make_copy_index_prefix(std::string_view server);
// Has an empty value. It is the proof of a drop, which a missing record is not.
std::string make_tombstone_key(AccountId id);
std::string make_erasure_key(AccountId id);
// For Directory::detect_restore(). A rebuild accepts a restore, so each generation has its own.
std::string make_log_index_key(Generation generation);
// Holds the ServerRecord of a server that waits for a rebuild.
std::string make_rebuild_request_key(std::string_view server, std::uint64_t store_id);
// The first key after all those with `prefix`, which ends in '/'.
std::string get_prefix_end(std::string_view prefix);

std::string encode_record(const AccountRecord& record);
std::string encode_record(const LoginRecord& record);
std::string encode_record(const ServerRecord& record);
std::string encode_record(const GenerationRecord& record);
std::string encode_incarnation(Incarnation incarnation);
void encode_location(const CopyLocation& location, wire::CopyLocation& message);
CopyLocation decode_location(const wire::CopyLocation& message);

// These fail with kNotFound for an absent entry, and with kCorruption for an unknown format.
Result<AccountRecord> decode_account(const DirectoryEntry& entry);
Result<LoginRecord> decode_login(const DirectoryEntry& entry);
Result<ServerRecord> decode_server(const DirectoryEntry& entry);
Result<AccountId> decode_tombstone(const DirectoryEntry& entry);
// Of an incarnation key. 0 if the entry is absent, or release 0.2.0 has stored it.
Incarnation decode_incarnation(const DirectoryEntry& entry);
// An absent entry is generation 0.
Result<GenerationRecord> decode_generation(const DirectoryEntry& entry);
// Returns nullopt for an absent entry.
Result<std::optional<AccountRecord>> decode_optional_account(const DirectoryEntry& entry);

// The writes that replace the record `before` by `after` and maintain the copy index and the
// tombstone. nullptr stands for no record.
std::vector<DirectoryTransaction::Write> make_account_writes(const AccountRecord* before,
                                                             const AccountRecord* after);

}  // namespace tenantdb::cluster
