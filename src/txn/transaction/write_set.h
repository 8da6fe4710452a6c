#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/result.h"
#include "engine/memtable.h"
#include "txn/transaction/memory_budget.h"
#include "txn/transaction/spill_run.h"
#include "txn/transaction_manager.h"

namespace tenantdb::txn {

namespace transfer {
class Update;
}

// What all write sets of an account share.
struct WriteSetEnvironment {
  Runtime& runtime;
  FileSystem& file_system;
  std::string spill_directory;
  TransactionLimits limits;
  MemoryBudget& memory_budget;
  std::uint64_t hash_seed = 0;
  SpillFile::TotalBytes spilled_bytes = std::make_shared<std::atomic<std::uint64_t>>();
};

// A transaction's uncommitted writes, by engine key: a memtable, and the runs that earlier
// memtables were spilled to. Used by one task at a time.
class WriteSet {
 public:
  using Image = std::optional<std::string_view>;
  // A point in the history of writes: the number of bytes written until then.
  using Mark = std::uint64_t;

  struct Run {
    std::shared_ptr<const SpillRun> contents;
    Mark begin;
    Mark end;                  // Later writes have been rolled back.
    std::size_t memory_bytes;  // Of this run and the earlier ones.
  };

  // The writes made so far. Later writes do not change it; a rollback invalidates it.
  struct View {
    std::shared_ptr<engine::Memtable> memtable;    // Null if it has no writes.
    std::shared_ptr<const std::vector<Run>> runs;  // Oldest first. Null if there are none.
    Mark end = 0;

    std::span<const Run> get_runs() const {
      return runs ? std::span(*runs) : std::span<const Run>();
    }
    // The writes through `mark`.
    View get_prefix(Mark mark) const;
    bool operator==(const View&) const = default;
  };

  explicit WriteSet(const WriteSetEnvironment& environment)
      : environment_(environment), hash_seed_(environment.hash_seed) {}

  const View& get_view() const { return view_; }
  Mark get_mark() const { return view_.end; }
  std::size_t get_memory_bytes() const { return memory_charge_.get_bytes(); }
  bool is_spilled() const { return view_.runs != nullptr; }

  // Suspends if it spills. After an error, roll back to an earlier mark.
  Result<void> write(std::string_view key, Image before, Image after);
  // Returns nullopt if `key` has not been written, and otherwise its last after image, in `buffer`.
  Result<std::optional<Image>> find(std::string_view key, std::string& buffer) const {
    return find_in_view(view_, key, buffer);
  }
  // As find(), in an earlier view of this write set. Any task may call it at any time.
  Result<std::optional<Image>> find_in_view(const View& view, std::string_view key,
                                            std::string& buffer) const;
  Result<bool> has_write_after(std::string_view key, Mark mark) const;
  void roll_back_to(Mark mark);

  // Writes the net changes of `source` in `range` that `is_needed` accepts. Spills only if it has.
  Result<void> copy_changes(const View& source, KeyRange range,
                            absl::FunctionRef<bool(const KeyChange&)> is_needed);

  // Both note writes that a compaction would remove. Only they make a spilled write set compact.
  void note_obsolete_bytes(std::uint64_t byte_count) { obsolete_bytes_ += byte_count; }
  Result<void> note_obsolete_range(KeyRange range);
  // Whether enough has changed since the last compaction to repay another.
  bool should_compact() const;
  // Replaces the writes with the net changes that `is_needed` accepts, which invalidates all marks.
  // Returns false, and keeps the writes, if a spill file cannot be read or written.
  bool compact(absl::FunctionRef<bool(const KeyChange&)> is_needed);

  // A copy on another server needs the same seed, since the runs' filters depend on it.
  std::uint64_t get_hash_seed() const { return hash_seed_; }
  // Requires: no writes.
  void set_hash_seed(std::uint64_t seed) { hash_seed_ = seed; }
  // Applies a piece of a WriteSetDelta. Suspends to store a run.
  Result<void> import_update(const transfer::Update& update);

 private:
  struct LastWrite {
    Image after;
    Mark mark = 0;  // 0 if the key has not been written.
  };

  // The image may point into `block`.
  Result<LastWrite> find_last_write(const View& view, std::string_view key,
                                    std::vector<char>& block) const;
  void add_to_memtable(std::string_view key, Image before, Image after);
  bool should_spill() const;
  Result<void> spill();
  // Creates `file_`, and checks that it may grow.
  Result<void> prepare_file();
  // Replaces the memtable with a run that holds the writes through `end`.
  void add_run(std::shared_ptr<const SpillRun> contents, Mark end);
  void update_memory_charge();

  const WriteSetEnvironment& environment_;
  std::uint64_t hash_seed_;
  View view_;
  std::shared_ptr<SpillFile> file_;
  std::size_t compacted_bytes_ = 0;
  std::uint64_t obsolete_bytes_ = 0;
  std::string images_;
  MemoryBudget::Charge memory_charge_;
};

// Visits each key's net change in a view: its first before image and its last after image.
class WriteSetCursor {
 public:
  // The range's bounds must outlive the iteration.
  void reset(WriteSet::View view, KeyRange range, Direction direction);
  // Moves to the first or next key; false at the end. Suspends only if the view has runs.
  Result<bool> next();
  // Valid until the next call of next() or reset().
  const KeyChange& get_change() const { return change_; }

 private:
  int compare(std::string_view left, std::string_view right) const {
    return direction_ == Direction::kForward ? left.compare(right) : right.compare(left);
  }
  std::string_view get_run_key(std::size_t index) const {
    return runs_[index].get_change().engine_key;
  }
  // Puts the first key on top, and among equal keys the newest run.
  auto get_heap_order() const {
    return [this](std::size_t left, std::size_t right) {
      const int order = compare(get_run_key(left), get_run_key(right));
      return order != 0 ? order > 0 : left < right;
    };
  }

  WriteSet::View view_;
  Direction direction_ = Direction::kForward;
  engine::MemtableIterator memtable_;
  std::vector<SpillRunIterator> runs_;
  std::vector<std::size_t> heap_;      // Indexes into `runs_`.
  std::vector<std::size_t> consumed_;  // Runs to advance, once `change_` is no longer needed.
  KeyChange change_;
};

}  // namespace tenantdb::txn
