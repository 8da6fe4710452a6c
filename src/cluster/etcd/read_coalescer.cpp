#include "cluster/etcd/read_coalescer.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace tenantdb::cluster::etcd {

struct ReadCoalescer::Read {
  std::vector<std::string> keys;
  TimePoint deadline;
  std::optional<Entries> result;  // Valid once `done` is set.
  Event done;
};

ReadCoalescer::Entries ReadCoalescer::get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) {
  const auto read = std::make_shared<Read>();
  read->keys = keys;
  read->deadline = deadline;
  {
    const std::lock_guard guard(mutex_);
    queue_.push_back(read);
    if (!std::exchange(has_sender_, true)) {
      tasks_.spawn(
          "etcd reads",
          [this] {
            for (Batch batch = take_batch(); !batch.empty(); batch = take_batch()) {
              send_batch(batch);
            }
          },
          Placement::kControlLoop);
    }
  }
  if (!read->done.wait_until(deadline)) {
    return Error{ErrorCode::kTimeout, "directory unavailable: etcd did not answer in time"};
  }
  return std::move(*read->result);
}

ReadCoalescer::Batch ReadCoalescer::take_batch() {
  const std::lock_guard guard(mutex_);
  Batch batch;
  for (std::size_t key_count = 0; !queue_.empty(); queue_.pop_front()) {
    const std::shared_ptr<Read>& read = queue_.front();
    if (read->deadline <= runtime_.now()) {
      continue;
    }
    key_count += read->keys.size();
    if (key_count > kMaxStoreOperations && !batch.empty()) {
      break;
    }
    batch.push_back(read);
  }
  has_sender_ = !batch.empty();
  return batch;
}

void ReadCoalescer::send_batch(const Batch& batch) {
  std::vector<std::string> keys;
  TimePoint deadline = TimePoint::min();
  for (const auto& read : batch) {
    keys.insert(keys.end(), read->keys.begin(), read->keys.end());
    deadline = std::max(deadline, read->deadline);
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  const Entries entries = reader_(keys, deadline);
  for (const auto& read : batch) {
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
