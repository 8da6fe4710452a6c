#include "server/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <array>
#include <charconv>
#include <limits>

namespace tenantdb::server {
namespace {

struct ByteUnit {
  std::string_view suffix;
  std::uint64_t byte_count;
};

constexpr std::array<ByteUnit, 5> kBinaryUnits = {
    {{"TiB", 1ULL << 40}, {"GiB", 1ULL << 30}, {"MiB", 1ULL << 20}, {"KiB", 1ULL << 10}, {"B", 1}}};
constexpr std::array<ByteUnit, 5> kDecimalUnits = {
    {{"TB", 1'000'000'000'000}, {"GB", 1'000'000'000}, {"MB", 1'000'000}, {"kB", 1'000}, {"", 1}}};

// Leaves room to add a duration to a TimePoint.
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365 * 100);

}  // namespace

Result<std::uint64_t> parse_count(std::string_view text) {
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || end != text.data() + text.size()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a non-negative integer, found \"{}\"",
                      text);
  }
  return count;
}

Result<std::uint64_t> parse_byte_count(std::string_view text) {
  std::uint64_t count = 0;
  const auto [number_end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  std::string suffix(number_end, text.data() + text.size());
  absl::StripAsciiWhitespace(&suffix);
  for (const auto& units : {kBinaryUnits, kDecimalUnits}) {
    for (const ByteUnit& unit : units) {
      if (error == std::errc() && absl::EqualsIgnoreCase(suffix, std::string(unit.suffix)) &&
          count <= std::numeric_limits<std::int64_t>::max() / unit.byte_count) {
        return count * unit.byte_count;
      }
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a size such as \"512MiB\" or \"10GB\", found \"{}\"", text);
}

std::string format_exact_byte_count(std::uint64_t byte_count) {
  for (const ByteUnit& unit : kBinaryUnits) {
    if (byte_count >= unit.byte_count && byte_count % unit.byte_count == 0) {
      return fmt::format("{}{}", byte_count / unit.byte_count, unit.suffix);
    }
  }
  return "0";
}

std::string format_byte_count(std::uint64_t byte_count) {
  for (const ByteUnit& unit : kBinaryUnits) {
    if (byte_count >= unit.byte_count && unit.byte_count > 1) {
      return fmt::format("{:.1f} {}",
                         static_cast<double>(byte_count) / static_cast<double>(unit.byte_count),
                         unit.suffix);
    }
  }
  return fmt::format("{} B", byte_count);
}

Result<Duration> parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(absl::AsciiStrToLower(std::string(text)), &duration) ||
      duration < absl::ZeroDuration() || duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a duration such as \"500ms\", \"30s\" or \"72h\", found \"{}\"",
                      text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

Result<WallTime> parse_time(std::string_view text) {
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d %H:%M %Ez",
                             "%Y-%m-%d%ET%H:%M%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr)) {
      return WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)));
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a date and time with Z or a UTC offset, such as "
                    "\"2031-05-04T14:02:00Z\" or \"2031-05-04 16:02 +02:00\", found \"{}\"",
                    text);
}

std::string format_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

}  // namespace tenantdb::server
