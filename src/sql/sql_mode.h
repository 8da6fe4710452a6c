#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tenantdb::sql {

// The value of @@sql_mode. Bit positions are MariaDB's.
struct SqlMode {
  enum Flag : std::uint64_t {
    kRealAsFloat = 1ULL << 0,
    kPipesAsConcat = 1ULL << 1,
    kAnsiQuotes = 1ULL << 2,
    kIgnoreSpace = 1ULL << 3,
    kOnlyFullGroupBy = 1ULL << 5,
    kNoUnsignedSubtraction = 1ULL << 6,
    kNoDirInCreate = 1ULL << 7,
    kNoKeyOptions = 1ULL << 13,
    kNoTableOptions = 1ULL << 14,
    kNoFieldOptions = 1ULL << 15,
    kAnsi = 1ULL << 18,
    kNoAutoValueOnZero = 1ULL << 19,
    kNoBackslashEscapes = 1ULL << 20,
    kStrictTransTables = 1ULL << 21,
    kStrictAllTables = 1ULL << 22,
    kNoZeroInDate = 1ULL << 23,
    kNoZeroDate = 1ULL << 24,
    kAllowInvalidDates = 1ULL << 25,
    kErrorForDivisionByZero = 1ULL << 26,
    kTraditional = 1ULL << 27,
    kNoAutoCreateUser = 1ULL << 28,
    kHighNotPrecedence = 1ULL << 29,
    kNoEngineSubstitution = 1ULL << 30,
  };

  // The flags that decide what a text means, as opposed to how a statement runs.
  static constexpr std::uint64_t kSyntaxFlags = kRealAsFloat | kPipesAsConcat | kAnsiQuotes |
                                                kIgnoreSpace | kNoBackslashEscapes |
                                                kHighNotPrecedence;

  std::uint64_t flags =
      kStrictTransTables | kErrorForDivisionByZero | kNoAutoCreateUser | kNoEngineSubstitution;

  bool has(Flag flag) const { return (flags & flag) != 0; }
  bool is_strict() const { return has(kStrictTransTables) || has(kStrictAllTables); }
  bool operator==(const SqlMode&) const = default;
};

// Parses a comma-separated list and expands ANSI and TRADITIONAL. Throws error 1231 for an unknown
// mode and 1235 for a mode that is not implemented.
SqlMode parse_sql_mode(std::string_view text);
std::string format_sql_mode(SqlMode mode);

}  // namespace tenantdb::sql
