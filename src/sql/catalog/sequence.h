#pragma once

#include <cstdint>
#include <optional>

namespace tenantdb::sql {

// A sequence is a table without rows. The counter of its row space is the number of its values that
// are used up, so it has the durability of an AUTO_INCREMENT counter.
struct SequenceDefinition {
  struct Position {
    std::int64_t value = 0;
    std::uint64_t cycle_count = 0;
  };

  std::int64_t start = 1;
  std::int64_t minimum = 1;
  std::int64_t maximum = INT64_MAX - 1;
  std::int64_t increment = 1;       // Not 0.
  std::uint64_t cache_size = 1000;  // It is only shown.
  bool cycles = false;
  std::int64_t first_value = 1;  // That of the counter 0. Beyond the range, the sequence has ended.

  // Returns nullopt once a sequence without CYCLE has run out.
  std::optional<Position> find_position(std::uint64_t counter) const;
  // As find_position(), and the value just beyond the range for a sequence that has run out.
  Position get_next_position(std::uint64_t counter) const;
  // The least counter whose position is not before `value` in that cycle.
  std::uint64_t find_counter(__int128 value, std::uint64_t cycle_count) const;
};

}  // namespace tenantdb::sql
