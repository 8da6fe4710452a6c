#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "changelog/database_log.h"
#include "changelog/fragment_store.h"
#include "changelog/record.h"

namespace tenantdb::changelog {

// Whole segments are removed, oldest first, while any limit is exceeded.
struct RetentionPolicy {
  // These limits remove commits of any age.
  std::uint64_t max_database_bytes = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max_total_bytes = std::numeric_limits<std::uint64_t>::max();
  // These limits spare the commits after `recent_after`.
  std::uint64_t target_database_bytes = std::numeric_limits<std::uint64_t>::max();
  WallTime oldest_time = WallTime::min();
  Sequence recent_after{std::numeric_limits<std::uint64_t>::max()};
  // The archive has these commits, so a segment that lies within them need not stay.
  SequenceRange archived;
  // The commits after this one stay, whatever the limits.
  Sequence pinned_after{};
  // Lowers `pinned_after` at the moment of the removal, so that whoever has taken a pin since keeps
  // all that it has seen retained. Must not suspend.
  std::function<std::optional<Sequence>()> find_current_pin = [] { return std::nullopt; };
};

struct RemovedHistory {
  std::uint64_t byte_count = 0;
  std::uint64_t recent_byte_count = 0;  // In segments that end after RetentionPolicy::recent_after.
};

struct LogExtent {
  LogPosition oldest_position{1};
  std::uint64_t byte_count = 0;
  LogPosition last_position{};
};

struct LogTotals {
  std::uint64_t byte_count = 0;
  std::uint64_t largest_byte_count = 0;    // Of one database.
  WallTime oldest_time = WallTime::max();  // The last write to the first segment that will expire.
};

std::string get_segment_name(DatabaseId database, LogPosition first_position);

// The logs' contents at one moment, to be made durable.
// A server's account of inodes between two measurements of its disk.
struct InodeCounters {
  std::atomic<std::int64_t> available = 0;
  std::atomic<std::int64_t> pending = 0;  // Promised to files that do not exist yet.
};

struct LogFlush {
  struct Write {
    DatabaseId database{};
    Segment segment;
    std::vector<Block> blocks;
  };

  // Opens the logs in this state, once LogSet::write_flush() has succeeded.
  std::string manifest;
  std::vector<Write> writes;
};

// The change logs of one account, in one directory. Appends only touch memory. Records are kept
// there until a flush has synced them, so a failed write or sync is repeated from memory, and no
// file stays open. Thread-safe; one task at a time may run the retention and flush functions.
class LogSet {
 public:
  // `manifest` is empty for new logs. Bytes and files that it does not name were written after it:
  // they are ignored, and the caller appends their records again. Suspends.
  static Result<std::unique_ptr<LogSet>> open(Runtime& runtime, FileSystem& file_system,
                                              std::string directory, SegmentLimits limits,
                                              std::string_view manifest);
  LogSet(Runtime& runtime, FileSystem& file_system, std::string directory, SegmentLimits limits);
  ~LogSet();

  // From now on, a segment is pending in `counters` until its file is created, which takes an
  // available inode. They must outlive this object.
  void report_files_to(InodeCounters& counters);

  // Skips the records that the logs already hold. Requires: they are checked and committed.
  void append(std::string_view records);
  // Lets readers see the commits through `sequence`.
  void publish(Sequence sequence) { published_.store(sequence, std::memory_order_release); }
  Sequence get_published_sequence() const { return published_.load(std::memory_order_acquire); }

  FragmentStore& get_fragments() { return fragments_; }
  const FragmentStore& get_fragments() const { return fragments_; }

  // Without the fragments.
  std::uint64_t get_unsynced_bytes() const { return unsynced_bytes_; }
  LogTotals get_totals() const;
  std::uint64_t get_segment_count() const { return segment_count_; }
  // A close upper bound of the size of the commits after `sequence`.
  std::uint64_t get_bytes_after(Sequence sequence) const;
  // Opens the same directory at `manifest`, to find out what a removal would leave.
  Result<std::unique_ptr<LogSet>> open_manifest(std::string_view manifest) const;
  // The files that RetentionPolicy::archived = `range` would remove.
  std::vector<SegmentFile> list_archived_files(SequenceRange range) const;
  // The first segments of the databases that begin within `archived` and end after it.
  std::vector<SegmentFile> list_partly_archived_files(SequenceRange archived) const;
  // Returns those of `files` that list_files() lacks.
  std::vector<SegmentFile> list_absent_files(std::vector<SegmentFile> files) const;
  LogExtent get_extent(DatabaseId database) const;
  std::vector<SegmentFile> list_files() const;
  // Every commit after this one is retained in full.
  Sequence get_removed_sequence() const;
  // No commit up to this one is retained in any database.
  Sequence get_start_sequence() const;
  // The time of the last removed commit, or WallTime::max() if the manifest did not say.
  WallTime get_removed_time() const;
  // Supplies that time if `sequence`, whose commit has `time`, is the last removed one.
  void record_commit_time(Sequence sequence, WallTime time);

  // Makes each database's next commit start a new segment. Returns the last appended commit.
  Sequence seal_segments();
  // The files stay until remove_unlisted_files().
  RemovedHistory apply_retention(const RetentionPolicy& policy);
  // The same for the fragments of abandoned transactions. Returns whether there were any.
  bool release_abandoned_fragments();
  // Publishes and removes the commits of `range` as RetentionPolicy::archived does, and returns the
  // files that are no longer listed.
  std::vector<SegmentFile> remove_archived_files(SequenceRange range);
  // Replaces one of list_partly_archived_files() by the file of its last `size` bytes, which begin
  // with the commit of `first`. Returns false unless that commit is within `archived`, and within
  // the segment after its first one. Requires: nothing has been appended since open().
  bool cut_segment(SequenceRange archived, const RecordHeader& first, std::uint64_t size);
  LogFlush begin_flush();
  // Suspends. After an error, the next flush writes the same records again.
  Result<void> write_flush(LogFlush flush);
  // Requires: a manifest from after the last release of any file is durable. `remove_file` may
  // block. Suspends.
  Result<void> remove_unlisted_files(
      absl::FunctionRef<Result<void>(const std::string& path)> remove_file);

  // For a copy that receives its history after its tables.

  // Registers the absent files of the commits through SegmentLimits::sealed_through. Suspends.
  Result<void> find_missing_files();
  MissingFiles& get_missing_files() { return missing_files_; }
  const MissingFiles& get_missing_files() const { return missing_files_; }
  // Lets the next retention remove `file`, and the older segments of its databases.
  void expire_file(const HistoryFile& file);

  // For the copies that supply it.

  std::vector<HistoryFile> list_history_files() const;
  // Returns the start of `range`, at least one byte, unchecked. kNotFound if retention has removed
  // it, and kFailedPrecondition if this copy has not received it. Suspends.
  Result<std::string> read_range(const HistoryRange& range) const;

  // For readers.

  Result<LogOffset> seek_position(DatabaseId database, LogPosition position) const;
  // Where each database's commits after `sequence` are, for the databases that have any.
  Result<std::vector<std::pair<DatabaseId, LogOffset>>> seek_after(Sequence sequence) const;
  // Appends from 1 to `max_bytes` bytes to `output`, or none at the log's end. Suspends.
  Result<void> read_bytes(DatabaseId database, LogOffset offset, std::size_t max_bytes,
                          std::string& output, bool is_background = false) const;
  // "path=... offset=...", for error messages.
  std::string describe_location(DatabaseId database, LogOffset offset) const;

 private:
  std::string get_path(DatabaseId database, const Segment& segment) const;
  Result<void> decode_manifest(std::string_view manifest) TDB_REQUIRES(mutex_);
  std::string encode_manifest() const TDB_REQUIRES(mutex_);
  Result<void> write_segments(const LogFlush& flush);
  void record_file_creation();
  void recount_totals() TDB_REQUIRES(mutex_);
  void set_pending_file_count(std::int64_t count) TDB_REQUIRES(mutex_);
  void expire_first_segment(DatabaseId database, Sequence recent_after, RemovedHistory& removed)
      TDB_REQUIRES(mutex_);
  std::uint64_t get_log_bytes(DatabaseId database, const DatabaseLog& log) const
      TDB_REQUIRES(mutex_);
  Error make_removed_error(DatabaseId database, const DatabaseLog& log) const TDB_REQUIRES(mutex_);

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string directory_;
  const SegmentLimits limits_;
  SegmentLimits append_limits_ TDB_GUARDED_BY(mutex_) = limits_;
  MissingFiles missing_files_;
  FragmentStore fragments_;
  std::atomic<Sequence> published_{};
  std::atomic<std::uint64_t> unsynced_bytes_ = 0;
  std::atomic<std::uint64_t> segment_count_ = 0;
  bool may_have_unlisted_files_ = true;  // Used by the flushing task only.

  mutable Mutex mutex_;
  absl::btree_map<DatabaseId, DatabaseLog> logs_ TDB_GUARDED_BY(mutex_);
  Sequence removed_sequence_ TDB_GUARDED_BY(mutex_){};
  WallTime removed_time_ TDB_GUARDED_BY(mutex_);
  std::int64_t pending_file_count_ TDB_GUARDED_BY(mutex_) = 0;
  absl::btree_map<DatabaseId, Sequence> expired_through_ TDB_GUARDED_BY(mutex_);
  InodeCounters* inode_counters_ = nullptr;
};

}  // namespace tenantdb::changelog
