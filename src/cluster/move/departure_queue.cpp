#include "cluster/move/departure_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tenantdb::cluster {
namespace {

constexpr Duration kStartInterval = 32ms;
constexpr std::size_t kMaxStartCount = 16;

}  // namespace

DepartureQueue::Ticket::Ticket(DepartureQueue& queue, std::string destination,
                               std::function<void()> notify)
    : queue_(queue), destination_(std::move(destination)), notify_(std::move(notify)) {
  {
    const std::lock_guard guard(queue.mutex_);
    std::list<Ticket*>& tickets = queue.tickets_[destination_];
    position_ = tickets.insert(tickets.end(), this);
  }
  queue.admit_tickets();
}

DepartureQueue::Ticket::~Ticket() {
  {
    const std::lock_guard guard(queue_.mutex_);
    if (get_admission_time() != kNoDeadline) {
      --queue_.outstanding_count_;
    } else {
      const auto entry = queue_.tickets_.find(destination_);
      entry->second.erase(position_);
      if (entry->second.empty()) {
        queue_.tickets_.erase(entry);
      }
    }
  }
  queue_.admit_tickets();
}

// The destinations take turns.
void DepartureQueue::admit_tickets() {
  std::vector<std::function<void()>> notifications;
  std::unique_lock lock(mutex_);
  while (!tickets_.empty() && outstanding_count_ + kGroupSize <= kMaxOutstandingCount) {
    auto entry = tickets_.upper_bound(last_destination_);
    entry = entry == tickets_.end() ? tickets_.begin() : entry;
    auto& [destination, tickets] = *entry;
    last_destination_ = destination;
    for (std::size_t count = std::min(kGroupSize, tickets.size()); count > 0; --count) {
      notifications.push_back(std::move(tickets.front()->notify_));
      tickets.front()->admission_time_ = runtime_.now();
      tickets.pop_front();
      ++outstanding_count_;
    }
    if (tickets.empty()) {
      tickets_.erase(entry);
    }
  }
  lock.unlock();
  for (const std::function<void()>& notify : notifications) {
    notify();
  }
}

TimePoint DepartureQueue::reserve_start_time() {
  const std::lock_guard guard(mutex_);
  const TimePoint next_start_time = start_time_ + kStartInterval;
  if (start_count_ == kMaxStartCount || runtime_.now() >= next_start_time) {
    start_time_ = std::max(runtime_.now(), next_start_time);
    start_count_ = 0;
  }
  ++start_count_;
  return start_time_;
}

}  // namespace tenantdb::cluster
