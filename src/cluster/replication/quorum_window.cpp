#include "cluster/replication/quorum_window.h"

#include <algorithm>
#include <utility>

namespace tenantdb::cluster {
namespace {

class LinkReservations final : public txn::ReplicationWindow::Reservation {
 public:
  explicit LinkReservations(std::uint64_t byte_count) : byte_count_(byte_count) {}
  LinkReservations(const LinkReservations&) = delete;
  ~LinkReservations() override {
    for (const auto& [share, generation] : reservations_) {
      share->release_bytes(byte_count_, generation);
    }
  }

  void reserve_bytes(const std::shared_ptr<LinkWindow::Share>& share) {
    if (const std::uint64_t generation = share->reserve_bytes(byte_count_); generation != 0) {
      reservations_.emplace_back(share, generation);
    }
  }

 private:
  const std::uint64_t byte_count_;
  absl::InlinedVector<std::pair<std::shared_ptr<LinkWindow::Share>, std::uint64_t>, 2>
      reservations_;
};

}  // namespace

void QuorumWindow::set_shares(Shares shares) {
  // All accounts reserve in one order, so that none waits for another in a cycle.
  std::ranges::sort(shares, {}, &LinkWindow::Share::get_link_id);
  const std::lock_guard guard(lock_);
  for (const auto& share : shares_) {
    share->set_required(std::ranges::count(shares, share) > 0);
  }
  for (const auto& share : shares) {
    share->set_required(true);
  }
  shares_.swap(shares);
}

void QuorumWindow::stop() {
  const std::lock_guard guard(lock_);
  for (const auto& share : shares_) {
    share->cancel_waits();
  }
}

std::unique_ptr<QuorumWindow::Reservation> QuorumWindow::reserve_bytes(std::uint64_t byte_count) {
  if (byte_count < LinkWindow::kSmallCommitBytes && !pressure_->has_full_window()) [[likely]] {
    return nullptr;
  }
  auto reservations = std::make_unique<LinkReservations>(byte_count);
  std::unique_lock lock(lock_);
  const Shares shares = shares_;
  lock.unlock();
  const TimePoint start_time = runtime_.now();
  for (const auto& share : shares) {
    reservations->reserve_bytes(share);
  }
  pressure_->record_commit_wait(start_time, runtime_.now());
  return reservations;
}

}  // namespace tenantdb::cluster
