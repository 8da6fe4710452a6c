#include "cli/local/launcher.h"

#include <algorithm>
#include <csignal>

#include "cli/local/process.h"
#include "cli/output.h"
#include "server/configuration.h"

namespace tenantdb::cli {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Duration kStopTimeout = 30s;
constexpr Duration kPollInterval = 10ms;

std::vector<Member> select_members(std::vector<Member> members, bool is_etcd) {
  std::erase_if(members, [is_etcd](const Member& member) {
    return (member.kind == MemberKind::kEtcd) != is_etcd;
  });
  return members;
}

bool is_running(const Member& member) {
  return BackgroundProcess(member.directory).is_running();
}

class Starter {
 public:
  Starter(const Layout& layout, const ClusterClient& cluster)
      : layout_(layout), cluster_(cluster), runtime_(cluster.get_runtime()) {}

  Result<void> start_together(const std::vector<Member>& members) {
    for (const Member& member : members) {
      TDB_TRY(try_start(member));
    }
    const TimePoint deadline = runtime_.now() + kStartTimeout;
    for (const Member& member : members) {
      TDB_TRY(wait_until_ready(member, deadline));
    }
    return {};
  }

  const std::vector<Member>& get_started_members() const { return started_members_; }

 private:
  Result<void> try_start(const Member& member) {
    if (member.kind == MemberKind::kEtcd) {
      TDB_TRY(layout_.write_revocation_list());
    }
    TDB_ASSIGN(const bool has_started,
               BackgroundProcess(member.directory).try_start(layout_.make_command(member)));
    if (has_started) {
      started_members_.push_back(member);
    }
    return {};
  }

  Result<void> wait_until_ready(const Member& member, TimePoint deadline) {
    const BackgroundProcess process(member.directory);
    while (true) {
      if (std::ranges::count(started_members_, member.name, &Member::name) == 0) {
        TDB_TRY(try_start(member));  // A process that was just killed may have held the lock.
      } else if (!process.is_running()) {
        return make_error(ErrorCode::kUnavailable, "{} exited; {} ends with: {}", member.name,
                          process.get_log_path(), process.read_last_log_line());
      }
      TDB_ASSIGN(const bool is_ready, check_ready(member));
      if (is_ready) {
        return {};
      }
      if (runtime_.now() >= deadline) {
        return make_error(ErrorCode::kTimeout, "{} is not ready after {:.0f} s; {} ends with: {}",
                          member.name, to_seconds(kStartTimeout), process.get_log_path(),
                          process.read_last_log_line());
      }
      runtime_.sleep_for(kPollInterval);
    }
  }

  Result<bool> check_ready(const Member& member) const {
    if (member.kind == MemberKind::kEtcd) {
      // etcd serves no client until a majority is running.
      const std::vector<Member> etcd_members = select_members(layout_.list_members(), true);
      const std::size_t running_count = std::ranges::count_if(etcd_members, is_running);
      return (is_running(member) && 2 * running_count <= etcd_members.size()) ||
             (cluster_.can_read_from(layout_.get_etcd_client_address(member.index)) &&
              cluster_.get_access().enable_access_control(cluster_.make_deadline()).ok());
    }
    server::Configuration configuration;
    TDB_TRY(server::bind_settings(configuration).load_file(member.get_configuration_path()));
    const std::string state =
        cluster_.make_client(member.name, configuration.admin_endpoint.listen).read_state();
    if (state == "awaiting_rebuild") {
      print_diagnostic(
          fmt::format("tenantdb: warning: etcd is empty or was restored from a backup, and {} "
                      "waits for `tenantdb directory rebuild`",
                      member.name));
      return true;
    }
    return state == "ready";
  }

  const Layout& layout_;
  const ClusterClient& cluster_;
  Runtime& runtime_;
  std::vector<Member> started_members_;
};

bool signal_and_wait(Runtime& runtime, const std::vector<Member>& members, int signal_number) {
  for (const Member& member : members) {
    BackgroundProcess(member.directory).send_signal(signal_number);
  }
  const TimePoint deadline = runtime.now() + kStopTimeout;
  while (is_any_running(members) && runtime.now() < deadline) {
    runtime.sleep_for(kPollInterval);
  }
  return !is_any_running(members);
}

}  // namespace

Result<void> start_members(const Layout& layout, const ClusterClient& cluster,
                           const std::vector<Member>& members) {
  Starter starter(layout, cluster);
  for (const bool is_etcd : {true, false}) {
    if (Result<void> result = starter.start_together(select_members(members, is_etcd)); !result) {
      TDB_TRY(stop_members(cluster.get_runtime(), starter.get_started_members(), /*force=*/true));
      return result;
    }
  }
  // After a failure, the next command repeats it.
  if (!select_members(members, /*is_etcd=*/false).empty()) {
    std::ignore = cluster.consume_setup_token();
  }
  return {};
}

Result<void> stop_members(Runtime& runtime, const std::vector<Member>& members, bool force) {
  if (!force) {
    signal_and_wait(runtime, select_members(members, false), SIGINT);
  }
  // etcd has nothing to flush, and on SIGTERM would wait to hand its leadership to a stopping peer.
  if (!signal_and_wait(runtime, members, SIGKILL)) {
    return make_error(ErrorCode::kTimeout, "{} still runs after SIGKILL",
                      std::ranges::find_if(members, is_running)->name);
  }
  return {};
}

bool is_any_running(const std::vector<Member>& members) {
  return std::ranges::any_of(members, is_running);
}

}  // namespace tenantdb::cli
