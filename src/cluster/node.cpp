#include "cluster/node.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/membership.h"
#include "cluster/directory/name_claims.h"
#include "cluster/directory/placement.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/history_fetcher.h"
#include "cluster/replication/replica_service.h"
#include "cluster/replication/witness_service.h"
#include "cluster/roles/archive_takeover.h"
#include "cluster/roles/controller_table.h"
#include "cluster/roles/drop_expiry.h"
#include "cluster/roles/head_review.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr Duration kHintTimeout = 1s;
constexpr Duration kHandOverGracePeriod = 200ms;
constexpr Duration kRecoveryStartTimeout = 10s;
// A new account is returned without its standby after this long.
constexpr Duration kStandbyWaitTimeout = 10s;

using State = AccountController::State;

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kAborted;
}

}  // namespace

class Node::Implementation final : public Membership::Host {
 public:
  Implementation(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
                 net::RpcNode& rpc, txn::Store& store, ServerIdentity identity,
                 ClusterOptions options);

  Result<void> check_silent_servers();
  Result<void> start(TimePoint deadline);
  void stop();
  Result<AccountRecord> create_account(const std::string& name,
                                       const AccountInitializer& initialize, TimePoint deadline,
                                       const AccountSeed& seed);
  Result<void> hand_over_accounts(TimePoint deadline);
  Result<std::shared_ptr<AccountController>> get_controller(AccountId id) const;
  Result<void> rename_account(AccountController& controller, const Command& command,
                              TimePoint deadline);
  // Makes `record` the durable label of the owner's copy, if that is here.
  Result<void> save_label(const AccountRecord& record);
  void wake_controllers();

  // Repeats `attempt` after directory errors, until `deadline` or stop().
  template <typename Attempt>
  auto retry_until(TimePoint deadline, Attempt attempt) {
    for (Duration delay = options.retry_interval / 4;; delay = std::min<Duration>(2 * delay, 1s)) {
      auto result = attempt();
      // The jitter spreads the requests of a fleet that starts at once.
      const TimePoint retry_time =
          runtime.now() + delay / 2 + Duration(runtime.generate_random() % delay.count());
      if (result.ok() || !is_retryable(result.error().code) || retry_time >= deadline ||
          context.stopped.wait_until(retry_time)) {
        return result;
      }
    }
  }

  Runtime& runtime;
  const ServerIdentity identity;
  const ClusterOptions options;
  const Registry registry;
  std::function<void()> handle_replacement = [] {};
  Membership membership;
  DirectoryWriter& writer;
  Registration& registration;
  ServerLease lease;
  PauseMonitor pauses;
  RollbackCheck rollback_check;
  WritePacer write_pacer;
  RouteTable routes;
  PeerSelector peers;
  RoutePublisher route_publisher;
  MoveTable moves;
  TransferScheduler transfers;
  DiskMonitor disks;
  TaskGroup tasks;
  TakeoverIntents takeover_intents;
  ReplicationContext replication;
  FailureDetector detector;
  OutgoingLinks links;
  WitnessSelector witness_servers;
  NodeContext context;
  ControllerTable controllers;
  HistoryFetcher history_fetcher;
  CopyCheckService copy_check_service;
  WitnessService witness_service;
  ArchiveTakeover archive_takeover;
  ReplicaService replica_service;

 private:
  void assign_copies(std::vector<CopyInventory::Assignment> assignments,
                     const ServerRecord& server) override;
  bool has_role(const std::string& name, AccountId id) const override;
  std::vector<AccountRecord> list_confirmed_records() const override;
  std::optional<AccountRecord> find_current_witness_record(txn::CopyKey key) const override {
    return witness_service.find_current_record(key);
  }
  void drop_copies(AccountId id) override;
  void set_copies_aside(AccountId id) override;
  Result<std::optional<AccountRecord>> ask_for_record(const std::string& server,
                                                      AccountId id) override;
  std::vector<std::string> list_diverged_accounts() const override;
  Result<void> delete_diverged_copies(const std::string& name) override;
  Result<void> fill_account(const std::shared_ptr<txn::Account>& account,
                            const AccountInitializer& initialize, const AccountSeed& seed);
  void handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                     wire::Attach attach);
  Result<void> handle_hint(void (AccountController::*handler)(AccountRecord),
                           net::RpcStream& stream);
  void handle_lost_peer();
  void collect_takeover_intents(const TakeoverIntents::Scope& scope);
  void run_housekeeping();
  void run_membership();
  void run_peer_classification();
  void stop_roles();
  void stop_replaced_process();

  Event exit_requested_;
  bool has_assigned_copies_ = false;
};

Node::Implementation::Implementation(Runtime& runtime, FileSystem& file_system,
                                     CheckedDirectory& directory, net::RpcNode& rpc,
                                     txn::Store& store, ServerIdentity identity,
                                     ClusterOptions options)
    : runtime(runtime),
      identity(identity),
      options(options),
      registry(directory),
      membership(runtime, file_system, directory, rpc, store, identity, options, *this),
      writer(membership.get_writer()),
      registration(membership.get_registration()),
      lease(runtime, directory, writer, rpc, identity.name, !identity.lock_id.empty()),
      pauses(runtime, directory,
             std::bind_front(&Registration::require_server_check, &registration)),
      rollback_check(runtime, directory, membership, rpc, identity.name, this->options,
                     [this](const std::string& server) {
                       return detector.is_peer_lost(server, CopyRole::kStandby);
                     }),
      write_pacer(runtime, directory),
      routes(runtime, directory, rpc, identity.name,
             [this](const AccountRecord& record) { route_publisher.publish_owner(record); }),
      peers(runtime, directory, routes.get_addresses(), identity, options),
      route_publisher(runtime, rpc, routes, [this] { return membership.verify_directory(); }),
      moves(runtime),
      transfers(runtime, store, options),
      disks(runtime, file_system, store, identity.data_directory, options,
            [this] { wake_controllers(); }),
      tasks(runtime),
      takeover_intents(runtime, file_system, directory, writer, tasks, identity.data_directory,
                       std::bind_front(&Implementation::collect_takeover_intents, this)),
      replication{.runtime = runtime,
                  .file_system = store.get_file_system(),
                  .rpc = rpc,
                  .store = store,
                  .directory = writer,
                  .registration = registration,
                  .addresses = routes.get_addresses(),
                  .transfers = transfers,
                  .disks = disks,
                  .tasks = tasks,
                  .identity = this->identity,
                  .options = this->options},
      detector(replication, {.on_peer_lost = [this] { handle_lost_peer(); },
                             .on_isolation = [this] { route_publisher.report_isolation(); }}),
      links(replication, detector),
      witness_servers(replication, peers, links),
      context{replication,     directory,   registration,    lease, pauses,
              rollback_check,  write_pacer, detector,        links, peers,
              witness_servers, routes,      route_publisher, moves, membership.get_local_records(),
              takeover_intents},
      controllers(context),
      history_fetcher(replication),
      copy_check_service(replication),
      witness_service(replication, membership.get_local_records()),
      archive_takeover(context, controllers),
      replica_service(replication, registration, detector,
                      std::bind_front(&Implementation::handle_attach, this)) {
  routes.get_addresses().suggest_address(identity.name, identity.peer_address);
  routes.set_silence_handler(std::bind_front(&ReplicaService::check_owner, &replica_service));
  routes.set_missing_commits_handler(
      [this](const AccountRecord& record, CommitWatermark watermark) {
        if (const auto controller = controllers.find_controller(record.id)) {
          controller->check_watermark(watermark);
        }
      });
  // That owner may be a clone, which has started while this machine and its clocks were paused.
  routes.set_later_owner_handler([this](const AccountRecord& record) {
    if (get_copy_count(record, this->options.copy_count) == 1 && record.standbys.empty()) {
      TDB_PROBE("cluster.gateway_reported_successor");
      lease.require_confirmation();
    }
  });
  routes.set_demand_handler([this](const RouteEntry& entry) {
    if (const auto controller = controllers.find_controller(entry.get_account_id())) {
      controller->record_use();
    }
  });
  rpc.register_stream_handler(
      kRecordHintMethod,
      std::bind_front(&Implementation::handle_hint, this, &AccountController::observe_record));
  rpc.register_stream_handler(kRecordRewriteMethod,
                              std::bind_front(&Implementation::handle_hint, this,
                                              &AccountController::handle_rewrite_request));
}

Result<void> Node::Implementation::start(TimePoint deadline) {
  TDB_TRY(validate_name("server", identity.name));
  replication.store.set_damage_handler([this](txn::CopyKey key) {
    if (const auto controller = controllers.find_controller(key.account)) {
      controller->handle_damage();
    }
  });
  TDB_TRY(retry_until(deadline, [&] { return membership.join_cluster(); }));
  if (lease.is_required()) {
    lease.start_renewals(tasks, context.stopped);
  }
  if (registration.awaits_account_lease()) {
    tasks.spawn("lease expiry", [this] { registration.await_account_lease(context.stopped); });
  }
  tasks.spawn("successor refresh", [this] { peers.run_refreshes(context.stopped); });
  pauses.start(tasks, context.stopped);
  detector.start();
  witness_service.start();
  replica_service.start();
  history_fetcher.start();
  tasks.spawn(
      "cluster housekeeping", [this] { run_housekeeping(); }, Placement::kRoleLoop);
  tasks.spawn(
      "loop watchdog", [this] { replication.watchdog.run(context.stopped); },
      Placement::kControlLoop);
  tasks.spawn(
      "peer classification", [this] { run_peer_classification(); }, Placement::kRoleLoop);
  rollback_check.start(tasks, context.stopped, [this] {
    return detector.list_peers_since(runtime.now() - options.get_suspicion_timeout());
  });
  tasks.spawn("disk monitor", [this] {
    TimePoint sample_time = runtime.now() + kTickInterval;
    while (!context.stopped.wait_until(runtime.now() + DiskMonitor::kSyncSampleInterval)) {
      disks.sample_sync_time();
      if (runtime.now() >= sample_time) {
        disks.take_sample();
        sample_time = runtime.now() + kTickInterval;
      }
    }
  });
  tasks.spawn(
      "drop expiry",
      [this] {
        DropExpiry expiry(runtime);
        while (
            !context.stopped.wait_until(runtime.now() + DropExpiry::get_check_interval(options))) {
          expiry.advance_grace_periods(controllers.list_controllers());
        }
      },
      Placement::kBulkLoop);
  tasks.spawn(
      "witness review",
      [this] {
        while (!context.stopped.wait_until(runtime.now() + kTickInterval)) {
          witness_service.review_witnesses(
              std::bind_front(&ArchiveTakeover::review_witness, &archive_takeover));
        }
      },
      Placement::kBulkLoop);
  tasks.spawn(
      "head review",
      [this] {
        while (!context.stopped.wait_until(runtime.now() + kTickInterval)) {
          std::ignore = review_head_reports(membership.get_head_reports(), context, controllers);
        }
      },
      Placement::kBulkLoop);
  tasks.spawn(
      "cluster membership", [this] { run_membership(); }, Placement::kRoleLoop);
  // On a dense server, an account confirms its record in the background, or as soon as a client
  // waits for it.
  auto awaited_controllers = controllers.list_controllers();
  if (awaited_controllers.size() > options.idle_request_count &&
      !registration.get_record().disk.is_rolled_back) {
    awaited_controllers.clear();
  }
  for (const auto& controller : awaited_controllers) {
    const State state =
        controller->wait_for_state([](const State& state) { return state.is_confirmed; }, deadline);
    if (context.stopped.is_set() || !(state.is_confirmed || state.is_finished)) {
      return make_error(ErrorCode::kUnavailable, "could not confirm a record: account={}",
                        state.status.record.name);
    }
  }
  return retry_until(deadline, [&] { return registration.clear_rollback(); });
}

void Node::Implementation::assign_copies(std::vector<CopyInventory::Assignment> assignments,
                                         const ServerRecord& server) {
  replication.is_draining = server.draining;
  // One conflict fails a whole transaction of confirmations. In this order, servers that start
  // together begin with disjoint records, and those shared with one peer are adjacent.
  std::vector<std::tuple<bool, std::vector<std::string>, std::size_t>> order;
  for (const CopyInventory::Assignment& assignment : assignments) {
    order.emplace_back(assignment.record.owner.server != identity.name,
                       get_copy_servers(assignment.record), order.size());
  }
  std::ranges::sort(order);
  const bool is_start = !std::exchange(has_assigned_copies_, true);
  const bool has_copied_files = is_start && replication.store.get_identity().is_copy_of_open_wal;
  if (is_start && !has_copied_files) {
    takeover_intents.inherit_intents(registration.get_previous_process(), assignments);
  }
  for (const auto& [is_replica, servers, index] : order) {
    auto& [record, copies, may_be_outdated] = assignments[index];
    may_be_outdated |= has_copied_files && !is_replica && record.standbys.empty() &&
                       (record.copy_count == 1 || record.commits_alone);
    const CopyHealth health =
        server.disk.is_rolled_back || may_be_outdated ? CopyHealth::kOutdated : CopyHealth::kIntact;
    if (!context.stopped.is_set()) {
      controllers.open_controller(record, std::move(copies), health)->observe_record(record);
    }
  }
}

Result<void> Node::Implementation::check_silent_servers() {
  return registration.check_silent_servers([this](const std::string& server) -> Result<void> {
    TDB_TRY(rollback_check.verify_servers({server}));
    return {};
  });
}

bool Node::Implementation::has_role(const std::string& /*name*/, AccountId id) const {
  const auto controller = controllers.find_controller(id);
  return controller && !controller->is_finished();
}

std::vector<AccountRecord> Node::Implementation::list_confirmed_records() const {
  std::vector<AccountRecord> records;
  for (const auto& controller : controllers.list_controllers()) {
    if (State state = controller->get_state(); state.is_confirmed) {
      records.push_back(std::move(state.status.record));
    }
    yield_if_due();
  }
  return records;
}

void Node::Implementation::drop_copies(AccountId id) {
  if (const auto controller = controllers.find_controller(id)) {
    controller->observe_drop();
  }
}

void Node::Implementation::set_copies_aside(AccountId id) {
  if (const auto controller = controllers.find_controller(id)) {
    controller->set_aside();
  }
}

Result<std::optional<AccountRecord>> Node::Implementation::ask_for_record(const std::string& server,
                                                                          AccountId id) {
  TDB_ASSIGN(const std::string address,
             routes.get_addresses().refresh_address(server, writer.make_deadline()));
  wire::RouteQuery query;
  query.add_account_ids(to_number(id));
  query.set_requires_verified_directory(true);
  TDB_ASSIGN(const wire::RouteAnswer answer,
             query_routes(replication.rpc, address, query, runtime.now() + kHintTimeout));
  if (answer.events().empty()) {
    return std::nullopt;
  }
  TDB_ASSIGN(AccountRecord record, from_wire(answer.events(0).record()));
  return record;
}

std::vector<std::string> Node::Implementation::list_diverged_accounts() const {
  std::vector<std::string> names = witness_service.list_diverged_accounts();
  for (const auto& controller : controllers.list_controllers()) {
    if (CopyStatus status = controller->get_state().status; status.has_diverged_copy) {
      names.push_back(std::move(status.record.name));
    }
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

Result<void> Node::Implementation::delete_diverged_copies(const std::string& name) {
  TDB_TRY(witness_service.discard_diverged_logs(name));
  const auto controller = controllers.find_controller(name, ErrorCode::kNotFound);
  return controller.ok() ? (*controller)->delete_diverged_copies() : Result<void>();
}

void Node::Implementation::run_membership() {
  TimePoint peer_check_time = runtime.now();
  while (!context.stopped.wait_until(runtime.now() + kTickInterval)) {
    // A replaced peer that cannot reach the directory does not stop by itself.
    if (runtime.now() >= peer_check_time + kRegistrationCheckInterval) {
      std::ignore = routes.get_addresses().refresh_addresses(
          detector.list_peers_since(std::exchange(peer_check_time, runtime.now())),
          std::bind_front(&Registration::read_with_registration, &registration));
    }
    membership.run_maintenance();
    if (writer.is_replaced()) {
      TDB_PROBE("cluster.process_replaced");
      log_error("stopping, since the server was removed or replaced: server={}", identity.name);
      stop_replaced_process();
      return handle_replacement();
    }
  }
}

void Node::Implementation::run_peer_classification() {
  while (!context.stopped.wait_until(runtime.now() + PeerClassifier::kInterval)) {
    PeerClassifier::Verdict verdict =
        replication.peer_classifier.classify_peers(runtime.now(), disks.get_latest_sync_time());
    for (const auto& [server, reason] : verdict.exclusions) {
      TDB_PROBE("cluster.peer_excluded");
      log_warning("avoiding a peer: server={}: {}", server, reason);
    }
    if (verdict.has_changed) {
      wake_controllers();
    }
    // The heartbeats of a link to any other peer give the comparison.
    if (std::vector<std::string>& servers = verdict.unverified_servers; !servers.empty()) {
      std::ranges::copy(replication.list_unfit_peers(), std::back_inserter(servers));
      if (const Result<std::string> server = peers.choose_peer(servers, false); server.ok()) {
        links.open_link(*server);
      }
    }
  }
}

void Node::Implementation::stop_roles() {
  context.stopped.set();
  moves.stop();
  replication.store.set_damage_handler([](txn::CopyKey) {});
  detector.stop();
  write_pacer.stop();
  replica_service.stop();
  history_fetcher.stop();
  wake_controllers();
  links.stop();
}

void Node::Implementation::stop_replaced_process() {
  const auto previous_controllers = controllers.list_controllers();
  stop_roles();
  const TimePoint watermark_time = registration.get_write_time();
  std::set<AccountId> recent_ids;
  for (const auto& controller : previous_controllers) {
    const State state = controller->wait_for_state([](const State&) { return false; }, kNoDeadline);
    if (controller->get_urgency(watermark_time) != Urgency::kIdle) {
      recent_ids.insert(state.status.record.id);
    }
  }
  const auto is_recent = [&](AccountId id) { return recent_ids.contains(id); };
  // If the process is stopped first, its next start reports the heads.
  while (!membership.get_head_reports().report_replaced_process(is_recent).ok() &&
         !exit_requested_.wait_until(runtime.now() + kTickInterval)) {
  }
}

void Node::Implementation::stop() {
  exit_requested_.set();
  stop_roles();
  route_publisher.stop();
  routes.stop();
  tasks.join();
  if (const Result<void> result = registration.record_stop(); !result.ok()) {
    log_warning("could not note the stop on the disk: {}", result.error().message);
  }
  writer.suspend_requests();
}

void Node::Implementation::wake_controllers() {
  for (const auto& controller : controllers.list_controllers()) {
    controller->wake();
  }
}

void Node::Implementation::handle_lost_peer() {
  // The other peers of a dense server are about to write as many records as this one.
  context.is_dense = controllers.list_controllers().size() > options.idle_request_count;
  if (context.is_dense) {
    // The idle accounts' delay counts from the start of the silence.
    write_pacer.postpone_writes(options.get_idle_failure_delay() - options.standby_timeout);
  }
  wake_controllers();
}

void Node::Implementation::collect_takeover_intents(const TakeoverIntents::Scope& scope) {
  // Only a write withdraws an intent, and a directory at its quota answers nothing but reads.
  if (!registration.rewrite_record().ok()) {
    return;
  }
  for (const auto& controller : controllers.list_controllers()) {
    controller->request_takeover_intent(scope);
    yield_if_due();
  }
}

void Node::Implementation::run_housekeeping() {
  TimePoint sample_time = runtime.now();
  while (!context.stopped.wait_until(runtime.now() + kTickInterval)) {
    const TimePoint previous_time = std::exchange(sample_time, runtime.now());
    const ServerLoad load = context.load.take_sample(sample_time - previous_time);
    if (context.has_finished_controller.exchange(false)) {
      std::ignore = controllers.list_controllers();  // It forgets them.
    }
    moves.remove_expired_moves();
    if (const Result<void> result =
            registration.report_load(load, context.load.get_placement_revision());
        !result.ok() && !is_retryable(result.error().code)) {
      log_error("could not update the registration: {}", result.error().message);
    }
  }
}

void Node::Implementation::handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                                         wire::Attach attach) {
  Result<AccountRecord> record = from_wire(attach.record());
  if (!record.ok() || record->owner.server == identity.name) {
    link->get_link().fail({ErrorCode::kInvalidArgument, "invalid record in an attach message"});
    return;
  }
  if (is_witness(*record, {identity.name, CopyId{attach.copy_id()}})) {
    return witness_service.handle_attach(link, feed_id, std::move(*record), std::move(attach));
  }
  if (membership.get_inventory().is_unexplained(record->id) &&
      !has_role(record->name, record->id)) {
    wire::FeedMessage message;
    *message.mutable_failure() =
        to_wire(make_error(ErrorCode::kAborted, "the copy is set aside: server={}", identity.name));
    link->get_link().send_message(feed_id, std::move(message));
    return;
  }
  const auto controller = controllers.open_controller(*record);
  controller->handle_attach(link, feed_id, std::move(*record), std::move(attach));
}

Result<void> Node::Implementation::handle_hint(void (AccountController::*handler)(AccountRecord),
                                               net::RpcStream& stream) {
  wire::Record message;
  TDB_TRY(receive_message(stream, message, runtime.now() + kHintTimeout));
  TDB_ASSIGN(AccountRecord record, from_wire(message));
  if (const auto controller = controllers.find_controller(record.id)) {
    std::invoke(handler, *controller, std::move(record));
  }
  return {};
}

Result<AccountRecord> Node::Implementation::create_account(const std::string& name,
                                                           const AccountInitializer& initialize,
                                                           TimePoint deadline,
                                                           const AccountSeed& seed) {
  TDB_TRY(validate_name("account",
                        seed.drop_time ? name.substr(0, name.find(kDroppedNameSeparator)) : name));
  TDB_TRY(replication.check_admission(/*is_only_copy=*/true));
  const txn::CopyKey key{context.generate_id<AccountId>(), context.generate_id<CopyId>()};
  std::vector<DirectoryEntry> name_entries;
  TDB_TRY(retry_until(deadline, [&]() -> Result<void> {
    TDB_ASSIGN(name_entries, membership.read_verified_entries(list_name_keys(name, key.account)));
    TDB_TRY(check_account_name(writer, name, name_entries));
    TDB_TRY(pauses.compare_terms());
    return check_silent_servers();
  }));
  AccountRecord draft{
      .name = name,
      .id = key.account,
      .epoch = Epoch{1},
      .owner = {
          .server = identity.name, .copy_id = key.copy, .incarnation = writer.get_incarnation()}};
  draft.copy_count = seed.copy_count;
  if (seed.drop_time) {
    // The negative revision orders it by its time, before every drop in this cluster.
    draft.drop = {Revision{seed.drop_time->time_since_epoch().count() - INT64_MAX}, *seed.drop_time,
                  std::chrono::ceil<std::chrono::milliseconds>(options.drop_grace_period)};
    draft.was_renamed = true;
  }
  membership.begin_creation(key.account);
  const absl::Cleanup end_creation = [&] { membership.end_creation(key.account); };
  TDB_ASSIGN(const auto account,
             replication.store.create_copy(key, {.metadata = encode_label({name, draft}),
                                                 .snapshot_head = seed.snapshot_head}));
  if (const Result<void> result = fill_account(account, initialize, seed); !result.ok()) {
    std::ignore = replication.store.delete_copy(key);  // Otherwise the next start deletes it.
    return result.error();
  }
  // This saves the owner its first write. Without a result, it searches again by itself.
  if (get_copy_count(draft, options.copy_count) > 1) {
    if (const auto peer = peers.choose_peer(replication.list_unfit_peers(), false); peer.ok()) {
      draft = add_candidate(std::move(draft), {*peer, context.generate_id<CopyId>()});
    }
  }
  // No deadline applies: the copy can be neither used nor deleted until the outcome is known.
  const Result<AccountRecord> record = retry_until(
      kNoDeadline, [&] { return claim_account(writer, draft, std::exchange(name_entries, {})); });
  if (record.has_error(ErrorCode::kAlreadyExists)) {
    std::ignore = replication.store.delete_copy(key);
  }
  TDB_TRY(record);
  // With the draft's label, a rebuild of the directory would take the copy for a failed creation.
  membership.get_local_records().observe_record(*record);
  const Result<void> label_result = membership.get_local_records().save_label(*account);
  const auto controller = controllers.open_controller(*record, {account});
  controller->record_use();
  const State state =
      controller->wait_for_state([](const State& state) { return state.is_placement_settled; },
                                 std::min(deadline, runtime.now() + kStandbyWaitTimeout));
  // Once for each peer and term. The standby's removal would otherwise make clients wait for it.
  for (const CopyLocation& standby : state.status.record.standbys) {
    std::ignore = rollback_check.verify_servers({standby.server});
  }
  TDB_TRY(label_result);
  return state.status.record;
}

Result<void> Node::Implementation::fill_account(const std::shared_ptr<txn::Account>& account,
                                                const AccountInitializer& initialize,
                                                const AccountSeed& seed) {
  if (seed.fill) {
    TDB_TRY(seed.fill(*account));
  }
  TDB_TRY(account->become_owner({.epoch = Epoch{1}}));
  Result<void> result = initialize(account);
  account->become_replica();
  return result;
}

Result<std::shared_ptr<AccountController>> Node::Implementation::get_controller(
    AccountId id) const {
  if (auto controller = controllers.find_controller(id)) {
    return controller;
  }
  return make_error(ErrorCode::kNotOwner, "not the owner: account_id={:016x}", to_number(id));
}

Result<void> Node::Implementation::save_label(const AccountRecord& record) {
  membership.get_local_records().observe_record(record);
  const auto copy = replication.store.find_copy({record.id, record.owner.copy_id});
  return copy ? membership.get_local_records().save_label(*copy) : Result<void>();
}

Result<void> Node::Implementation::rename_account(AccountController& controller,
                                                  const Command& command, TimePoint deadline) {
  TDB_TRY(retry_until(deadline, [&] { return controller.run_command(command); }));
  // With the previous label, a rebuild of the directory would revert the command.
  const AccountRecord record = controller.get_state().status.record;
  const Result<void> result = save_label(record);
  // A drop must succeed on a full disk, and reverting it deletes nothing.
  return record.drop ? Result<void>() : result;
}

Result<void> Node::Implementation::hand_over_accounts(TimePoint deadline) {
  replication.is_handing_over = true;
  wake_controllers();
  const auto is_done = [](const State& state) {
    return !(state.status.serving || state.is_moving) || state.status.record.standbys.empty();
  };
  for (const auto& controller : controllers.list_controllers()) {
    if (const State state = controller->wait_for_state(is_done, deadline); !is_done(state)) {
      return make_error(ErrorCode::kTimeout, "could not hand over: account={} standby={}",
                        state.status.record.name, state.status.record.standbys.front().server);
    }
  }
  // The new owners need this server as their standby until they have begun to serve, and gateways
  // need it until they have fetched their sessions.
  context.stopped.wait_until(std::min(deadline, runtime.now() + kHandOverGracePeriod));
  return {};
}

Node::Node(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
           net::RpcNode& rpc, txn::Store& store, ServerIdentity identity, ClusterOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, file_system, directory, rpc, store,
                                                       std::move(identity), options)) {}

Node::~Node() {
  stop();
}

void Node::set_replacement_handler(std::function<void()> handler) {
  implementation_->handle_replacement = std::move(handler);
}

Result<void> Node::start(TimePoint deadline) {
  return implementation_->start(deadline);
}

void Node::stop() {
  implementation_->stop();
}

Membership& Node::get_membership() {
  return implementation_->membership;
}

ParallelConfirmer::LocalFeedFinder Node::get_local_feed_finder() {
  return std::bind_front(&ReplicaService::find_local_feed, &implementation_->replica_service);
}

Router& Node::get_router() {
  return implementation_->routes;
}

Result<AccountRecord> Node::create_account(const std::string& name,
                                           const AccountInitializer& initialize, TimePoint deadline,
                                           const AccountSeed& seed) {
  return implementation_->create_account(name, initialize, deadline, seed);
}

Result<void> Node::require_upgraded_servers(TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto servers, node.retry_until(deadline, [&] {
    return node.registry.list_servers(node.writer.make_deadline());
  }));
  for (const ServerRecord& server : servers) {
    if (!server.identity.supports_undrop) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server={} cannot keep a dropped account; upgrade or remove it, or delete "
                        "the account at once with --purge",
                        server.identity.name);
    }
  }
  return {};
}

Result<void> Node::drop_account(AccountId id, TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller, node.get_controller(id));
  TDB_TRY(require_upgraded_servers(deadline));
  const AccountRecord record = controller->get_state().status.record;
  const DropState drop{
      record.revision, node.runtime.get_wall_time(),
      std::chrono::ceil<std::chrono::milliseconds>(node.options.drop_grace_period)};
  return node.rename_account(
      *controller,
      {.kind = Command::Kind::kRename,
       .expected_drop = record.drop,
       .name = record.drop ? record.name : make_dropped_name(record.name, id),
       .drop = record.drop.value_or(drop)},
      deadline);
}

Result<void> Node::undrop_account(AccountId id, const std::string& name, TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_TRY(validate_name("account", name));
  TDB_ASSIGN(const auto controller, node.get_controller(id));
  TDB_TRY(node.retry_until(deadline, [&]() -> Result<void> {
    TDB_TRY(node.membership.verify_directory());
    return node.check_silent_servers();
  }));
  const AccountRecord record = controller->get_state().status.record;
  if (!record.drop && record.name != name) {
    return make_error(ErrorCode::kFailedPrecondition, "the account is not dropped: account={}",
                      record.name);
  }
  return node.rename_account(
      *controller, {.kind = Command::Kind::kRename, .expected_drop = record.drop, .name = name},
      deadline);
}

Result<void> Node::purge_account(const std::string& name, TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller, node.controllers.find_controller(name, ErrorCode::kNotOwner));
  const AccountRecord record = controller->get_state().status.record;
  if (record.name != name) {
    return make_error(ErrorCode::kNotOwner, "the account was renamed: account={}", name);
  }
  TDB_TRY(node.retry_until(deadline, [&] {
    return controller->run_command({.kind = Command::Kind::kPurge, .expected_drop = record.drop});
  }));
  // The login is free already; this only removes its key.
  std::ignore = cluster::release_login(node.writer, record.id, name);
  return {};
}

Result<void> Node::claim_login(AccountId account_id, const std::string& login, TimePoint deadline,
                               LoginOrigin origin) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller, node.get_controller(account_id));
  const LoginRecord holder{controller->get_state().status.record.name, account_id};
  return node.retry_until(deadline, [&]() -> Result<void> {
    TDB_TRY(node.membership.verify_directory());
    return cluster::claim_login(node.writer, holder, login, origin);
  });
}

Result<void> Node::release_login(AccountId account_id, const std::string& login, TimePoint deadline,
                                 const std::function<Result<void>()>& confirm) {
  Implementation& node = *implementation_;
  return node.retry_until(
      deadline, [&] { return cluster::release_login(node.writer, account_id, login, confirm); });
}

Result<MoveStatus> Node::start_move(const std::string& account_name, const std::string& destination,
                                    TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller,
             node.controllers.find_controller(account_name, ErrorCode::kNotOwner));
  if (destination == node.identity.name) {
    const State state = controller->wait_for_state(
        [](const State& state) {
          return state.status.serving || state.status.role != CopyRole::kOwner;
        },
        deadline);
    if (state.status.serving && !state.status.record.move) {
      return MoveStatus{.account_name = account_name,
                        .source = destination,
                        .destination = destination,
                        .phase = MovePhase::kCompleted};
    }
    return make_error(
        state.status.role == CopyRole::kOwner ? ErrorCode::kFailedPrecondition
                                              : ErrorCode::kNotOwner,
        "the server does not serve the account, or is moving it: account={} server={}",
        account_name, destination);
  }
  // The link's handshakes overlap with the directory's requests.
  TaskGroup tasks(node.runtime);
  tasks.spawn("destination link", [&] {
    if (node.routes.get_addresses()
            .refresh_address(destination, node.writer.make_deadline())
            .ok()) {
      node.links.open_link(destination);
    }
  });
  TDB_ASSIGN(const ServerRecord server, node.retry_until(deadline, [&] {
    return node.registry.get_server(destination, node.writer.make_deadline());
  }));
  if (server.draining) {
    return make_error(ErrorCode::kFailedPrecondition, "the destination is draining: server={}",
                      destination);
  }
  tasks.join();
  TDB_TRY(node.retry_until(deadline, [&] {
    return controller->run_command({Command::Kind::kStartMove, destination});
  }));
  return node.moves.wait_for_move(account_name, node.runtime.now());
}

Result<MoveStatus> Node::wait_for_move(const std::string& account_name, TimePoint deadline) {
  return implementation_->moves.wait_for_move(account_name, deadline);
}

Result<MoveStatus> Node::cancel_move(const std::string& account_name, TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller,
             node.controllers.find_controller(account_name, ErrorCode::kNotOwner));
  const auto before = node.moves.wait_for_move(account_name, node.runtime.now());
  const Result<void> result = node.retry_until(
      deadline, [&] { return controller->run_command({Command::Kind::kCancelMove}); });
  // A move that was running has ended, one way or another, if there is nothing left to cancel.
  const bool was_running = before.ok() && !has_ended(before->phase);
  if (!result.ok() && (!was_running || is_retryable(result.error().code))) {
    return result.error();
  }
  return node.moves.wait_for_move(account_name, deadline);
}

std::vector<MoveStatus> Node::list_moves() const {
  return implementation_->moves.list_running_moves();
}

Result<void> Node::move_standby(const std::string& account_name, const std::string& destination,
                                TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller,
             node.controllers.find_controller(account_name, ErrorCode::kNotOwner));
  return node.retry_until(deadline, [&]() -> Result<void> {
    TDB_TRY(node.registry.get_server(destination, node.writer.make_deadline()));
    return controller->run_command({Command::Kind::kMoveStandby, destination});
  });
}

Result<void> Node::set_copy_count(const std::string& account_name, int copy_count,
                                  TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_ASSIGN(const auto controller,
             node.controllers.find_controller(account_name, ErrorCode::kNotOwner));
  TDB_TRY(node.retry_until(deadline, [&] {
    return controller->run_command(
        {.kind = Command::Kind::kSetCopyCount, .copy_count = copy_count});
  }));
  // With the previous label, a rebuild of the directory would revert the command.
  return node.save_label(controller->get_state().status.record);
}

Result<std::vector<ServerRecord>> Node::list_peers() {
  return implementation_->peers.list_peers();
}

std::optional<std::string> Node::find_peer_address(const std::string& server) const {
  return implementation_->routes.get_addresses().find_address(server);
}

Result<void> Node::set_draining(bool draining, TimePoint deadline) {
  Implementation& node = *implementation_;
  TDB_TRY(node.retry_until(deadline, [&] { return node.registration.set_draining(draining); }));
  node.replication.is_draining = draining;
  node.wake_controllers();
  return {};
}

void Node::set_certificate_expiry(WallTime time) {
  implementation_->disks.set_certificate_expiry(time);
}

Result<void> Node::hand_over_accounts(TimePoint deadline) {
  return implementation_->hand_over_accounts(deadline);
}

Result<AccountRecord> Node::recover_account(const std::string& name, TimePoint deadline) {
  Implementation& node = *implementation_;
  // The timeout does not apply to a restore from the archive.
  const auto restore_copy = [&](const AccountRecord& record, const txn::Account& local_copy) {
    const TimePoint start_time = node.runtime.now();
    auto copy = node.archive_takeover.restore_for_recovery(record, local_copy);
    if (deadline != kNoDeadline) {
      deadline += node.runtime.now() - start_time;
    }
    return copy;
  };
  // The adoption of an undecided account's copy involves no RoleMachine, and ends the witness.
  if (const Result<AccountRecord> record =
          node.registry.get_account(name, node.writer.make_deadline());
      record.ok() && record->is_undecided) {
    for (const auto& copy : list_full_copies(node.replication.store)) {
      if (copy->get_key().account != record->id || copy->is_owner() ||
          copy->is_awaiting_snapshot() || copy->get_quarantine_reason()) {
        continue;
      }
      RecoveredLog log = recover_log(node.replication, *record, *copy);
      if (requires_snapshot(log.completion)) {
        // The adoption takes the latest copy.
        TDB_ASSIGN(const auto restored_copy, restore_copy(*record, *copy));
        if (restored_copy) {
          log = recover_log(node.replication, *record, *restored_copy);
        }
      }
      if (!requires_snapshot(log.completion)) {
        TDB_TRY(log.completion);
      }
      if (!log.has_all_commits.ok()) {
        log_warning("recovering without the witness's log: account={}: {}", name,
                    log.has_all_commits.error().message);
      }
    }
  }
  const Result<void> adoption =
      node.retry_until(deadline, [&] { return node.membership.adopt_copy(name); });
  if (!adoption.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(adoption);
  }
  TDB_ASSIGN(const auto controller, node.controllers.find_controller(name, ErrorCode::kNotFound));
  if (!adoption.ok()) {
    Command command{Command::Kind::kRecover};
    const auto run_command = [&] { return controller->run_command(command); };
    Result<void> result = node.retry_until(deadline, run_command);
    if (requires_snapshot(result)) {
      TDB_ASSIGN(const auto local_copy, controller->find_recovery_copy());
      TDB_ASSIGN(const auto copy, restore_copy(controller->get_state().status.record, *local_copy));
      if (copy) {
        TDB_TRY(controller->add_restored_copy(copy));
        command.copy_id = copy->get_key().copy;
      }
      command.has_tried_snapshot = true;
      result = node.retry_until(deadline, run_command);
    }
    TDB_TRY(result);
  }
  // Transfers, and requests to a source that does not answer, may have exceeded `deadline`.
  deadline = std::max(deadline, node.runtime.now() + kRecoveryStartTimeout);
  const AccountRecord record =
      controller->wait_for_state([](const State& state) { return state.status.serving; }, deadline)
          .status.record;
  // The previous label may mark the copy as outdated, which a crash would otherwise bring back.
  // After a failure, the periodic save repeats the write.
  std::ignore = node.save_label(record);
  return record;
}

std::vector<CopyStatus> Node::list_copies() const {
  std::vector<CopyStatus> copies;
  for (const auto& controller : implementation_->controllers.list_controllers()) {
    CopyStatus& copy = copies.emplace_back(controller->get_state().status);
    const std::optional<CopyId> id = find_copy_id(copy.record, implementation_->identity.name);
    copy.lacks_history = id && implementation_->history_fetcher.is_fetching({copy.record.id, *id});
    if (copy.record.needs_recovery) {
      copy.detail += implementation_->membership.get_head_reports().describe_reports(copy.record);
    }
    if (copy.lacks_history && copy.detail.empty()) {
      copy.detail = "fetching its change logs";
    }
    yield_if_due();
  }
  return copies;
}

Result<CopyStatus> Node::get_copy_status(const std::string& account_name) const {
  TDB_ASSIGN(const auto controller,
             implementation_->controllers.find_controller(account_name, ErrorCode::kNotFound));
  return controller->get_state().status;
}

void Node::report_demand(AccountId id) {
  if (const auto controller = implementation_->controllers.find_controller(id)) {
    controller->record_use();
  }
}

std::size_t Node::count_needed_witness_logs() const {
  return implementation_->witness_service.count_needed_logs();
}

NodeStatistics Node::get_statistics() const {
  const Implementation& node = *implementation_;
  return {.moves = node.moves.get_totals(),
          .sent_bytes = node.replication.sent_bytes,
          .failover_count = node.context.failover_count,
          .standby_removal_count = node.context.standby_removal_count,
          .witness_start_count = node.context.witness_start_count,
          .witness_count = node.witness_service.get_witness_count(),
          .disk_problem = node.disks.describe_problem()};
}

}  // namespace tenantdb::cluster
