#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace tenantdb::sql {

// The value of @@time_zone. SYSTEM is UTC on every server, so that a move changes no result.
class TimeZone {
 public:
  enum class Occurrence : std::uint8_t { kFirst, kLast };

  TimeZone() = default;
  // Accepts SYSTEM, an offset such as +02:00, or a name from the tz database.
  static std::optional<TimeZone> parse(std::string_view name);

  // `parse` accepts the result.
  std::string get_name() const;
  // Whether the offset from UTC may vary, so that local times can repeat or be skipped.
  bool has_transitions() const;

  // Both convert packed datetimes and return a date with a zero month or day unchanged.
  std::int64_t to_local(std::int64_t utc) const;
  // A skipped local time maps to the transition, and a repeated one to its `occurrence`.
  std::int64_t to_utc(std::int64_t local, Occurrence occurrence = Occurrence::kFirst) const;

 private:
  struct NamedZone;

  std::optional<int> offset_seconds_;
  std::shared_ptr<const NamedZone> named_zone_;
};

}  // namespace tenantdb::sql
