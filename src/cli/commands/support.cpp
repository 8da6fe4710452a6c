// `audit list`, `account usage` and `account slow-log`, which merge the logs of all servers.

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <map>

#include "cli/commands/commands.h"
#include "cli/fleet_rows.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

struct LogOptions {
  std::optional<std::string> account;
  std::string since;
  std::uint64_t limit = 10'000;
};

WallTime get_time(const json::value& entry) {
  return WallTime(std::chrono::microseconds(get_number(entry.as_object(), "time_us")));
}

Result<WallTime> parse_since(const std::string& text, WallTime now) {
  if (const Result<Duration> age = server::parse_duration(text)) {
    return std::max(WallTime(), now - std::chrono::ceil<std::chrono::microseconds>(*age));
  }
  const Result<WallTime> time = server::parse_time_or_time_of_day(text, now);
  if (!time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--since takes a duration such as 24h, or a time: {}", time.error().message);
  }
  return std::max(WallTime(), *time);
}

// The oldest first.
Result<FleetRows> read_entries(Context& context, std::string_view operation,
                               const LogOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const WallTime since,
             parse_since(options.since, cluster->get_runtime().get_wall_time()));
  TDB_ASSIGN(const auto servers, cluster->list_servers());
  const json::object parameters = {{"account", encode_optional(options.account)},
                                   {"since_us", since.time_since_epoch().count()},
                                   {"limit", options.limit + 1}};
  FleetRows entries =
      collect_rows(cluster->query_servers(servers, {operation, parameters}), "entries");
  std::ranges::stable_sort(entries.rows, {}, get_time);
  if (entries.rows.size() > options.limit) {
    entries.rows.erase(entries.rows.begin(), entries.rows.end() - options.limit);
    print_diagnostic(
        fmt::format("Only the last {} entries are shown; see --limit and --since.", options.limit));
  }
  return entries;
}

// The records of a dropped account remain, so only a name without any is checked.
Result<FleetRows> read_account_entries(Context& context, std::string_view operation,
                                       const LogOptions& options) {
  TDB_ASSIGN(FleetRows entries, read_entries(context, operation, options));
  if (entries.rows.empty()) {
    TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
    TDB_TRY(cluster->get_account(*options.account));
  }
  return entries;
}

void replace_time(json::value& entry) {
  entry.as_object()["time"] = server::format_time(get_time(entry));
  entry.as_object().erase("time_us");
}

Result<void> run_audit_list(Context& context, const LogOptions& options) {
  TDB_ASSIGN(FleetRows entries, read_entries(context, "audit/list", options));
  for (json::value& entry : entries.rows) {
    replace_time(entry);
    if (!context.prints_json) {
      entry.at("parameters") = json::serialize(entry.at("parameters"));
    }
  }
  print_rows(context, "entries",
             {{"TIME", "time"},
              {"OPERATOR", "operator"},
              {"FROM", "address"},
              {"SERVER", "server"},
              {"OPERATION", "operation"},
              {"ACCOUNT", "account"},
              {"PARAMETERS", "parameters"},
              {"RESULT", "result"}},
             entries.rows);
  return entries.check_complete("changes");
}

Result<void> run_usage(Context& context, const LogOptions& options) {
  TDB_ASSIGN(const FleetRows entries, read_account_entries(context, "account/usage", options));
  struct Usage {
    std::uint64_t cpu_microseconds = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t written_bytes = 0;

    json::object describe() const {
      return {{"cpu_seconds", static_cast<double>(cpu_microseconds) / 1e6},
              {"read_bytes", read_bytes},
              {"written_bytes", written_bytes}};
    }
  };
  Usage total;
  std::map<WallTime, Usage> intervals;
  for (const json::value& entry : entries.rows) {
    for (Usage* usage : {&total, &intervals[get_time(entry)]}) {
      usage->cpu_microseconds += get_number(entry.as_object(), "cpu_us");
      usage->read_bytes += get_number(entry.as_object(), "read_bytes");
      usage->written_bytes += get_number(entry.as_object(), "written_bytes");
    }
  }
  json::array rows;
  for (const auto& [time, usage] : intervals) {
    rows.emplace_back(usage.describe()).as_object()["time"] = server::format_time(time);
  }
  if (context.prints_json) {
    json::object result = total.describe();
    result.insert({{"name", *options.account}, {"intervals", std::move(rows)}});
    print_json(result);
  } else {
    rows.emplace_back(total.describe()).as_object()["time"] = "total";
    for (json::value& row : rows) {
      row.at("cpu_seconds") = fmt::format("{:.3f}", row.at("cpu_seconds").as_double());
    }
    print_table({{"FROM", "time"},
                 {"CPU SECONDS", "cpu_seconds", CellFormat::kNumber},
                 {"READ", "read_bytes", CellFormat::kByteCount},
                 {"WRITTEN", "written_bytes", CellFormat::kByteCount}},
                rows);
  }
  return entries.check_complete("usage records");
}

// print_line() escapes line breaks, so that no name or statement can pass for another entry.
void print_slow_query(const json::value& value) {
  const json::object& entry = value.as_object();
  const WallTime time = get_time(value);
  const std::chrono::microseconds duration(get_number(entry, "duration_us"));
  const std::string database = get_text(entry, "database");
  print_line("# Time: " +
             absl::FormatTime("%y%m%d %H:%M:%S", absl::FromChrono(time), absl::UTCTimeZone()));
  print_line(fmt::format("# User@Host: {0}[{0}] @ {1} [{1}]", get_text(entry, "login"),
                         get_text(entry, "host")));
  print_line(
      fmt::format("# Thread_id: {}  Schema: {}  QC_hit: No", get_number(entry, "id"), database));
  print_line(fmt::format("# Query_time: {:.6f}", to_seconds(duration)));
  if (!database.empty()) {
    print_line(fmt::format("use `{}`;", absl::StrReplaceAll(database, {{"`", "``"}})));
  }
  print_line(fmt::format("SET timestamp={};", (time - duration).time_since_epoch() / 1s));
  const std::string statement = get_text(entry, "statement");
  print_line(statement.ends_with(';') ? statement : statement + ';');
}

Result<void> run_slow_log(Context& context, const LogOptions& options) {
  TDB_ASSIGN(FleetRows entries, read_account_entries(context, "account/slow_log", options));
  if (context.prints_json) {
    std::ranges::for_each(entries.rows, replace_time);
    print_json(json::object{{"entries", entries.rows}});
  } else {
    std::ranges::for_each(entries.rows, print_slow_query);
  }
  return entries.check_complete("slow statements");
}

LogOptions& set_log_action(Command& command, Result<void> (*function)(Context&, const LogOptions&),
                           const std::string& default_since) {
  LogOptions& options = command.set_action(function);
  options.since = default_since;
  command.add_parameter("--since", options.since,
                        "A time, or a duration before now; by default " + default_since);
  return options;
}

void add_limit_parameter(Command& command, LogOptions& options) {
  command.add_parameter("--limit", options.limit, "The most entries, of which the latest are shown")
      .set_range(1, 99'999);
}

}  // namespace

void add_audit_commands(Command root) {
  Command list = root.add_subcommand("audit", "Inspect administrative changes")
                     .add_subcommand("list", "List who changed what, from where");
  LogOptions& options = set_log_action(list, run_audit_list, "30d");
  list.add_parameter("--account", options.account, "Only the changes that name this account");
  add_limit_parameter(list, options);
}

void add_usage_commands(Command group) {
  Command usage =
      group.add_subcommand("usage", "Show an account's CPU time and I/O, by quarter of an hour");
  LogOptions& usage_options = set_log_action(usage, run_usage, "24h");
  usage_options.limit = 99'999;
  usage.add_parameter("NAME", usage_options.account, "The account").set_required();

  Command slow_log =
      group.add_subcommand("slow-log", "Print an account's slow statements in MariaDB's format");
  LogOptions& options = set_log_action(slow_log, run_slow_log, "7d");
  slow_log.add_parameter("NAME", options.account, "The account").set_required();
  add_limit_parameter(slow_log, options);
}

}  // namespace tenantdb::cli
