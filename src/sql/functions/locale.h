#pragma once

#include <cstddef>
#include <string_view>

#include "sql/expression/call.h"

namespace tenantdb::sql {

// Text is UTF-8. Each list of names is separated by '|', and weekdays start with Monday.
struct Locale {
  std::string_view name;
  std::string_view month_names;
  std::string_view short_month_names;
  std::string_view weekday_names;
  std::string_view short_weekday_names;
  std::string_view decimal_point;
  std::string_view group_separator;
  std::size_t last_group_size;  // The digits before the decimal point; 0 without groups.
  std::size_t other_group_size;
};

const Locale& get_default_locale();
// Ignores letter case. Returns null for an unknown name.
const Locale* find_locale(std::string_view name);
// The locale that an argument names, or the default with warning 1649.
const Locale& read_locale(const Arguments& arguments, std::size_t index);
// Returns an element of one of a Locale's lists, in the character set of `arguments`.
std::string_view get_localized_name(std::string_view names, int index, const Arguments& arguments);

}  // namespace tenantdb::sql
