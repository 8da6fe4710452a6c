#include <fmt/ranges.h>

#include <set>

#include "cli/commands/commands.h"
#include "cli/log_printer.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kRetryInterval = 100ms;
// How long all copies may stay unreadable and, without --follow, unreachable.
constexpr Duration kRetryTimeout = 10s;
// How long an erasure waits for a lost standby to return or to be replaced.
constexpr Duration kStandbyTimeout = 30s;

struct LogOptions {
  std::string path;
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;
  bool follows = false;
};

struct DiscardOptions {
  std::string account;
  bool accepts_loss = false;
  bool erases_archive = false;
};

template <typename T>
bool is_unreadable_copy(const Result<T>& result) {
  return result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kIoError);
}

// The standby supplies the commits that the owner cannot read. `output_epoch` is the account's
// epoch at the latest output.
Result<void> read_from_copies(const ClusterClient& cluster, const cluster::AccountRecord& account,
                              json::object parameters, LogPrinter& printer,
                              std::optional<Epoch>& output_epoch) {
  TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(account.name));
  if (record.id != account.id) {
    return make_error(ErrorCode::kNotFound, "account={} has been dropped", account.name);
  }
  const auto read_from_server = [&](const std::string& server) -> Result<void> {
    printer.restart_stream();
    parameters["from"] = printer.get_next_position();
    if (output_epoch) {
      parameters["epoch"] = to_number(*output_epoch);
    }
    TDB_TRY(cluster.call_server(
        server, {.operation = "log/read", .parameters = parameters, .on_output = [&](auto part) {
                   output_epoch = record.epoch;
                   return printer.add_output(part);
                 }}));
    return {};
  };
  Result<void> result = read_from_server(record.owner.server);
  for (const cluster::CopyLocation& standby : record.standbys) {
    if (is_unreadable_copy(result)) {
      result = read_from_server(standby.server);
    }
  }
  return result;
}

// An owner whose data is damaged hands the account to its standby.
Result<OwnerResponse> find_database(const ClusterClient& cluster, const std::string& account_name,
                                    const std::string& database_name,
                                    bool has_first_position = false) {
  Runtime& runtime = cluster.get_runtime();
  for (const TimePoint deadline = runtime.now() + kRetryTimeout;;
       runtime.sleep_for(kRetryInterval)) {
    auto response = cluster.call_owner(
        account_name,
        {"log/find", {{"database", database_name}, {"has_first_position", has_first_position}}});
    if (!is_unreadable_copy(response) || runtime.now() > deadline) {
      return response;
    }
  }
}

Result<void> run_show(Context& context, const LogOptions& options) {
  const std::size_t separator = options.path.find('/');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected ACCOUNT/DATABASE, found \"{}\"",
                      options.path);
  }
  const std::string account_name = options.path.substr(0, separator);
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  const std::string database_name = options.path.substr(separator + 1);
  TDB_ASSIGN(const OwnerResponse account,
             find_database(*cluster, account_name, database_name, options.first.has_value()));
  const json::object& database = account.body;
  const std::uint64_t last =
      std::min(options.last.value_or(UINT64_MAX),
               options.follows ? UINT64_MAX : get_number(database, "position"));
  const json::object parameters = {
      {"account", account_name}, {"database_id", database.at("id")}, {"to", last}};

  LogPrinter printer(
      context.prints_json,
      std::max<std::uint64_t>(1, options.first.value_or(get_number(database, "oldest_position"))),
      print_document);
  Runtime& runtime = cluster->get_runtime();
  TimePoint deadline = kNoDeadline;
  bool starts_at_oldest = !options.first;
  std::optional<Epoch> output_epoch;
  while (printer.get_next_position() <= last) {
    const std::uint64_t first = printer.get_next_position();
    const auto progress = printer.get_progress();
    Result<void> result =
        read_from_copies(*cluster, account.record, parameters, printer, output_epoch);
    starts_at_oldest &= printer.get_next_position() == first && !printer.has_partial_commit();
    // Retention may have advanced since the lookup.
    if (starts_at_oldest && result.has_error(ErrorCode::kNotFound)) {
      TDB_ASSIGN(const OwnerResponse current, find_database(*cluster, account_name, database_name));
      if (const std::uint64_t oldest = get_number(current.body, "oldest_position");
          current.record.id == account.record.id && current.body.at("id") == database.at("id") &&
          oldest > first) {
        printer.set_next_position(oldest);
        continue;
      }
    }
    if (result || !(is_transient(result.error()) || is_unreadable_copy(result))) {
      return result;
    }
    if (options.follows && !is_unreadable_copy(result)) {
      deadline = kNoDeadline;
    } else if (printer.get_progress() > progress || deadline == kNoDeadline) {
      deadline = runtime.now() + kRetryTimeout;
    } else if (runtime.now() > deadline) {
      return result;
    }
    runtime.sleep_for(kRetryInterval);
  }
  return {};
}

// Candidates and witnesses hold history that they cannot discard, and can become or feed an owner.
std::set<std::string> list_interim_servers(const cluster::AccountRecord& record) {
  std::set<std::string> servers;
  for (const cluster::CopyLocation& candidate : record.candidates) {
    servers.insert(candidate.server);
  }
  if (record.predecessor) {
    servers.insert(record.predecessor->location.server);
  }
  if (record.witness) {
    servers.insert(record.witness->location.server);
  }
  return servers;
}

// Returns once the account has only an owner and standbys, or after kStandbyTimeout.
Result<void> wait_for_standbys(const ClusterClient& cluster, const std::string& account) {
  Runtime& runtime = cluster.get_runtime();
  for (const TimePoint deadline = runtime.now() + kStandbyTimeout;;) {
    TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(account));
    if (list_interim_servers(record).empty() || runtime.now() > deadline) {
      return {};
    }
    runtime.sleep_for(kRetryInterval);
  }
}

// Fails if the account's current record names a copy other than `erased_copies`.
Result<void> check_erasure(const ClusterClient& cluster, const std::string& account,
                           const std::vector<cluster::CopyLocation>& erased_copies) {
  TDB_ASSIGN(const cluster::AccountRecord record, cluster.get_account(account));
  std::set<std::string> servers = list_interim_servers(record);
  for (const cluster::CopyLocation& member : cluster::list_full_members(record)) {
    if (std::ranges::count(erased_copies, member) == 0) {
      servers.insert(member.server);
    }
  }
  if (!servers.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the erasure is incomplete, because servers={} may keep change logs of "
                      "account={}; repeat the command once `status --check` passes and no "
                      "`log show`, `verify` or restore reads the account",
                      fmt::join(servers, ","), account);
  }
  return {};
}

struct DiscardResult {
  OwnerResponse owner;
  std::vector<cluster::CopyLocation> erased_copies;
  bool has_retaining_copy = false;  // One has answered, and still has erased commits.
};

// `parameters` go to every copy.
Result<DiscardResult> discard_on_copies(const ClusterClient& cluster, const std::string& account,
                                        json::object parameters) {
  DiscardResult result;
  const auto add_response = [&](const cluster::CopyLocation& copy, const json::object& body) {
    if (get_flag(body, "has_erased_commits")) {
      result.has_retaining_copy = true;
    } else {
      result.erased_copies.push_back(copy);
    }
  };
  parameters["account"] = account;
  TDB_ASSIGN(result.owner, cluster.call_owner(account, {"log/discard", parameters}));
  add_response(result.owner.record.owner, result.owner.body);
  parameters["is_standby"] = true;
  if (const json::value* archived = result.owner.body.if_contains("archived_sequence")) {
    parameters["archived_sequence"] = *archived;
  }
  for (const cluster::CopyLocation& standby : result.owner.record.standbys) {
    if (const auto response = cluster.call_server(standby.server, {"log/discard", parameters})) {
      add_response(standby, *response);
    } else {
      print_diagnostic("The standby keeps its change logs: " + response.error().message);
    }
  }
  return result;
}

Result<void> run_discard(Context& context, const DiscardOptions& options) {
  if (!options.accepts_loss) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no restore can replay discarded commits; pass --accept-history-loss");
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  json::object parameters;
  if (options.erases_archive) {
    TDB_ASSIGN(const OwnerResponse erasure,
               cluster->call_owner(options.account, {"archive/erase"}));
    parameters = {{"is_erasure", true},
                  {"erased_sequence", get_number(erasure.body, "erased_sequence")}};
    TDB_TRY(wait_for_standbys(*cluster, options.account));
  }
  TDB_ASSIGN(DiscardResult result, discard_on_copies(*cluster, options.account, parameters));
  // A busy standby's last segments also had unarchived commits. They are sealed now, and the owner
  // archives those commits in the second round.
  if (result.has_retaining_copy) {
    TDB_ASSIGN(result, discard_on_copies(*cluster, options.account, parameters));
  }
  const cluster::AccountRecord& record = result.owner.record;
  json::object report{{"retained_bytes", result.owner.body.at("retained_bytes")}};
  std::string message = fmt::format(
      "Discarded the change logs of {} on {}, except for {} in use or not yet archived.",
      options.account, record.owner.server,
      format_cell(report.at("retained_bytes"), CellFormat::kByteCount));
  if (options.erases_archive) {
    TDB_TRY(check_erasure(*cluster, options.account, result.erased_copies));
    report["archive_erasure"] = "pending";
    message += describe_pending_erasure(record.id);
  }
  print_result(context, report, message);
  return {};
}

}  // namespace

void add_log_commands(Command root) {
  Command log = root.add_subcommand("log", "Read or discard change logs");
  Command discard = log.add_subcommand("discard", "Remove an account's damaged change logs");
  DiscardOptions& discard_options = discard.set_action(run_discard);
  discard.add_parameter("ACCOUNT", discard_options.account, "The account's name").set_required();
  discard.add_flag("--accept-history-loss", discard_options.accepts_loss, "Required");
  discard.add_flag("--archive", discard_options.erases_archive,
                   "Also erase the history from all copies and the archive");

  Command show = log.add_subcommand("show", "Print a database's commits");
  LogOptions& options = show.set_action(run_show);
  show.add_parameter("DATABASE", options.path, "ACCOUNT/DATABASE").set_required();
  show.add_parameter("--from", options.first, "The first position; by default the oldest retained");
  show.add_parameter("--to", options.last, "The last position; by default the newest");
  show.add_flag("--follow", options.follows, "Wait for new commits, across moves and failovers");
}

}  // namespace tenantdb::cli
