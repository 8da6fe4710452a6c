#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/sync.h"
#include "engine/engine.h"
#include "engine/rocksdb/compaction_plan.h"
#include "engine/rocksdb/file_system_adapter.h"
#include "engine/rocksdb/job_queue.h"
#include "engine/rocksdb/value_filter.h"
#include "engine/shared_resources.h"

namespace tenantdb::engine {

// What the empty key holds: the sequence as 8 little-endian bytes, then the metadata.
struct FlushedState {
  Sequence sequence{};
  std::string metadata;
};
inline constexpr std::string_view kStateKey = "";

// An iterator that fails with Status::Incomplete where it would read from disk. Its bounds may
// change before each seek.
struct CachedIterator {
  rocksdb::Slice lower_bound;
  rocksdb::Slice upper_bound;
  std::unique_ptr<rocksdb::Iterator> iterator;
  const void* reader = nullptr;
  std::uint64_t layout_number = 0;
};

// One open RocksDB database. Data enters it only as ingested SST files, so it uses neither its WAL
// nor its memtable, and never stalls a writer. Thread-safe. Functions marked "blocks" do I/O on the
// calling thread.
class Instance {
 public:
  enum class Mode : std::uint8_t {
    kReadOnly,    // Writes and syncs nothing.
    kWritable,    // Rewrites the MANIFEST, which makes all that it lists durable.
    kIngestOnly,  // As kWritable, without compactions.
  };

  // Blocks.
  static Result<std::shared_ptr<Instance>> open(SharedResources& resources,
                                                const std::string& directory, Mode mode,
                                                std::shared_ptr<ManifestCache> manifest);
  Instance(SharedResources& resources, std::string directory, Mode mode);
  // Requires: the instance is read-only or retired.
  ~Instance();

  // Ends background work and all changes to the directory, so that another instance may open it.
  // Reads go on, because every SST file is open. Suspends.
  void retire();
  // False once it is retired, or after any error.
  bool is_writable() const { return !files_.is_read_only; }
  // kCorruption if a compaction has found a damaged file.
  Result<void> get_damage();
  // Whether a compaction or verification has failed to read a file since the last call.
  bool take_read_error() { return files_.has_background_read_error.exchange(false); }

  // Adds the files atomically and durably. After an error they may or may not have been added.
  // Blocks.
  Result<void> ingest_files(const std::vector<std::string>& paths);
  // Returns whether the key exists. Blocks.
  Result<bool> read_value(const rocksdb::ReadOptions& options, std::string_view key,
                          std::string& value, ValueFilter may_copy);
  // Blocks.
  Result<FlushedState> read_state();
  // Blocks. Requires: no concurrent ingestion.
  Result<std::vector<SnapshotFile>> link_files(const std::string& output_directory);
  // Checks every block of an SST file in the directory, also before the instance is open. Blocks.
  Result<void> verify_file(const std::string& name);
  // Blocks.
  Result<void> verify_files(FileFilter is_verified);
  // The sizes of the SST files, by name. Blocks.
  std::map<std::string, std::uint64_t> list_live_files();
  std::uint64_t get_live_bytes() const { return live_bytes_; }
  std::uint64_t get_disk_bytes() const { return disk_bytes_; }
  std::size_t get_file_count() const { return file_count_; }
  std::size_t get_level0_file_count() const { return level0_file_count_; }
  std::size_t get_backlog_file_count() const {
    return is_writable() ? backlog_file_count_.load() : 0;
  }
  // What reclaim_space() would free without any old snapshot.
  std::uint64_t get_reclaimable_bytes() const { return reclaimable_bytes_; }
  bool is_compacting() { return jobs_.has_jobs(); }

  // See Engine::reclaim_space(). Blocks.
  void reclaim_space(std::uint64_t live_bytes);
  // Makes the next compaction merge all files into the last level. The result is nullopt until
  // then.
  void request_full_compaction();
  std::optional<Result<void>> get_full_compaction_result();
  // After a compaction has run out of disk space, the instance starts no other. Returns whether
  // enough has changed since then for a new instance to try again.
  bool is_compaction_retry_due();
  bool is_compaction_cancelled();
  // Whether the directory has SST or staging files that the MANIFEST does not list. Blocks.
  Result<bool> has_unlisted_files();
  void release_snapshot(const rocksdb::Snapshot* snapshot);

  // Returns an iterator on `snapshot`, reusing one that `reader` has released if possible.
  std::unique_ptr<CachedIterator> acquire_iterator(const void* reader,
                                                   const rocksdb::Snapshot* snapshot);
  void release_iterator(std::unique_ptr<CachedIterator> iterator);
  // Destroys the idle iterators, and those in use on release; they pin the files that they read.
  void invalidate_iterators();

  rocksdb::DB& get_db() { return *db_; }
  const rocksdb::Options& get_options() const { return options_; }
  const std::string& get_directory() const { return directory_; }
  SharedResources& get_resources() { return resources_; }
  Result<void> check(const rocksdb::Status& status) const;
  // Runs `operation`, and fails also if RocksDB has hidden an I/O error from it.
  Result<void> run_checked(absl::FunctionRef<Result<void>()> operation) const;

 private:
  struct CompactionAttempt {
    std::int64_t output_bytes = 0;
    // At its start.
    std::uint64_t live_bytes = 0;
    std::size_t level0_file_count = 0;
  };

  // For a reader that takes every block from disk.
  rocksdb::Options make_uncached_options() const;
  Result<void> read_boundary_keys(const std::string& path);
  Result<void> open_read_only();
  Result<void> open_writable();
  Result<void> link_live_files(const std::string& output_directory,
                               std::vector<SnapshotFile>& files);
  // These block.
  rocksdb::Status compact_files(const CompactionPlan& plan);
  void run_full_compaction();
  std::optional<CompactionPlan> plan_compaction();
  bool needs_rocksdb_job();
  void resume_deferred_job();
  void run_compaction(absl::FunctionRef<void()> run_job);
  void finish_compaction();
  void count_compaction_write(std::size_t byte_count);
  void handle_layout_change();
  void set_backlog_file_count(std::size_t file_count);
  void handle_background_error(const rocksdb::Status& status);

  SharedResources& resources_;
  const std::string directory_;
  bool is_retired_;
  FileAccessState files_;
  std::mutex layout_mutex_;  // Orders the updates of the atomic members below.
  std::atomic<std::uint64_t> disk_bytes_ = 0;
  std::atomic<std::size_t> file_count_ = 0;
  std::atomic<std::size_t> level0_file_count_ = 0;
  std::atomic<std::size_t> backlog_file_count_ = 0;
  std::atomic<std::uint64_t> live_bytes_ = std::numeric_limits<std::uint64_t>::max();
  std::atomic<bool> is_reclamation_due_ = false;
  std::atomic<bool> is_full_compaction_due_ = false;
  std::atomic<std::uint64_t> reclaimable_bytes_ = 0;
  CompactionAttempt attempt_;  // Used by the running compaction only.
  JobQueue jobs_;
  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> db_;

  SpinLock lock_;
  Result<void> damage_ TDB_GUARDED_BY(lock_);
  std::optional<Result<void>> full_compaction_result_ TDB_GUARDED_BY(lock_);
  std::optional<CompactionAttempt> cancelled_attempt_ TDB_GUARDED_BY(lock_);
  std::uint64_t layout_number_ TDB_GUARDED_BY(lock_) = 0;
  std::vector<std::unique_ptr<CachedIterator>> idle_iterators_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::engine
