#include "cli/move_tracker.h"

#include "cli/output.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kSilenceTimeout = 60s;
constexpr Duration kRetryInterval = 100ms;

// Updates `move` until it ends, or until its source stops reporting it.
Result<void> follow_on_server(const ClusterClient& cluster, const std::string& server,
                              json::object& move, TimePoint& last_report_time,
                              const MoveObserver& observer) {
  TDB_ASSIGN(AdminClient client, cluster.make_client(server));
  while (!get_flag(move, "has_ended")) {
    TDB_ASSIGN(json::object report, client.call({"move/wait", {{"account", move.at("account")}}}));
    if (report.at("id") != move.at("id")) {
      return make_error(ErrorCode::kNotFound, "server={} reports another move", server);
    }
    move = std::move(report);
    last_report_time = cluster.get_runtime().now();
    observer(move);
  }
  return {};
}

Result<json::object> run_until_switch(const ClusterClient& cluster, const std::string& account_name,
                                      const std::string& destination,
                                      const MoveObserver& observer) {
  Runtime& runtime = cluster.get_runtime();
  const TimePoint start_time = runtime.now();
  TDB_ASSIGN(OwnerResponse started,
             cluster.call_owner(account_name, {"move/start", {{"destination", destination}}}));
  json::object move = std::move(started.body);
  std::string source = started.record.owner.server;
  TimePoint last_report_time = runtime.now();
  while (true) {
    const Result<void> result = follow_on_server(cluster, source, move, last_report_time, observer);
    if (result) {
      return move;
    }
    const Result<cluster::AccountRecord> record = cluster.get_account(account_name);
    if (record && (record->owner.server == destination || !record->move ||
                   fmt::format("{:016x}", to_number(record->move->id)) != get_text(move, "id"))) {
      const bool is_complete = record->owner.server == destination;
      move["state"] = is_complete ? "completed" : "failed";
      move["has_ended"] = true;
      move["detail"] = is_complete ? "" : "the move ended while " + result.error().message;
      move["duration_ms"] = to_milliseconds(runtime.now() - start_time);
      move["write_pause_ms"] = nullptr;  // Only the source knew it.
      return move;
    }
    if (record) {
      source = record->owner.server;
    } else if (!is_transient(record.error())) {
      return record.error();
    }
    if (runtime.now() - last_report_time > kSilenceTimeout) {
      return make_error(ErrorCode::kTimeout,
                        "the move of account={} is still recorded, and continues when its source "
                        "returns: {}",
                        account_name, result.error().message);
    }
    runtime.sleep_for(kRetryInterval);
  }
}

}  // namespace

Result<json::object> run_move(const ClusterClient& cluster, const std::string& account_name,
                              const std::string& destination, const MoveObserver& observer) {
  TDB_ASSIGN(json::object move, run_until_switch(cluster, account_name, destination, observer));
  if (move.at("state") == "completed") {
    move["switch_ms"] = move.at("duration_ms").to_number<double>();
    move["bytes_before_switch"] = get_number(move, "bytes_copied");
    move["is_history_complete"] = true;
  }
  return move;
}

std::string summarize_move(const json::object& move) {
  std::string text = fmt::format("{} {} of {}, lag {} commits", get_text(move, "state"),
                                 format_cell(move.at("bytes_copied"), CellFormat::kByteCount),
                                 format_cell(move.at("bytes_total"), CellFormat::kByteCount),
                                 get_number(move, "lag_commits"));
  if (const json::value& remaining = move.at("estimated_remaining_ms"); !remaining.is_null()) {
    text += fmt::format(", {} left", format_cell(remaining, CellFormat::kMilliseconds));
  }
  const std::string detail = get_text(move, "detail");
  return detail.empty() ? text : fmt::format("{}: {}", text, detail);
}

}  // namespace tenantdb::cli
