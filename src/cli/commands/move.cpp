#include "cli/commands/commands.h"
#include "cli/fleet_rows.h"
#include "cli/move_tracker.h"

namespace tenantdb::cli {
namespace {

struct MoveOptions {
  std::string account_name;
  std::string destination;
};

Result<json::object> move_with_progress(const ClusterClient& cluster, const MoveOptions& options) {
  ProgressBar progress;
  return run_move(cluster, options.account_name, options.destination, [&](const auto& move) {
    progress.update(get_number(move, "bytes_copied"), get_number(move, "bytes_total"),
                    summarize_move(move));
  });
}

Result<void> run_move_command(Context& context, const MoveOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const json::object move, move_with_progress(*cluster, options));
  if (move.at("state") != "completed") {
    if (context.prints_json) {
      print_json(move);
    }
    return make_error(ErrorCode::kAborted, "the move of account={} ended with state={} {}",
                      options.account_name, get_text(move, "state"), get_text(move, "detail"));
  }
  if (!get_text(move, "detail").empty()) {
    fmt::print(stderr, "warning: the destination is still fetching the change logs: {}\n",
               get_text(move, "detail"));
  }
  print_result(
      context, move,
      fmt::format("{} is on {}: copied {} in {}, writes paused for {}.", options.account_name,
                  options.destination, format_cell(move.at("bytes_copied"), CellFormat::kByteCount),
                  format_cell(move.at("duration_ms"), CellFormat::kMilliseconds),
                  format_cell(move.at("write_pause_ms"), CellFormat::kMilliseconds)));
  return {};
}

Result<void> run_list(Context& context) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto servers, cluster->list_servers());
  const FleetRows moves = collect_rows(cluster->query_servers(servers, {"move/list"}), "moves");
  print_rows(context, "moves",
             {{"ACCOUNT", "account"},
              {"FROM", "source"},
              {"TO", "destination"},
              {"STATE", "state"},
              {"COPIED", "bytes_copied", CellFormat::kByteCount},
              {"TOTAL", "bytes_total", CellFormat::kByteCount},
              {"LAG", "lag_commits", CellFormat::kNumber},
              {"RETAINED", "retained_bytes", CellFormat::kByteCount},
              {"REMAINING", "estimated_remaining_ms", CellFormat::kMilliseconds},
              {"WAITING FOR", "detail"}},
             moves.rows);
  return moves.check_complete("moves");
}

Result<void> run_cancel(Context& context, const MoveOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto response, cluster->call_owner(options.account_name, {"move/cancel"}));
  if (response.body.at("state") == "completed") {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the move has already completed: account={} server={}", options.account_name,
                      get_text(response.body, "destination"));
  }
  print_result(context, response.body,
               fmt::format("{} stays on {}.", options.account_name, response.record.owner.server));
  return {};
}

}  // namespace

void add_move_commands(Command root) {
  Command move = root.add_subcommand("move", "Move an account to another server, and wait");
  MoveOptions& options = move.set_action(run_move_command);
  move.add_parameter("NAME", options.account_name, "The account").set_required();
  move.add_parameter("--to", options.destination, "The destination server").set_required();

  Command group = root.add_subcommand("moves", "Inspect and cancel running moves");
  group.add_subcommand("list", "List the running moves").set_action(run_list);
  Command cancel = group.add_subcommand("cancel", "Cancel an account's move");
  cancel.add_parameter("NAME", cancel.set_action(run_cancel).account_name, "The account")
      .set_required();
}

}  // namespace tenantdb::cli
