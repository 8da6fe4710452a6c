#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/ids.h"
#include "engine/hashed_key.h"
#include "txn/space.h"

namespace tenantdb::txn {

// The commits that released their locks before they were visible, by lock. Whoever is granted a
// conflicting lock depends on them. Locks share slots by hash, so a lookup may return a later
// sequence than necessary. The LockTable's spin lock guards it.
class EarlyReleases {
 public:
  struct Slot {
    void record_release(Sequence sequence, bool is_exclusive) {
      last_release = std::max(last_release, sequence);
      if (is_exclusive) {
        last_exclusive_release = std::max(last_exclusive_release, sequence);
      }
    }
    Sequence get_dependency(bool is_exclusive) const {
      return is_exclusive ? last_release : last_exclusive_release;
    }

    Sequence last_release{};
    Sequence last_exclusive_release{};
  };

  Slot& get_key_slot(Space space, std::string_view key) {
    return key_slots_[engine::hash_key(key, pack_space(space)).hash % key_slots_.size()];
  }
  // For all gaps of the space. A gap lock is shared, and an insert is exclusive.
  Slot& get_gap_slot(Space space) { return get_key_slot(space, {}); }
  // For all spaces. An intention lock is shared, and a lock on all keys is exclusive.
  Slot& get_space_slot() { return space_slot_; }

 private:
  std::array<Slot, 1024> key_slots_;
  Slot space_slot_;
};

}  // namespace tenantdb::txn
