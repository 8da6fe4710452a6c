#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster::etcd {

// Merges all of a process's reads of single keys into one request at a time, with each key once. A
// read joins only a request that has not been sent, so it stays linearizable. Thread-safe.
class ReadCoalescer {
 public:
  using Entries = Result<std::vector<DirectoryEntry>>;
  using Reader = std::function<Entries(const std::vector<std::string>& keys, TimePoint deadline)>;

  ReadCoalescer(Runtime& runtime, Reader reader)
      : runtime_(runtime), reader_(std::move(reader)), tasks_(runtime) {}

  // `reader` and this function have the contract of Directory::get_entries().
  Entries get_entries(const std::vector<std::string>& keys, TimePoint deadline);

 private:
  struct Read;
  using Batch = std::vector<std::shared_ptr<Read>>;

  // Returns an empty batch, and marks the sender as ended, if no read waits.
  Batch take_batch();
  void send_batch(const Batch& batch);

  Runtime& runtime_;
  const Reader reader_;
  Mutex mutex_;
  std::deque<std::shared_ptr<Read>> queue_ TDB_GUARDED_BY(mutex_);
  bool has_sender_ TDB_GUARDED_BY(mutex_) = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster::etcd
