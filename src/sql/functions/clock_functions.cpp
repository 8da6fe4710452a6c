#include "sql/expression/expression_states.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/temporal_arguments.h"

// Functions of the current time, Unix time and time zones.
namespace tenantdb::sql {
namespace {

bool is_timestamp_range(__int128 microseconds) {
  return microseconds >= 0 && microseconds / kMicrosecondsPerSecond <= kMaxTimestampSeconds;
}

template <TypeId Id>
ExpressionPtr build_current(const Call& call) {
  const std::optional<std::int64_t> scale = call.size() > 0 ? call.inspect_integer(0) : 0;
  if (!scale || *scale < 0 || *scale > kMaxFractionDigits) {
    throw_error(ErrorNumber::kPrecisionTooBig,
                "Too big precision specified for '{}'. Maximum is {}", call.name,
                kMaxFractionDigits);
  }
  const bool is_utc = call.name.starts_with("utc_");
  const bool reads_clock = call.name == "sysdate";
  ExpressionType type = get_temporal_result(Id, static_cast<int>(*scale));
  type.traits.is_current_time = Id == TypeId::kDatetime && !is_utc && !reads_clock;
  return make_function(
      type, {},
      [is_utc, reads_clock](const Arguments& arguments) {
        const EvaluationContext& context = arguments.context;
        const std::int64_t resolution =
            arguments.node.type().scale == 0 ? kMicrosecondsPerSecond : 1;
        std::int64_t now = truncate_fraction(
            from_unix_microseconds(reads_clock ? context.session->read_wall_time(resolution)
                                               : context.start_time),
            arguments.node.type().scale);
        if (!is_utc) now = context.time_zone->to_local(now);
        if (Id == TypeId::kTime) return Value::from_time(now - truncate_to_date(now));
        return Value::from_datetime(Id == TypeId::kDate ? truncate_to_date(now) : now);
      },
      {.volatility = reads_clock ? Volatility::kPerCall : Volatility::kPerStatement});
}

ExpressionPtr build_unix_timestamp(const Call& call) {
  if (call.size() == 0) {
    return call.build(get_integer_result(17), [](const Arguments& arguments) {
      return make_seconds_value(arguments.context.start_time, arguments);
    });
  }
  return convert_temporal_arguments(call, TypeId::kTimestamp)
      .build(
          get_seconds_result(inspect_temporal_scale(call, 0, false)),
          [is_timestamp = call.get_type(0).id == TypeId::kTimestamp](const Arguments& arguments) {
            const std::int64_t utc = arguments.values[0].as_integer();
            if (utc == 0 && is_timestamp) return make_seconds_value(0, arguments);
            if (unpack_datetime(utc).has_zero_in_date()) return Value();
            const std::int64_t instant = to_unix_microseconds(utc);
            return is_timestamp_range(instant) ? make_seconds_value(instant, arguments) : Value();
          });
}

Value convert_from_unix_time(const Arguments& arguments) {
  const Decimal seconds = get_seconds(arguments, 0);
  const __int128 instant = to_microseconds(seconds);
  if (seconds.is_negative() || !is_timestamp_range(instant)) {
    arguments.context.warn(
        ErrorNumber::kTruncatedWrongValue,
        fmt::format("Truncated incorrect unixtime value: '{}'", seconds.to_string()));
    return {};
  }
  const std::int64_t utc = from_unix_microseconds(static_cast<std::int64_t>(instant));
  return Value::from_datetime(
      truncate_fraction(arguments.context.time_zone->to_local(utc), arguments.node.type().scale));
}

ExpressionPtr build_from_unix_time(const Call& call) {
  const int scale = get_numeric_scale(call.get_type(0));
  ExpressionType type = get_temporal_result(TypeId::kDatetime, scale);
  type.traits.hides_zero_fraction = scale == kFloatingScale;
  // As in MariaDB, a negative zero with fractional digits precedes the epoch.
  const bool keeps_sign = call.get_type(0).id == TypeId::kDecimal && scale > 0 &&
                          !call.factory.options().has_legacy_rules;
  ExpressionPtr datetime = make_function(
      make_nullable(type), {keeps_sign ? use_raw_form(call.arguments[0]) : call.arguments[0]},
      convert_from_unix_time);
  if (call.size() == 1) return datetime;
  return call.factory.make_call("date_format", {std::move(datetime), call.arguments[1]});
}

// Looking up a named zone reads the file system, so a node remembers its last one.
struct CachedZone {
  std::string name;
  std::optional<TimeZone> zone;

  const std::optional<TimeZone>& find_zone(std::string_view new_name) {
    if (name != new_name) zone = TimeZone::parse(name = new_name);
    return zone;
  }
};

Value convert_time_zone(const Arguments& arguments) {
  auto& zones = get_state<std::array<CachedZone, 2>>(arguments.node, arguments.context);
  const std::optional<TimeZone>& from = zones[0].find_zone(arguments.get_bytes(1));
  const std::optional<TimeZone>& to = zones[1].find_zone(arguments.get_bytes(2));
  if (!from || !to) return {};
  const std::int64_t utc = from->to_utc(arguments.values[0].as_integer());
  const std::int64_t instant = to_unix_microseconds(utc);
  return instant >= kMicrosecondsPerSecond && is_timestamp_range(instant)
             ? Value::from_datetime(to->to_local(from_unix_microseconds(instant)))
             : arguments.values[0];
}

ExpressionPtr build_convert_time_zone(const Call& call) {
  const ExpressionType type =
      get_temporal_result(TypeId::kDatetime, inspect_temporal_scale(call, 0, false));
  return convert_complete_dates(call).build(make_nullable(type), convert_time_zone);
}

constexpr FunctionDefinition kFunctions[] = {
    {"now,current_timestamp,localtime,localtimestamp,sysdate,utc_timestamp", 0, 1,
     build_current<TypeId::kDatetime>},
    {"curdate,current_date,utc_date", 0, 0, build_current<TypeId::kDate>},
    {"curtime,current_time,utc_time", 0, 1, build_current<TypeId::kTime>},
    {"unix_timestamp", 0, 1, build_unix_timestamp},
    {"from_unixtime", 1, 2, build_from_unix_time},
    {"convert_tz", 3, 3, build_convert_time_zone},
};

}  // namespace

FunctionTable get_clock_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
