#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "changelog/database_log.h"
#include "changelog/fragment.h"
#include "changelog/missing_files.h"

namespace tenantdb::changelog {

inline constexpr std::string_view kFragmentFileSuffix = ".fragments";
std::string get_fragment_file_name(StagingId staging);
// Returns one checked fragment. Blocks.
Result<std::string> read_fragment_from_file(FileSystem& file_system, const std::string& path,
                                            std::uint64_t offset);

// The fragments of an account's staged transactions, in one file for each. A file becomes part of
// the change logs only through its transaction's commit, and stays as long as one of them retains
// that commit. As in a LogSet, appends only touch memory. Thread-safe.
class FragmentStore final : public FragmentSource {
 public:
  struct Extent {
    std::uint64_t size = 0;
    bool is_complete = false;  // It includes the transaction's last fragment.
  };

  FragmentStore(Runtime& runtime, FileSystem& file_system, std::string directory,
                const MissingFiles& missing_files)
      : runtime_(runtime),
        file_system_(file_system),
        directory_(std::move(directory)),
        missing_files_(missing_files) {}

  // Both take checked records, in the account's order, once their place in it is final.
  void add_fragment(const Record& fragment);
  // Requires: the transaction's file is complete and synced.
  void add_commit(const Record& record);

  // The transactions that are neither committed nor abandoned.
  std::vector<StagingId> list_uncommitted() const;
  std::optional<Extent> find_uncommitted(StagingId staging) const;
  std::vector<StagingId> list_stored() const;
  bool is_synced(StagingId staging) const;
  // Reads all of a transaction's fragments that the store has. Suspends.
  Result<void> verify_fragments(StagingId staging) const;
  Result<std::shared_ptr<const std::string>> read_fragment(StagingId staging,
                                                           std::uint64_t offset) const override;

  // Returns unchecked bytes of a committed transaction's file. Suspends.
  Result<std::string> read_bytes(StagingId staging, std::uint64_t offset,
                                 std::size_t byte_count) const;

  std::uint64_t get_unsynced_bytes() const { return unsynced_bytes_; }
  std::uint64_t get_uncommitted_bytes() const;
  std::uint64_t get_database_bytes(DatabaseId database) const;
  // What some logs have released, in files that other logs still retain.
  std::uint64_t get_released_bytes() const;
  // Of the transactions that committed after `sequence`.
  std::uint64_t get_bytes_after(Sequence sequence) const;
  // With their synced sizes.
  std::vector<SegmentFile> list_files() const;
  std::vector<HistoryFile> list_committed_files() const;
  // The databases whose logs retain the transaction's commit.
  std::vector<DatabaseId> list_databases(StagingId staging) const;

  // The change log of `database` no longer retains the commits up to `through`. Returns the size of
  // the files that no log retains any longer.
  std::uint64_t release_commits(DatabaseId database, Sequence through);
  // Unlists the files of abandoned transactions, and returns whether there were any.
  bool release_abandoned();

  // Makes all fragments durable. After an error, the next call writes them again. Suspends.
  Result<void> sync_files();
  // No file is created while the result is held.
  Mutex& get_write_mutex() { return write_mutex_; }

  // Everything except the fragments. Decoding assumes that all of them have been synced.
  void encode_manifest(std::string& output) const;
  void decode_manifest(ByteReader& reader) TDB_NO_LOCK_ANALYSIS;

 private:
  struct FragmentFile : Extent {
    std::uint64_t get_synced_size() const { return blocks.empty() ? size : blocks.front().offset; }

    bool is_abandoned = false;
    Sequence commit_sequence{};
    std::map<DatabaseId, std::uint64_t> database_bytes;  // Of the logs that retain the commit.
    std::vector<Block> blocks;                           // One for each unsynced fragment.
  };
  using FileMap = std::map<StagingId, FragmentFile>;

  std::string get_path(StagingId staging) const;
  // Returns null if there is none.
  const FragmentFile* find_file(StagingId staging) const TDB_REQUIRES(mutex_);
  // Blocks.
  Result<void> write_file(StagingId staging, const std::vector<Block>& blocks);

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string directory_;
  const MissingFiles& missing_files_;
  std::atomic<std::uint64_t> unsynced_bytes_ = 0;
  Mutex write_mutex_;  // Taken before `mutex_`.

  mutable Mutex mutex_;
  FileMap uncommitted_ TDB_GUARDED_BY(mutex_);
  FileMap committed_ TDB_GUARDED_BY(mutex_);  // These are synced.
  std::map<DatabaseId, std::uint64_t> database_bytes_ TDB_GUARDED_BY(mutex_);
  std::uint64_t committed_bytes_ TDB_GUARDED_BY(mutex_) = 0;
};

// Checks the fragments in the first `size` bytes of a file. Blocks.
Result<void> verify_fragment_file(FileSystem& file_system, const std::string& path,
                                  std::uint64_t size);

}  // namespace tenantdb::changelog
