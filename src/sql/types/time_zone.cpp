#include "sql/types/time_zone.h"

#include <absl/container/flat_hash_map.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/resources/allocation_sampler.h"
#include "sql/types/ascii.h"
#include "sql/types/temporal.h"

namespace tenantdb::sql {
namespace {

constexpr int kMaxOffsetMinutes = 13 * 60;
constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo/";

std::optional<int> parse_offset_seconds(std::string_view text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::uint8_t hours = 0;
  std::uint8_t minutes = 0;
  const auto parse_field = [](std::string_view digits, std::uint8_t& field) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), field);
    return error == std::errc() && end == digits.end();
  };
  if (!parse_field(text.substr(1, colon - 1), hours) ||
      !parse_field(text.substr(colon + 1), minutes) || minutes > 59) {
    return std::nullopt;
  }
  const int offset = (hours * 60 + minutes) * (text.front() == '-' ? -1 : 1);
  if (offset <= -kMaxOffsetMinutes || offset > kMaxOffsetMinutes) return std::nullopt;
  return offset * 60;
}

// Maps each installed zone's lower-case name to that of its file.
absl::flat_hash_map<std::string, std::string> list_installed_zones() {
  const UnchargedScope uncharged;
  absl::flat_hash_map<std::string, std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           kZoneDirectory, std::filesystem::directory_options::follow_directory_symlink, error)) {
    const std::string name = entry.path().string().substr(kZoneDirectory.size());
    if (name != "localtime" && entry.is_regular_file(error))
      names.emplace(ascii::to_lower(name), name);
  }
  return names;
}

// Abseil would open any path, and remembers each name that it was asked for.
bool load_installed_zone(std::string_view name, absl::TimeZone& rules) {
  static const auto names = list_installed_zones();
  const auto entry = names.find(ascii::to_lower(name));
  return entry != names.end() && absl::LoadTimeZone(entry->second, &rules);
}

std::int64_t shift_datetime(std::int64_t packed, std::int64_t seconds) {
  if (seconds == 0 || unpack_datetime(packed).has_zero_in_date()) return packed;
  return from_unix_microseconds(to_unix_microseconds(packed) + seconds * kMicrosecondsPerSecond);
}

}  // namespace

struct TimeZone::NamedZone {
  absl::TimeZone rules;
};

std::optional<TimeZone> TimeZone::parse(std::string_view name) {
  TimeZone zone;
  if (name.empty()) return std::nullopt;
  if (ascii::equals_ignoring_case(name, "SYSTEM")) return zone;
  if (name.front() == '+' || name.front() == '-') {
    zone.offset_seconds_ = parse_offset_seconds(name);
    return zone.offset_seconds_ ? std::optional(zone) : std::nullopt;
  }
  absl::TimeZone rules = absl::UTCTimeZone();
  if (!ascii::equals_ignoring_case(name, "UTC") && !load_installed_zone(name, rules)) {
    return std::nullopt;
  }
  zone.named_zone_ = std::make_shared<const NamedZone>(NamedZone{rules});
  return zone;
}

std::string TimeZone::get_name() const {
  if (named_zone_) return named_zone_->rules.name();
  if (!offset_seconds_) return "SYSTEM";
  const int minutes = std::abs(*offset_seconds_) / 60;
  return fmt::format("{}{:02}:{:02}", *offset_seconds_ < 0 ? '-' : '+', minutes / 60, minutes % 60);
}

bool TimeZone::has_transitions() const {
  return named_zone_ && named_zone_->rules != absl::UTCTimeZone();
}

std::int64_t TimeZone::to_local(std::int64_t utc) const {
  if (!named_zone_) return shift_datetime(utc, offset_seconds_.value_or(0));
  const absl::Time instant = absl::FromUnixMicros(to_unix_microseconds(utc));
  return shift_datetime(utc, named_zone_->rules.At(instant).offset);
}

std::int64_t TimeZone::to_utc(std::int64_t local, Occurrence occurrence) const {
  if (!named_zone_) return shift_datetime(local, -offset_seconds_.value_or(0));
  const CivilTime time = unpack_datetime(local);
  if (time.has_zero_in_date()) return local;
  const absl::TimeZone::TimeInfo instants = named_zone_->rules.At(
      absl::CivilSecond(time.year, time.month, time.day, time.hour, time.minute, time.second));
  const absl::Time instant = instants.kind == absl::TimeZone::TimeInfo::SKIPPED ? instants.trans
                             : occurrence == Occurrence::kFirst                 ? instants.pre
                                                                                : instants.post;
  return from_unix_microseconds(absl::ToUnixMicros(instant) + time.microsecond);
}

}  // namespace tenantdb::sql
