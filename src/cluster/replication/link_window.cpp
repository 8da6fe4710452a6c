#include "cluster/replication/link_window.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/wake_batch.h"

namespace tenantdb::cluster {
namespace {

// A shorter wait may only show that the window is still growing.
constexpr Duration kMinCongestionDelay = 20ms;
// More than one message of small commits.
constexpr std::uint64_t kLargeFlightBytes = std::uint64_t{512} << 10;
// Per heartbeat. It is 4 MB within ReplicaAdmission::kCheckpointTimeout, at the default interval.
constexpr std::uint64_t kSmallCommitBudgetBytes = std::uint64_t{16} << 10;

}  // namespace

struct LinkWindow::Waiter {
  Share& share;
  const std::uint64_t byte_count;
  TimePoint start_time;          // Of its wait for room, which excludes the time of backpressure.
  std::uint64_t generation = 0;  // Of its reservation, if it gets one.
  Event released;
};

// An empty window admits a commit of any size.
bool LinkWindow::has_room() const {
  return reserved_bytes_ + unsent_bytes_ + in_flight_bytes_ < meter_.get_window_bytes();
}

bool LinkWindow::is_held(std::uint64_t byte_count) const {
  if (backpressure_ == txn::Backpressure::kAllCommits) {
    return byte_count >= kSmallCommitBytes || byte_count > small_commit_budget_;
  }
  return backpressure_ != txn::Backpressure::kNone && byte_count >= txn::kLargeWriteBytes;
}

// Neither the waiting commits nor the background feeds starve.
bool LinkWindow::has_background_room() const {
  return !is_full_ || background_bytes_ < meter_.get_window_bytes() / 2;
}

LinkWindow::Shares LinkWindow::distribute_room() {
  while (!waiters_.empty() && has_room()) {
    auto entry = waiters_.extract(waiters_.begin());
    Waiter& waiter = *entry.mapped();
    if (is_held(waiter.byte_count)) {
      TDB_PROBE("cluster.commit_waited_for_replica");
      held_waiters_.insert(std::move(entry));
      continue;
    }
    virtual_time_ = std::max(virtual_time_, entry.key());
    reserved_bytes_ += waiter.byte_count;
    small_commit_budget_ -= std::min(small_commit_budget_, waiter.byte_count);
    if (const TimePoint now = runtime_.now(); now - waiter.start_time >= kMinCongestionDelay) {
      meter_.record_delayed_commit(now);
      pressure_->record_delayed_commit(now, meter_.estimate_bytes_per_second());
    }
    --waiter.share.waiter_count_;
    waiter.generation = generation_;
    waiter.released.set();
  }
  const bool is_full = !has_room() || backpressure_ == txn::Backpressure::kAllCommits;
  if (std::exchange(is_full_, is_full) != is_full) {
    pressure_->count_full_window(is_full);
  }
  // During backpressure, only heartbeats wake the feeds.
  return has_background_room() && backpressure_ == txn::Backpressure::kNone ? take_deferred_shares()
                                                                            : Shares();
}

void LinkWindow::requeue_held_waiters(TimePoint now) {
  for (auto entry = held_waiters_.begin(); entry != held_waiters_.end();) {
    const auto current = entry++;
    if (Waiter& waiter = *current->second; !is_held(waiter.byte_count)) {
      waiter.start_time = now;
      waiters_.insert(held_waiters_.extract(current));
    }
  }
}

LinkWindow::Shares LinkWindow::take_deferred_shares() {
  Shares shares;
  for (const std::weak_ptr<Share>& reference : std::exchange(deferred_shares_, {})) {
    if (std::shared_ptr<Share> share = reference.lock()) {
      share->is_deferred_ = false;
      shares.push_back(std::move(share));
    }
  }
  return shares;
}

template <typename Change>
void LinkWindow::update(Change change) {
  const WakeBatch batch;
  std::unique_lock lock(lock_);
  change();
  const Shares shares = distribute_room();
  lock.unlock();
  for (const std::shared_ptr<Share>& share : shares) {
    share->wake_feed_();
  }
}

bool LinkWindow::handle_heartbeat(txn::Backpressure backpressure) {
  const TimePoint now = runtime_.now();
  bool is_busy = false;
  Shares deferred_shares;
  update([&]() TDB_REQUIRES(lock_) {
    backpressure_ = backpressure;
    small_commit_budget_ = kSmallCommitBudgetBytes;
    requeue_held_waiters(now);
    if (backpressure != txn::Backpressure::kNone) {
      backpressure_time_ = now;
      deferred_shares = take_deferred_shares();  // Commits may have come to need one.
    }
    // Commits that wait for something else, such as a fence, must not keep the link idle.
    if (is_full_ && unsent_bytes_ + in_flight_bytes_ == 0) {
      ++generation_;
      reserved_bytes_ = 0;
    }
    meter_.update_rate(now);
    is_busy = meter_.is_busy(now);
  });
  for (const std::shared_ptr<Share>& share : deferred_shares) {
    share->wake_feed_();
  }
  return is_busy;
}

void LinkWindow::Share::set_required(bool is_required) {
  const std::lock_guard guard(window_->lock_);
  is_required_ = is_required;
  release_waiters();
}

void LinkWindow::Share::cancel_waits() {
  const std::lock_guard guard(window_->lock_);
  has_cancelled_waits_ = true;
  release_waiters();
}

void LinkWindow::Share::release_waiters() TDB_NO_LOCK_ANALYSIS {
  if (!delays_commits()) {
    release_waiters(window_->waiters_);
    release_waiters(window_->held_waiters_);
  }
}

void LinkWindow::Share::release_waiters(Waiters& waiters) {
  for (auto entry = waiters.begin(); waiter_count_ > 0 && entry != waiters.end();) {
    if (Waiter& waiter = *entry->second; &waiter.share == this) {
      entry = waiters.erase(entry);
      --waiter_count_;
      waiter.released.set();
    } else {
      ++entry;
    }
  }
}

std::uint64_t LinkWindow::Share::reserve_bytes(std::uint64_t byte_count) {
  LinkWindow& window = *window_;
  Waiter waiter{*this, byte_count, window.runtime_.now()};
  window.update([&]() TDB_NO_LOCK_ANALYSIS {
    const bool is_small = byte_count < kSmallCommitBytes;
    if (!delays_commits() || (is_small && !window.is_full_)) {
      waiter.released.set();
      return;
    }
    std::uint64_t& finish_time = finish_times_.at(is_small ? 1 : 0);
    finish_time = std::max(finish_time, window.virtual_time_) + byte_count;
    window.waiters_.emplace(finish_time, &waiter);
    ++waiter_count_;
    if (window.is_full_) {
      TDB_PROBE("cluster.commit_waited_for_link");
    }
  });
  waiter.released.wait();
  return waiter.generation;
}

// The next record_send() corrects the count, also for a commit that has failed.
void LinkWindow::Share::release_bytes(std::uint64_t byte_count, std::uint64_t generation) {
  LinkWindow& window = *window_;
  window.update([&]() TDB_NO_LOCK_ANALYSIS {
    window.reserved_bytes_ -= generation == window.generation_ ? byte_count : 0;
    if (is_open_) {
      unsent_bytes_ += byte_count;
      window.unsent_bytes_ += byte_count;
    }
  });
  wake_feed_();
}

bool LinkWindow::Share::has_waiting_commit() const {
  const std::lock_guard guard(window_->lock_);
  return waiter_count_ > 0;
}

void LinkWindow::Share::record_attach() {
  const std::lock_guard guard(window_->lock_);
  last_message_before_attach_ = window_->message_count_;
}

TimePoint LinkWindow::Share::get_attach_progress_time() const {
  const std::lock_guard guard(window_->lock_);
  return window_->acknowledged_message_ > last_message_before_attach_
             ? TimePoint::min()
             : window_->meter_.get_progress_time();
}

void LinkWindow::Share::open(Sequence sent_sequence, Sequence backlog_end) {
  const std::lock_guard guard(window_->lock_);
  is_open_ = !is_closed_;
  sent_sequence_ = sent_sequence;
  backlog_end_ = backlog_end;
}

void LinkWindow::Share::close() {
  window_->update([&]() TDB_NO_LOCK_ANALYSIS {
    is_open_ = false;
    is_closed_ = true;
    release_waiters();
    window_->unsent_bytes_ -= std::exchange(unsent_bytes_, 0);
    while (!flights_.empty()) {
      remove_oldest_flight();
    }
  });
}

// A feed completes a commit that it has begun, since only that leads to an acknowledgement.
bool LinkWindow::Share::admit_records() {
  if (!is_background()) {
    return true;
  }
  LinkWindow& window = *window_;
  const std::lock_guard guard(window.lock_);
  const bool is_held = !is_required_ && window.backpressure_ != txn::Backpressure::kNone;
  if ((window.has_background_room() && !is_held) || unsent_bytes_ > 0 ||
      (!flights_.empty() && flights_.back().sequence > sent_sequence_)) {
    return true;
  }
  if (!std::exchange(is_deferred_, true)) {
    TDB_PROBE("cluster.candidate_waited_for_link");
    window.deferred_shares_.push_back(weak_from_this());
  }
  return false;
}

void LinkWindow::Share::record_send(Sequence sequence, std::uint64_t byte_count, bool is_at_end) {
  LinkWindow& window = *window_;
  const TimePoint now = window.runtime_.now();
  window.update([&]() TDB_NO_LOCK_ANALYSIS {
    const std::uint64_t sent_bytes =
        is_at_end ? unsent_bytes_ : std::min(unsent_bytes_, byte_count);
    unsent_bytes_ -= sent_bytes;
    window.unsent_bytes_ -= sent_bytes;
    const bool was_background = is_background();
    const bool completes_commit = std::exchange(sent_sequence_, sequence) != sequence;
    if (byte_count == 0 || !is_open_) {
      return;
    }
    const Sequence awaited = completes_commit ? sequence : get_successor(sequence);
    if (flights_.empty() || flights_.back().sequence != awaited) {
      flights_.push_back({.sequence = awaited,
                          .preceding_bytes = window.in_flight_bytes_,
                          .send_time = now,
                          .is_background = was_background});
    }
    Flight& flight = flights_.back();
    const bool was_large = flight.byte_count >= kLargeFlightBytes;
    flight.byte_count += byte_count;
    flight.last_message = ++window.message_count_;
    window.in_flight_bytes_ += byte_count;
    window.background_bytes_ += flight.is_background ? byte_count : 0;
    window.large_flight_count_ += !was_large && flight.byte_count >= kLargeFlightBytes ? 1 : 0;
  });
}

void LinkWindow::Share::record_durable(Sequence sequence) {
  LinkWindow& window = *window_;
  const TimePoint now = window.runtime_.now();
  window.update([&]() TDB_NO_LOCK_ANALYSIS {
    while (!flights_.empty() && flights_.front().sequence <= sequence) {
      const Flight& flight = flights_.front();
      window.meter_.record_acknowledgement(now, flight.byte_count, flight.preceding_bytes,
                                           now - flight.send_time);
      window.acknowledged_message_ = std::max(window.acknowledged_message_, flight.last_message);
      is_link_stalled_ = false;
      remove_oldest_flight();
    }
  });
}

void LinkWindow::Share::remove_oldest_flight() TDB_NO_LOCK_ANALYSIS {
  const Flight& flight = flights_.front();
  window_->in_flight_bytes_ -= flight.byte_count;
  window_->background_bytes_ -= flight.is_background ? flight.byte_count : 0;
  window_->large_flight_count_ -= flight.byte_count >= kLargeFlightBytes ? 1 : 0;
  flights_.pop_front();
}

bool LinkWindow::Share::is_overtaken() const TDB_NO_LOCK_ANALYSIS {
  return !flights_.empty() && flights_.front().last_message < window_->acknowledged_message_;
}

LinkWindow::Share::Progress LinkWindow::Share::get_progress() const {
  LinkWindow& window = *window_;
  const std::lock_guard guard(window.lock_);
  const TimePoint progress_time =
      std::max(window.meter_.get_progress_time(),
               flights_.empty() ? window.backpressure_time_ : TimePoint::min());
  return {.is_link_stalled = is_link_stalled_,
          .time = is_overtaken() ? TimePoint::min() : progress_time,
          .has_large_commit = window.large_flight_count_ > 0};
}

void LinkWindow::Share::report_stall() {
  LinkWindow& window = *window_;
  const std::lock_guard guard(window.lock_);
  if (flights_.empty() || is_overtaken()) {
    return;
  }
  // Their commits are sequenced, which makes their feeds handle the next heartbeat.
  window.waiters_.merge(window.held_waiters_);
  for (const auto& [finish_time, waiter] : std::exchange(window.waiters_, {})) {
    waiter->share.is_link_stalled_ = true;
    --waiter->share.waiter_count_;
    waiter->released.set();
  }
}

}  // namespace tenantdb::cluster
