#include "cluster/replication/quorum.h"

#include <algorithm>

namespace tenantdb::cluster {

Result<void> Quorum::start_serving(Epoch epoch, std::string_view carried_transactions,
                                   Duration carried_age) {
  std::unique_lock lock(mutex_);
  const txn::OwnerOptions options{.epoch = epoch,
                                  .requires_acknowledgement = !required_copies_.empty(),
                                  .lease_deadline = get_lease_deadline(),
                                  .carried_transactions = carried_transactions,
                                  .carried_age = carried_age};
  // Replay may take long, and the tasks that report to this quorum serve other accounts too.
  lock.unlock();
  account_->commit_through(account_->get_progress().sequenced.sequence);
  TDB_TRY(account_->become_owner(options));
  lock.lock();
  is_serving_ = true;
  account_->set_lease_deadline(get_lease_deadline());
  publish_watermark();
  return {};
}

void Quorum::stop_serving() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_serving_, false)) {
    lock.unlock();
    account_->become_replica();
  }
}

Sequence Quorum::set_required_copies(std::vector<CopyId> copies) {
  const std::lock_guard guard(mutex_);
  if (copies != required_copies_) {
    const bool was_empty = std::exchange(required_copies_, std::move(copies)).empty();
    if (is_serving_) {
      account_->set_lease_deadline(get_lease_deadline());
      if (was_empty != required_copies_.empty()) {
        account_->set_acknowledgement_required(was_empty);
      }
      publish_watermark();
    }
  }
  return account_->get_progress().sequenced.sequence;
}

void Quorum::begin_feed(CopyId copy, FeedId feed) {
  const std::lock_guard guard(mutex_);
  Member& member = members_[copy];
  member.feed = feed;
  member.durable = Sequence{};
}

void Quorum::remove_copy(CopyId copy) {
  const std::lock_guard guard(mutex_);
  members_.erase(copy);
}

void Quorum::record_durable(CopyId copy, FeedId feed, Sequence sequence) {
  const std::lock_guard guard(mutex_);
  if (Member* member = find_member(copy, feed); member != nullptr && sequence > member->durable) {
    member->durable = sequence;
    publish_watermark();
  }
}

void Quorum::record_lease(CopyId copy, FeedId feed, TimePoint deadline) {
  const std::lock_guard guard(mutex_);
  if (Member* member = find_member(copy, feed)) {
    member->lease_deadline = std::max(member->lease_deadline, deadline);
    if (is_serving_) {
      account_->set_lease_deadline(get_lease_deadline());
    }
  }
}

Quorum::Member* Quorum::find_member(CopyId copy, FeedId feed) {
  const auto member = members_.find(copy);
  return member != members_.end() && member->second.feed == feed ? &member->second : nullptr;
}

TimePoint Quorum::get_lease_deadline() {
  TimePoint deadline = kNoDeadline;
  for (const CopyId copy : required_copies_) {
    deadline = std::min(deadline, members_[copy].lease_deadline);
  }
  return deadline;
}

void Quorum::publish_watermark() {
  if (!is_serving_ || required_copies_.empty()) {
    return;
  }
  Sequence watermark = members_[required_copies_.front()].durable;
  for (const CopyId copy : required_copies_) {
    watermark = std::min(watermark, members_[copy].durable);
  }
  account_->acknowledge(watermark);
}

}  // namespace tenantdb::cluster
