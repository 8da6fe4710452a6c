#include <algorithm>
#include <boost/json/value_from.hpp>

#include "cli/cluster_admin.h"
#include "cli/commands/commands.h"
#include "cli/transfer_arguments.h"
#include "importer/server_import.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

using importer::Phase;
using State = importer::AccountOutcome::State;

struct CommandOptions {
  TransferArguments transfer;
  importer::ImportOptions import;
  std::string server;
  std::string max_locked_size = server::format_exact_byte_count(import.max_locked_bytes);
  std::uint64_t job_count = 8;
  bool is_check = false;
  bool is_all = false;
  bool is_rollback = false;
};

Result<importer::ImportOptions> resolve_options(const CommandOptions& command) {
  importer::ImportOptions options = command.import;
  TDB_ASSIGN(static_cast<importer::TransferOptions&>(options), command.transfer.resolve_options());
  options.scope.name = command.transfer.account_name;
  std::vector<std::string>& databases = options.scope.databases;
  if (!(command.is_check || command.is_all) || !options.scope.name.empty() || !databases.empty()) {
    if (options.scope.name.empty() || databases.empty() || command.is_all) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "expected NAME and --databases; only --all and --check of a whole server have neither");
    }
    TDB_TRY(cluster::validate_name("account", options.scope.name));
  }
  if (const std::string& name = options.scope.login_namespace; !name.empty()) {
    TDB_TRY(cluster::validate_name("namespace", name));
  }
  if (command.transfer.url.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--from is required");
  }
  std::ranges::sort(databases);
  databases.erase(std::unique(databases.begin(), databases.end()), databases.end());
  TDB_ASSIGN(options.source, command.transfer.resolve_endpoint("source"));
  TDB_ASSIGN(options.max_locked_bytes, server::parse_byte_count(command.max_locked_size));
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

json::object describe_import(const std::string& name, importer::TransferReport report,
                             const std::string& server) {
  const Phase phase = report.record.phase;
  if (phase == Phase::kCompleted && !report.record.is_main_password_known) {
    report.warnings.push_back(fmt::format(
        "the source has no login {0}, so the main login needs `account password {0}`", name));
  }
  json::object result = describe_transfer(report, report.record.write_pause_ms);
  result["name"] = name;
  result["state"] = phase == Phase::kCopying     ? "prepared"
                    : phase == Phase::kCancelled ? "cancelled"
                                                 : "completed";
  result["server"] = server;
  return result;
}

Result<void> import_account(Context& context, const CommandOptions& command,
                            const importer::ImportOptions& options, importer::AccountAdmin& admin) {
  const TimePoint start = context.get_runtime().now();
  const std::string& name = options.scope.name;
  importer::SourceChecker checker(context.get_runtime(), options);
  ImportProgress progress(command.transfer.is_verbose);
  const auto run = command.transfer.is_cancel ? importer::cancel_import : importer::run_import;
  TDB_ASSIGN(const importer::TransferReport report, run(checker, options, admin, progress));
  json::object result = describe_import(name, report, admin.get_server_name());
  const std::string work = finish_transfer(result, progress, context.get_runtime().now() - start);
  print_result(
      context, result,
      report.record.phase == Phase::kCancelled
          ? fmt::format("The source takes writes again. Remove the copy with `account drop {}`.",
                        name)
      : report.record.phase == Phase::kCopying
          ? fmt::format("{} is ready to switch: {}.", name, work)
          : fmt::format("{} is on {}: {}. Point its applications at tenantdb.", name,
                        admin.get_server_name(), work));
  return {};
}

json::object describe_outcome(const importer::AccountOutcome& outcome) {
  const std::string& name = outcome.scope.name;
  json::object row = outcome.state == State::kFinished
                         ? describe_import(name, outcome.report, outcome.server)
                         : json::object{{"name", name},
                                        {"state", outcome.state == State::kFailed    ? "failed"
                                                  : outcome.state == State::kSkipped ? "skipped"
                                                                                     : "pending"},
                                        {"message", outcome.message}};
  row["databases"] = json::value_from(outcome.scope.databases);
  return row;
}

Result<void> import_all_accounts(Context& context, const CommandOptions& command,
                                 const importer::ImportOptions& options,
                                 const ClusterClient& cluster) {
  const TimePoint start = context.get_runtime().now();
  importer::SourceChecker checker(context.get_runtime(), options);
  ImportProgress progress(command.transfer.is_verbose);
  const auto make_admin = [&](const std::string& name) {
    return make_account_admin(cluster, name, command.server, options.scope.login_namespace);
  };
  TDB_ASSIGN(const auto outcomes,
             importer::import_server(checker, options, command.job_count, make_admin, progress));
  json::object result = progress.finish();
  result["duration_ms"] = to_milliseconds(context.get_runtime().now() - start);
  json::array rows;
  std::ranges::transform(outcomes, std::back_inserter(rows), describe_outcome);
  if (context.prints_json) {
    result["accounts"] = std::move(rows);
    print_json(result);
  } else {
    print_table({{"ACCOUNT", "name"},
                 {"STATE", "state"},
                 {"SERVER", "server"},
                 {"COPIED", "bytes_copied", CellFormat::kByteCount},
                 {"PAUSE", "write_pause_ms", CellFormat::kMilliseconds}},
                rows);
    for (const importer::AccountOutcome& outcome : outcomes) {
      print_findings(outcome.scope.name, {.warnings = outcome.report.warnings});
      if (outcome.state == State::kFailed) {
        print_line(fmt::format("{}: failed: {}", outcome.scope.name, outcome.message));
      }
    }
  }
  const auto count = std::ranges::count_if(outcomes, [](const importer::AccountOutcome& outcome) {
    return outcome.state == State::kNotStarted || outcome.state == State::kFailed;
  });
  if (count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of {} accounts are not imported; repeating the command continues", count,
                      outcomes.size());
  }
  return {};
}

Result<void> run_import_command(Context& context, const CommandOptions& command) {
  if (command.is_rollback) {
    return run_export_command(context, command.transfer, /*is_rollback=*/true);
  }
  TDB_ASSIGN(const importer::ImportOptions options, resolve_options(command));
  if (options.source.tls_mode == importer::TlsMode::kRequired) {
    // An unreachable source must not keep a decided switch from restoring service.
    if (auto supported = importer::Connection::check_tls_support(options.source);
        !supported.has_error(ErrorCode::kUnavailable)) {
      TDB_TRY(supported);
    }
  }
  std::unique_ptr<importer::AccountAdmin> admin;
  if (!command.is_check || !context.cluster_directory.empty()) {
    TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
    if (!command.server.empty()) {
      TDB_TRY(cluster->get_server(command.server));
    }
    if (command.is_all && !command.is_check) {
      return import_all_accounts(context, command, options, *cluster);
    }
    admin = make_account_admin(*cluster, options.scope.name, command.server,
                               options.scope.login_namespace);
  }
  if (!command.is_check) {
    return import_account(context, command, options, *admin);
  }
  ImportProgress progress(command.transfer.is_verbose);
  TDB_ASSIGN(
      const auto check,
      importer::SourceChecker(context.get_runtime(), options).check_source(admin.get(), progress));
  progress.finish();
  return print_check(context, check);
}

}  // namespace

void add_import_command(Command root) {
  Command command = root.add_subcommand("import", "Move a live account in from MariaDB, and wait");
  CommandOptions& options = command.set_action(run_import_command);
  TransferArguments& transfer = options.transfer;
  importer::AccountScope& scope = options.import.scope;
  command.add_parameter("NAME", transfer.account_name, "The new account");
  command.add_parameter("--from", transfer.url,
                        "The source as mysql://USER@HOST:PORT; MYSQL_PWD has the password");
  command.add_parameter("--databases", scope.databases, "The account's databases")
      .accept_several_values();
  command
      .add_parameter("--skip-logins", scope.skipped_logins,
                     "Login names that are neither imported nor locked")
      .accept_several_values();
  command.add_parameter("--server", options.server,
                        "The owner; by default one with free disk space and low load");
  command.add_parameter("--namespace", scope.login_namespace,
                        "The namespace in which the login names are unique");
  transfer.add_options(command);
  command
      .add_flag("--check", options.is_check,
                "Only list what would block the import; without NAME, for the whole server")
      .exclude_option("--no-switch")
      .exclude_option("--cancel");
  command.add_flag("--all", options.is_all, "Import every account of the source")
      .exclude_option("--cancel");
  command.add_parameter("--jobs", options.job_count, "With --all, the accounts that move at once")
      .set_range(1, 64);
  command.add_flag("--reverse-replication", options.import.allows_rollback,
                   "Keep the source's tables as the start of a later --rollback");
  command
      .add_flag("--rollback", options.is_rollback,
                "Let the old server serve again, with every write made since the import")
      .exclude_option("--check")
      .exclude_option("--all");
  command.add_flag("--accept-data-loss", options.import.accepts_data_loss,
                   "Confirm a cancellation after the switch, or the source's late writes");
  command.add_parameter("--max-locked-size", options.max_locked_size,
                        "The largest table that may be read under one lock");
  command.add_parameter("--system-time-zone", options.import.system_time_zone,
                        "The zone of the source's machine; by default its offsets identify it");
  command.add_parameter("--source-ca", transfer.mariadb_authority_file,
                        "The authority of the source's certificate; by default the system's");
  command.add_parameter(
      "--destination-ca", transfer.options.tenantdb_authority_file,
      "Require TLS to tenantdb's MySQL port, with a certificate of this authority");
}

}  // namespace tenantdb::cli
