#include "cluster/directory/rollback_check.h"

#include <algorithm>

#include "cluster/directory/directory.pb.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

// The request is a server's name, and the answer a SeenState.
constexpr char kSeenStateMethod[] = "cluster.v1.seen_state";

}  // namespace

std::vector<std::string> list_displaced_servers(const AccountRecord& before,
                                                const AccountRecord& after) {
  std::vector<std::string> servers;
  if (before.owner != after.owner) {
    servers.push_back(before.owner.server);
  }
  for (const CopyLocation& standby : before.standbys) {
    if (!is_standby(after, standby)) {
      servers.push_back(standby.server);
    }
  }
  if (before.witness && !is_witness(after, before.witness->location)) {
    servers.push_back(before.witness->location.server);
  }
  return servers;
}

RollbackCheck::RollbackCheck(Runtime& runtime, CheckedDirectory& directory, Membership& membership,
                             net::RpcNode& rpc, std::string server, const ClusterOptions& options,
                             std::function<bool(const std::string&)> is_peer_lost)
    : runtime_(runtime),
      directory_(directory),
      membership_(membership),
      rpc_(rpc),
      server_(std::move(server)),
      options_(options),
      is_peer_lost_(std::move(is_peer_lost)) {
  rpc.register_call_handler(kSeenStateMethod,
                            std::bind_front(&RollbackCheck::describe_seen_state, this));
}

Result<std::optional<TermCondition>> RollbackCheck::verify_servers(
    const std::vector<std::string>& servers) {
  std::optional<TermCondition> condition;
  if (directory_.get_term() != 0) {
    for (const std::string& server : servers) {
      TDB_ASSIGN(const TermCondition next, verify_server(server, /*requires_answer=*/false));
      condition = std::min(next, condition.value_or(next));
    }
  }
  return condition;
}

void RollbackCheck::start(TaskGroup& tasks, Event& stopped,
                          std::function<std::vector<std::string>()> list_peers) {
  if (directory_.get_term() == 0) {
    return;
  }
  tasks.spawn("rollback check", [this, &stopped, list_peers = std::move(list_peers)] {
    do {
      // The next round repeats what fails.
      const std::vector<std::string> servers = list_peers();
      for (const std::string& server : servers) {
        std::ignore = verify_server(server, /*requires_answer=*/true);
      }
      std::ignore = prepare_writes();
    } while (!stopped.wait_until(runtime_.now() + options_.standby_timeout));
  });
}

// The store checks a condition once for each connection, so an empty transaction saves the first
// displacing write that round trip.
Result<void> RollbackCheck::prepare_writes() {
  if (prepared_condition_ && is_current(*prepared_condition_)) {
    return {};
  }
  if (const TermCondition condition = membership_.get_registration().get_term_condition();
      is_current(condition)) {
    TDB_TRY(
        directory_.commit({.term_condition = condition}, membership_.get_writer().make_deadline()));
    prepared_condition_ = condition;
  }
  return {};
}

bool RollbackCheck::is_current(const TermCondition& condition) const {
  return condition.term == directory_.get_term() &&
         get_generation(condition.min_revision) == get_generation(directory_.get_known_revision());
}

RollbackCheck::Entry& RollbackCheck::get_entry(const std::string& server) {
  const std::lock_guard guard(mutex_);
  return entries_[server];
}

Result<TermCondition> RollbackCheck::verify_server(const std::string& server,
                                                   bool requires_answer) {
  Entry& entry = get_entry(server);
  const std::lock_guard guard(entry.mutex);
  if (entry.condition && is_current(*entry.condition)) {
    return *entry.condition;
  }
  // This comes first, so a restore during the steps below fails the condition.
  TDB_ASSIGN(TermCondition condition, membership_.get_registration().make_term_condition());
  const Registry registry(directory_);
  DirectoryWriter& writer = membership_.get_writer();
  std::vector<ServerRecord> servers;
  if (auto record = registry.get_server(server, writer.make_deadline());
      !record.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(servers.emplace_back(), std::move(record));
  }
  // A lost server is asked together with its successors, so that their timeouts overlap.
  Answer answer = Answer::kNone;
  if (requires_answer || !is_peer_lost_(server)) {
    TDB_ASSIGN(answer, compare_with_servers(std::exchange(servers, {}), server));
  }
  if (answer == Answer::kNone && requires_answer) {
    return make_error(ErrorCode::kUnavailable, "the server does not answer: server={}", server);
  }
  if (answer != Answer::kComplete) {
    // It has chosen its witnesses and standbys among these.
    TDB_ASSIGN(const auto successors,
               registry.list_ring_successors(server, options_.get_successor_count(),
                                             writer.make_deadline()));
    std::ranges::copy(successors, std::back_inserter(servers));
    TDB_TRY(compare_with_servers(servers, server));
  }
  entry.condition = condition;
  return condition;
}

Result<RollbackCheck::Answer> RollbackCheck::compare_with_servers(
    const std::vector<ServerRecord>& servers, const std::string& displaced_server) {
  std::vector<std::optional<wire::SeenState>> states(servers.size());
  run_in_parallel(runtime_, servers.size(), servers.size(), [&](std::size_t index) {
    const ServerIdentity& peer = servers[index].identity;
    const Duration timeout =
        peer.name == displaced_server ? options_.standby_timeout : options_.get_feed_timeout();
    const Result<std::string> reply =
        peer.name == server_ ? describe_seen_state(server_)
                             : rpc_.call(peer.peer_address, net::Lane::kControl, kSeenStateMethod,
                                         peer.name, runtime_.now() + timeout);
    if (wire::SeenState state; reply.ok() && state.ParseFromString(*reply)) {
      states[index] = std::move(state);
    }
  });
  Answer answer = Answer::kNone;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const ServerRecord& server = servers[index];
    const std::optional<wire::SeenState>& state = states[index];
    // An unknown disk that has not joined may come from another cluster.
    if (!state || !(state->has_joined() || find_disk(server, state->store_id()) != nullptr)) {
      continue;
    }
    TDB_TRY(compare_state(server.identity.name, *state));
    const bool is_complete = state->has_joined() && state->store_id() == server.disk.store_id &&
                             !server.disk.is_rolled_back &&
                             server.disk.confirmation_time <= runtime_.get_wall_time();
    answer = std::max(answer, is_complete ? Answer::kComplete : Answer::kIncomplete);
  }
  return answer;
}

Result<void> RollbackCheck::compare_state(const std::string& server, const wire::SeenState& state) {
  Registration& registration = membership_.get_registration();
  const auto request_rebuild = [&] {
    return registration.request_rebuild(
        fmt::format("a peer has seen a later state of the directory: server={}", server));
  };
  const Revision highest_revision{state.highest_revision()};
  TDB_ASSIGN(const DirectoryEntry entry,
             membership_.get_writer().read_entry(make_server_key(server)));
  if (entry.read_revision < highest_revision) {
    // Unlike a read, a write is never answered from an old state.
    TDB_ASSIGN(const Revision revision, registration.rewrite_record());
    return revision <= highest_revision
               ? request_rebuild()
               : Error{ErrorCode::kUnavailable, "etcd has answered a read from an old state"};
  }
  // Later writes raise the revision of an old copy too, so single keys are compared as well.
  if (entry.revision != kAbsent && entry.revision < Revision{state.registration_revision()}) {
    return request_rebuild();
  }
  return membership_.verify_record({.name = state.account_name(),
                                    .id = AccountId{state.account_id()},
                                    .revision = Revision{state.account_revision()}});
}

Result<std::string> RollbackCheck::describe_seen_state(std::string_view server) {
  if (server != server_) {
    return make_error(ErrorCode::kUnavailable, "another server has this address: server={}",
                      server);
  }
  // A process that has not reached etcd yet has not loaded them.
  if (!membership_.has_joined()) {
    TDB_TRY(membership_.get_local_records().read_labels());
  }
  const Registration& registration = membership_.get_registration();
  const AccountRecord record = membership_.get_local_records().get_newest_record();
  const Revision registration_revision = registration.get_min_revision();
  wire::SeenState state;
  state.set_store_id(registration.get_store_id());
  state.set_has_joined(membership_.has_joined());
  state.set_highest_revision(to_number(
      std::max({directory_.get_known_revision(), registration_revision, record.revision})));
  state.set_registration_revision(to_number(registration_revision));
  state.set_account_name(record.name);
  state.set_account_id(to_number(record.id));
  state.set_account_revision(to_number(record.revision));
  return state.SerializeAsString();
}

}  // namespace tenantdb::cluster
