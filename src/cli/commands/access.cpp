#include <algorithm>

#include "cli/commands/commands.h"
#include "cli/password.h"

namespace tenantdb::cli {
namespace {

struct AccessOptions {
  std::string name;
  std::optional<std::uint64_t> session_id;
  bool is_query_only = false;
  std::optional<std::string> login_name;
  std::optional<std::string> password;
};

// Returns the owner's response, with the account's name.
Result<json::object> send_request(Context& context, const AccessOptions& options,
                                  const AdminRequest& request) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(OwnerResponse response, cluster->call_owner(options.name, request));
  response.body["name"] = options.name;
  return std::move(response.body);
}

Result<void> run_suspend(Context& context, const AccessOptions& options) {
  TDB_ASSIGN(json::object result, send_request(context, options, {"account/suspend"}));
  result["state"] = "suspended";
  print_result(context, result,
               fmt::format("Suspended account {}. Sessions closed: {}.", options.name,
                           get_number(result, "killed_count")));
  return {};
}

Result<void> run_resume(Context& context, const AccessOptions& options) {
  TDB_ASSIGN(json::object result, send_request(context, options, {"account/resume"}));
  result["state"] = "active";
  print_result(context, result, fmt::format("Account {} accepts logins.", options.name));
  return {};
}

Result<void> run_sessions(Context& context, const AccessOptions& options) {
  TDB_ASSIGN(const json::object result, send_request(context, options, {"account/sessions"}));
  print_rows(context, "sessions",
             {{"ID", "id", CellFormat::kNumber},
              {"LOGIN", "login"},
              {"HOST", "host"},
              {"DATABASE", "database"},
              {"STATE", "state"},
              {"SECONDS", "elapsed_seconds", CellFormat::kNumber},
              {"STATEMENT", "statement"}},
             result.at("sessions").as_array());
  return {};
}

Result<void> run_kill(Context& context, const AccessOptions& options) {
  if (options.is_query_only && !options.session_id) {
    return make_error(ErrorCode::kInvalidArgument, "--query requires a session ID");
  }
  const json::object parameters = {{"id", encode_optional(options.session_id)},
                                   {"is_query_only", options.is_query_only}};
  TDB_ASSIGN(const json::object result,
             send_request(context, options, {"account/kill", parameters}));
  print_result(context, result,
               fmt::format("Sessions {}: {}.", options.is_query_only ? "interrupted" : "closed",
                           get_number(result, "killed_count")));
  return {};
}

Result<void> run_password(Context& context, const AccessOptions& options) {
  TDB_ASSIGN(const ChosenPassword password, choose_password(options.password));
  const std::string login_name = options.login_name.value_or(options.name);
  const json::object parameters = {{"login", login_name}, {"password", password.text}};
  TDB_ASSIGN(json::object result, send_request(context, options, {"account/password", parameters}));
  result["login"] = login_name;
  if (password.is_generated) {
    result["password"] = password.text;
  }
  print_result(context, result,
               fmt::format("Changed the password of login {}{}", login_name,
                           password.is_generated ? " to " + password.text : "."));
  return {};
}

Result<void> run_repair(Context& context, const AccessOptions& options) {
  TDB_ASSIGN(const json::object result, send_request(context, options, {"account/repair"}));
  const json::array& tables = result.at("tables").as_array();
  print_rows(
      context, "tables",
      {{"DATABASE", "database"}, {"TABLE", "table"}, {"STATE", "state"}, {"MESSAGE", "message"}},
      tables);
  const auto failure_count = std::ranges::count_if(
      tables, [](const json::value& table) { return table.at("state") == "failed"; });
  if (failure_count != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "some tables still have defects: account={} table_count={}", options.name,
                      failure_count);
  }
  return {};
}

AccessOptions& set_access_action(Command command,
                                 Result<void> (*function)(Context&, const AccessOptions&)) {
  AccessOptions& options = command.set_action(function);
  command.add_parameter("NAME", options.name, "The account").set_required();
  return options;
}

}  // namespace

void add_access_commands(Command group) {
  set_access_action(
      group.add_subcommand("suspend", "Close an account's sessions and refuse its logins"),
      run_suspend);
  set_access_action(group.add_subcommand("resume", "End an account's suspension"), run_resume);
  set_access_action(group.add_subcommand("sessions", "List an account's sessions"), run_sessions);
  set_access_action(
      group.add_subcommand("repair", "Recompute generated columns that an earlier release stored"),
      run_repair);

  Command kill = group.add_subcommand("kill", "Close one or all of an account's sessions");
  AccessOptions& kill_options = set_access_action(kill, run_kill);
  kill.add_parameter("ID", kill_options.session_id, "From `account sessions`; by default all");
  kill.add_flag("--query", kill_options.is_query_only, "Only interrupt the session's statement");

  Command password = group.add_subcommand("password", "Set the password of a login");
  AccessOptions& password_options = set_access_action(password, run_password);
  password.add_parameter("--login", password_options.login_name, "By default the main login");
  password.add_parameter(
      "--password", password_options.password,
      "By default a line of standard input, or if that is empty a generated one");
}

}  // namespace tenantdb::cli
