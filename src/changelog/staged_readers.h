#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "changelog/fragment_store.h"
#include "changelog/reader.h"

// Each of these readers is used by one task at a time, and suspends while it reads from disk.
namespace tenantdb::changelog {

// Merges batches of a staged transaction into each key's net change, in the order of database,
// space and key. It keeps one part of each batch in memory. After an error it cannot continue.
class BatchMerger {
 public:
  BatchMerger(const FragmentStore& fragments, StagingId staging,
              std::span<const FragmentRange> batches);

  // For a last batch that is still arriving. While `is_open`, no key after its last one is
  // returned.
  void set_last_end_offset(std::uint64_t end_offset, bool is_open);
  // Moves to the first or next write. Returns false at the end, or where an open batch ends.
  Result<bool> read_next_write();
  bool is_at_end() const { return heap_.empty() && consumed_batches_.empty(); }
  // Both are valid until the next call of read_next_write().
  DatabaseId get_database() const { return database_; }
  const Mutation& get_write() const { return write_; }

 private:
  struct Batch {
    auto get_key() const { return std::tie(database, write.space, write.key); }

    FragmentRange unread_range;
    std::string payloads;  // They start with the current part.
    std::size_t part_bytes = 0;
    std::string_view unread_writes;  // Of the current part.
    DatabaseId database{};
    Mutation write;
  };

  // Puts the first key on top of a heap, and among equal keys the oldest batch.
  static bool is_later(const Batch* left, const Batch* right);
  // Both return false if the batch's range holds no further one.
  Result<bool> read_part(Batch& batch);
  Result<bool> read_write(Batch& batch);
  // Returns false if an open batch has no next write yet.
  Result<bool> refill_heap();

  const FragmentStore& fragments_;
  const StagingId staging_;
  std::vector<Batch> batches_;  // Oldest first. The two below point into it.
  std::vector<Batch*> heap_;
  std::vector<Batch*> consumed_batches_;  // They advance before they rejoin the heap.
  bool is_last_batch_open_ = false;
  DatabaseId database_{};
  Mutation write_;
};

// Turns one record of a staged commit into those of an ordinary commit: the record itself, and then
// parts with the net writes. All have its header, with their own checksums and last-part flags.
class StagedCommitReader final : public Reader {
 public:
  // `record` must outlive this object.
  StagedCommitReader(const FragmentStore& fragments, const Record& record,
                     const StagedWrites& writes);

  // After an error, each call returns it again.
  Result<std::optional<Record>> read_next() override;

 private:
  // Moves writes to `part_`, until it is full or none is left.
  void fill_part();

  const Record record_;
  BatchMerger merger_;
  std::optional<Result<bool>> has_write_;  // The last result of `merger_`.
  Checksum checksum_;                      // The database's, after the returned writes.
  std::string part_;
};

// Visits `record`, as a StagedCommitReader returns it if it belongs to a staged commit.
Result<void> visit_expanded(const FragmentStore& fragments, const Record& record,
                            RecordVisitor visitor);

}  // namespace tenantdb::changelog
