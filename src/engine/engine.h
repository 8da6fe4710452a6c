#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "engine/environment.h"
#include "engine/key_range.h"
#include "engine/snapshot.h"

namespace tenantdb::engine {

class PreparedFiles;
class ReadRecorder;

// Receives the writes of one commit. Keys must not be empty.
class Writer {
 public:
  // Erases the key if `value` is nullopt.
  virtual void write(std::string_view key, std::optional<std::string_view> value) = 0;
  // Erases what earlier commits wrote in `range`, which must have both bounds.
  virtual void erase_range(KeyRange range) = 0;

 protected:
  ~Writer() = default;
};

struct SnapshotFile {
  std::string name;
  std::uint64_t size = 0;
};

struct SnapshotFiles {
  Sequence sequence{};
  std::vector<SnapshotFile> files;
};

using FileFilter = absl::FunctionRef<bool(std::string_view name)>;

// The ordered key-value storage of one account: a multi-version memtable in front of a RocksDB
// instance. It has no log. After a crash it reopens at the commit boundary of its last flush.
//
// A commit passes three states: staged (visible to get_latest()), published (visible to
// get_snapshot()) and flushed (durable). Only published commits are ever flushed.
//
// The engine never flushes by itself: the caller watches get_unflushed_bytes(), and stores a blob
// of its own metadata with each flush.
//
// Thread-safe, but the caller orders stage(), stage_files() and discard_staged() among themselves.
// Functions that touch the disk suspend the calling task and never block its thread.
class Engine {
 public:
  // Opens `directory`, or starts empty if it holds no data; its parent must exist. Writes and
  // syncs nothing. The caller ensures that no other Engine has the directory open. A damaged
  // MANIFEST can give the state of an earlier flush, so the caller checks the state before any use.
  static Result<std::unique_ptr<Engine>> open(Environment& environment, std::string directory);
  // Waits for background work and discards unflushed commits. Suspends.
  virtual ~Engine() = default;

  // Adds the writes that `fill` makes as commit `sequence`, which must exceed all earlier ones.
  // Never suspends; neither may `fill`.
  virtual void stage(Sequence sequence, absl::FunctionRef<void(Writer&)> fill) = 0;
  // Publishes the staged commits through `sequence`, in constant time. Never suspends.
  virtual void publish(Sequence sequence) = 0;
  // Removes the commits that are staged and not published.
  virtual void discard_staged() = 0;
  // As stage(), in constant time, for a commit whose files are finished. The caller must next flush
  // through exactly `sequence`, which ingests the files; reads of their key ranges wait for that.
  // The caller keeps `files` until then. Requires: no other ingestion is pending, and the commit is
  // never discarded.
  virtual void stage_files(Sequence sequence, const PreparedFiles& files) = 0;
  // Gives the pending ingestion other files with the same writes. Requires: no flush is running.
  virtual void replace_staged_files(const PreparedFiles& files) = 0;
  // Makes the reads that need a pending ingestion fail with `error`, until it succeeds.
  // Requires: no flush is running.
  virtual void fail_pending_reads(const Error& error) = 0;

  virtual Snapshot get_snapshot() const = 0;
  virtual Snapshot get_latest() const = 0;
  virtual ReadRecorder& get_read_recorder() = 0;
  // As RowCache::list_keys(), for this engine. Suspends.
  virtual std::vector<std::string> list_cached_keys(std::size_t max_bytes) = 0;
  virtual Sequence get_staged_sequence() const = 0;
  virtual Sequence get_published_sequence() const = 0;
  virtual Sequence get_flushed_sequence() const = 0;
  // Of the last flush or ingestion; empty if there has been none.
  virtual std::string get_metadata() const = 0;

  // Makes exactly the commits up to `through`, which must be published, and `metadata` durable,
  // atomically. After an error they may be on disk, and the next call rewrites them to new files.
  // What open() found may be only in the page cache, if a process was killed, until this succeeds.
  virtual Result<void> flush(Sequence through, std::string_view metadata) = 0;
  virtual std::size_t get_unflushed_bytes() const = 0;
  virtual std::uint64_t get_disk_bytes() const = 0;
  // Each holds a descriptor.
  virtual std::size_t get_sst_file_count() const = 0;
  // The large files in level 0 while the account's writes outrun compaction, and otherwise 0.
  virtual std::size_t get_backlog_file_count() const = 0;
  // Whether a compaction is running or queued.
  virtual bool is_compacting() const = 0;
  // Fails if a compaction has found damage or, since the last call, has failed to read a file.
  virtual Result<void> check_compactions() = 0;
  // Does what otherwise waits for a flush: starts to compact the level 0 that open() has found, and
  // removes the files of flushes and compactions that a crash has interrupted.
  virtual Result<void> resume_compaction() = 0;
  // Starts to compact erased keys away, if the files hold much more than `live_bytes`, the size of
  // the flushed keys and values. That waits for the snapshots which can still read them.
  virtual void reclaim_space(std::uint64_t live_bytes) = 0;
  // Rewrites all files, so that none has a key or value that was erased or replaced by `through`,
  // which must be flushed. Flushes continue meanwhile, and no snapshot delays it. Suspends.
  virtual Result<void> compact_all_files(Sequence through,
                                         absl::FunctionRef<Result<void>()> check_cancelled) = 0;
  // A snapshot is *old* if a flush before `flush_time` has followed it. Returns an estimate of the
  // disk space that old snapshots keep from reclaim_space(). Suspends, as does the next one.
  virtual std::uint64_t get_old_snapshot_bytes(TimePoint flush_time) const = 0;
  // Gives that space up. The old snapshots' further reads may fail with kAborted.
  virtual void expire_old_snapshots(TimePoint flush_time) = 0;

  // Creates `output_directory` with the flushed state: hard links to the SST files and unsynced
  // copies of the small files. The directory, or a copy of it, opens as an Engine.
  virtual Result<SnapshotFiles> create_snapshot_files(const std::string& output_directory) = 0;
  // Reads every block of the SST files from disk, except of those that `is_verified` accepts.
  // kCorruption names the damaged file. A damaged CURRENT or MANIFEST is rewritten from memory.
  virtual Result<void> verify_files(FileFilter is_verified) = 0;
  Result<void> verify_files() {
    return verify_files([](std::string_view) { return false; });
  }
};

// Whether `name` is that of an SST file, finished or not.
bool is_sst_file_name(std::string_view name);
// As Engine::verify_files(), for one SST file in a `directory` that is not open. Blocks.
Result<void> verify_sst_file(Environment& environment, const std::string& directory,
                             const std::string& name);

}  // namespace tenantdb::engine
