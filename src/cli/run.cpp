#include "cli/run.h"

#include <algorithm>
#include <cstdlib>
#include <exception>

#include "cli/commands/commands.h"
#include "server/version.h"

namespace tenantdb::cli {
namespace {

constexpr int kUsageExitCode = 2;

void print_error(const Error& error, bool prints_json) {
  prints_json ? print_json_diagnostic(server::encode_error(error))
              : print_diagnostic("tenantdb: " + error.message);
}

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
  add_import_command(root);
  add_drain_commands(root);
  add_rebalance_command(root);
  add_log_commands(root);
  add_archive_commands(root);
  add_backup_commands(root);
  add_verify_command(root);
  add_directory_commands(root);
  add_certificate_commands(root);
  root.add_subcommand("completion", "Print the bash completion script")
      .set_action([&command_line](Context& /*context*/) {
        print_document(command_line.format_completion_script());
        return Result<void>();
      });

  const Result<bool> has_action = command_line.parse_arguments(argument_count, arguments);
  if (!has_action.ok()) {
    // A failed parse may not have set `context.prints_json`.
    print_error(has_action.error(),
                std::count(arguments, arguments + argument_count, std::string_view("--json")) > 0);
    return kUsageExitCode;
  }
  if (!*has_action) {
    return EXIT_SUCCESS;
  }
  if (const Result<void> result = run_action(command_line.get_selected_action(), context);
      !result) {
    print_error(result.error(), context.prints_json);
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

}  // namespace tenantdb::cli
