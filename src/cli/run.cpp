#include "cli/run.h"

#include <cstdlib>
#include <exception>

#include "cli/commands/commands.h"
#include "server/version.h"

namespace tenantdb::cli {
namespace {

Result<void> run_action(const Action& action, Context& context) {
  try {
    return action(context);
  } catch (const std::exception& error) {  // Such as a response that lacks a JSON member.
    return Error{ErrorCode::kInternal, error.what()};
  }
}

}  // namespace

int run_command_line(int argument_count, const char* const* arguments) {
  CommandLine command_line("A MySQL-compatible server whose accounts move while they are in use",
                           fmt::format("tenantdb {}", server::get_version()));
  Context context;
  Command root = command_line.get_root();
  root.add_parameter("--cluster", context.cluster_directory,
                     "The directory with cluster.toml: etcd endpoints and operator credentials")
      .set_environment_variable("TENANTDB_CLUSTER");
  root.add_flag("--json", context.prints_json, "Print JSON");
  add_local_cluster_commands(root);
  add_process_commands(root);
  add_status_commands(root);
  add_top_command(root);
  add_account_commands(root);
  add_move_commands(root);
  add_drain_commands(root);
  add_rebalance_command(root);
  add_log_commands(root);
  add_backup_commands(root);
  add_verify_command(root);
  add_directory_commands(root);
  add_certificate_commands(root);
  root.add_subcommand("completion", "Print the bash completion script")
      .set_action([&command_line](Context& /*context*/) {
        print_document(command_line.format_completion_script());
        return Result<void>();
      });

  if (const auto exit_code = command_line.parse_arguments(argument_count, arguments)) {
    return *exit_code;
  }
  if (const Result<void> result = run_action(command_line.get_selected_action(), context);
      !result) {
    print_diagnostic("tenantdb: " + result.error().message);
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

}  // namespace tenantdb::cli
