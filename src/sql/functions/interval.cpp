#include "sql/functions/interval.h"

#include <algorithm>

#include "sql/functions/temporal_arguments.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {

// Any non-digits separate the fields. Missing fields are the leading ones.
std::optional<__int128> parse_compound_interval(std::string_view text,
                                                const IntervalFields& fields) {
  const bool is_negative = ascii::skip_spaces(text).starts_with('-');
  std::vector<std::string_view> numbers;
  while (true) {
    text.remove_prefix(std::ranges::find_if(text, ascii::is_digit) - text.begin());
    if (text.empty()) break;
    if (static_cast<int>(numbers.size()) > fields.last - fields.first) return std::nullopt;
    numbers.push_back(text.substr(0, ascii::count_leading_digits(text)));
    text.remove_prefix(numbers.back().size());
  }
  __int128 amount = 0;
  for (int field = fields.last; !numbers.empty(); --field, numbers.pop_back()) {
    std::string digits(numbers.back());
    if (field == IntervalFields::kMicrosecond) digits.resize(kMaxFractionDigits, '0');
    amount += std::min(Decimal::parse(digits).number.to_integer(), kMaxUnsigned) *
              IntervalFields::get_size(field);
  }
  return is_negative ? -amount : amount;
}

std::int64_t IntervalFields::get_size(int field) {
  static constexpr std::int64_t kSizes[] = {12,
                                            1,
                                            kMicrosecondsPerDay,
                                            3600 * kMicrosecondsPerSecond,
                                            60 * kMicrosecondsPerSecond,
                                            kMicrosecondsPerSecond,
                                            1};
  return kSizes[field];
}

IntervalFields get_interval_fields(IntervalUnit unit) {
  using F = IntervalFields;
  static constexpr IntervalFields kFields[] = {{F::kMicrosecond, F::kMicrosecond},
                                               {F::kSecond, F::kSecond},
                                               {F::kMinute, F::kMinute},
                                               {F::kHour, F::kHour},
                                               {F::kDay, F::kDay},
                                               {F::kDay, F::kDay, 7},
                                               {F::kMonth, F::kMonth},
                                               {F::kMonth, F::kMonth, 3},
                                               {F::kYear, F::kYear},
                                               {F::kSecond, F::kMicrosecond},
                                               {F::kMinute, F::kMicrosecond},
                                               {F::kMinute, F::kSecond},
                                               {F::kHour, F::kMicrosecond},
                                               {F::kHour, F::kSecond},
                                               {F::kHour, F::kMinute},
                                               {F::kDay, F::kMicrosecond},
                                               {F::kDay, F::kSecond},
                                               {F::kDay, F::kMinute},
                                               {F::kDay, F::kHour},
                                               {F::kYear, F::kMonth}};
  return kFields[static_cast<int>(unit)];
}

std::optional<__int128> read_interval(const Arguments& arguments, std::size_t index,
                                      IntervalUnit unit) {
  const IntervalFields fields = get_interval_fields(unit);
  if (fields.first != fields.last)
    return parse_compound_interval(arguments.get_bytes(index), fields);
  if (unit == IntervalUnit::kSecond) return to_microseconds(arguments.get_decimal(index));
  return __int128{arguments.get_integer(index)} * fields.multiplier *
         IntervalFields::get_size(fields.first);
}

}  // namespace tenantdb::sql
