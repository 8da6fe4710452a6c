#include "sql/catalog/sequence.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// The number of values from `from` in steps of `increment` that are before `end`.
__int128 count_steps(__int128 from, __int128 end, __int128 increment) {
  return std::max<__int128>((end - from + increment - (increment > 0 ? 1 : -1)) / increment, 0);
}

__int128 get_origin(const SequenceDefinition& sequence) {
  return sequence.increment > 0 ? sequence.minimum : sequence.maximum;
}

__int128 get_end(const SequenceDefinition& sequence) {
  return sequence.increment > 0 ? __int128{sequence.maximum} + 1 : __int128{sequence.minimum} - 1;
}

}  // namespace

std::optional<SequenceDefinition::Position> SequenceDefinition::find_position(
    std::uint64_t counter) const {
  const __int128 first_cycle_length = count_steps(first_value, get_end(*this), increment);
  if (counter < first_cycle_length)
    return Position{static_cast<std::int64_t>(first_value + __int128{increment} * counter)};
  if (!cycles || counter == UINT64_MAX) return std::nullopt;
  const __int128 cycle_length = count_steps(get_origin(*this), get_end(*this), increment);
  const __int128 step_count = counter - first_cycle_length;
  return Position{
      static_cast<std::int64_t>(get_origin(*this) + step_count % cycle_length * increment),
      static_cast<std::uint64_t>(1 + step_count / cycle_length)};
}

SequenceDefinition::Position SequenceDefinition::get_next_position(std::uint64_t counter) const {
  return find_position(counter).value_or(Position{static_cast<std::int64_t>(get_end(*this))});
}

std::uint64_t SequenceDefinition::find_counter(__int128 value, std::uint64_t cycle_count) const {
  const __int128 end =
      increment > 0 ? std::min(value, get_end(*this)) : std::max(value, get_end(*this));
  if (cycle_count == 0)
    return static_cast<std::uint64_t>(
        std::min<__int128>(count_steps(first_value, end, increment), UINT64_MAX));
  const __int128 counter = count_steps(first_value, get_end(*this), increment) +
                           std::min<__int128>(cycle_count - 1, INT64_MAX / 2) *
                               count_steps(get_origin(*this), get_end(*this), increment) +
                           count_steps(get_origin(*this), end, increment);
  return static_cast<std::uint64_t>(std::min<__int128>(counter, UINT64_MAX));
}

}  // namespace tenantdb::sql
