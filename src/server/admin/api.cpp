#include "server/admin/api.h"

#include <boost/json/serialize.hpp>
#include <stdexcept>

#include "base/log.h"
#include "base/task_group.h"
#include "server/history/operations.h"

namespace tenantdb::server {
namespace {

struct Operation {
  std::string_view name;
  OperationResult (*run)(const ServerParts&, Request&);
  bool is_logged = false;
  // Keeps long computations and system calls off the event loops that serve clients.
  bool needs_thread = false;
};

constexpr Operation kOperations[] = {
    {"account/create", create_account, true},
    {"account/discard", discard_copies, true},
    {"account/drop", purge_account, true},
    {"account/drop_with_grace_period", drop_account, true},
    {"account/import", exchange_import_record, true},
    {"account/kill", kill_sessions, true},
    {"account/limits", update_account_limits, true},
    {"account/password", set_password, true},
    {"account/placement", set_copy_count, true},
    {"account/record", read_record},
    {"account/recover", recover_account, true},
    {"account/repair", repair_account, true},
    {"account/restore", restore_account, true},
    {"account/restore/activate_logins", activate_restored_logins, true},
    {"account/restore/list_passwords", list_login_passwords, true},
    {"account/restore/release_login", release_transferable_login, true},
    {"account/restore_in_place", restore_in_place, true, true},
    // A server that does not know "table" or "clone" would restore the whole database.
    {"account/restore_selection", restore_in_place, true, true},
    {"account/resume", resume_account, true},
    {"account/sessions", list_sessions},
    {"account/show", show_account},
    {"account/suspend", suspend_account, true},
    {"account/undrop", undrop_account, true},
    {"account/verify", verify_copy, true, true},
    {"archive/erase", erase_archived_history, true, true},
    {"archive/restore/accounts", restore_from_archive, true},
    {"archive/restore/plan", plan_archive_restore, true},
    {"archive/status", get_archive_status},
    {"copies/list", list_copies},
    {"directory/rejoin", rejoin_cluster, true},
    {"directory/survey", survey_disk, true},
    {"history/hash", find_history_hash},
    {"history/head", get_history_head},
    {"log/discard", discard_change_logs, true},
    {"log/find", find_change_log},
    {"log/read", export_change_log, false, true},
    {"move/cancel", cancel_move, true},
    {"move/list", list_moves},
    {"move/start", start_move, true},
    {"move/wait", wait_for_move},
    {"server/drain", set_draining, true},
    {"server/peers", list_peers},
    {"server/removed", log_server_removal},
    {"snapshot/create", export_snapshot, true},
    {"snapshot/match", match_snapshot},
    {"standby/move", move_standby, true},
};

OperationResult catch_invalid_parameters(absl::FunctionRef<OperationResult()> function) {
  try {
    return function();
  } catch (const std::invalid_argument& error) {
    return Error{ErrorCode::kInvalidArgument, error.what()};
  }
}

OperationResult read_and_run(net::HttpExchange& exchange,
                             const std::function<OperationResult(Request&)>& operation) {
  if (const Result<void> allowed =
          net::require_role(exchange.get_peer_role(), net::PeerRole::kOperator, "the caller");
      !allowed) {
    log_warning("refused an admin request: error={}", allowed.error().message);
    return allowed.error();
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
      OperationResult result = dispatch_operation(operation, server, request);
      if (operation.is_logged) {  // Other parameters may be passwords.
        log_info("admin request: operation={} account={} result={}", operation.name,
                 find_text(request.get_parameters(), "account").value_or("-"),
                 result ? "ok" : result.error().message);
      }
      return result;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown operation: target={}", target);
}

}  // namespace tenantdb::server
