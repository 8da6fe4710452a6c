#include "server/admin/operations.h"

#include <cmath>
#include "archive/archiver.h"
#include "base/log.h"
#include "base/resources/resource_governor.h"

namespace tenantdb::server {
namespace {

// How long one call waits for a move to end, and so the interval of progress reports.
constexpr Duration kMoveWaitTimeout = 200ms;

json::object describe_move(const cluster::MoveStatus& move) {
  json::object description = {{"account", move.account_name},
                              {"id", fmt::format("{:016x}", to_number(move.id))},
                              {"source", move.source},
                              {"destination", move.destination},
                              {"state", cluster::get_phase_name(move.phase)},
                              {"has_ended", cluster::has_ended(move.phase)},
                              {"detail", move.detail},
                              {"bytes_copied", move.copied_bytes},
                              {"bytes_total", move.total_bytes},
                              {"retained_bytes", move.retained_bytes},
                              {"lag_commits", move.lag_commits},
                              {"write_rate_limit", encode_optional(move.write_rate_limit)},
                              {"fence_count", move.fence_count},
                              {"write_pause_ms", to_milliseconds(move.write_pause)},
                              {"duration_ms", to_milliseconds(move.duration)},
                              {"estimated_remaining_ms", nullptr}};
  if (move.estimated_remaining) {
    description["estimated_remaining_ms"] = to_milliseconds(*move.estimated_remaining);
  }
  return description;
}

OperationResult describe_move(const Result<cluster::MoveStatus>& move) {
  TDB_TRY(move);
  return describe_move(*move);
}

}  // namespace

OperationResult start_move(const ServerParts& server, Request& request) {
  return describe_move(server.node.start_move(get_text(request.get_parameters(), "account"),
                                              get_text(request.get_parameters(), "destination"),
                                              server.runtime.now() + kOperationTimeout));
}

OperationResult wait_for_move(const ServerParts& server, Request& request) {
  return describe_move(server.node.wait_for_move(get_text(request.get_parameters(), "account"),
                                                 server.runtime.now() + kMoveWaitTimeout));
}

OperationResult cancel_move(const ServerParts& server, Request& request) {
  return describe_move(server.node.cancel_move(get_text(request.get_parameters(), "account"),
                                               server.runtime.now() + kOperationTimeout));
}

OperationResult list_moves(const ServerParts& server, Request& /*request*/) {
  json::array moves;
  for (const cluster::MoveStatus& move : server.node.list_moves()) {
    moves.push_back(describe_move(move));
  }
  return json::object{{"moves", std::move(moves)}};
}

OperationResult move_standby(const ServerParts& server, Request& request) {
  TDB_TRY(server.node.move_standby(get_text(request.get_parameters(), "account"),
                                   get_text(request.get_parameters(), "destination"),
                                   server.runtime.now() + kOperationTimeout));
  return json::object();
}

OperationResult set_copy_count(const ServerParts& server, Request& request) {
  const std::uint64_t copy_count = get_number(request.get_parameters(), "copy_count");
  if (copy_count > cluster::kMaxCopyCount) {
    return make_error(ErrorCode::kInvalidArgument, "too many copies: copy_count={} maximum={}",
                      copy_count, cluster::kMaxCopyCount);
  }
  const Result<void> result = server.node.set_copy_count(
      get_text(request.get_parameters(), "account"), static_cast<int>(copy_count),
      server.runtime.now() + kOperationTimeout);
  if (server.archiver != nullptr) {
    server.archiver->request_refresh();
  }
  TDB_TRY(result);
  return json::object();
}

OperationResult list_peers(const ServerParts& server, Request& /*request*/) {
  TDB_ASSIGN(const auto peers, server.node.list_peers());
  json::array names;
  for (const cluster::ServerRecord& peer : peers) {
    names.emplace_back(peer.identity.name);
  }
  return json::object{{"peers", std::move(names)}};
}

OperationResult set_draining(const ServerParts& server, Request& request) {
  TDB_TRY(server.node.set_draining(get_flag(request.get_parameters(), "draining"),
                                   server.runtime.now() + kOperationTimeout));
  return json::object();
}

// The command writes the removal to the directory itself, since it must work without any server.
OperationResult log_server_removal(const ServerParts& /*server*/, Request& request) {
  const std::string name = get_text(request.get_parameters(), "server");
  TDB_TRY(cluster::validate_name("server", name));
  log_info("an operator removed a server: server={} forced={}", name,
           get_flag(request.get_parameters(), "forced"));
  return json::object();
}

OperationResult list_copies(const ServerParts& server, Request& /*request*/) {
  json::array copies;
  for (const cluster::CopyStatus& copy : server.node.list_copies()) {
    const auto account = find_stored_copy(server, copy.record);
    const auto statistics = account ? account->get_statistics() : txn::AccountStatistics();
    const auto standby = copy.record.get_first_standby();
    const UsageReport usage = server.governor->get_usage(copy.record.name);
    copies.push_back({{"account", copy.record.name},
                      {"server", server.name},
                      {"role", cluster::get_role_name(copy.role)},
                      {"standby", standby ? json::value(standby->server) : json::value()},
                      {"is_moving", copy.record.move.has_value()},
                      {"serving", copy.serving},
                      {"supplies_history", copy.supplies_history},
                      {"detail", copy.detail},
                      {"sequence", to_number(copy.applied_sequence)},
                      {"commits_per_second", copy.commits_per_second},
                      {"cpu_percent", 100 * usage.cpu_count},
                      {"memory_bytes", usage.memory_bytes},
                      {"read_bytes_per_second", std::llround(usage.read_bytes_per_second)},
                      {"written_bytes_per_second", std::llround(usage.written_bytes_per_second)},
                      {"open_transactions", statistics.transactions.open_count},
                      {"data_bytes", statistics.data_bytes},
                      {"disk_bytes", statistics.engine_bytes + statistics.log_bytes}});
    yield_if_due();
  }
  return json::object{{"needed_witness_log_count", server.node.count_needed_witness_logs()},
                      {"copies", std::move(copies)}};
}

}  // namespace tenantdb::server
