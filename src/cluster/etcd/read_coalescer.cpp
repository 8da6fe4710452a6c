#include "cluster/etcd/read_coalescer.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace tenantdb::cluster::etcd {
namespace {

// A healthy etcd answers sooner, and so receives one request at a time.
constexpr Duration kMinUrgentDelay = 10ms;

}  // namespace

struct ReadCoalescer::Read {
  std::vector<std::string> keys;
  TimePoint deadline;
  Priority priority = Priority::kNormal;
  std::optional<Entries> result;  // Valid once `done` is set.
  Event done;
};

ReadCoalescer::Entries ReadCoalescer::get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline, Priority priority) {
  const auto read = std::make_shared<Read>();
  read->keys = keys;
  read->deadline = deadline;
  read->priority = priority;
  {
    const std::lock_guard guard(mutex_);
    (priority == Priority::kUrgent ? urgent_reads_ : normal_reads_).push_back(read);
    if (std::exchange(has_sender_, true)) {
      start_urgent_sender();
    } else {
      tasks_.spawn(
          "etcd reads", [this] { run_sender(); }, Placement::kControlLoop);
    }
  }
  if (!read->done.wait_until(deadline)) {
    return Error{ErrorCode::kTimeout, "directory unavailable: etcd did not answer in time"};
  }
  return std::move(*read->result);
}

void ReadCoalescer::run_sender() {
  for (;;) {
    Batch batch;
    {
      const std::lock_guard guard(mutex_);
      // In this order, a flood of logins cannot starve the renewal of the server's lease.
      fill_batch(normal_reads_, batch);
      fill_batch(urgent_reads_, batch);
      if (batch.reads.empty()) {
        has_sender_ = false;
        return;
      }
      start_urgent_sender();
    }
    send_batch(batch);
  }
}

void ReadCoalescer::start_urgent_sender() {
  if (!urgent_reads_.empty() && urgent_sender_count_ < kMaxUrgentRequestCount &&
      !std::exchange(is_urgent_sender_waiting_, true)) {
    ++urgent_sender_count_;
    tasks_.spawn(
        "urgent etcd reads", [this] { run_urgent_sender(); }, Placement::kControlLoop);
  }
}

void ReadCoalescer::run_urgent_sender() {
  std::unique_lock lock(mutex_);
  const Duration delay =
      std::max(kMinUrgentDelay, send_time_ + latency_ / kMaxUrgentRequestCount - runtime_.now());
  lock.unlock();
  runtime_.sleep_for(delay);
  lock.lock();
  is_urgent_sender_waiting_ = false;
  Batch batch;
  fill_batch(urgent_reads_, batch);
  if (!batch.reads.empty()) {
    send_time_ = runtime_.now();
    start_urgent_sender();
    lock.unlock();
    send_batch(batch);
    lock.lock();
  }
  --urgent_sender_count_;
  start_urgent_sender();
}

void ReadCoalescer::fill_batch(Queue& queue, Batch& batch) {
  for (; !queue.empty(); queue.pop_front()) {
    const std::shared_ptr<Read>& read = queue.front();
    if (read->deadline <= runtime_.now()) {
      continue;
    }
    const std::size_t new_key_count = std::ranges::count_if(
        read->keys, [&](const std::string& key) { return !batch.keys.contains(key); });
    if (batch.keys.size() + new_key_count > kMaxStoreOperations && !batch.reads.empty()) {
      return;
    }
    batch.keys.insert(read->keys.begin(), read->keys.end());
    batch.reads.push_back(read);
    batch.priority = std::max(batch.priority, read->priority);
  }
}

void ReadCoalescer::send_batch(const Batch& batch) {
  const std::vector<std::string> keys(batch.keys.begin(), batch.keys.end());
  TimePoint deadline = TimePoint::min();
  for (const auto& read : batch.reads) {
    deadline = std::max(deadline, read->deadline);
  }
  const TimePoint start_time = runtime_.now();
  const Entries entries = reader_(keys, deadline, batch.priority);
  if (entries.ok()) {
    const std::lock_guard guard(mutex_);
    latency_ = runtime_.now() - start_time;
  }
  for (const auto& read : batch.reads) {
    if (entries.ok()) {
      std::vector<DirectoryEntry> selected;
      for (const std::string& key : read->keys) {
        selected.push_back((*entries)[std::ranges::lower_bound(keys, key) - keys.begin()]);
      }
      read->result = std::move(selected);
    } else {
      read->result = entries.error();
    }
    read->done.set();
  }
}

}  // namespace tenantdb::cluster::etcd
