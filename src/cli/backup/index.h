#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "changelog/record.h"

// A backup has a directory for each account name. Its file `index.json` lists the others, which
// never change. docs/backups.md describes the formats.
namespace tenantdb::cli {

// A file of changes holds this line, and then whole change records.
inline constexpr std::string_view kChangesFormatLine = "tenantdb changes 1\n";

struct BackupFile {
  std::string name;
  changelog::Head head;  // Of its last record.
  WallTime time;         // Likewise.
  std::uint64_t size = 0;
};

// A gap-free part of one account's history, from its first snapshot to `end_time`.
struct BackupChain {
  changelog::Head get_head() const;

  AccountId account_id{};
  WallTime end_time;
  std::vector<BackupFile> snapshots;  // Ascending; at least one.
  std::vector<BackupFile> changes;    // Consecutive, from the first snapshot or earlier.
};

struct BackupIndex {
  // Ascending. A new one begins after a gap in the history, or when the name is used again.
  std::vector<BackupChain> chains;
  bool is_dropped = false;  // Of the last chain's account.
};

// kNotFound if `directory` holds no backup.
Result<BackupIndex> read_backup_index(const std::string& directory);
Result<void> write_backup_index(const std::string& directory, const BackupIndex& index);
// The subdirectories of `root` that have an index.
Result<std::vector<std::string>> list_backed_up_accounts(const std::string& root);

// Unlists the files that no restore to `oldest_time` or later needs, and returns their names. The
// latest state always stays.
std::vector<std::string> expire_backup_files(BackupIndex& index, WallTime oldest_time);

}  // namespace tenantdb::cli
