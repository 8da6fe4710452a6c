#include "importer/import.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <csignal>
#include <cstdlib>

#include "cli/commands/commands.h"
#include "cli/import_progress.h"
#include "cluster/directory/name_claims.h"
#include "importer/check.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

using importer::Phase;

struct CommandOptions {
  importer::ImportOptions import;
  std::string source_url;
  std::string ssl_mode = "verify_identity";
  std::string source_authority_file;
  std::string server;
  std::string max_locked_size = server::format_exact_byte_count(import.max_locked_bytes);
  std::string retry_timeout = server::format_duration(import.retry_timeout);
  bool is_check = false;
  bool is_cancel = false;
  bool is_verbose = false;
};

class ClusterAdmin final : public importer::AccountAdmin {
 public:
  ClusterAdmin(const ClusterClient& cluster, const CommandOptions& options)
      : cluster_(cluster), name_(options.import.scope.name), server_(options.server) {}

  Result<void> create_account(const std::string& password) override {
    TDB_TRY(cluster_.create_account(name_, password, server_));
    return {};
  }

  Result<json::object> call_owner(std::string_view operation, json::object parameters) override {
    TDB_ASSIGN(OwnerResponse response,
               cluster_.call_owner(name_, {operation, std::move(parameters)}));
    server_ = response.record.owner.server;
    return std::move(response.body);
  }

  Result<std::string> get_sql_address() override {
    TDB_ASSIGN(const cluster::ServerRecord server, cluster_.get_server(server_));
    return server.identity.sql_address;
  }

  Result<void> check_login_name(const std::string& account_name,
                                const std::string& login_name) override {
    const auto holder = cluster_.get_registry().get_login(login_name, cluster_.make_deadline());
    const auto account = holder ? cluster_.get_account(holder->account_name) : holder.error();
    if (account && account->id == holder->account_id && account->name != account_name) {
      return make_error(ErrorCode::kAlreadyExists,
                        "login {} exists in account {}, and login names are unique in the cluster",
                        login_name, account->name);
    }
    if (!account.has_error(ErrorCode::kNotFound)) {
      return account ? Result<void>() : account.error();
    }
    const auto has_account = [this](const std::string& name) -> Result<bool> {
      const auto record = cluster_.get_account(name);
      return record || record.has_error(ErrorCode::kNotFound) ? Result<bool>(record.ok())
                                                              : record.error();
    };
    return login_name == account_name
               ? Result<void>()
               : cluster::check_login_prefix(account_name, login_name, has_account);
  }

  const std::string& get_server_name() const { return server_; }

 private:
  const ClusterClient& cluster_;
  const std::string name_;
  std::string server_;  // The requested server, and later the last known owner.
};

Result<importer::TlsMode> parse_ssl_mode(const CommandOptions& command) {
  const std::string name = absl::AsciiStrToLower(command.ssl_mode);
  if (name == "verify_identity") {
    return importer::TlsMode::kVerifyIdentity;
  }
  if (name != "disabled" && name != "required") {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected --ssl-mode disabled, required or verify_identity, found {}",
                      command.ssl_mode);
  }
  if (!command.source_authority_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--source-ca needs --ssl-mode verify_identity, found {}", name);
  }
  return name == "required" ? importer::TlsMode::kRequired : importer::TlsMode::kDisabled;
}

Result<importer::ImportOptions> resolve_options(const CommandOptions& command) {
  importer::ImportOptions options = command.import;
  std::vector<std::string>& databases = options.scope.databases;
  if (!command.is_check || !options.scope.name.empty() || !databases.empty()) {
    if (options.scope.name.empty() || databases.empty()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "expected NAME and --databases; only --check of a whole server has neither");
    }
    TDB_TRY(cluster::validate_name("account", options.scope.name));
  }
  std::ranges::sort(databases);
  databases.erase(std::unique(databases.begin(), databases.end()), databases.end());
  TDB_ASSIGN(options.source, importer::parse_url(command.source_url));
  const char* const password = std::getenv("MYSQL_PWD");
  options.source.label = "source";
  options.source.password = password != nullptr ? password : "";
  TDB_ASSIGN(options.source.tls_mode, parse_ssl_mode(command));
  options.source.authority_file = command.source_authority_file;
  TDB_ASSIGN(options.max_locked_bytes, server::parse_byte_count(command.max_locked_size));
  TDB_ASSIGN(options.retry_timeout, server::parse_duration(command.retry_timeout));
  return options;
}

json::object describe_findings(const importer::Findings& findings, json::object description) {
  description["blockers"] = json::value_from(findings.blockers);
  description["warnings"] = json::value_from(findings.warnings);
  return description;
}

void print_findings(std::string_view subject, const importer::Findings& findings) {
  for (const std::string& blocker : findings.blockers) {
    print_line(fmt::format("{}: blocker: {}", subject, blocker));
  }
  for (const std::string& warning : findings.warnings) {
    print_line(fmt::format("{}: warning: {}", subject, warning));
  }
}

Result<void> print_check(const Context& context, const importer::ServerCheck& check) {
  json::array rows;
  std::size_t blocked_count = 0;
  for (const importer::AccountCheck& account : check.accounts) {
    const bool is_ready = check.findings.blockers.empty() && account.findings.blockers.empty();
    blocked_count += is_ready ? 0 : 1;
    rows.push_back(describe_findings(account.findings,
                                     {{"name", account.scope.name},
                                      {"state", is_ready ? "ready" : "blocked"},
                                      {"databases", json::value_from(account.scope.databases)},
                                      {"logins", json::value_from(account.login_names)},
                                      {"table_count", account.table_count},
                                      {"data_bytes", account.estimated_bytes}}));
  }
  if (context.prints_json) {
    print_json(describe_findings(check.findings, {{"accounts", rows}}));
  } else {
    print_table({{"ACCOUNT", "name"},
                 {"STATE", "state"},
                 {"TABLES", "table_count", CellFormat::kNumber},
                 {"DATA", "data_bytes", CellFormat::kByteCount},
                 {"DATABASES", "databases"}},
                rows);
    print_findings("all accounts", check.findings);
    for (const importer::AccountCheck& account : check.accounts) {
      print_findings(account.scope.name, account.findings);
    }
  }
  if (blocked_count > 0) {
    return make_error(ErrorCode::kFailedPrecondition, "{} of {} accounts cannot be imported",
                      blocked_count, check.accounts.size());
  }
  return {};
}

std::string summarize_import(const json::object& result, const importer::ImportRecord& record) {
  const std::string name = get_text(result, "name");
  if (record.phase == Phase::kCancelled) {
    return fmt::format("{}. Remove the copy with `account drop {}`.",
                       result.at("warnings").as_array().empty()
                           ? "The source takes writes again"
                           : "The source may still refuse the application; see the warnings",
                       name);
  }
  const std::string work =
      fmt::format("copied {} and compared {} rows in {}",
                  format_cell(result.at("bytes_copied"), CellFormat::kByteCount),
                  get_number(result, "rows_compared"),
                  format_cell(result.at("duration_ms"), CellFormat::kMilliseconds));
  if (record.phase == Phase::kCopying) {
    return fmt::format("{} is ready to switch: {}.", name, work);
  }
  return fmt::format("{} is on {}: {}, writes paused for {}. Point its applications at tenantdb.",
                     name, get_text(result, "server"), work,
                     format_cell(result.at("write_pause_ms"), CellFormat::kMilliseconds));
}

Result<void> run_import_command(Context& context, const CommandOptions& command) {
  std::signal(SIGPIPE, SIG_IGN);  // libmariadb's TLS writes would raise it.
  TDB_ASSIGN(const importer::ImportOptions options, resolve_options(command));
  if (options.source.tls_mode == importer::TlsMode::kRequired) {
    // An unreachable source must not keep a decided switch from restoring service.
    if (auto supported = importer::Connection::check_tls_support(options.source);
        !supported.has_error(ErrorCode::kUnavailable)) {
      TDB_TRY(supported);
    }
  }
  std::optional<ClusterAdmin> admin;
  if (!command.is_check || !context.cluster_directory.empty()) {
    TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
    admin.emplace(*cluster, command);
    if (!command.server.empty()) {
      TDB_TRY(cluster->get_server(command.server));
    }
  }
  Runtime& runtime = context.get_runtime();
  const TimePoint start = runtime.now();
  ImportProgress progress(command.is_verbose);
  if (command.is_check) {
    TDB_ASSIGN(const auto check,
               importer::check_source(runtime, options, admin ? &*admin : nullptr, progress));
    progress.finish();
    return print_check(context, check);
  }
  const auto run = command.is_cancel ? importer::cancel_import : importer::run_import;
  TDB_ASSIGN(importer::ImportReport report, run(runtime, options, *admin, progress));
  const importer::ImportRecord& record = report.record;
  if (record.phase == Phase::kCompleted && !record.is_main_password_known) {
    report.warnings.push_back(
        fmt::format("the source has no login {0}, so the main login needs `account password {0}`",
                    options.scope.name));
  }
  json::object result = {
      {"name", options.scope.name},
      {"state", record.phase == Phase::kCopying     ? "prepared"
                : record.phase == Phase::kCancelled ? "cancelled"
                                                    : "completed"},
      {"server", admin->get_server_name()},
      {"write_pause_ms",
       record.write_pause_ms > 0 ? json::value(record.write_pause_ms) : json::value()},
      {"duration_ms", to_milliseconds(runtime.now() - start)},
      {"bytes_copied", report.totals.copied_bytes},
      {"tables_copied", report.totals.copied_table_count},
      {"rows_compared", report.totals.compared_row_count},
      {"warnings", json::value_from(report.warnings)}};
  const json::object history = progress.finish();
  result.insert(history.begin(), history.end());
  for (const std::string& warning : report.warnings) {
    print_diagnostic("warning: " + warning);
  }
  print_result(context, result, summarize_import(result, record));
  return {};
}

}  // namespace

void add_import_command(Command root) {
  Command command = root.add_subcommand("import", "Move a live account in from MariaDB, and wait");
  CommandOptions& options = command.set_action(run_import_command);
  importer::AccountScope& scope = options.import.scope;
  command.add_parameter("NAME", scope.name, "The new account");
  command
      .add_parameter("--from", options.source_url,
                     "The source as mysql://USER@HOST:PORT; MYSQL_PWD has the password")
      .set_required();
  command.add_parameter("--databases", scope.databases, "The account's databases")
      .accept_several_values();
  command
      .add_parameter("--skip-logins", scope.skipped_logins,
                     "Login names that are neither imported nor locked")
      .accept_several_values();
  command.add_parameter("--server", options.server,
                        "The owner; by default one with free disk space and low load");
  command.add_parameter("--on-switch", options.import.switch_command,
                        "A shell command that runs as soon as tenantdb serves the account");
  command.add_flag("--check", options.is_check,
                   "Only list what would block the import; without NAME, for the whole server");
  command
      .add_flag("--no-switch", options.import.stops_before_switch,
                "Copy and compare, and leave the switch to a later run")
      .exclude_option("--check");
  command.add_flag("--cancel", options.is_cancel, "Give the account back to the source")
      .exclude_option("--check")
      .exclude_option("--no-switch");
  command.add_flag("--verbose", options.is_verbose, "Print a line at the start of each phase");
  command.add_flag("--accept-data-loss", options.import.accepts_data_loss,
                   "Confirm a cancellation after the switch, or the source's late writes");
  command
      .add_parameter("--parallel", options.import.connection_count,
                     "The connections that copy and compare")
      .set_range(1, 64);
  command.add_parameter("--max-locked-size", options.max_locked_size,
                        "The largest table that may be read under one lock");
  command.add_parameter("--retry-timeout", options.retry_timeout,
                        "How long either side may be unreachable");
  command.add_parameter("--system-time-zone", options.import.system_time_zone,
                        "The zone of the source's machine; by default its offsets identify it");
  command.add_parameter("--ssl-mode", options.ssl_mode,
                        "TLS to the source: disabled, required or verify_identity");
  command.add_parameter("--source-ca", options.source_authority_file,
                        "The authority of the source's certificate; by default the system's");
  command.add_parameter(
      "--destination-ca", options.import.destination_authority_file,
      "Require TLS to tenantdb's MySQL port, with a certificate of this authority");
}

}  // namespace tenantdb::cli
