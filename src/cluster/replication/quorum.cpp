#include "cluster/replication/quorum.h"

#include <algorithm>

namespace tenantdb::cluster {

Result<void> Quorum::start_serving(Epoch epoch, std::string_view carried_transactions,
                                   Duration carried_age) {
  std::unique_lock lock(mutex_);
  const txn::OwnerOptions options{.epoch = epoch,
                                  .requires_acknowledgement = requires_acknowledgement(),
                                  .confirmer = confirmer_,
                                  .replication_window = window_,
                                  .carried_transactions = carried_transactions,
                                  .carried_age = carried_age};
  // Replay may take long, and the tasks that report to this quorum serve other accounts too.
  lock.unlock();
  account_->commit_through(account_->get_progress().sequenced.sequence);
  TDB_TRY(account_->become_owner(options));
  lock.lock();
  is_serving_ = true;
  publish_watermark();
  return {};
}

void Quorum::stop_serving(TimePoint decision_deadline) {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_serving_, false)) {
    lock.unlock();
    account_->become_replica(decision_deadline);
    confirmer_->stop();
    window_->stop();
    lock.lock();
  }
  is_deciding_tail_ = decision_deadline != TimePoint::min();
  publish_watermark();
}

Sequence Quorum::set_required_copies(std::vector<CopyId> copies, bool holds_commits) {
  const std::lock_guard guard(mutex_);
  const bool required_acknowledgement = requires_acknowledgement();
  holds_commits_ = holds_commits;
  if (copies != required_copies_) {
    required_copies_ = std::move(copies);
    update_confirmer();
    update_window();
  }
  if (is_serving_) {
    if (required_acknowledgement != requires_acknowledgement()) {
      account_->set_acknowledgement_required(!required_acknowledgement);
    }
    publish_watermark();
  }
  return account_->get_progress().sequenced.sequence;
}

void Quorum::set_paused(bool is_paused) {
  const std::lock_guard guard(mutex_);
  if (std::exchange(is_paused_, is_paused) && !is_paused) {
    publish_watermark();
  }
}

Sequence Quorum::get_acknowledged() {
  const std::lock_guard guard(mutex_);
  return is_serving_ ? acknowledged_ : Sequence{};
}

void Quorum::begin_feed(CopyId copy, FeedId feed, std::shared_ptr<LinkWindow::Share> share) {
  const std::lock_guard guard(mutex_);
  Member& member = members_[copy];
  member.feed = feed;
  member.link = nullptr;
  member.durable = Sequence{};
  member.share = std::move(share);
  update_confirmer();
  update_window();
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

void Quorum::record_acceptance(CopyId copy, FeedId feed, std::shared_ptr<OutgoingLink> link) {
  const std::lock_guard guard(mutex_);
  if (Member* member = find_member(copy, feed)) {
    member->link = std::move(link);
    member->is_disconnected = false;
    update_confirmer();
  }
}

void Quorum::record_failure(CopyId copy, FeedId feed) {
  const std::lock_guard guard(mutex_);
  if (Member* member = find_member(copy, feed)) {
    member->link = nullptr;
    member->is_disconnected = true;
    update_confirmer();
  }
}

Quorum::Member* Quorum::find_member(CopyId copy, FeedId feed) {
  const auto member = members_.find(copy);
  return member != members_.end() && member->second.feed == feed ? &member->second : nullptr;
}

void Quorum::update_confirmer() {
  ReadConfirmer::Replicas replicas;
  for (const CopyId copy : required_copies_) {
    replicas.push_back(members_[copy]);
  }
  confirmer_->set_replicas(std::move(replicas));
}

void Quorum::update_window() {
  QuorumWindow::Shares shares;
  for (const CopyId copy : required_copies_) {
    if (const auto& share = members_[copy].share) {
      shares.push_back(share);
    }
  }
  window_->set_shares(std::move(shares));
}

void Quorum::publish_watermark() {
  if (!(is_serving_ || is_deciding_tail_) || required_copies_.empty()) {
    return;
  }
  Sequence watermark = members_[required_copies_.front()].durable;
  for (const CopyId copy : required_copies_) {
    watermark = std::min(watermark, members_[copy].durable);
  }
  if (!is_serving_) {
    account_->commit_through(watermark);
  } else if (!is_paused_) {
    acknowledged_ = std::max(acknowledged_, watermark);
    account_->acknowledge(watermark);
  }
}

}  // namespace tenantdb::cluster
