#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>

#include "base/runtime.h"
#include "base/sync.h"

namespace tenantdb::cluster {

// Decides when each account may start to leave a server that is draining, stopping or degraded.
// Thread-safe; no call suspends.
//
// Accounts in use start at a fixed rate, so that they do not all cut over at once. The others start
// in groups with one destination, which fill the directory transactions of both servers. Few groups
// are outstanding, so a slow directory or destination slows them instead of building a queue.
class DepartureQueue {
 public:
  // Storing a hand-over writes two keys, so this many fill a transaction.
  static constexpr std::size_t kGroupSize = 63;
  // Two groups, and room for the stragglers of earlier ones.
  static constexpr std::size_t kMaxOutstandingCount = 160;
  // A move that lasts longer, and longer than a directory request may, is copying or failing. It no
  // longer counts as outstanding.
  static constexpr Duration kSlotTimeout = 1s;
  // The same for a stop, which has a deadline. It starts at least 500 moves per second, so that
  // full transactions are ready however long the directory's round trip is.
  static constexpr Duration kStopSlotTimeout = 250ms;

  // The turn of an account that is not in use. It is outstanding from its admission until its
  // destruction.
  class Ticket {
   public:
    // `notify` runs at the admission. It must not suspend.
    Ticket(DepartureQueue& queue, std::string destination, std::function<void()> notify);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    // kNoDeadline until then.
    TimePoint get_admission_time() const { return admission_time_; }

   private:
    friend class DepartureQueue;

    DepartureQueue& queue_;
    const std::string destination_;
    std::function<void()> notify_;
    std::list<Ticket*>::iterator position_;  // Until the admission.
    std::atomic<TimePoint> admission_time_ = kNoDeadline;
  };

  explicit DepartureQueue(Runtime& runtime) : runtime_(runtime) {}

  // For an account in use.
  TimePoint reserve_start_time();

 private:
  void admit_tickets();

  Runtime& runtime_;
  ThreadMutex mutex_;
  std::map<std::string, std::list<Ticket*>> tickets_ TDB_GUARDED_BY(mutex_);  // By destination.
  std::string last_destination_ TDB_GUARDED_BY(mutex_);
  std::size_t outstanding_count_ TDB_GUARDED_BY(mutex_) = 0;
  TimePoint start_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();  // The latest reserved one.
  std::size_t start_count_ TDB_GUARDED_BY(mutex_) = 0;              // Of that time.
};

}  // namespace tenantdb::cluster
