#include "server/process.h"

#include "cli/commands/commands.h"
#include "server/configuration.h"

namespace tenantdb::cli {
namespace {

using server::ProcessKind;

struct ProcessOptions {
  ProcessKind kind = ProcessKind::kServer;
  std::string path;
  std::vector<std::string> assignments;
  bool only_checks = false;
};

Result<void> run_process(Context& context, const ProcessOptions& options) {
  const auto load_configuration = [&] {
    return server::load_configuration(options.kind, options.path, options.assignments);
  };
  TDB_ASSIGN(const server::Configuration configuration, load_configuration());
  TDB_TRY(server::check_credentials(options.kind, configuration));
  if (options.only_checks) {
    TDB_TRY(server::check_sql_certificate(configuration));
    print_result(context, {{"valid", true}}, "The configuration is valid.");
    return {};
  }
  return server::run_process(options.kind, configuration, load_configuration);
}

Result<void> print_default_configuration(Context& /*context*/) {
  server::Configuration configuration;
  print_document(
      "# The settings of `tenantdb server` and `tenantdb gateway`, with their defaults. A "
      "relative\n"
      "# path starts at this file's directory. Changes take effect at the next start.\n\n" +
      server::bind_settings(configuration).format_reference());
  return {};
}

void add_process_command(Command command, ProcessKind kind) {
  ProcessOptions& options = command.set_action(run_process);
  options.kind = kind;
  command.add_parameter("--config", options.path, "The TOML configuration file");
  command.add_parameter("--set", options.assignments, "NAME=VALUE, which overrides the file");
  command.add_flag("--check", options.only_checks, "Check the configuration and exit");
}

}  // namespace

void add_process_commands(Command root) {
  add_process_command(root.add_subcommand("server", "Run a database server"), ProcessKind::kServer);
  add_process_command(root.add_subcommand("gateway", "Run a MySQL endpoint that holds no data"),
                      ProcessKind::kGateway);
  root.add_subcommand("default-config", "Print every setting with its description and default")
      .set_action(print_default_configuration);
}

}  // namespace tenantdb::cli
