#include "cluster/roles/load_sampler.h"

#include <algorithm>

namespace tenantdb::cluster {

void LoadSampler::add_source(const std::shared_ptr<Source>& source) {
  if (!source->is_listed_.exchange(true)) {
    const std::lock_guard guard(lock_);
    sources_.push_back(source);
  }
}

void LoadSampler::record_placement(CopyRole previous_role, CopyRole role, Revision revision) {
  const auto get_change = [&](CopyRole counted_role) {
    return (role == counted_role ? 1 : 0) - (previous_role == counted_role ? 1 : 0);
  };
  const std::lock_guard guard(lock_);
  load_.owner_count += get_change(CopyRole::kOwner);
  load_.standby_count += get_change(CopyRole::kStandby);
  placement_revision_ = std::max(placement_revision_, revision);
}

ServerLoad LoadSampler::take_sample(Duration elapsed) {
  std::unique_lock lock(lock_);
  const auto sources = std::exchange(sources_, {});
  ServerLoad load = load_;
  lock.unlock();
  for (const std::weak_ptr<Source>& reference : sources) {
    if (const std::shared_ptr<Source> source = reference.lock()) {
      source->is_listed_ = false;
      if (const std::uint64_t rate = source->update_commit_rate(elapsed); rate > 0) {
        load.commits_per_second += rate;
        add_source(source);
      }
    }
    yield_if_due();
  }
  return load;
}

Revision LoadSampler::get_placement_revision() const {
  const std::lock_guard guard(lock_);
  return placement_revision_;
}

}  // namespace tenantdb::cluster
