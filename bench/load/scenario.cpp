#include "load/scenario.h"

#include <fmt/core.h>

#include <boost/json.hpp>
#include <map>
#include <stdexcept>

namespace tenantdb::load {
namespace {

namespace json = boost::json;

// Removes each key that it reads, so that misspelled keys remain to be reported.
class ObjectReader {
 public:
  explicit ObjectReader(const json::value& value) : object_(value.as_object()) {}

  template <typename T>
  void read_field(const char* key, T& target) {
    if (const json::value* value = object_.if_contains(key)) {
      if constexpr (std::is_same_v<T, Duration>) {
        target = std::chrono::duration_cast<Duration>(value->to_number<double>() * 1.0s);
      } else {
        target = json::value_to<T>(*value);
      }
      object_.erase(key);
    }
  }

  void reject_unread_keys() const {
    if (!object_.empty()) {
      throw std::invalid_argument(fmt::format("unknown key: {}", object_.begin()->key_c_str()));
    }
  }

 private:
  json::object object_;
};

Workload parse_workload(const std::string& name) {
  const std::map<std::string, Workload> workloads = {{"autocommit", Workload::kAutocommit},
                                                     {"transaction", Workload::kTransaction},
                                                     {"contended", Workload::kContended},
                                                     {"hot_row", Workload::kHotRow},
                                                     {"page", Workload::kPage},
                                                     {"cron", Workload::kCron},
                                                     {"point_read", Workload::kPointRead}};
  if (!workloads.contains(name)) {
    throw std::invalid_argument(fmt::format("unknown workload: {}", name));
  }
  return workloads.at(name);
}

Group parse_group(const json::value& value) {
  Group group;
  std::string workload = "autocommit";
  ObjectReader reader(value);
  reader.read_field("name", group.name);
  group.account_prefix = group.name;
  reader.read_field("account_prefix", group.account_prefix);
  reader.read_field("password", group.password);
  reader.read_field("addresses", group.addresses);
  reader.read_field("account_count", group.account_count);
  reader.read_field("database_count", group.database_count);
  reader.read_field("active_database_count", group.active_database_count);
  reader.read_field("row_count", group.row_count);
  reader.read_field("archive_bytes", group.archive_bytes);
  reader.read_field("workload", workload);
  reader.read_field("connection_count", group.connection_count);
  reader.read_field("rate", group.rate);
  reader.read_field("think_time", group.think_time);
  reader.read_field("stop_time", group.stop_time);
  reader.read_field("retries", group.retries);
  reader.read_field("wave_interval", group.wave_interval);
  reader.reject_unread_keys();
  group.workload = parse_workload(workload);
  if (group.active_database_count == 0) {
    group.active_database_count = group.database_count;
  }
  if (group.addresses.empty() || group.account_count == 0 || group.database_count == 0 ||
      group.row_count < 2) {
    throw std::invalid_argument(fmt::format(
        "group {} needs an address, an account, a database and a row_count of 2", group.name));
  }
  if (group.rate * to_seconds(group.think_time) >= group.connection_count) {
    throw std::invalid_argument(
        fmt::format("group {} cannot reach rate={} with its think_time and connection_count={}",
                    group.name, group.rate, group.connection_count));
  }
  if (group.wave_interval < 1s) {
    throw std::invalid_argument(fmt::format("group {} has wave_interval={} < 1", group.name,
                                            to_seconds(group.wave_interval)));
  }
  if (group.workload == Workload::kPointRead && group.get_archive_row_count() == 0) {
    throw std::invalid_argument(fmt::format("group {} has no row to read: archive_bytes={}",
                                            group.name, group.archive_bytes));
  }
  return group;
}

}  // namespace

std::string Group::get_account_name(std::size_t account_index) const {
  return fmt::format("{}{}", account_prefix, account_index);
}

std::string Group::get_database_name(std::size_t account_index, std::size_t database_index) const {
  return fmt::format("{}_d{}", get_account_name(account_index), database_index);
}

Scenario parse_scenario(const std::string& text) {
  Scenario scenario;
  json::array groups;
  ObjectReader reader(json::parse(text));
  reader.read_field("groups", groups);
  reader.read_field("thread_count", scenario.thread_count);
  reader.read_field("seed", scenario.seed);
  reader.read_field("warmup", scenario.warmup);
  reader.read_field("duration", scenario.duration);
  reader.read_field("event_commands", scenario.event_commands);
  reader.read_field("event_count", scenario.event_count);
  reader.read_field("event_interval", scenario.event_interval);
  reader.read_field("has_idle_windows", scenario.has_idle_windows);
  reader.read_field("timeline_step", scenario.timeline_step);
  reader.reject_unread_keys();
  if (scenario.event_count > 0 && scenario.event_commands.empty()) {
    throw std::invalid_argument("event_count requires event_commands");
  }
  for (const json::value& group : groups) {
    scenario.groups.push_back(parse_group(group));
  }
  return scenario;
}

}  // namespace tenantdb::load
