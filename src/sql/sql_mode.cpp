#include "sql/sql_mode.h"

#include <algorithm>

#include "sql/error.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

struct ModeName {
  std::string_view name;
  std::uint64_t flag;
  std::uint64_t implied_flags = 0;
};

constexpr ModeName kModeNames[] = {
    {"REAL_AS_FLOAT", SqlMode::kRealAsFloat},
    {"PIPES_AS_CONCAT", SqlMode::kPipesAsConcat},
    {"ANSI_QUOTES", SqlMode::kAnsiQuotes},
    {"IGNORE_SPACE", SqlMode::kIgnoreSpace},
    {"ONLY_FULL_GROUP_BY", SqlMode::kOnlyFullGroupBy},
    {"NO_UNSIGNED_SUBTRACTION", SqlMode::kNoUnsignedSubtraction},
    {"NO_DIR_IN_CREATE", SqlMode::kNoDirInCreate},
    {"NO_KEY_OPTIONS", SqlMode::kNoKeyOptions},
    {"NO_TABLE_OPTIONS", SqlMode::kNoTableOptions},
    {"NO_FIELD_OPTIONS", SqlMode::kNoFieldOptions},
    {"ANSI", SqlMode::kAnsi,
     SqlMode::kRealAsFloat | SqlMode::kPipesAsConcat | SqlMode::kAnsiQuotes |
         SqlMode::kIgnoreSpace},
    {"NO_AUTO_VALUE_ON_ZERO", SqlMode::kNoAutoValueOnZero},
    {"NO_BACKSLASH_ESCAPES", SqlMode::kNoBackslashEscapes},
    {"STRICT_TRANS_TABLES", SqlMode::kStrictTransTables},
    {"STRICT_ALL_TABLES", SqlMode::kStrictAllTables},
    {"NO_ZERO_IN_DATE", SqlMode::kNoZeroInDate},
    {"NO_ZERO_DATE", SqlMode::kNoZeroDate},
    {"ALLOW_INVALID_DATES", SqlMode::kAllowInvalidDates},
    {"ERROR_FOR_DIVISION_BY_ZERO", SqlMode::kErrorForDivisionByZero},
    {"TRADITIONAL", SqlMode::kTraditional,
     SqlMode::kStrictTransTables | SqlMode::kStrictAllTables | SqlMode::kNoZeroInDate |
         SqlMode::kNoZeroDate | SqlMode::kErrorForDivisionByZero | SqlMode::kNoAutoCreateUser |
         SqlMode::kNoEngineSubstitution},
    {"NO_AUTO_CREATE_USER", SqlMode::kNoAutoCreateUser},
    {"HIGH_NOT_PRECEDENCE", SqlMode::kHighNotPrecedence},
    {"NO_ENGINE_SUBSTITUTION", SqlMode::kNoEngineSubstitution},
};

constexpr std::string_view kUnsupportedModes[] = {
    "DB2",
    "EMPTY_STRING_IS_NULL",
    "IGNORE_BAD_TABLE_OPTIONS",
    "MAXDB",
    "MSSQL",
    "MYSQL323",
    "MYSQL40",
    "ORACLE",
    "PAD_CHAR_TO_FULL_LENGTH",
    "POSTGRESQL",
    "SIMULTANEOUS_ASSIGNMENT",
    "TIME_ROUND_FRACTIONAL",
};

std::uint64_t get_mode_flags(std::string_view name) {
  for (const ModeName& mode : kModeNames) {
    if (ascii::equals_ignoring_case(mode.name, name)) return mode.flag | mode.implied_flags;
  }
  for (std::string_view mode : kUnsupportedModes) {
    if (ascii::equals_ignoring_case(mode, name)) {
      throw_not_supported(fmt::format("sql_mode {}", mode));
    }
  }
  throw_error(ErrorNumber::kWrongValueForVariable,
              "Variable 'sql_mode' can't be set to the value of '{}'", name.substr(0, 200));
}

}  // namespace

SqlMode parse_sql_mode(std::string_view text) {
  SqlMode mode{0};
  while (!text.empty()) {
    const std::size_t length = std::min(text.find(','), text.size());
    const std::string_view name = ascii::trim_padding(text.substr(0, length));
    if (!name.empty()) mode.flags |= get_mode_flags(name);
    text.remove_prefix(std::min(length + 1, text.size()));
  }
  return mode;
}

std::string format_sql_mode(SqlMode mode) {
  std::string text;
  for (const ModeName& entry : kModeNames) {
    if ((mode.flags & entry.flag) == 0) continue;
    if (!text.empty()) text += ',';
    text += entry.name;
  }
  return text;
}

}  // namespace tenantdb::sql
