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
  TimeZone() = default;
  // Accepts SYSTEM, an offset such as +02:00, or a name from the tz database.
  static std::optional<TimeZone> parse(std::string_view name);

  // `parse` accepts the result.
  std::string get_name() const;

  // Both convert packed datetimes and return a date with a zero month or day unchanged.
  std::int64_t to_local(std::int64_t utc) const;
  std::int64_t to_utc(std::int64_t local) const;

 private:
  struct NamedZone;

  std::optional<int> offset_seconds_;
  std::shared_ptr<const NamedZone> named_zone_;
};

}  // namespace tenantdb::sql
