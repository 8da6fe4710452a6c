#include "txn/store/disk_budget.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/sync.h"

namespace tenantdb::txn {
namespace {

// A record is written again to a change log, and at most once more to the engine.
constexpr std::uint64_t kCheckpointAmplification = 2;
// A checkpoint creates a few files for each account that has committed.
constexpr std::int64_t kMaxMarginInodes = 16'384;
// Stands for the inodes of a file system that reports no limit.
constexpr std::uint64_t kUnlimitedInodes = std::uint64_t{1} << 48;
// Transfers leave this many margins free, or a tenth of the file system if that is less.
constexpr std::uint64_t kHeadroomMarginCount = 16;
// Compactions leave this fraction of the margin free.
constexpr std::uint64_t kCompactionMarginDivisor = 4;
constexpr std::uint64_t kAllowanceMarginDivisor = 8;
// The directories and engine files of a copy's first flush.
constexpr std::uint64_t kCopyFileCount = 8;
// An account may start logs while this many times its own files remain usable.
constexpr std::uint64_t kInodeShareDivisor = 4;

}  // namespace

class DiskBudget::Reservation final : public DiskReservation {
 public:
  Reservation(DiskBudget& budget, std::uint64_t byte_count, std::uint64_t file_count = 0)
      : budget_(budget),
        file_count_(static_cast<std::int64_t>(file_count)),
        byte_count_(byte_count) {
    budget_.reserved_bytes_ += byte_count_;
    budget_.inodes_.pending += file_count_;
  }
  ~Reservation() override {
    budget_.reserved_bytes_ -= byte_count_;
    budget_.inodes_.pending -= file_count_;
  }

  void release(std::uint64_t byte_count) override {
    std::unique_lock lock(lock_);
    byte_count = std::min(byte_count, byte_count_);
    byte_count_ -= byte_count;
    lock.unlock();
    // The holder has used this space, which the last measurement does not show yet.
    budget_.available_bytes_ -= static_cast<std::int64_t>(byte_count);
    budget_.reserved_bytes_ -= byte_count;
  }

 private:
  DiskBudget& budget_;
  const std::int64_t file_count_;
  SpinLock lock_;
  std::uint64_t byte_count_ TDB_GUARDED_BY(lock_);
};

void DiskBudget::update_space(DiskSpace space, Lsn lsn) {
  total_bytes_ = space.total_bytes;
  available_bytes_ = static_cast<std::int64_t>(space.available_bytes);
  const auto limit_inodes = [&](std::uint64_t count) {
    return static_cast<std::int64_t>(space.total_inodes == 0 ? kUnlimitedInodes
                                                             : std::min(count, kUnlimitedInodes));
  };
  total_inodes_ = limit_inodes(space.total_inodes);
  inodes_.available = limit_inodes(space.available_inodes);
  measured_lsn_ = lsn;
  if (get_usable_bytes() > 0 && get_usable_inodes() > 0) {
    const std::lock_guard guard(allowance_lock_);
    used_allowance_bytes_ = 0;
    account_allowance_bytes_.clear();
  }
}

std::uint64_t DiskBudget::get_wal_bytes_since_checkpoint() const {
  const Lsn checkpoint_lsn = checkpoint_lsn_;
  return to_number(wal_.get_durable_lsn()) - to_number(checkpoint_lsn);
}

std::uint64_t DiskBudget::get_margin_bytes() const {
  return std::min(min_free_bytes_, total_bytes_ / 10);
}

// However few bytes a file has, it takes a block.
std::int64_t DiskBudget::get_pending_file_bytes() const {
  return inodes_.pending * static_cast<std::int64_t>(kBlockBytes);
}

std::int64_t DiskBudget::get_usable_bytes() const {
  const Lsn measured_lsn = measured_lsn_;
  const std::uint64_t wal_growth = to_number(wal_.get_durable_lsn()) - to_number(measured_lsn);
  return available_bytes_ + compaction_bytes_ - get_pending_file_bytes() -
         static_cast<std::int64_t>(get_margin_bytes() + reserved_bytes_ + wal_growth +
                                   kCheckpointAmplification *
                                       (get_wal_bytes_since_checkpoint() + shared_bytes_));
}

std::int64_t DiskBudget::get_spare_compaction_bytes() const {
  const std::uint64_t margin_bytes = get_margin_bytes();
  return get_usable_bytes() - compaction_bytes_ +
         static_cast<std::int64_t>(margin_bytes - margin_bytes / kCompactionMarginDivisor);
}

// The last measurement does not show the change. A compaction that succeeds frees at least as much
// input as it has written.
void DiskBudget::add_compaction_bytes(std::int64_t byte_count) {
  available_bytes_ -= byte_count;
  compaction_bytes_ += byte_count;
}

std::int64_t DiskBudget::get_margin_inodes() const {
  return std::min(kMaxMarginInodes, total_inodes_ / 10);
}

std::int64_t DiskBudget::get_usable_inodes() const {
  return inodes_.available - get_margin_inodes() - inodes_.pending;
}

Result<void> DiskBudget::check_write(std::uint64_t byte_count, bool frees_space) const {
  std::int64_t usable_bytes = get_usable_bytes();
  if (frees_space) {
    // Reads make files pending too, by opening copies, and no optional flush creates them now.
    usable_bytes += get_pending_file_bytes() +
                    static_cast<std::int64_t>(get_margin_bytes() / 2 + used_allowance_bytes_);
  }
  if (usable_bytes < 0 || static_cast<std::uint64_t>(usable_bytes) < byte_count) {
    TDB_PROBE("store.write_refused_for_space");
    return make_error(ErrorCode::kNoSpace,
                      "the server's disk is nearly full: required_bytes={} usable_bytes={}",
                      byte_count, std::max<std::int64_t>(usable_bytes, 0));
  }
  if (get_usable_inodes() + (frees_space ? get_margin_inodes() / 2 : 0) < 0) {
    return make_error(ErrorCode::kNoSpace, "the server's disk is nearly full: available_inodes={}",
                      inodes_.available.load());
  }
  return {};
}

Result<void> DiskBudget::charge_allowance(AccountId account, std::uint64_t byte_count) {
  Result<void> result = check_write(byte_count);
  if (result.ok()) {
    return result;
  }
  const std::uint64_t allowance_bytes = get_margin_bytes() / kAllowanceMarginDivisor;
  // Without room for checkpoints, a commit that is synced alone keeps a whole block of the WAL.
  const std::uint64_t padding_bytes =
      std::cmp_less(available_bytes_.load(), allowance_bytes) ? kBlockBytes : 0;
  const std::uint64_t charged_bytes = kCheckpointAmplification * (byte_count + padding_bytes);
  const std::lock_guard guard(allowance_lock_);
  std::uint64_t& account_bytes = account_allowance_bytes_[account];
  if (account_bytes + used_allowance_bytes_ + 2 * charged_bytes > allowance_bytes) {
    return result;
  }
  account_bytes += charged_bytes;
  used_allowance_bytes_ += charged_bytes;
  return {};
}

Result<void> DiskBudget::check_new_log(std::uint64_t account_file_count) const {
  if (std::cmp_greater(kInodeShareDivisor * account_file_count, get_usable_inodes())) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account's change logs, those of dropped databases included, use its "
                      "share of the server's inodes: file_count={}",
                      account_file_count);
  }
  return {};
}

std::int64_t DiskBudget::get_spare_inodes() const {
  return get_usable_inodes() - get_margin_inodes();
}

std::int64_t DiskBudget::get_spare_bytes() const {
  if (get_spare_inodes() <= 0) {
    return 0;
  }
  return get_usable_bytes() - static_cast<std::int64_t>(std::min(
                                  kHeadroomMarginCount * get_margin_bytes(), total_bytes_ / 10));
}

Result<void> DiskBudget::check_headroom(std::uint64_t byte_count, std::uint64_t file_count) const {
  const std::int64_t spare_bytes = get_spare_bytes();
  const std::int64_t spare_inodes = get_spare_inodes();
  byte_count += file_count * kBlockBytes;
  if (std::cmp_less(spare_bytes, byte_count) || std::cmp_less(spare_inodes, file_count)) {
    return make_error(ErrorCode::kNoSpace,
                      "the server's disk is nearly full, and the rest is kept for its accounts: "
                      "required_bytes={} spare_bytes={} required_inodes={} spare_inodes={}",
                      byte_count, std::max<std::int64_t>(spare_bytes, 0), file_count,
                      std::max<std::int64_t>(spare_inodes, 0));
  }
  return {};
}

Result<std::unique_ptr<DiskReservation>> DiskBudget::reserve_for_transfer(
    std::uint64_t byte_count, std::uint64_t file_count) {
  // Even a reservation that is taken back at once could fail a resident account's commit.
  const std::lock_guard guard(transfer_lock_);
  TDB_TRY(check_headroom(byte_count, file_count));
  return std::make_unique<Reservation>(*this, byte_count, file_count);
}

std::unique_ptr<DiskReservation> DiskBudget::reserve_for_optional_flush(
    std::span<const Chunk> tail) {
  const std::uint64_t tail_bytes = count_chunk_bytes(tail);
  // Each record may start the change log of another database.
  const std::uint64_t file_count = kCopyFileCount + tail_bytes / sizeof(changelog::RecordHeader);
  auto reservation = reserve_for_transfer(tail_bytes, file_count);
  return reservation.ok() ? std::move(*reservation) : nullptr;
}

Result<std::unique_ptr<DiskReservation>> DiskBudget::reserve(std::uint64_t byte_count,
                                                             bool frees_space) {
  TDB_TRY(check_write(byte_count, frees_space));
  auto reservation = std::make_unique<Reservation>(*this, byte_count);
  // A concurrent reservation may have passed the first check too.
  TDB_TRY(check_write(0, frees_space));
  return reservation;
}

}  // namespace tenantdb::txn
