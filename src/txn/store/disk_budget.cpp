#include "txn/store/disk_budget.h"

#include <algorithm>

#include "base/probe.h"
#include "base/sync.h"

namespace tenantdb::txn {
namespace {

// A record is written again to a change log, and at most once more to the engine.
constexpr std::uint64_t kCheckpointAmplification = 2;

}  // namespace

class DiskBudget::Reservation final : public DiskReservation {
 public:
  Reservation(DiskBudget& budget, std::uint64_t byte_count)
      : budget_(budget), byte_count_(byte_count) {
    budget_.reserved_bytes_ += byte_count_;
  }
  ~Reservation() override { budget_.reserved_bytes_ -= byte_count_; }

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
  SpinLock lock_;
  std::uint64_t byte_count_;  // Guarded by `lock_`.
};

void DiskBudget::update_space(DiskSpace space, Lsn lsn) {
  total_bytes_ = space.total_bytes;
  available_bytes_ = static_cast<std::int64_t>(space.available_bytes);
  measured_lsn_ = lsn;
}

std::uint64_t DiskBudget::get_wal_bytes_since_checkpoint() const {
  const Lsn checkpoint_lsn = checkpoint_lsn_;
  return to_number(wal_.get_durable_lsn()) - to_number(checkpoint_lsn);
}

std::uint64_t DiskBudget::get_margin_bytes() const {
  return std::min(min_free_bytes_, total_bytes_ / 10);
}

std::int64_t DiskBudget::get_usable_bytes() const {
  const Lsn measured_lsn = measured_lsn_;
  const std::uint64_t wal_growth = to_number(wal_.get_durable_lsn()) - to_number(measured_lsn);
  return available_bytes_ -
         static_cast<std::int64_t>(get_margin_bytes() + reserved_bytes_ + wal_growth +
                                   kCheckpointAmplification * get_wal_bytes_since_checkpoint());
}

Result<void> DiskBudget::check_write(std::uint64_t byte_count, bool frees_space) const {
  const std::int64_t usable_bytes =
      get_usable_bytes() + static_cast<std::int64_t>(frees_space ? get_margin_bytes() / 2 : 0);
  if (usable_bytes < 0 || static_cast<std::uint64_t>(usable_bytes) < byte_count) {
    TDB_PROBE("store.write_refused_for_space");
    return make_error(ErrorCode::kNoSpace,
                      "the server's disk is nearly full: required_bytes={} usable_bytes={}",
                      byte_count, std::max<std::int64_t>(usable_bytes, 0));
  }
  return {};
}

Result<std::unique_ptr<DiskReservation>> DiskBudget::reserve(std::uint64_t byte_count) {
  TDB_TRY(check_write(byte_count));
  auto reservation = std::make_unique<Reservation>(*this, byte_count);
  TDB_TRY(check_write(0));  // A concurrent reservation may have passed the first check too.
  return reservation;
}

}  // namespace tenantdb::txn
