#include "txn/store/history_age.h"

#include <utility>

namespace tenantdb::txn {
namespace {

constexpr int kMarksPerMinAge = 4;

}  // namespace

Sequence HistoryAge::update_marks(Sequence applied, TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  for (Mark& mark : marks_) {
    mark.age += elapsed;
  }
  if (marks_.empty() ||
      (applied > marks_.back().sequence && marks_.back().age >= min_age_ / kMarksPerMinAge)) {
    marks_.push_back({.sequence = applied});
  }
  while (marks_.size() > 1 && marks_[1].age >= min_age_) {
    marks_.erase(marks_.begin());
  }
  return get_last_old_sequence();
}

Sequence HistoryAge::get_last_old_sequence() const {
  return !marks_.empty() && marks_.front().age >= min_age_ ? marks_.front().sequence : Sequence{0};
}

}  // namespace tenantdb::txn
