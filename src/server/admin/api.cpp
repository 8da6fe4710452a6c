#include "server/admin/api.h"

#include <boost/json/serialize.hpp>
#include <stdexcept>

#include "base/log.h"
#include "base/task_group.h"
#include "server/history/operations.h"
#include "server/support/support_logs.h"

namespace tenantdb::server {
namespace {

enum class Access : std::uint8_t {
  kViewer,  // It changes nothing, and shows no customer's data.
  kOperator,
  kAudited,  // It is for operators, and the audit log records it.
};
using enum Access;

struct Operation {
  std::string_view name;
  OperationResult (*run)(const ServerParts&, Request&);
  Access access = Access::kOperator;
  // Keeps long computations and system calls off the event loops that serve clients.
  bool needs_thread = false;
};

constexpr Operation kOperations[] = {
    {"account/create", create_account, kAudited},
    {"account/discard", discard_copies, kAudited},
    {"account/drop", purge_account, kAudited},
    {"account/drop_with_grace_period", drop_account, kAudited},
    {"account/import", exchange_import_record, kAudited},
    {"account/kill", kill_sessions, kAudited},
    {"account/limits", update_account_limits, kAudited},
    {"account/password", set_password, kAudited},
    {"account/placement", set_copy_count, kAudited},
    {"account/record", read_record, kViewer},
    {"account/recover", recover_account, kAudited},
    {"account/repair", repair_account, kAudited},
    {"account/restore", restore_account, kAudited},
    {"account/restore/activate_logins", activate_restored_logins, kAudited},
    {"account/restore/release_login", release_transferable_login, kAudited},
    {"account/restore_in_place", restore_in_place, kAudited, true},
    // A server that does not know "table" or "clone" would restore the whole database.
    {"account/restore_selection", restore_in_place, kAudited, true},
    {"account/resume", resume_account, kAudited},
    {"account/sessions", list_sessions, kViewer},
    {"account/show", show_account, kViewer},
    {"account/slow_log", list_slow_queries, kViewer},
    {"account/suspend", suspend_account, kAudited},
    {"account/undrop", undrop_account, kAudited},
    {"account/usage", list_usage, kViewer},
    {"account/verify", verify_copy, kAudited, true},
    {"archive/erase", erase_archived_history, kAudited, true},
    {"archive/restore", restore_from_archive, kAudited},
    {"archive/status", get_archive_status, kViewer},
    {"audit/list", list_changes, kViewer},
    {"copies/list", list_copies, kViewer},
    {"directory/rejoin", rejoin_cluster, kAudited},
    {"directory/survey", survey_disk, kAudited},
    {"history/hash", find_history_hash},
    {"history/head", get_history_head},
    {"log/discard", discard_change_logs, kAudited},
    {"log/find", find_change_log},
    {"log/read", export_change_log, kOperator, true},
    {"move/cancel", cancel_move, kAudited},
    {"move/list", list_moves, kViewer},
    {"move/start", start_move, kAudited},
    {"move/wait", wait_for_move, kViewer},
    {"server/drain", set_draining, kAudited},
    {"server/peers", list_peers, kViewer},
    {"server/removed", log_server_removal, kAudited},
    {"snapshot/create", export_snapshot, kAudited},
    {"snapshot/match", match_snapshot},
    {"standby/move", move_standby, kAudited},
};

OperationResult catch_invalid_parameters(absl::FunctionRef<OperationResult()> function) {
  try {
    return function();
  } catch (const std::invalid_argument& error) {
    return Error{ErrorCode::kInvalidArgument, error.what()};
  }
}

Result<void> require_operator(const net::HttpExchange& exchange) {
  Result<void> allowed =
      net::require_role(exchange.get_peer_role(), net::PeerRole::kOperator, "the caller");
  if (!allowed) {
    log_warning("refused an admin request: error={}", allowed.error().message);
  }
  return allowed;
}

OperationResult read_and_run(net::HttpExchange& exchange,
                             const std::function<OperationResult(Request&)>& operation) {
  if (exchange.get_peer_role() != net::PeerRole::kViewer) {
    TDB_TRY(require_operator(exchange));
  }
  if (exchange.get_method() != "POST") {
    return make_error(ErrorCode::kInvalidArgument, "expected method=POST, found {}",
                      exchange.get_method());
  }
  TDB_ASSIGN(Request request, Request::read(exchange));
  return catch_invalid_parameters([&] { return operation(request); });
}

OperationResult dispatch_operation(const Operation& operation, const ServerParts& server,
                                   Request& request) {
  if (!operation.needs_thread) {
    return operation.run(server, request);
  }
  OperationResult result = json::object();
  TaskGroup worker(server.runtime);
  worker.spawn_thread("admin", [&] {
    result = catch_invalid_parameters([&] { return operation.run(server, request); });
  });
  worker.join();
  return result;
}

}  // namespace

void serve_operation(net::HttpExchange& exchange,
                     const std::function<OperationResult(Request&)>& operation) {
  const OperationResult result = read_and_run(exchange, operation);
  // A response that cannot be sent closes the connection, and leaves nothing else to do.
  if (exchange.is_streaming()) {
    (void)exchange.finish_stream(result ? "" : encode_error(result.error()));
  } else {
    (void)exchange.send_response(
        result ? net::kHttpOk : get_http_status(result.error().code), "application/json",
        (result ? json::serialize(*result) : encode_error(result.error())) + "\n");
  }
}

OperationResult run_operation(const ServerParts& server, std::string_view target,
                              Request& request) {
  for (const Operation& operation : kOperations) {
    if (target.starts_with(kOperationPrefix) &&
        target.substr(kOperationPrefix.size()) == operation.name) {
      const Access access =
          operation.run == update_account_limits && !changes_limits(request.get_parameters())
              ? kViewer
              : operation.access;
      const net::HttpExchange& exchange = request.get_exchange();
      const Result<void> allowed = access == kViewer ? Result<void>() : require_operator(exchange);
      OperationResult result = !allowed ? allowed.error() : catch_invalid_parameters([&] {
        return dispatch_operation(operation, server, request);
      });
      if (access == kAudited) {
        server.logs->record_change({exchange.get_peer_name(), exchange.get_peer_address(),
                                    std::string(operation.name), request.get_parameters(),
                                    result ? Result<void>() : result.error()});
      }
      return result;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown operation: target={}", target);
}

}  // namespace tenantdb::server
