#include "sql/executor/sorter.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// Excess rows are discarded once there are this many more than twice the limit.
constexpr std::uint64_t kDiscardBatchSize = 64;

}  // namespace

Sorter::Sorter(Execution& execution, std::span<const SortKey> keys,
               std::span<const Slot> saved_slots, std::uint64_t row_limit)
    : execution_(execution),
      keys_(keys),
      saved_slots_(saved_slots),
      row_limit_(std::max<std::uint64_t>(row_limit, 1)),
      memory_(std::make_unique<OperatorMemory>(execution)) {}

void Sorter::add_row() {
  key_.clear();
  append_sort_keys(key_, keys_, execution_);
  if (!cutoff_key_.empty() && key_ >= cutoff_key_) return;
  entries_.push_back(
      {memory_->arena().copy(key_), memory_->save_slots(saved_slots_), row_count_++});
  memory_->update_charge(entries_.capacity() * sizeof(Entry));
  if (entries_.size() > kDiscardBatchSize &&
      (entries_.size() - kDiscardBatchSize) / 2 >= row_limit_) {
    discard_excess_rows();
  }
  if (memory_->arena().allocated_bytes() + entries_.size() * sizeof(Entry) >
      execution_.get_memory_limit() / 4) {
    spill_rows();
  }
}

void Sorter::spill_rows() {
  if (!spilled_rows_)
    spilled_rows_ = std::make_unique<SpilledRows>(execution_, saved_slots_.size());
  for (const Entry& entry : entries_) {
    spilled_rows_->add_row(entry.key, entry.arrival, {entry.values, saved_slots_.size()});
  }
  entries_.clear();
  cutoff_key_ = {};
  memory_->arena().reset();
}

bool Sorter::precedes(const Entry& left, const Entry& right) {
  execution_.poll();
  const int order = left.key.compare(right.key);
  return order != 0 ? order < 0 : left.arrival < right.arrival;
}

void Sorter::discard_excess_rows() {
  const auto last = entries_.begin() + static_cast<std::ptrdiff_t>(row_limit_ - 1);
  std::nth_element(entries_.begin(), last, entries_.end(),
                   [this](const Entry& left, const Entry& right) { return precedes(left, right); });
  entries_.resize(row_limit_);
  auto memory = std::make_unique<OperatorMemory>(execution_);
  for (Entry& entry : entries_) {
    entry.key = memory->arena().copy(entry.key);
    entry.values = memory->copy_row({entry.values, saved_slots_.size()});
  }
  memory_ = std::move(memory);
  cutoff_key_ = entries_.back().key;
}

bool Sorter::emit_rows(Continuation consume) {
  if (spilled_rows_) {
    spill_rows();
    return spilled_rows_->emit_rows([&](std::span<const Value> row) {
      restore_slots(execution_, saved_slots_, row.data());
      return consume();
    });
  }
  std::sort(entries_.begin(), entries_.end(),
            [this](const Entry& left, const Entry& right) { return precedes(left, right); });
  RowScope scope(execution_);
  for (const Entry& entry : entries_) {
    execution_.poll();
    restore_slots(execution_, saved_slots_, entry.values);
    if (!consume()) return false;
    scope.rewind();
  }
  return true;
}

}  // namespace tenantdb::sql
