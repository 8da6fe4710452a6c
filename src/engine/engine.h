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
#include "base/time.h"
#include "engine/environment.h"
#include "engine/key_range.h"
#include "engine/snapshot.h"

namespace tenantdb::engine {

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

// The ordered key-value storage of one account: a multi-version memtable in front of a RocksDB
// instance. It has no log. After a crash it reopens at the commit boundary of its last flush.
//
// A commit passes three states: staged (visible to get_latest()), published (visible to
// get_snapshot()) and flushed (durable). Only published commits are ever flushed.
//
// Thread-safe, but the caller orders stage(), ingest() and discard_staged() among themselves.
// Functions that touch the disk suspend the calling task and never block its thread.
class Engine {
 public:
  // Opens `directory`, or starts empty if it holds no data; its parent must exist. Writes and
  // syncs nothing. The caller ensures that no other Engine has the directory open.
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
  // Writes a commit of any size straight to SST files, in bounded memory, then flushes and
  // publishes it atomically. `fill` may suspend; it writes keys in ascending order. After an error
  // the commit is not visible and the call may be repeated. Requires: all staged commits are
  // published.
  virtual Result<void> ingest(Sequence sequence, absl::FunctionRef<Result<void>(Writer&)> fill) = 0;

  virtual Snapshot get_snapshot() const = 0;
  virtual Snapshot get_latest() const = 0;
  virtual Sequence get_staged_sequence() const = 0;
  virtual Sequence get_published_sequence() const = 0;
  virtual Sequence get_flushed_sequence() const = 0;

  // Makes all published commits durable. After an error they remain in memory, and the next call
  // rewrites them to new files.
  virtual Result<void> flush() = 0;
  // Suspends while flushes lag so far behind that the memtable is at twice its limit. Call it
  // before stage(), outside critical sections. Fails with the flush's error or kTimeout.
  virtual Result<void> wait_for_capacity(TimePoint deadline) = 0;
  virtual std::size_t get_unflushed_bytes() const = 0;
  virtual std::uint64_t get_disk_bytes() const = 0;

  // Flushes, then creates `output_directory` with hard links to the SST files and copies of the
  // small metadata files, unsynced. The directory, or a copy of it, opens as an Engine.
  virtual Result<SnapshotFiles> create_snapshot_files(const std::string& output_directory) = 0;
  // Reads every SST block from disk. kCorruption names the damaged file.
  virtual Result<void> verify_files() = 0;
};

}  // namespace tenantdb::engine
