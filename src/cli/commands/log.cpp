#include <boost/json/serialize.hpp>

#include "cli/commands/commands.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Without --follow: how long the account may stay unreachable.
constexpr Duration kSilenceTimeout = 10s;

struct LogOptions {
  std::string path;
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;
  bool follows = false;
};

std::string format_change(const json::object& change) {
  const json::value& before = change.at("before");
  const json::value& after = change.at("after");
  std::string text = fmt::format("    {} {} {}", get_text(change, "op"), get_text(change, "table"),
                                 json::serialize(before.is_null() ? after : before));
  if (!before.is_null() && !after.is_null()) {
    json::object changed_columns;
    for (const auto& column : after.as_object()) {
      const json::value* previous = before.as_object().if_contains(column.key());
      if (previous == nullptr || *previous != column.value()) {
        changed_columns.insert(column);
      }
    }
    text += " -> " + json::serialize(changed_columns);
  }
  return text;
}

Result<void> print_commit(std::string_view line) {
  TDB_ASSIGN(const json::object commit, server::parse_object(line));
  print_line(fmt::format("{}  position {}  sequence {}  transaction {}", get_text(commit, "time"),
                         get_number(commit, "position"), get_number(commit, "sequence"),
                         get_text(commit, "transaction_id")));
  if (const auto statement = find_text(commit, "ddl")) {
    print_line("    " + *statement);
  }
  for (const json::value& change : commit.at("changes").as_array()) {
    print_line(format_change(change.as_object()));
  }
  return {};
}

// Prints whole lines only, so that a broken stream can resume at `next_position`.
class LogPrinter {
 public:
  LogPrinter(bool prints_json, std::uint64_t first) : prints_json_(prints_json), next_(first) {}

  std::uint64_t get_next_position() const { return next_; }
  void discard_partial_line() { pending_.clear(); }

  Result<void> add_output(std::string_view part) {
    for (std::size_t end = 0; (end = part.find('\n')) != std::string_view::npos; ++next_) {
      pending_ += part.substr(0, end + 1);
      part.remove_prefix(end + 1);
      if (prints_json_) {
        print_document(pending_);
      } else {
        TDB_TRY(print_commit(pending_));
      }
      pending_.clear();
    }
    pending_ += part;
    return {};
  }

 private:
  const bool prints_json_;
  std::uint64_t next_;
  std::string pending_;
};

Result<json::object> find_database(const json::object& account, const std::string& name) {
  for (const json::value& database : account.at("databases").as_array()) {
    if (get_text(database.as_object(), "name") == name) {
      return database.as_object();
    }
  }
  return make_error(ErrorCode::kNotFound, "no such database: name={}", name);
}

Result<void> read_from_owner(const ClusterClient& cluster, const cluster::AccountRecord& account,
                             json::object parameters, LogPrinter& printer) {
  TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(account.name));
  if (record.id != account.id) {
    return make_error(ErrorCode::kNotFound, "account={} has been dropped", account.name);
  }
  printer.discard_partial_line();
  parameters["from"] = printer.get_next_position();
  TDB_TRY(cluster.call_server(record.owner.server,
                              {.operation = "log/read",
                               .parameters = std::move(parameters),
                               .on_output = [&](auto part) { return printer.add_output(part); }}));
  return {};
}

Result<void> run_show(Context& context, const LogOptions& options) {
  const std::size_t separator = options.path.find('/');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected ACCOUNT/DATABASE, found \"{}\"",
                      options.path);
  }
  const std::string account_name = options.path.substr(0, separator);
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const OwnerResponse account, cluster->call_owner(account_name, {"account/show"}));
  TDB_ASSIGN(const auto database, find_database(account.body, options.path.substr(separator + 1)));
  const std::uint64_t last =
      std::min(options.last.value_or(UINT64_MAX),
               options.follows ? UINT64_MAX : get_number(database, "position"));
  const json::object parameters = {
      {"account", account_name}, {"database_id", database.at("id")}, {"to", last}};

  LogPrinter printer(
      context.prints_json,
      std::max<std::uint64_t>(1, options.first.value_or(get_number(database, "oldest_position"))));
  Runtime& runtime = cluster->get_runtime();
  TimePoint progress_time = runtime.now();
  while (printer.get_next_position() <= last) {
    const std::uint64_t first = printer.get_next_position();
    const Result<void> result = read_from_owner(*cluster, account.record, parameters, printer);
    if (printer.get_next_position() > first) {
      progress_time = runtime.now();
    }
    const bool has_timed_out = !options.follows && runtime.now() > progress_time + kSilenceTimeout;
    if (result || !is_transient(result.error()) || has_timed_out) {
      return result;
    }
    runtime.sleep_for(kRetryInterval);
  }
  return {};
}

}  // namespace

void add_log_commands(Command root) {
  Command show = root.add_subcommand("log", "Read change logs")
                     .add_subcommand("show", "Print a database's commits");
  LogOptions& options = show.set_action(run_show);
  show.add_parameter("DATABASE", options.path, "ACCOUNT/DATABASE").set_required();
  show.add_parameter("--from", options.first, "The first position; by default the oldest retained");
  show.add_parameter("--to", options.last, "The last position; by default the newest");
  show.add_flag("--follow", options.follows, "Wait for new commits, across moves and failovers");
}

}  // namespace tenantdb::cli
