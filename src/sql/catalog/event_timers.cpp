#include "sql/catalog/event_timers.h"

#include <algorithm>

#include "sql/catalog/stored_form.h"
#include "sql/catalog/stored_form.pb.h"
#include "sql/storage_error.h"
#include "sql/types/encoding.h"
#include "sql/types/temporal.h"
#include "sql/types/time_zone.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::int64_t kSecondsPerHour = 3600;
constexpr std::int64_t kSecondsPerDay = 86'400;

// The key of the event's name follows each of these.
constexpr char kTimerPrefix = 't';
constexpr char kRunPrefix = 'r';
constexpr char kSettingsPrefix = 's';
constexpr char kCheckpointPrefix = 'c';

std::int64_t to_local_time(const TimeZone& zone, std::int64_t utc_seconds) {
  return zone.to_local(from_unix_microseconds(utc_seconds * kMicrosecondsPerSecond));
}

std::int64_t get_utc_offset(const TimeZone& zone, std::int64_t utc_seconds) {
  return to_unix_microseconds(to_local_time(zone, utc_seconds)) / kMicrosecondsPerSecond -
         utc_seconds;
}

// Intervals are added in local time. A skipped time runs at the transition, and a repeated one
// once.
std::int64_t get_occurrence(const EventSchedule& schedule, const TimeZone& zone,
                            std::int64_t index) {
  CivilTime local = unpack_datetime(to_local_time(zone, schedule.start_time));
  const std::int64_t month = local.year * 12 + local.month - 1 + index * schedule.interval_months;
  local.year = static_cast<int>(month / 12);
  local.month = static_cast<int>(month % 12) + 1;
  local.day = std::min(local.day, get_days_in_month(local.year, local.month));
  const std::int64_t microseconds = to_unix_microseconds(pack_datetime(local)) +
                                    index * schedule.interval_seconds * kMicrosecondsPerSecond;
  return to_unix_microseconds(zone.to_utc(from_unix_microseconds(microseconds))) /
         kMicrosecondsPerSecond;
}

// For intervals of up to an hour, which must not pause: they run in both passes of a repeated hour.
std::int64_t find_frequent_occurrence(const EventSchedule& schedule, const TimeZone& zone,
                                      std::int64_t minimum) {
  const std::int64_t interval = schedule.interval_seconds;
  const std::int64_t local_start = schedule.start_time + get_utc_offset(zone, schedule.start_time);
  const auto align_time = [&](std::int64_t offset) {
    return minimum + ((local_start - offset - minimum) % interval + interval) % interval;
  };
  const std::int64_t initial_offset = get_utc_offset(zone, minimum);
  const std::int64_t offset = get_utc_offset(zone, align_time(initial_offset));
  const std::int64_t time = align_time(offset);
  return get_utc_offset(zone, time) == offset ? time : time + interval;
}

std::int64_t find_occurrence(const EventSchedule& schedule, std::int64_t minimum) {
  const TimeZone zone = TimeZone::parse(schedule.time_zone).value_or(TimeZone());
  const std::int64_t longest_interval =
      schedule.interval_seconds + schedule.interval_months * 31 * kSecondsPerDay;
  if (longest_interval <= kSecondsPerHour) {
    return find_frequent_occurrence(schedule, zone, minimum);
  }
  // A change of the offset may have delayed the occurrence before `minimum`.
  std::int64_t index =
      std::max<std::int64_t>((minimum - schedule.start_time) / longest_interval - 1, 0);
  std::int64_t time = schedule.start_time;
  while (time < minimum) {
    time = get_occurrence(schedule, zone, index++);
  }
  return time;
}

stored::ScheduleEntry parse_entry(const std::string& bytes) {
  stored::ScheduleEntry entry;
  if (!entry.ParseFromString(bytes) || entry.format_version() != kFormatVersion) {
    throw_error(ErrorNumber::kStorageError, "An event's state is malformed: format_version={}",
                entry.format_version());
  }
  return entry;
}

EventTimer decode_timer(const std::string& bytes) {
  const stored::ScheduleEntry entry = parse_entry(bytes);
  return {entry.name(), entry.scheduled_time(), entry.last_execution_time()};
}

EventRun decode_run(const std::string& bytes) {
  const stored::ScheduleEntry entry = parse_entry(bytes);
  return {decode_program(entry.program()), txn::SessionId{entry.session_id()},
          entry.connection_id(), entry.revocation_count(), entry.failed_owner_count()};
}

}  // namespace

std::optional<std::int64_t> find_scheduled_time(const EventSchedule& schedule,
                                                std::int64_t minimum) {
  const std::int64_t time = schedule.is_recurring() && schedule.start_time < minimum
                                ? find_occurrence(schedule, minimum)
                                : schedule.start_time;
  return time >= minimum && time <= schedule.end_time.value_or(kMaxTimestampSeconds)
             ? std::optional(time)
             : std::nullopt;
}

std::optional<EventTimer> ScheduleStore::find_timer(std::string_view name) {
  const std::optional<std::string> bytes = read_entry(kTimerPrefix, name);
  return bytes ? std::optional(decode_timer(*bytes)) : std::nullopt;
}

std::vector<EventTimer> ScheduleStore::list_timers() {
  std::vector<EventTimer> timers;
  std::ranges::transform(list_entries(kTimerPrefix), std::back_inserter(timers), decode_timer);
  return timers;
}

void ScheduleStore::put_timer(const EventTimer& timer) {
  stored::ScheduleEntry entry;
  entry.set_format_version(kFormatVersion);
  entry.set_name(timer.name);
  entry.set_scheduled_time(timer.next_time);
  entry.set_last_execution_time(timer.last_execution_time);
  write_entry(kTimerPrefix, timer.name, entry.SerializeAsString());
}

void ScheduleStore::erase_timer(std::string_view name) {
  write_entry(kTimerPrefix, name, std::nullopt);
}

std::optional<EventRun> ScheduleStore::find_run(std::string_view name) {
  const std::optional<std::string> bytes = read_entry(kRunPrefix, name);
  return bytes ? std::optional(decode_run(*bytes)) : std::nullopt;
}

std::vector<EventRun> ScheduleStore::list_runs() {
  std::vector<EventRun> runs;
  std::ranges::transform(list_entries(kRunPrefix), std::back_inserter(runs), decode_run);
  return runs;
}

void ScheduleStore::put_run(const EventRun& run) {
  stored::ScheduleEntry entry;
  entry.set_format_version(kFormatVersion);
  entry.set_program(encode_program(*run.event));
  entry.set_session_id(to_number(run.session_id));
  entry.set_connection_id(run.connection_id);
  entry.set_revocation_count(run.revocation_count);
  entry.set_failed_owner_count(run.failed_owner_count);
  write_entry(kRunPrefix, run.event->name, entry.SerializeAsString());
}

void ScheduleStore::erase_run(std::string_view name) {
  for (const char prefix : {kRunPrefix, kSettingsPrefix, kCheckpointPrefix}) {
    write_entry(prefix, name, std::nullopt);
  }
}

std::optional<EventRun::Checkpoint> ScheduleStore::find_checkpoint(std::string_view name) {
  const std::optional<std::string> bytes = read_entry(kCheckpointPrefix, name);
  if (!bytes) {
    return std::nullopt;
  }
  const stored::ScheduleEntry entry = parse_entry(*bytes);
  return EventRun::Checkpoint{read_entry(kSettingsPrefix, name).value_or(""), entry.progress(),
                              entry.outcome()};
}

void ScheduleStore::put_checkpoint(std::string_view name, std::string_view settings,
                                   std::uint64_t settings_hash, std::string_view progress,
                                   std::string_view outcome) {
  if (const std::optional<std::string> bytes = read_entry(kCheckpointPrefix, name);
      !bytes || parse_entry(*bytes).settings_hash() != settings_hash) {
    write_entry(kSettingsPrefix, name, settings);
  }
  stored::ScheduleEntry entry;
  entry.set_format_version(kFormatVersion);
  entry.set_settings_hash(settings_hash);
  entry.set_progress(progress.data(), progress.size());
  entry.set_outcome(outcome.data(), outcome.size());
  write_entry(kCheckpointPrefix, name, entry.SerializeAsString());
}

std::optional<std::string> ScheduleStore::read_entry(char prefix, std::string_view name) {
  std::string buffer;
  return std::optional<std::string>(
      get_or_throw(transaction_.get(space_, prefix + make_name_key(name), buffer, read_options_)));
}

std::vector<std::string> ScheduleStore::list_entries(char prefix) {
  const std::string begin(1, prefix);
  const std::string end = txn::get_prefix_end(begin);
  const auto cursor =
      transaction_.open_cursor(space_, {begin, end}, txn::Direction::kForward, read_options_);
  std::vector<std::string> values;
  while (get_or_throw(cursor->next())) {
    values.emplace_back(cursor->value());
  }
  return values;
}

void ScheduleStore::write_entry(char prefix, std::string_view name,
                                txn::Transaction::OptionalValue value) {
  TDB_CHECK(read_options_.lock == txn::LockMode::kExclusive, "a write needs the newest value");
  if (const std::optional<std::string> before = read_entry(prefix, name); before != value) {
    get_or_throw(transaction_.write(space_, prefix + make_name_key(name), before, value));
  }
}

}  // namespace tenantdb::sql
