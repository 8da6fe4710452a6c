#include <algorithm>
#include <charconv>

#include "sql/expression/function_tables.h"
#include "sql/functions/locale.h"
#include "sql/functions/temporal_arguments.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr std::string_view kDateSpecifiers = "MbWaDYymcdejUuVvXxw";
constexpr std::string_view kTimeSpecifiers = "HkhIlisSfprT";
constexpr std::string_view kTwelveHourFormat = "%I:%i:%S %p";
constexpr std::string_view kTwentyFourHourFormat = "%H:%i:%S";

bool contains(std::string_view specifiers, char specifier) {
  return specifiers.find(specifier) != std::string_view::npos;
}

std::string_view get_ordinal_suffix(int day) {
  if (day / 10 == 1 || day % 10 > 3) return "th";
  return std::array{"th", "st", "nd", "rd"}[day % 10];
}

std::optional<std::string> format_time(const CivilTime& time, std::string_view format,
                                       bool allows_date, const Arguments& arguments);

// Nullopt when the date lacks the field.
std::optional<std::string> format_specifier(const CivilTime& time, char specifier,
                                            const Arguments& arguments) {
  const auto get_name = [&](std::string_view Locale::*names, int index) {
    const Locale& locale = arguments.size() > 2 ? read_locale(arguments, 2)
                                                : arguments.context.session->get_time_locale();
    return std::string(get_localized_name(locale.*names, index, arguments));
  };
  const auto pad = [](int number, int width = 2) { return fmt::format("{:0{}}", number, width); };
  if ((contains("Mb", specifier) && time.month == 0) ||
      (contains("Wawj", specifier) && time.month == 0 && time.year == 0)) {
    return std::nullopt;
  }
  switch (specifier) {
    case 'Y':
      return pad(time.year, 4);
    case 'y':
      return pad(time.year % 100);
    case 'M':
      return get_name(&Locale::month_names, time.month - 1);
    case 'b':
      return get_name(&Locale::short_month_names, time.month - 1);
    case 'm':
      return pad(time.month);
    case 'c':
      return pad(time.month, 1);
    case 'D':
      return pad(time.day, 1).append(get_ordinal_suffix(time.day));
    case 'd':
      return pad(time.day);
    case 'e':
      return pad(time.day, 1);
    case 'j':
      return pad(get_day_of_year(time), 3);
    case 'W':
      return get_name(&Locale::weekday_names, get_weekday(time));
    case 'a':
      return get_name(&Locale::short_weekday_names, get_weekday(time));
    case 'w':
      return pad((get_weekday(time) + 1) % 7, 1);
    case 'U':
      return pad(get_week(time, 0).week);
    case 'u':
      return pad(get_week(time, 1).week);
    case 'V':
      return pad(get_week(time, 2).week);
    case 'v':
      return pad(get_week(time, 3).week);
    case 'X':
      return pad(get_week(time, 2).year, 4);
    case 'x':
      return pad(get_week(time, 3).year, 4);
    case 'H':
      return pad(time.hour);
    case 'k':
      return pad(time.hour, 1);
    case 'h':
    case 'I':
      return pad((time.hour + 11) % 12 + 1);
    case 'l':
      return pad((time.hour + 11) % 12 + 1, 1);
    case 'i':
      return pad(time.minute);
    case 'S':
    case 's':
      return pad(time.second);
    case 'f':
      return pad(time.microsecond, kMaxFractionDigits);
    case 'p':
      return time.hour % 24 < 12 ? "AM" : "PM";
    case 'r':
      return format_time(time, kTwelveHourFormat, false, arguments);
    case 'T':
      return format_time(time, kTwentyFourHourFormat, false, arguments);
    default:
      return std::string(1, specifier);
  }
}

std::optional<std::string> format_time(const CivilTime& time, std::string_view format,
                                       bool allows_date, const Arguments& arguments) {
  std::string text;
  for (std::size_t index = 0; index < format.size() && text.size() <= kMaxResultBytes; ++index) {
    if (format[index] != '%' || index + 1 == format.size()) {
      text += format[index];
      continue;
    }
    arguments.context.poll_tick();
    const char specifier = format[++index];
    const std::optional<std::string> field = format_specifier(time, specifier, arguments);
    if (!field || (!allows_date && contains(kDateSpecifiers, specifier))) return std::nullopt;
    text += *field;
  }
  return text;
}

ExpressionPtr build_format(const Call& call) {
  const bool is_date = call.name == "date_format";
  const std::uint64_t length = std::uint64_t{call.get_type(1).get_display_length()} * 10;
  ExpressionType type = call.get_ascii_result(length);
  // As in MariaDB, only a constant's %f counts.
  const auto constant_format =
      call.arguments[0]->is_statement_constant() && call.get_type(1).is_string()
          ? call.arguments[1]->inspect_constant()
          : std::nullopt;
  if (!constant_format || constant_format->is_null() ||
      constant_format->as_string().find("%f") == std::string_view::npos) {
    type.traits.text_fraction = TextFraction::kNone;
  }
  const bool is_time = !is_date || call.get_type(0).id == TypeId::kTime;
  return convert_temporal_arguments(call, is_time ? TypeId::kTime : TypeId::kDatetime)
      .build(type,
             [is_date](const Arguments& arguments) {
               if (arguments.is_null(0) || arguments.is_null(1)) return Value();
               const CivilTime time = arguments.get_civil_time(0);
               const std::string_view format = arguments.get_text(1);
               const std::optional<std::string> text =
                   format_time(time, format, is_date, arguments);
               if (format.empty() || !text) return Value();
               return arguments.make_string(time.is_negative ? "-" + *text : *text);
             },
             {.accepts_null = true});
}

// Reads text by a format, for STR_TO_DATE. Fields that the text ends before stay zero.
class FormattedDateParser {
 public:
  explicit FormattedDateParser(std::string_view text) : text_(text) {}

  std::optional<CivilTime> parse(std::string_view format) {
    if (!read_format(format)) return std::nullopt;
    if (uses_twelve_hours_) {
      if (time_.hour < 1 || time_.hour > 12) return std::nullopt;
      time_.hour = time_.hour % 12 + (is_afternoon_ ? 12 : 0);
    }
    // Applications use the 31st of any month as an upper bound.
    if (time_.month > 12 || time_.day > 31 || time_.hour > 23 || time_.minute > 59 ||
        time_.second > 59) {
      return std::nullopt;
    }
    if (weekday_ < 0) week_.reset();
    // %V requires %X, %v requires %x, and %U and %u exclude both.
    const char year_specifier = week_specifier_ == 'V' ? 'X' : week_specifier_ == 'v' ? 'x' : '\0';
    if (week_ && week_year_specifier_ != year_specifier) return std::nullopt;
    std::int64_t day_number = get_day_number(time_.year, 1, day_of_year_);
    if (week_) {
      const int mode = contains("uv", week_specifier_) ? 1 : 0;
      day_number = get_first_week_start(year_specifier != '\0' ? week_year_ : time_.year, mode) +
                   (*week_ - 1) * std::int64_t{7} + (weekday_ + 1 - mode) % 7;
    } else if (day_of_year_ == 0) {
      return time_;
    }
    return from_day_microseconds(day_number * kMicrosecondsPerDay + pack_time(time_));
  }

  bool has_trailing_text() const { return !ascii::skip_spaces(text_).empty(); }

 private:
  bool read_format(std::string_view format) {
    for (std::size_t index = 0; index < format.size(); ++index) {
      text_ = ascii::skip_spaces(text_);
      if (text_.empty()) break;
      const bool is_specifier = format[index] == '%' && index + 1 < format.size();
      if (is_specifier ? !read_specifier(format[++index])
                       : !ascii::is_space(format[index]) && !ascii::consume(text_, format[index])) {
        return false;
      }
    }
    return true;
  }

  bool read_specifier(char specifier) {
    const std::size_t digit_count = ascii::count_leading_digits(text_);
    uses_twelve_hours_ = uses_twelve_hours_ || contains("hIl", specifier);
    switch (specifier) {
      case 'X':
      case 'x':
        week_year_specifier_ = specifier;
        return read_number(4, week_year_);
      case 'Y':
      case 'y':
        if (!read_number(specifier == 'y' ? 2 : 4, time_.year)) return false;
        if (specifier == 'y' || digit_count <= 2) time_.year = expand_two_digit_year(time_.year);
        return true;
      case 'm':
      case 'c':
        return read_number(2, time_.month);
      case 'M':
      case 'b':
        return read_name(kMonthNames, specifier == 'b', 1, time_.month);
      case 'd':
      case 'e':
        return read_number(2, time_.day);
      case 'D':
        return read_number(2, time_.day) && skip_while(ascii::is_letter);
      case 'j':
        return read_number(3, day_of_year_);
      case 'W':
      case 'a':
        return read_name(kWeekdayNames, specifier == 'a', 0, weekday_);
      case 'w':
        if (!read_number(1, weekday_) || weekday_ > 6) return false;
        weekday_ = (weekday_ + 6) % 7;
        return true;
      case 'U':
      case 'u':
      case 'V':
      case 'v':
        week_specifier_ = specifier;
        return read_number(2, week_.emplace()) && *week_ <= 53 &&
               (*week_ > 0 || contains("Uu", specifier));
      case 'H':
      case 'k':
      case 'h':
      case 'I':
      case 'l':
        return read_number(2, time_.hour);
      case 'i':
        return read_number(2, time_.minute);
      case 'S':
      case 's':
        return read_number(2, time_.second);
      case 'f':
        if (!read_number(kMaxFractionDigits, time_.microsecond)) return false;
        time_.microsecond *= static_cast<int>(
            kPowersOfTen[kMaxFractionDigits - std::min<int>(digit_count, kMaxFractionDigits)]);
        return true;
      case 'p':
        return read_meridiem();
      case 'r':
        return read_format(kTwelveHourFormat);
      case 'T':
        return read_format(kTwentyFourHourFormat);
      case '.':
        return skip_while(ascii::is_punctuation);
      case '@':
        return skip_while(ascii::is_letter);
      case '#':
        return skip_while(ascii::is_digit);
      default:
        return false;
    }
  }

  bool read_number(std::size_t max_length, int& field) {
    const std::size_t length = ascii::count_leading_digits(text_.substr(0, max_length));
    std::from_chars(text_.data(), text_.data() + length, field);
    text_.remove_prefix(length);
    return length > 0;
  }

  bool read_name(std::span<const std::string_view> names, bool is_abbreviated, int first_number,
                 int& field) {
    const std::string_view word(text_.begin(), std::ranges::find_if_not(text_, ascii::is_letter));
    const auto matches = [&](std::string_view name) {
      return ascii::equals_ignoring_case(
          name.substr(0, is_abbreviated ? 3 : name.size()).substr(0, word.size()), word);
    };
    field = static_cast<int>(std::ranges::find_if(names, matches) - names.begin()) + first_number;
    text_.remove_prefix(word.size());
    return std::ranges::count_if(names, matches) == 1;
  }

  bool read_meridiem() {
    const std::string word = ascii::to_lower(text_.substr(0, 2));
    text_.remove_prefix(word.size());
    is_afternoon_ = word == "pm";
    return uses_twelve_hours_ && (is_afternoon_ || word == "am");
  }

  bool skip_while(bool (*predicate)(char)) {
    text_.remove_prefix(std::ranges::find_if_not(text_, predicate) - text_.begin());
    return true;
  }

  std::string_view text_;
  CivilTime time_;
  bool uses_twelve_hours_ = false;
  bool is_afternoon_ = false;
  int day_of_year_ = 0;
  int weekday_ = -1;
  std::optional<int> week_;
  char week_specifier_ = '\0';
  int week_year_ = 0;
  char week_year_specifier_ = '\0';
};

ExpressionType get_parsed_type(const Call& call) {
  const std::optional<Value> constant = call.arguments[1]->inspect_current_value();
  if (!constant || constant->kind() != ValueKind::kString) {
    return get_temporal_result(TypeId::kDatetime, kMaxFractionDigits);
  }
  const std::string_view format = constant->as_string();
  std::string specifiers;
  for (std::size_t index = 0; index + 1 < format.size(); ++index) {
    if (format[index] == '%') specifiers += format[++index];
  }
  // Without a month or a year, days belong to a duration.
  std::erase_if(specifiers, [](char specifier) { return contains("Dde", specifier); });
  const bool has_date = specifiers.find_first_of(kDateSpecifiers) != std::string::npos;
  const bool has_time = specifiers.find_first_of(kTimeSpecifiers) != std::string::npos;
  return get_temporal_result(!has_time  ? TypeId::kDate
                             : has_date ? TypeId::kDatetime
                                        : TypeId::kTime,
                             contains(specifiers, 'f') ? kMaxFractionDigits : 0);
}

Value parse_formatted_date(const Arguments& arguments) {
  const EvaluationContext& context = arguments.context;
  FormattedDateParser parser(arguments.get_text(0));
  const std::optional<CivilTime> time = parser.parse(arguments.get_text(1));
  const bool is_time = arguments.node.type().id == TypeId::kTime;
  const auto describe = [&] {
    return describe_value(arguments.values[0], arguments.get_type(0), context);
  };
  if (!time || (!is_time && is_forbidden_date(*time, context.sql_mode))) {
    context.warn(
        ErrorNumber::kWrongValueForFunction,
        fmt::format("Incorrect datetime value: '{}' for function str_to_date", describe()));
    return {};
  }
  if (parser.has_trailing_text()) {
    context.warn(ErrorNumber::kTruncatedWrongValue,
                 fmt::format("Truncated incorrect datetime value: '{}'", describe()));
  }
  return is_time ? Value::from_time(time->day * kMicrosecondsPerDay + pack_time(*time))
                 : Value::from_datetime(pack_datetime(*time));
}

ExpressionPtr build_parse(const Call& call) {
  return call.build(make_nullable(get_parsed_type(call)), parse_formatted_date,
                    {.charset = Charset::kUtf8mb4});
}

struct StandardFormat {
  std::string_view name;
  std::string_view date;
  std::string_view separator;
  std::string_view time;
  std::string_view time_in_datetime = time;
};

Value get_standard_format(const Arguments& arguments) {
  static constexpr StandardFormat kFormats[] = {
      {"USA", "%m.%d.%Y", " ", "%h:%i:%s %p", "%H.%i.%s"},
      {"EUR", "%d.%m.%Y", " ", "%H.%i.%s"},
      {"JIS", "%Y-%m-%d", " ", "%H:%i:%s"},
      {"ISO", "%Y-%m-%d", " ", "%H:%i:%s"},
      {"INTERNAL", "%Y%m%d", "", "%H%i%s"},
  };
  const std::string_view type_name = arguments.get_text(0);
  for (const StandardFormat& format : kFormats) {
    if (!ascii::equals_ignoring_case(format.name, arguments.get_text(1))) continue;
    if (type_name == "DATE") return Value::from_string(format.date);
    if (type_name == "TIME") return Value::from_string(format.time);
    return arguments.make_string(fmt::format("{}{}{}",
                                             format.separator.empty() ? format.date : "%Y-%m-%d",
                                             format.separator, format.time_in_datetime));
  }
  return {};
}

ExpressionPtr build_standard_format(const Call& call) {
  return call.build(call.get_ascii_result(17), get_standard_format);
}

constexpr FunctionDefinition kFunctions[] = {
    {"get_format", 2, 2, build_standard_format},
    {"date_format,time_format", 2, 3, build_format},
    {"str_to_date", 2, 2, build_parse},
};

}  // namespace

FunctionTable get_date_format_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
