#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster::etcd {

// Merges all of a process's reads of single keys into one request at a time, with each key once. A
// read joins only a request that has not been sent, so it stays linearizable. While that request is
// slow, urgent reads get further ones, so they wait for a fraction of a round trip. Thread-safe.
class ReadCoalescer {
 public:
  using Entries = Result<std::vector<DirectoryEntry>>;
  // The priority is the highest among the merged reads.
  using Reader = std::function<Entries(const std::vector<std::string>& keys, TimePoint, Priority)>;

  // The most outstanding requests that hold only urgent reads.
  static constexpr int kMaxUrgentRequestCount = 4;

  ReadCoalescer(Runtime& runtime, Reader reader)
      : runtime_(runtime), reader_(std::move(reader)), tasks_(runtime) {}

  // `reader` and this function have the contract of Directory::get_entries().
  Entries get_entries(const std::vector<std::string>& keys, TimePoint deadline,
                      Priority priority = Priority::kNormal);

 private:
  struct Read;
  using Queue = std::deque<std::shared_ptr<Read>>;
  struct Batch {
    std::vector<std::shared_ptr<Read>> reads;
    std::set<std::string> keys;
    Priority priority = Priority::kNormal;
  };

  // Sends one request at a time, until no read waits.
  void run_sender();
  // Starts run_urgent_sender() if urgent reads need it, and the limit allows it.
  void start_urgent_sender() TDB_REQUIRES(mutex_);
  // Sends at most one request.
  void run_urgent_sender();
  // Moves reads from `queue` to `batch` while their keys fit one request.
  void fill_batch(Queue& queue, Batch& batch) TDB_REQUIRES(mutex_);
  void send_batch(const Batch& batch);

  Runtime& runtime_;
  const Reader reader_;
  Mutex mutex_;
  Queue normal_reads_ TDB_GUARDED_BY(mutex_);
  Queue urgent_reads_ TDB_GUARDED_BY(mutex_);
  bool has_sender_ TDB_GUARDED_BY(mutex_) = false;
  int urgent_sender_count_ TDB_GUARDED_BY(mutex_) = 0;
  bool is_urgent_sender_waiting_ TDB_GUARDED_BY(mutex_) = false;
  TimePoint send_time_ TDB_GUARDED_BY(mutex_);  // Of the latest request for urgent reads only.
  Duration latency_ TDB_GUARDED_BY(mutex_){};   // Of the latest answer.
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster::etcd
