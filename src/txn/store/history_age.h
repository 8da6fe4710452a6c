#pragma once

#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tenantdb::txn {

// A lower bound of the age of a copy's commits. It counts only monotonic time during which this
// server ran and held them, so no wall clock, here or on an earlier owner, can raise it. Not
// thread-safe.
class HistoryAge {
 public:
  // The commits through `sequence` are at least `age` old.
  struct Mark {
    Sequence sequence{};
    Duration age{};
  };

  // `marks` are from get_marks() of an earlier process, or empty.
  HistoryAge(Duration min_age, std::vector<Mark> marks, TimePoint now)
      : min_age_(min_age), marks_(std::move(marks)), update_time_(now) {}

  // Notes that the commits through `applied` exist at `now`. Returns the last commit that is known
  // to be `min_age` old, which lags by up to a quarter of `min_age`.
  Sequence update_marks(Sequence applied, TimePoint now);
  // The result of the last update_marks().
  Sequence get_last_old_sequence() const;
  const std::vector<Mark>& get_marks() const { return marks_; }

 private:
  const Duration min_age_;
  std::vector<Mark> marks_;  // Oldest first.
  TimePoint update_time_;
};

}  // namespace tenantdb::txn
