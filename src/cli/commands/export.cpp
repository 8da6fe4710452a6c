#include "importer/export/export.h"

#include "cli/cluster_admin.h"
#include "cli/commands/commands.h"
#include "cli/transfer_arguments.h"

namespace tenantdb::cli {
namespace {

using importer::ExportPhase;

Result<void> export_account(Context& context, const TransferArguments& arguments) {
  return run_export_command(context, arguments, /*is_rollback=*/false);
}

}  // namespace

Result<void> run_export_command(Context& context, const TransferArguments& arguments,
                                bool is_rollback) {
  const std::string& name = arguments.account_name;
  TDB_TRY(cluster::validate_name("account", name));
  TDB_ASSIGN(const importer::TransferOptions common, arguments.resolve_options());
  TDB_ASSIGN(const importer::Endpoint destination, arguments.resolve_endpoint("destination"));
  const importer::ExportOptions options{
      common, name, destination,
      arguments.ssl_mode.has_value() || !arguments.mariadb_authority_file.empty(), is_rollback};
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  const TimePoint start = context.get_runtime().now();
  ImportProgress progress(arguments.is_verbose);
  const auto run = arguments.is_cancel ? importer::cancel_export : importer::run_export;
  TDB_ASSIGN(const importer::TransferReport report,
             run(options, *make_account_admin(*cluster, name), progress));
  const ExportPhase phase = report.record.outgoing.phase;
  json::object result = describe_transfer(report, report.record.outgoing.write_pause_ms);
  result["name"] = name;
  result["state"] = phase == ExportPhase::kNone      ? "cancelled"
                    : phase == ExportPhase::kCopying ? "prepared"
                                                     : "completed";
  const std::string work = finish_transfer(result, progress, context.get_runtime().now() - start);
  print_result(context, result,
               phase == ExportPhase::kNone ? fmt::format("{} stays in tenantdb.", name)
               : phase == ExportPhase::kCopying
                   ? fmt::format("{} is ready to switch: {}.", name, work)
                   : fmt::format("{0} is served by MariaDB: {1}. Point its applications there, and "
                                 "remove the copy with `account drop {0}`.",
                                 name, work));
  return {};
}

void add_export_command(Command root) {
  Command command = root.add_subcommand("export", "Move a live account out to MariaDB, and wait");
  TransferArguments& arguments = command.set_action(export_account);
  command.add_parameter("NAME", arguments.account_name, "The account").set_required();
  command
      .add_parameter("--to", arguments.url,
                     "The destination as mysql://USER@HOST:PORT; MYSQL_PWD has the password")
      .set_required();
  arguments.add_options(command);
  command.add_parameter("--destination-ca", arguments.mariadb_authority_file,
                        "The authority of the destination's certificate; by default the system's");
  command.add_parameter(
      "--source-ca", arguments.options.tenantdb_authority_file,
      "Require TLS to tenantdb's MySQL port, with a certificate of this authority");
}

}  // namespace tenantdb::cli
