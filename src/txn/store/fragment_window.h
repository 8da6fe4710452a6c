#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace tenantdb::txn {

// Limits a staged transaction's fragments that are sequenced and not yet applied. Small commits
// queue behind them, on the disks and on the link to the standby, so the window is as large as
// keeps that delay near a few milliseconds. Not thread-safe.
class FragmentWindow {
 public:
  void add_fragment(Sequence sequence, std::size_t byte_count, TimePoint now) {
    fragments_.push_back({sequence, byte_count, now});
  }
  void record_progress(Sequence applied, TimePoint now);
  // The fragment that must be applied before the next one is added, if the window is full.
  std::optional<Sequence> find_awaited_fragment() const;

 private:
  struct Fragment {
    Sequence sequence;
    std::size_t byte_count;
    TimePoint time;
  };

  std::deque<Fragment> fragments_;
  double max_fragment_count_ = 2;
  Duration min_latency_ = Duration::max();
};

}  // namespace tenantdb::txn
