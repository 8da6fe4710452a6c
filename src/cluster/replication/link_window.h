#pragma once

#include <array>
#include <boost/container/deque.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/replication/commit_pressure.h"
#include "cluster/replication/feed_ids.h"
#include "cluster/replication/link_meter.h"
#include "txn/backpressure.h"

namespace tenantdb::cluster {

// Bounds the unacknowledged record bytes of one outgoing link. Commits wait for room before they
// are sequenced, and the accounts that wait get equal shares of it. A feed whose acknowledgements
// no commit needs delays its records instead, and so does one that begins with a backlog. See
// journal/replication-window.md. Thread-safe.
class LinkWindow : public std::enable_shared_from_this<LinkWindow> {
 public:
  // While no window is full, a smaller commit needs no reservation.
  static constexpr std::uint64_t kSmallCommitBytes = std::uint64_t{8} << 10;

  class Share;

  LinkWindow(Runtime& runtime, LinkId link_id, std::shared_ptr<CommitPressure> pressure)
      : runtime_(runtime), link_id_(link_id), pressure_(std::move(pressure)) {}

  // Call it at each heartbeat, with the peer's `backpressure`. Returns LinkMeter::is_busy().
  bool handle_heartbeat(txn::Backpressure backpressure);
  double estimate_bytes_per_second() {
    const std::lock_guard guard(lock_);
    return meter_.estimate_bytes_per_second();
  }

 private:
  struct Waiter;
  using Shares = std::vector<std::shared_ptr<Share>>;
  using Waiters = std::multimap<std::uint64_t, Waiter*>;

  bool has_room() const TDB_REQUIRES(lock_);
  // Whether `backpressure_` keeps a commit from being sequenced.
  bool is_held(std::uint64_t byte_count) const TDB_REQUIRES(lock_);
  // Whether a feed may begin to send another commit that has not waited for this window.
  bool has_background_room() const TDB_REQUIRES(lock_);
  void requeue_held_waiters(TimePoint now) TDB_REQUIRES(lock_);
  Shares take_deferred_shares() TDB_REQUIRES(lock_);
  // Call it after each change. Admits waiting commits, and returns the feeds that may send again.
  Shares distribute_room() TDB_REQUIRES(lock_);
  // Runs `change` and distribute_room() under the lock, and then wakes those feeds.
  template <typename Change>
  void update(Change change);

  Runtime& runtime_;
  const LinkId link_id_;
  const std::shared_ptr<CommitPressure> pressure_;

  SpinLock lock_;  // Also guards the members of the shares.
  LinkMeter meter_ TDB_GUARDED_BY(lock_);
  // A commit's bytes are reserved, then unsent, then in flight until they are acknowledged.
  std::uint64_t reserved_bytes_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t unsent_bytes_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t in_flight_bytes_ TDB_GUARDED_BY(lock_) = 0;
  // Only the reservations of the current generation count. The first is 1.
  std::uint64_t generation_ TDB_GUARDED_BY(lock_) = 1;
  // The part of `in_flight_bytes_` for which Share::is_background() held.
  std::uint64_t background_bytes_ TDB_GUARDED_BY(lock_) = 0;
  std::size_t large_flight_count_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t message_count_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t acknowledged_message_ TDB_GUARDED_BY(lock_) = 0;  // The highest number.
  // Self-clocked fair queueing: the key is the waiter's virtual finish time, in bytes.
  Waiters waiters_ TDB_GUARDED_BY(lock_);
  // Commits whose turn has come while is_held() was true. Heartbeats return them to `waiters_`.
  Waiters held_waiters_ TDB_GUARDED_BY(lock_);
  txn::Backpressure backpressure_ TDB_GUARDED_BY(lock_) = txn::Backpressure::kNone;
  TimePoint backpressure_time_ TDB_GUARDED_BY(lock_) = TimePoint::min();  // Of its last report.
  // What small commits may still use until the next heartbeat, during Backpressure::kAllCommits.
  std::uint64_t small_commit_budget_ TDB_GUARDED_BY(lock_) = 0;
  std::uint64_t virtual_time_ TDB_GUARDED_BY(lock_) = 0;
  std::vector<std::weak_ptr<Share>> deferred_shares_ TDB_GUARDED_BY(lock_);
  bool is_full_ TDB_GUARDED_BY(lock_) = false;
};

// One feed's use of the window.
class LinkWindow::Share : public std::enable_shared_from_this<Share> {
 public:
  // What the link's progress says about a feed that lacks an acknowledgement.
  struct Progress {
    bool is_link_stalled =
        false;  // Another feed has called report_stall() while a commit of this one waited.
    // LinkMeter::get_progress_time(), unless later messages have overtaken the feed's oldest one.
    // Backpressure counts as progress for a feed that has nothing in flight.
    TimePoint time = TimePoint::min();
    bool has_large_commit = false;  // The link has one in flight.
  };

  // `wake_feed` makes the feed fill a message. It must not suspend.
  Share(std::shared_ptr<LinkWindow> window, std::function<void()> wake_feed)
      : window_(std::move(window)), wake_feed_(std::move(wake_feed)) {}

  LinkId get_link_id() const { return window_->link_id_; }

  // The owner's side.

  // Whether commits need the feed's acknowledgements.
  void set_required(bool is_required);
  // Ends current and later waits of reserve_bytes().
  void cancel_waits();
  // Suspends until a commit may be sequenced. Returns the argument for release_bytes(), which is 0
  // if nothing was reserved.
  std::uint64_t reserve_bytes(std::uint64_t byte_count);
  void release_bytes(std::uint64_t byte_count, std::uint64_t generation);
  bool has_waiting_commit() const;

  // The feed's side. Commits wait for the window only between open() and close().

  // The feed sends its attach, behind the link's earlier records.
  void record_attach();
  // LinkMeter::get_progress_time(), unless later messages have overtaken the attach.
  TimePoint get_attach_progress_time() const;
  // The records through `backlog_end` were sequenced without this window.
  void open(Sequence sent_sequence, Sequence backlog_end);
  void close();
  // If it returns false, the feed is woken once it may send records.
  bool admit_records();
  // Call it after each read of records, which has ended after or inside the commit that follows
  // `sequence`. `is_at_end`: it has found no further records.
  void record_send(Sequence sequence, std::uint64_t byte_count, bool is_at_end);
  void record_durable(Sequence sequence);
  Progress get_progress() const;
  // The feed has timed out. Unless it was overtaken, so have the feeds whose commits wait behind
  // it, which would otherwise each take their own turn and timeout.
  void report_stall();

 private:
  friend class LinkWindow;

  // Messages that one acknowledgement covers.
  struct Flight {
    Sequence sequence{};
    std::uint64_t byte_count = 0;
    std::uint64_t preceding_bytes = 0;
    std::uint64_t last_message = 0;
    TimePoint send_time;
    bool is_background = false;
  };

  // These require the window's lock.
  bool delays_commits() const { return is_open_ && is_required_ && !has_cancelled_waits_; }
  bool is_background() const { return !is_required_ || sent_sequence_ < backlog_end_; }
  bool is_overtaken() const;
  void release_waiters();
  void release_waiters(Waiters& waiters);
  void remove_oldest_flight();

  const std::shared_ptr<LinkWindow> window_;
  const std::function<void()> wake_feed_;
  std::atomic<bool> is_required_ = false;
  bool is_open_ = false;
  bool is_closed_ = false;
  bool has_cancelled_waits_ = false;
  bool is_deferred_ = false;
  bool is_link_stalled_ = false;
  std::size_t waiter_count_ = 0;
  // Of large and of small commits, so that an import does not delay its account's other writes.
  std::array<std::uint64_t, 2> finish_times_{};
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t last_message_before_attach_ = 0;
  // Only the link's sending task changes it after open(), and so reads it without the lock.
  Sequence sent_sequence_{};
  Sequence backlog_end_{};
  boost::container::deque<Flight> flights_;  // Unlike std::deque, it allocates nothing at first.
};

}  // namespace tenantdb::cluster
