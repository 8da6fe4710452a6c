#include <algorithm>
#include <csignal>

#include "cli/commands/commands.h"
#include "cli/local/launcher.h"
#include "server/configuration.h"
#include "server/process.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kExitPollInterval = 500ms;

struct UpOptions {
  std::string directory;
  LayoutRequest layout;
  std::optional<std::uint64_t> copy_count;
  bool detach = false;
  bool no_start = false;
};

struct StartOptions {
  std::string directory;
  std::string name;
};

struct DownOptions {
  std::string directory;
  bool force = false;
};

Result<void> start_and_print(Context& context, const Layout& layout,
                             const std::vector<Member>& members) {
  context.cluster_directory = layout.get_directory();
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(start_members(layout, *cluster, members));
  json::array rows;
  for (const Member& member : members) {
    json::object row = {{"name", member.name}, {"directory", member.directory}};
    if (member.kind != MemberKind::kEtcd) {
      server::Configuration configuration;
      TDB_TRY(server::bind_settings(configuration).load_file(member.get_configuration_path()));
      row["sql_address"] = configuration.sql_endpoint.listen;
    }
    rows.push_back(std::move(row));
  }
  print_rows(context, "members",
             {{"NAME", "name"}, {"SQL ADDRESS", "sql_address"}, {"DIRECTORY", "directory"}}, rows);
  return {};
}

Result<void> run_up(Context& context, const UpOptions& options) {
  LayoutRequest request = options.layout;
  if (options.copy_count) {
    request.assignments.push_back(fmt::format("replication.copies={}", *options.copy_count));
  }
  TDB_ASSIGN(const Layout layout, Layout::prepare(options.directory, request));
  if (options.no_start) {
    return {};
  }
  if (options.detach) {
    return start_and_print(context, layout, layout.list_members());
  }
  server::block_stop_signals();
  std::signal(SIGCHLD, SIG_IGN);  // A killed member leaves no zombie.
  TDB_TRY(start_and_print(context, layout, layout.list_members()));
  print_diagnostic("The cluster is ready. Press Ctrl-C to stop it.");
  while (is_any_running(layout.list_members()) &&
         !server::wait_for_stop_signal(kExitPollInterval)) {
  }
  return stop_members(context.get_runtime(), layout.list_members(), /*force=*/false);
}

Result<void> run_start_server(Context& context, const StartOptions& options) {
  TDB_ASSIGN(const Layout layout, Layout::load(options.directory));
  const std::vector<Member> members = layout.list_members();
  const auto member = std::ranges::find(members, options.name, &Member::name);
  if (member == members.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no member with name={}",
                      layout.get_directory(), options.name);
  }
  return start_and_print(context, layout, {*member});
}

Result<void> run_down(Context& context, const DownOptions& options) {
  TDB_ASSIGN(const Layout layout, Layout::load(options.directory));
  TDB_TRY(stop_members(context.get_runtime(), layout.list_members(), options.force));
  print_result(context, {{"state", "stopped"}}, "The cluster has stopped.");
  return {};
}

void add_directory_option(Command& command, std::string& directory) {
  command.add_parameter("--data-dir", directory, "The cluster's directory").set_required();
}

void add_up_command(Command group) {
  Command command = group.add_subcommand("up", "Create or reopen a cluster, and start it");
  UpOptions& options = command.set_action(run_up);
  add_directory_option(command, options.directory);
  command
      .add_parameter("--servers", options.layout.server_count,
                     "The number of servers, 3 by default; a higher one adds servers")
      .set_range(1, 10'000);
  command
      .add_parameter("--base-port", options.layout.base_port,
                     "The MySQL port of s0, 4000 by default; the other ports follow it")
      .set_range(1, 65535);
  command.add_parameter("--copies", options.copy_count, "Copies of each account, 2 by default")
      .set_range(1, 3);
  command
      .add_parameter("--etcd-members", options.layout.etcd_member_count,
                     "The number of etcd members, 1 by default")
      .set_range(1, kMaxEtcdMemberCount);
  command
      .add_parameter("--gateways", options.layout.gateway_count,
                     "The number of gateways without data")
      .set_range(0, kMaxGatewayCount);
  command.add_parameter("--set", options.layout.assignments,
                        "NAME=VALUE, written to every server's and gateway's configuration");
  command.add_flag("--detach", options.detach, "Return once every server is ready");
  command.add_flag("--no-start", options.no_start, "Only write certificates and configurations");
}

}  // namespace

void add_local_cluster_commands(Command root) {
  Command group = root.add_subcommand("cluster", "Run a whole cluster on this machine");
  add_up_command(group);

  Command start = group.add_subcommand("start-server", "Start one member, and wait until ready");
  StartOptions& start_options = start.set_action(run_start_server);
  start.add_parameter("NAME", start_options.name, "Such as s0, g0 or etcd0").set_required();
  add_directory_option(start, start_options.directory);

  Command down = group.add_subcommand("down", "Stop every process of the cluster");
  DownOptions& down_options = down.set_action(run_down);
  add_directory_option(down, down_options.directory);
  down.add_flag("--force", down_options.force, "Use SIGKILL; the next start recovers from the WAL");
}

}  // namespace tenantdb::cli
