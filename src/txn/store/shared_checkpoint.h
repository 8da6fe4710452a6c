#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "txn/store/checkpoint_file.h"
#include "txn/store/copy_table.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Makes the copies with small tails independent of the WAL, with one new shared file for all of
// them. That file also absorbs the newest ones before it, so their number stays logarithmic.
// journal/shared-checkpoint.md has the invariant. Used by one task at a time.
class SharedCheckpoint {
 public:
  // A checkpoint flushes at most this many tails that it could share, so that neither the WAL nor a
  // stop waits for thousands. After a start, all of them expire at once.
  static constexpr std::size_t kMaxOptionalFlushCount = 256;

  using Reservations = std::vector<std::unique_ptr<DiskReservation>>;

  // Adopts the shared files of the durable `checkpoint`. Blocks.
  SharedCheckpoint(StoreContext& context, const Checkpoint& checkpoint);

  // Whether a file is due for a rewrite that removes its unused parts.
  bool has_work() const;
  // Appends the images of the copies that need no flush to `images`, and returns the other
  // copies. Keep `reservations` until those are flushed. Blocks.
  Result<CopyTable::Copies> write_tails(const CopyTable::Copies& copies,
                                        std::vector<CopyImage>& images, Reservations& reservations);
  // Updates the files' use from the images of a durable checkpoint.
  void record_checkpoint(std::span<const CopyImage> images);
  std::uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct SharedFile {
    ScratchSpace::Path path;
    std::uint64_t size = 0;
    TimePoint write_time;
    std::uint64_t used_bytes = 0;
  };

  struct Tail {
    std::shared_ptr<AccountCopy> copy;
    AccountLog::Capture capture;
    std::uint64_t byte_count = 0;
  };

  std::vector<Tail> capture_tails(const CopyTable::Copies& copies, CopyTable::Copies& others,
                                  Reservations& reservations) const;
  void count_used_bytes(const CopyImage& image);
  bool is_due_for_rewrite(const SharedFile& file) const;
  // The number of oldest files that stay. The parts in all others are written again.
  std::size_t choose_kept_file_count(std::span<const Tail> tails);

  StoreContext& context_;
  const std::uint64_t incarnation_;
  std::uint64_t file_number_ = 0;
  std::vector<SharedFile> files_;  // Oldest first.
  std::atomic<std::uint64_t> used_bytes_ = 0;
};

}  // namespace tenantdb::txn
