#include "cluster/roles/role_executor.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/name_claims.h"
#include "cluster/directory/record_codec.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/history_archive.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

using DirectoryReply = RoleMachine::DirectoryReply;

Result<DirectoryReply> read_record(NodeContext& context, const AccountRecord& known) {
  auto record = context.replication.directory.read_account(known.name, known.id);
  if (!record.ok()) {
    context.route_publisher.report_isolation();
    return record.error();
  }
  return DirectoryReply{.record = std::move(*record)};
}

// Whether `record` makes this server a candidate, and is later than any that it has forgotten.
bool is_new_candidate(const NodeContext& context, const AccountRecord& record) {
  const Revision registration_revision = context.replication.directory.get_key_revision();
  return get_role(record, context.get_server()) == CopyRole::kCandidate &&
         registration_revision != kAbsent &&
         get_generation(record.revision) == get_generation(registration_revision) &&
         record.revision > std::max(registration_revision, context.forgotten_revision.load());
}

// Fails `link` if its process has been replaced.
void check_peer_process(NodeContext& context, const std::string& server, OutgoingLink& link) {
  AddressBook& addresses = context.replication.addresses;
  std::ignore = addresses.refresh_address(server, context.replication.directory.make_deadline());
  if (const Result<void> result =
          addresses.admit_process(server, link.get_address(), link.peer_incarnation);
      !result.ok()) {
    link.fail(result.error());
  }
}

Result<DirectoryReply> write_record(NodeContext& context, const action::WriteRecord& write,
                                    DirectoryWriter::WriteOptions options) {
  std::optional<DirectoryTransaction> name_claim;
  if (write.before.drop && write.after && !write.after->drop) {
    TDB_ASSIGN(name_claim, prepare_name_claim(context.replication.directory, *write.after));
    options.name_claim = &*name_claim;
  }
  if (write.after) {
    TDB_ASSIGN(options.term_condition, context.rollback_check.verify_servers(
                                           list_displaced_servers(write.before, *write.after)));
  }
  auto outcome = context.replication.directory.write_account(
      write.before, write.after ? &*write.after : nullptr, options);
  if (!outcome.ok()) {
    context.route_publisher.report_isolation();
    return outcome.error();
  }
  return DirectoryReply{outcome->applied, std::move(outcome->record)};
}

Result<DirectoryReply> write_paced_record(NodeContext& context, const Actor& actor,
                                          const action::WriteRecord& write,
                                          DirectoryWriter::WriteOptions options) {
  const auto get_urgency = [&] { return actor.get_urgency(context.now()); };
  const std::string& owner = write.before.owner.server;
  // An owner that returns needs the directory to end the intents, so a short pause adds none.
  const bool may_wait_for_long =
      context.is_dense && write.after->owner.server != owner && owner != context.get_server() &&
      context.detector.has_peer_failed(owner, CopyRole::kOwner, context.now(), {.is_idle = true});
  const bool needs_intent = may_wait_for_long && !context.takeover_intents.has_intent(write.before);
  if (const Urgency urgency = get_urgency(); needs_intent && urgency != Urgency::kInUse) {
    context.takeover_intents.request_collection({owner, urgency});
  }
  std::optional<Result<DirectoryReply>> reply;
  context.write_pacer.run_write(get_urgency, [&] {
    if (needs_intent && get_urgency() != Urgency::kInUse) {
      context.takeover_intents.wait_until_saved();
    }
    options.is_in_use |= get_urgency() == Urgency::kInUse;
    options.is_deferrable &= !options.is_in_use;
    reply = write_record(context, write, options);
  });
  return std::move(*reply);
}

}  // namespace

RoleExecutor::RoleExecutor(NodeContext& context, Actor& actor, RoleMachine& machine,
                           LocalCopies& copies)
    : context_(context),
      actor_(actor),
      machine_(machine),
      copies_(copies),
      route_(context.routes.observe_record(machine.get_record())) {}

void RoleExecutor::dispatch(absl::FunctionRef<void(RoleMachine&)> event) {
  observe();
  event(machine_);
  while (const std::optional<Action> action = machine_.take_action()) {
    std::visit([this](const auto& alternative) { perform(alternative); }, *action);
    observation_time_ = TimePoint::min();
  }
}

TimePoint RoleExecutor::run_machine() {
  for (;;) {
    const RoleState state = machine_.get_state();
    TimePoint wake_time;
    dispatch([&](RoleMachine& machine) { wake_time = machine.advance(); });
    if (observation_time_ != TimePoint::min() && machine_.get_state() == state) {
      return std::min({wake_time, observation_time_, release_departure_ticket()});
    }
  }
}

void RoleExecutor::observe() {
  const AccountRecord& record = machine_.get_record();
  copies_.select_copy(machine_.is_dropped() ? std::nullopt
                                            : find_copy_id(record, context_.get_server()));
  observation_time_ = kNoDeadline;
  Observation observation{.now = context_.now(),
                          .incarnation = context_.replication.directory.get_incarnation(),
                          .random_number = context_.replication.runtime.generate_random(),
                          .directory_answer_time = context_.replication.directory.get_answer_time(),
                          .urgency = actor_.get_urgency(context_.now()),
                          .is_disk_hung = !context_.replication.check_progress().ok(),
                          .has_unconfirmed_disk = context_.registration.has_unconfirmed_disk(),
                          .awaits_account_lease = context_.registration.awaits_account_lease(),
                          .departure = find_departure()};
  if (feed_) {
    const std::optional<Sequence> sequence = feed_->get_current_sequence();
    observation.is_attached = !feed_->is_closed();
    observation.has_caught_up =
        sequence && copies_.get_named_copy() && get_account().get_progress().durable >= *sequence;
  }
  if (std::exchange(watched_owner_, record.owner.copy_id) != record.owner.copy_id) {
    detach_time_.reset();
  }
  const bool watches_owner =
      machine_.get_state() == RoleState::kFollowing || machine_.get_state() == RoleState::kRetired;
  if (watches_owner && machine_.is_successor() && !observation.is_attached) {
    detach_time_ = detach_time_.value_or(observation.now);
    observation.has_owner_failed = context_.detector.has_peer_failed(
        record.owner.server, CopyRole::kOwner, *detach_time_, actor_.get_demand());
    observation.is_owner_lost =
        context_.detector.is_peer_lost(record.owner.server, CopyRole::kOwner);
    const std::optional<TimePoint> time = context_.pauses.get_required_contact_time();
    observation.may_have_missed_removal =
        time && !context_.detector.has_contact_since(record.owner.server, *time);
  } else {
    detach_time_.reset();
  }
  if (machine_.get_state() == RoleState::kHandedOver) {
    replicas_->poll_feeds();
  } else if (replicas_ && machine_.get_state() != RoleState::kFenced) {
    observation_time_ =
        std::min(observation_time_,
                 replicas_->update_feeds(record, machine_.is_current(), machine_.is_serving()));
  }
  if (replicas_) {
    const txn::Progress progress = get_account().get_progress();
    observation.is_synced = progress.durable == progress.sequenced.sequence;
    observation.acknowledged = replicas_->get_quorum().get_acknowledged();
    observation.replicas = replicas_->list_views(record);
    observation.witness = replicas_->get_witness_view();
    observation.is_idle = record.standbys.empty() && record.candidates.empty() &&
                          actor_.get_urgency(observation.now) == Urgency::kIdle &&
                          actor_.defer_until_use();
  }
  if (copies_.get_named_copy()) {
    const txn::Progress progress = get_account().get_progress();
    observation.sequenced = progress.sequenced.sequence;
    observation.durable = progress.durable;
    observation.committed = progress.committed;
  }
  // This comes last, so that a feed that fails because of local damage costs no standby.
  observation.health = copies_.get_health();
  machine_.observe(std::move(observation));
}

bool RoleExecutor::are_standbys_degraded() const {
  const std::vector<CopyLocation>& standbys = machine_.get_record().standbys;
  return !standbys.empty() && std::ranges::all_of(standbys, [this](const CopyLocation& standby) {
    return context_.replication.disks.is_peer_degraded(standby.server);
  });
}

Departure RoleExecutor::find_departure() {
  const DiskMonitor& disks = context_.replication.disks;
  const bool has_worse_disk = disks.is_degraded() && !are_standbys_degraded();
  // A fence waits for up to two syncs.
  if (has_worse_disk && 3 * disks.get_peak_sync_time() > context_.get_options().handover_timeout) {
    return Departure::kByFailover;
  }
  // A move would have to open the unreadable copy, which has no transactions to carry.
  if (replicas_ && copies_.get_replacement_reason() && !get_account().get_statistics().is_open) {
    return Departure::kByFailover;
  }
  const bool is_draining = context_.replication.is_draining;
  const bool is_urgent =
      has_worse_disk || context_.replication.is_handing_over || copies_.get_replacement_reason();
  if (!replicas_ || !(is_draining || is_urgent)) {
    if (std::exchange(departure_time_, std::nullopt) == kNoDeadline) {
      departure_ticket_.reset();
    }
    return Departure::kNone;
  }
  if (departure_time_.value_or(kNoDeadline) == kNoDeadline) {
    departure_time_ = schedule_departure();
  }
  if (context_.now() < *departure_time_) {
    observation_time_ = *departure_time_;
    return Departure::kNone;
  }
  return is_draining && !(is_urgent && machine_.get_record().move) ? Departure::kToAnyServer
                                                                   : Departure::kToStandby;
}

TimePoint RoleExecutor::schedule_departure() {
  if (departure_ticket_ && departure_ticket_->get_admission_time() != kNoDeadline) {
    return departure_ticket_->get_admission_time();
  }
  std::ignore = actor_.defer_until_use();
  if (actor_.get_urgency(context_.now()) == Urgency::kInUse || machine_.get_record().move) {
    departure_ticket_.reset();
    return context_.departures.reserve_start_time();
  }
  if (!departure_ticket_) {
    const std::optional<CopyLocation> standby = machine_.get_record().get_first_standby();
    departure_ticket_ = std::make_unique<DepartureQueue::Ticket>(
        context_.departures, standby ? standby->server : "", actor_.make_waker());
  }
  return departure_ticket_->get_admission_time();
}

TimePoint RoleExecutor::release_departure_ticket() {
  if (!departure_ticket_ || departure_ticket_->get_admission_time() == kNoDeadline) {
    return kNoDeadline;
  }
  const Duration slot_timeout = context_.replication.is_handing_over
                                    ? DepartureQueue::kStopSlotTimeout
                                    : context_.directory.get_timeout(DepartureQueue::kSlotTimeout);
  const TimePoint deadline = departure_ticket_->get_admission_time() + slot_timeout;
  const bool may_be_moving = departure_time_ == kNoDeadline ||
                             machine_.get_move_status() != nullptr || !machine_.is_settled();
  if (context_.now() < deadline && may_be_moving) {
    return deadline;
  }
  departure_ticket_.reset();
  return kNoDeadline;
}

Result<void> RoleExecutor::refresh_record() {
  TDB_ASSIGN(const DirectoryReply reply, read_record(context_, machine_.get_record()));
  dispatch([&](RoleMachine& machine) { machine.handle_record(reply.record); });
  return {};
}

Result<void> RoleExecutor::attach_feed(std::shared_ptr<IncomingFeed> feed,
                                       const AccountRecord& record, const wire::Attach& attach) {
  if (const auto term = std::exchange(handed_over_term_, nullptr)) {
    term->end_handover(attach.follows_handover() ? record.epoch : Epoch{});
  }
  const CopyId copy_id{attach.copy_id()};
  const std::shared_ptr<txn::Account>& account = copies_.get_named_copy();
  // This server may have taken over, moved the account away and forgotten it. It would then confirm
  // the reads of an owner that has been replaced.
  if ((!account || account->get_key().copy != copy_id) && !is_new_candidate(context_, record)) {
    TDB_TRY(refresh_record());
  }
  Result<void> result;
  dispatch([&](RoleMachine& machine) { result = machine.handle_attach(record, copy_id); });
  TDB_TRY(result);
  copies_.select_copy(copy_id);
  feed_ = std::move(feed);
  const changelog::Head base = from_wire(attach.base());
  wire::AttachReply attach_reply;
  if (!attach.follows_handover()) {
    machine_.handle_cutover_end(context_.now(), std::nullopt);
    TDB_ASSIGN(attach_reply, describe_log(account.get(), base));
  } else if (account && account->get_progress().sequenced == base) {
    account->commit_through(std::min(base.sequence, Sequence{attach.durable()}));
  } else {
    return make_error(ErrorCode::kAborted, "the log has changed since the hand-over: account={}",
                      record.name);
  }
  attach_reply.set_is_current(machine_.is_current());
  if (is_destination(record, context_.get_server())) {
    std::vector<std::string> servers = get_copy_servers(record);
    std::erase(servers, context_.get_server());
    feed_->set_future_replicas(std::move(servers));
    context_.links.open_link(record.owner.server);  // The first probe waits for it.
  }
  feed_->accept(account, std::move(attach_reply));
  return {};
}

CommitWatermark RoleExecutor::get_inherited_log() const {
  return {get_account().get_first_owner_epoch(), replicas_->get_base().sequence};
}

void RoleExecutor::check_watermark(CommitWatermark watermark) {
  if (machine_.get_state() == RoleState::kServing &&
      lacks_commits(get_inherited_log(), watermark)) {
    TDB_PROBE("cluster.missing_commits_proven");
    log_error(
        "a gateway or the archive has seen commits that this copy lacks: account={} "
        "seen_sequence={} "
        "inherited_sequence={}",
        machine_.get_record().name, to_number(watermark.sequence),
        to_number(get_inherited_log().sequence));
    dispatch([](RoleMachine& machine) { machine.handle_missing_commits(); });
  }
}

std::optional<Error> RoleExecutor::find_owner_error() const {
  const AccountRecord& record = machine_.get_record();
  if (machine_.get_state() != RoleState::kBlocked) {
    return std::nullopt;
  }
  if (record.needs_recovery || !copies_.get_named_copy()) {
    return make_error(ErrorCode::kUnavailable,
                      "the only copy is missing or outdated, and needs an operator: account={} "
                      "server={}{}",
                      record.name, context_.get_server(), describe_predecessor(record));
  }
  if (const std::optional<Error> reason = get_account().get_quarantine_reason()) {
    return make_error(ErrorCode::kUnavailable, "the account is quarantined: account={}: {}",
                      record.name, reason->message);
  }
  return std::nullopt;
}

void RoleExecutor::update_route() {
  if (machine_.is_dropped()) {
    route_->observe_record(std::nullopt);
    return;
  }
  if (route_->is_renamed() || route_->get_account_name() != machine_.get_record().name) {
    route_ = context_.routes.observe_record(machine_.get_record());
  }
  if (machine_.is_serving()) {
    route_->set_local_service(machine_.get_record(), {.account = copies_.get_named_copy(),
                                                      .inherited = get_inherited_log()});
  } else {
    route_->set_local_service(machine_.get_record(), {.error = find_owner_error()});
  }
}

void RoleExecutor::start_request(std::function<Event()> request) {
  context_.replication.actors.start_request(
      [this, actor = actor_.shared_from_this(), request = std::move(request)] {
        actor->post([this, event = request()] { dispatch(event); }, Urgency::kRecent);
      });
}

void RoleExecutor::perform(const action::ReadRecord& /*action*/) {
  start_request([&context = context_, record = machine_.get_record()]() -> Event {
    return [reply = read_record(context, record)](RoleMachine& machine) {
      machine.handle_directory_reply(reply);
    };
  });
}

void RoleExecutor::perform(const action::WriteRecord& action) {
  std::string published_server;
  if (action.after) {
    for (const CopyLocation& standby : action.after->standbys) {
      if (!is_standby(action.before, standby) && standby != action.before.owner) {
        published_server = standby.server;
      }
    }
  }
  const auto link = published_server.empty() ? nullptr : context_.links.open_link(published_server);
  DirectoryWriter::WriteOptions options{.is_in_use =
                                            actor_.get_urgency(context_.now()) == Urgency::kInUse};
  options.is_deferrable = !options.is_in_use && machine_.is_serving();
  // A replaced process keeps its feeds until the next periodic check. Its successor has the same
  // copy identifier, but not what those feeds have acknowledged.
  if (link) {
    options.peer_condition = {.key = make_incarnation_key(published_server),
                              .value = encode_incarnation(link->peer_incarnation)};
  }
  // A start waits for its confirmations, and moves have a limit of their own. Commits depend on a
  // candidate until its publication is answered, so that must not wait either.
  const bool is_paced = machine_.get_state() != RoleState::kConfirming && action.before.is_stored &&
                        !action.before.move && action.after && !action.after->move && !link;
  start_request([&context = context_, &actor = actor_, action, published_server, link, options,
                 is_paced]() -> Event {
    const Result<DirectoryReply> reply = is_paced
                                             ? write_paced_record(context, actor, action, options)
                                             : write_record(context, action, options);
    if (link && link->peer_incarnation != Incarnation{} && !reply.ok() &&
        context.replication.directory.get_answer_time() != TimePoint::min()) {
      check_peer_process(context, published_server, *link);
    }
    return [reply](RoleMachine& machine) { machine.handle_directory_reply(reply); };
  });
}

void RoleExecutor::perform(const action::ChooseServer& action) {
  std::vector<std::string> excluded_servers = context_.replication.list_unfit_peers();
  std::ranges::copy(action.excluded_servers, std::back_inserter(excluded_servers));
  start_request([&context = context_, excluded_servers, action]() -> Event {
    return [server = context.peers.choose_peer(
                excluded_servers, action.requires_other_zone, action.requires_member_lists,
                action.requires_confirmed_disk)](RoleMachine& machine) {
      machine.handle_server_choice(server);
    };
  });
}

void RoleExecutor::perform(const action::ChooseWitness& action) {
  // A server that is down needs no back-off, since it is chosen only once it answers.
  if (!action.failed_server.empty() &&
      !context_.detector.is_peer_lost(action.failed_server, CopyRole::kStandby)) {
    context_.witness_servers.record_failure(action.failed_server, action.has_failed_attempt);
  }
  start_request([&context = context_, copy = copies_.get_named_copy(), action]() -> Event {
    return [choice = context.witness_servers.choose_witness(*copy, action)](RoleMachine& machine) {
      machine.handle_witness_choice(choice);
    };
  });
}

void RoleExecutor::perform(const action::FetchWitnessLog& action) {
  start_request([&context = context_.replication, record = machine_.get_record(),
                 action]() -> Event {
    const auto copy = context.store.find_copy({record.id, action.copy_id});
    const bool is_usable = copy && !copy->is_awaiting_snapshot() && !copy->get_quarantine_reason();
    if (is_usable && action.purpose == WitnessFetch::kRecover) {
      return [log = recover_log(context, record, *copy)](RoleMachine& machine) {
        machine.handle_recovery_fetch(log);
      };
    }
    const Result<bool> result =
        is_usable ? fetch_witness_log(context, record, *copy, action.purpose)
                  : Error{ErrorCode::kCorruption, "this server's copy is missing or damaged"};
    if (!result.ok()) {
      log_debug("cannot continue from the witness: account={}: {}", record.name,
                result.error().message);
    }
    return [result](RoleMachine& machine) { machine.handle_witness_fetch(result); };
  });
}

void RoleExecutor::perform(const action::ReviewStandby& action) {
  start_request([&context = context_, action]() -> Event {
    const Result<StandbyPlacement> result = context.peers.review_standby(
        action.server, action.is_inherited ? context.links.get_link_count() : 0);
    return [placement = result.ok() ? *result : StandbyPlacement::kProvisional](
               RoleMachine& machine) { machine.handle_standby_review(placement); };
  });
}

void RoleExecutor::perform(const action::MeasureFormerLogs& /*action*/) {
  // Thousands of accounts may have a log on a dead server, and each would wait for a timeout.
  const bool are_all_lost =
      std::ranges::all_of(machine_.get_record().former_witnesses, [this](const Witness& former) {
        return context_.detector.is_peer_lost(former.location.server, CopyRole::kStandby);
      });
  start_request([&context = context_.replication, record = machine_.get_record(),
                 copy = copies_.get_named_copy(), are_all_lost]() -> Event {
    const Result<std::optional<CopyLocation>> full_log =
        are_all_lost ? Error{ErrorCode::kUnavailable, "the former witnesses' servers are lost"}
                     : find_full_former_log(context, record, *copy);
    return [full_log](RoleMachine& machine) { machine.handle_former_log_measurement(full_log); };
  });
}

void RoleExecutor::perform(const action::CheckArchive& action) {
  start_request([&archive = *context_.get_options().history_archive,
                 copy = copies_.get_named_copy(), servers = get_copy_servers(machine_.get_record()),
                 action]() -> Event {
    return [archived = archive.find_restorable_sequence(*copy, servers, action.min_sequence)](
               RoleMachine& machine) { machine.handle_archive_check(archived); };
  });
}

void RoleExecutor::perform(const action::SendRecord& action) {
  ReplicationContext& context = context_.replication;
  context.actors.start_request([&context, action, hint = to_wire(machine_.get_record())] {
    const auto address =
        context.addresses.resolve_address(action.server, context.directory.make_deadline());
    if (address.ok()) {
      const auto stream = context.rpc.open_stream(
          *address, net::Lane::kReplication,
          action.requests_rewrite ? kRecordRewriteMethod : kRecordHintMethod);
      std::ignore = send_message(*stream, hint);
    }
  });
}

void RoleExecutor::perform(const action::AvoidServer& action) {
  context_.peers.avoid_server(action.server);
}

void RoleExecutor::perform(const action::CloseFeed& /*action*/) {
  if (!feed_) {
    return;
  }
  // The former owner has attached while the takeover's write was pending. It reads no record while
  // its feed seems to follow, and a hint may be lost.
  const AccountRecord& record = machine_.get_record();
  if (machine_.get_role() == CopyRole::kOwner && !received_handover_ && !feed_->is_closed()) {
    feed_->reject(make_error(ErrorCode::kStaleEpoch,
                             "the standby has taken over: account={} current_epoch={}", record.name,
                             to_number(record.epoch)));
  }
  std::exchange(feed_, nullptr)->close();
}

void RoleExecutor::perform(const action::AddTakeoverIntent& /*action*/) {
  context_.takeover_intents.add_intent(machine_.get_record(), get_account());
}

void RoleExecutor::perform(const action::BeginOwnership& action) {
  if (action.follows_handover) {
    acknowledge_handover();
  }
  TDB_CHECK(!feed_ && !replicas_, "account={}", machine_.get_record().name);
  replicas_ = std::make_unique<ReplicaSet>(context_, copies_.get_named_copy(),
                                           action.follows_handover, actor_);
  replicas_->update_feeds(machine_.get_record(), machine_.is_current(), /*is_serving=*/false);
}

void RoleExecutor::perform(const action::SetQuorum& action) {
  get_account().set_epoch(action.epoch);
  get_account().set_redundancy(action.redundancy);
  if (action.requires_lease) {
    context_.lease.start_renewals(context_.replication.tasks, context_.stopped);
  }
  replicas_->get_quorum().get_confirmer()->set_lease_required(action.requires_lease);
  replicas_->set_required_copies(action.required_copies, action.holds_commits);
  replicas_->get_quorum().set_paused(action.is_paused);
}

void RoleExecutor::perform(const action::StartServing& /*action*/) {
  // The previous owner may read until its lease ends. The margin covers any plausible clock drift.
  if (const Duration lease = context_.get_options().read_lease;
      lease > Duration::zero() && !received_handover_) {
    context_.replication.runtime.sleep_for(lease + lease / 8);
  }
  Result<void> result = get_account().wait_until_durable(
      replicas_->get_base().sequence, context_.now() + context_.get_options().handover_timeout);
  const TimePoint import_time = context_.now();
  if (result.ok()) {
    const Epoch epoch = machine_.get_record().epoch;
    Quorum& quorum = replicas_->get_quorum();
    result = received_handover_
                 ? quorum.start_serving(epoch, received_handover_->carried_transactions,
                                        import_time - received_handover_->arrival_time)
                 : quorum.start_serving(epoch, "", {});
  }
  observe();
  machine_.handle_serving_result(result);
  update_route();
  if (result.ok() && received_handover_) {
    report_cutover_end(import_time);
  }
}

void RoleExecutor::perform(const action::EndOwnership& /*action*/) {
  replicas_->get_quorum().stop_serving();
  replicas_.reset();
  if (machine_.get_move_status() == nullptr) {
    departure_ticket_.reset();
  }
  received_handover_.reset();
}

void RoleExecutor::perform(const action::PublishOwner& /*action*/) {
  update_route();
}

void RoleExecutor::perform(const action::ReportChange& action) {
  switch (action.change) {
    case RecordChange::kConfirmation:
      return log_error("{}", action.message);
    case RecordChange::kTakeover:
      TDB_PROBE("cluster.failover");
      ++context_.failover_count;
      return log_warning("{}", action.message);
    case RecordChange::kStandbyRemoval:
      TDB_PROBE("cluster.standby_removed");
      ++context_.standby_removal_count;
      return log_warning("{}", action.message);
    case RecordChange::kWitnessChange:
      TDB_PROBE("cluster.witness_changed");
      return log_warning("{}", action.message);
    case RecordChange::kCandidateRenewal:
      TDB_PROBE("cluster.candidate_renewed");
      return log_warning("{}", action.message);
    case RecordChange::kCommand:
    case RecordChange::kOther:
      return log_info("{}", action.message);
  }
}

void RoleExecutor::perform(const action::FinishCommand& action) {
  command_result_ = action.result;
}

}  // namespace tenantdb::cluster
