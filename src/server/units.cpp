#include "server/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <span>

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

// As in MySQL's options.
constexpr std::array<ByteUnit, 4> kShortUnits = {
    {{"T", 1ULL << 40}, {"G", 1ULL << 30}, {"M", 1ULL << 20}, {"K", 1ULL << 10}}};

struct DurationUnit {
  std::string_view spellings;  // Separated by spaces.
  std::string_view base_unit;  // One that absl::ParseDuration() knows.
  int factor = 1;
};

constexpr DurationUnit kDurationUnits[] = {{"ns", "ns"},
                                           {"us", "us"},
                                           {"ms millisecond milliseconds", "ms"},
                                           {"s sec secs second seconds", "s"},
                                           {"m min mins minute minutes", "m"},
                                           {"h hr hrs hour hours", "h"},
                                           {"d day days", "h", 24},
                                           {"w week weeks", "h", 7 * 24}};

// Leaves room to add a duration to a TimePoint.
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365 * 100);

// Removes a number and its unit from the start of `text`, which is in lower case.
std::optional<absl::Duration> take_duration_term(std::string_view& text) {
  const auto take_token = [&text](std::string_view characters) {
    const std::string token(text.substr(0, text.find_first_not_of(characters)));
    text.remove_prefix(std::min(text.find_first_not_of(' ', token.size()), text.size()));
    return token;
  };
  const std::string number = take_token("0123456789.");
  const std::string spelling = take_token("abcdefghijklmnopqrstuvwxyz");
  for (const DurationUnit& unit : kDurationUnits) {
    absl::Duration duration;
    if (absl::StrContains(fmt::format(" {} ", unit.spellings), " " + spelling + " ") &&
        absl::ParseDuration(number + std::string(unit.base_unit), &duration)) {
      return duration * unit.factor;
    }
  }
  return std::nullopt;
}

// Requires a date, and Z, UTC, GMT or an offset.
std::optional<absl::Time> parse_absolute_time(std::string text) {
  absl::StripAsciiWhitespace(&text);
  if (absl::EndsWithIgnoreCase(text, "UTC") || absl::EndsWithIgnoreCase(text, "GMT")) {
    text.replace(text.size() - 3, 3, "Z");
  }
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d %H:%M:%E*S %Ez",
                             "%Y-%m-%d %H:%M %Ez", "%Y-%m-%d%ET%H:%M %Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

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
  long double count = 0;  // It holds every 64-bit integer.
  const auto [number_end, error] =
      std::from_chars(text.data(), text.data() + text.size(), count, std::chars_format::fixed);
  std::string suffix(number_end, text.data() + text.size());
  absl::StripAsciiWhitespace(&suffix);
  using Units = std::span<const ByteUnit>;
  for (const Units units : {Units(kBinaryUnits), Units(kDecimalUnits), Units(kShortUnits)}) {
    for (const ByteUnit& unit : units) {
      if (error == std::errc() && absl::EqualsIgnoreCase(suffix, std::string(unit.suffix)) &&
          count >= 0 && count * unit.byte_count <= std::numeric_limits<std::int64_t>::max() &&
          (unit.byte_count > 1 || !absl::StrContains(std::string(text), "."))) {
        return static_cast<std::uint64_t>(std::llround(count * unit.byte_count));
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
  std::string normalized = absl::AsciiStrToLower(std::string(text));
  absl::StripAsciiWhitespace(&normalized);
  if (normalized == "0") {
    return Duration::zero();
  }
  absl::Duration duration;
  std::string_view rest = normalized;
  do {
    duration += take_duration_term(rest).value_or(absl::InfiniteDuration());
    if (duration > kMaxDuration) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected a duration such as \"500ms\", \"30s\" or \"7d\", found \"{}\"",
                        text);
    }
  } while (!rest.empty());
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

Result<WallTime> parse_time(std::string_view text) {
  if (const std::optional<absl::Time> time = parse_absolute_time(std::string(text))) {
    return WallTime(std::chrono::microseconds(absl::ToUnixMicros(*time)));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a date and time with Z, UTC or a UTC offset, such as "
                    "\"2031-05-04 14:02 UTC\" or \"2031-05-04 16:02 +02:00\", found \"{}\"",
                    text);
}

Result<WallTime> parse_time_or_time_of_day(std::string_view text, WallTime now) {
  const std::size_t zone_index = std::min(text.find_first_not_of("0123456789:. "), text.size());
  const Result<WallTime> time = parse_time(fmt::format("1970-01-01 {}", text));
  const Result<WallTime> midnight =
      parse_time(fmt::format("1970-01-01 00:00 {}", text.substr(zone_index)));
  if (!time || !midnight) {
    return parse_time(text);
  }
  return *time + std::chrono::floor<std::chrono::days>(now - *midnight);
}

std::string format_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

}  // namespace tenantdb::server
