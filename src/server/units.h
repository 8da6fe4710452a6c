#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

// The text forms of sizes, durations and times in settings, options and output.
namespace tenantdb::server {

// A non-negative decimal integer.
Result<std::uint64_t> parse_count(std::string_view text);

// An integer with an optional unit of B, KiB, MiB, GiB, TiB, kB, MB, GB or TB, in any letter case.
// K, M, G and T are powers of 1024.
Result<std::uint64_t> parse_byte_count(std::string_view text);
// The exact inverse of parse_byte_count(), such as "64MiB".
std::string format_exact_byte_count(std::uint64_t byte_count);
// Rounded for reading, such as "1.4 GiB".
std::string format_byte_count(std::uint64_t byte_count);

// A non-negative duration such as "500ms", "1.5s", "2h30m", "7d" or "10 minutes". Only 0 needs no
// unit.
Result<Duration> parse_duration(std::string_view text);
std::string format_duration(Duration duration);

// RFC 3339, or "YYYY-MM-DD HH:MM[:SS]" followed by Z, UTC, GMT or an offset.
Result<WallTime> parse_time(std::string_view text);
// As parse_time(), but a missing date is that of `now` in the zone that `text` names.
Result<WallTime> parse_time_or_time_of_day(std::string_view text, WallTime now);
// RFC 3339 in UTC, with microseconds.
std::string format_time(WallTime time);

}  // namespace tenantdb::server
