#include "cluster/directory/registration.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"
#include "cluster/directory/server_lease.h"

namespace tenantdb::cluster {
namespace {

// The request is a server's name. The answer is the process identifier, or empty for another name.
constexpr char kIdentifyMethod[] = "cluster.v1.identify";
constexpr Duration kIdentifyTimeout = 2s;
constexpr Duration kLeaseRetryDelay = 200ms;
// While the WAL grows. An older image of the disk than this is detected.
constexpr Duration kWatermarkInterval = 5s;

constexpr char kRevisionFile[] = "directory_revision";  // See DiskFacts for these three.
constexpr char kStartFile[] = "last_start";
constexpr char kStopFile[] = "last_stop";
constexpr char kGenerationFile[] = "directory_generation";

}  // namespace

Registration::Registration(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
                           DirectoryWriter& writer, net::RpcNode& rpc, txn::Store& store,
                           HeadReports& head_reports, ServerIdentity identity)
    : runtime_(runtime),
      files_{runtime, file_system, identity.data_directory},
      directory_(directory),
      writer_(writer),
      rpc_(rpc),
      store_(store),
      head_reports_(head_reports),
      identity_(std::move(identity)),
      process_id_(std::to_string(runtime.generate_random())),
      key_(make_server_key(identity_.name)),
      record_{.identity = identity_, .disk = {.store_id = store.get_identity().store_id}} {
  rpc.register_call_handler(kIdentifyMethod, [this](std::string_view name) -> Result<std::string> {
    return name == identity_.name ? process_id_ : "";
  });
}

Result<ServerRecord> Registration::register_server() {
  const std::lock_guard guard(mutex_);
  TDB_TRY(load_saved_revision());
  const auto entries =
      directory_.get_entries({key_, make_incarnation_key(identity_.name)}, writer_.make_deadline());
  if (!entries.ok()) {
    return directory_.get_health().needs_rebuild
               ? await_rebuild(DataLoss::kSuspected, entries.error().message)
               : entries.error();
  }
  TDB_TRY(writer_.check_replacement(entries->back()));
  TDB_ASSIGN(RegistrationFacts facts, collect_facts(entries->front(), entries->back()));
  if (!has_registered_ && is_disk_superseded(facts)) {
    TDB_TRY(head_reports_.report_superseded_disk(facts.disk.last_start));
  }
  TDB_TRY(apply_policy(facts));
  if (facts.holder != writer_.get_incarnation()) {
    must_await_lease_ = !has_registered_ && may_predecessor_hold_lease(facts);
    if (!has_registered_) {
      has_rebooted_ = must_await_lease_ || may_predecessor_hold_account_lease(facts);
      awaits_account_lease_ = has_rebooted_ && !must_await_lease_;
      previous_process_ = {facts.holder,
                           facts.registration ? facts.registration->directory_term : 0};
    }
  }
  TDB_TRY(writer_.acquire_name(entries->back()));
  if (must_await_lease_) {
    // The registration still names the predecessor, so a successor of this process waits too.
    Event never_set;
    if (const auto result =
            wait_for_lease_expiry(runtime_, directory_, writer_, rpc_, identity_.name, never_set);
        !result.ok()) {
      writer_.suspend_requests();
      return result.error();
    }
    must_await_lease_ = false;
  }
  const ServerRecord record = make_registration(
      facts, has_registered_ ? std::optional(record_) : std::nullopt, runtime_.get_wall_time());
  const DiskRecord* disk =
      facts.registration ? find_disk(*facts.registration, facts.disk.store_id) : nullptr;
  if (disk != nullptr && record.disk.is_rolled_back && !has_registered_) {
    TDB_PROBE("cluster.disk_rolled_back");
    log_warning("the disk is older than the last registration: recovered_lsn={} wal_watermark={}",
                to_number(facts.disk.recovered_lsn), to_number(disk->wal_watermark));
  }
  revision_ = facts.registration_revision;
  if (const Result<void> result = write_record(record); !result.ok()) {
    writer_.suspend_requests();
    return result.error();
  }
  if (!std::exchange(has_registered_, true)) {
    unverified_term_ = record_.directory_term;
  }
  if (store_.get_identity().may_lack_commits) {
    TDB_TRY(store_.accept_wal_end());
  }
  {
    const std::lock_guard reason_guard(reason_lock_);
    rebuild_reason_.reset();
  }
  record_start();
  return record_;
}

void Registration::await_account_lease(Event& stopped) {
  while (
      !wait_for_lease_expiry(runtime_, directory_, writer_, rpc_, identity_.name, stopped).ok()) {
    if (stopped.wait_until(runtime_.now() + kLeaseRetryDelay)) {
      return;
    }
  }
  awaits_account_lease_ = false;
  std::ignore = rewrite_record();  // Until a write succeeds, a successor only waits again.
}

// The disk comes first, so that the directory never expects more than the disk has. A server with
// a full disk must start too, and report_load() repeats a failed write of the record.
void Registration::record_start() {
  const Incarnation incarnation = writer_.get_incarnation();
  if (record_.disk.incarnation != incarnation &&
      files_.write_number(kStartFile, to_number(incarnation)).ok()) {
    if (std::exchange(record_.disk.incarnation, incarnation) == Incarnation{}) {
      record_.disk.first_incarnation = incarnation;
    }
    std::ignore = write_record(record_);
  }
}

Result<void> Registration::check_disk_confirmation() const {
  if (has_unconfirmed_disk()) {
    return Error{ErrorCode::kPermissionDenied, describe_unconfirmed_disk(identity_.name)};
  }
  return {};
}

Result<void> Registration::record_stop() {
  if (!writer_.is_registered()) {
    return {};
  }
  Result<void> result = files_.write_number(kStopFile, to_number(writer_.get_incarnation()));
  const std::lock_guard guard(mutex_);
  // A server must stop without the directory too.
  if (store_.get_durable_lsn() != record_.disk.wal_watermark && !directory_.get_health().error) {
    std::ignore = write_record(record_);
  }
  return result;
}

Result<RegistrationFacts> Registration::collect_facts(const DirectoryEntry& registration,
                                                      const DirectoryEntry& holder) {
  const txn::StoreIdentity store = store_.get_identity();
  TDB_ASSIGN(const std::int64_t last_start, files_.read_number(kStartFile));
  const Result<std::int64_t> last_stop = files_.read_number(kStopFile);
  record_.disk.incarnation = Incarnation{last_start};  // A rebuild may ask for it.
  RegistrationFacts facts{.identity = identity_,
                          .disk = {.store_id = store.store_id,
                                   .copy_count = store_.list_copies().size(),
                                   .recovered_lsn = store.recovered_lsn,
                                   .may_lack_commits = store.may_lack_commits,
                                   .last_start = Incarnation{last_start},
                                   .last_stop = Incarnation{last_stop.ok() ? *last_stop : 0},
                                   .saved_revision = saved_revision_},
                          .own_revision = revision_,
                          .read_revision = registration.read_revision,
                          .registration_revision = registration.revision,
                          .holder = decode_incarnation(holder),
                          .incarnation_revision = holder.revision};
  if (registration.revision == kAbsent) {
    return facts;
  }
  TDB_ASSIGN(facts.registration, decode_server(registration));
  using enum AddressState;
  if (const auto answer = identify_process(facts.registration->identity); !answer.ok()) {
    facts.address = net::is_connection_refused(answer.error()) ? kRefused : kSilent;
    facts.address_error = answer.error().message;
  } else if (answer->empty()) {
    facts.address = kOtherServer;
  } else {
    facts.address = *answer == process_id_ ? kThisProcess : kOtherProcess;
  }
  return facts;
}

Result<FleetFacts> Registration::collect_fleet_facts() const {
  const Registry registry(directory_);
  TDB_ASSIGN(const auto servers, registry.list_servers(writer_.make_deadline()));
  TDB_ASSIGN(const auto names, registry.list_used_server_names(writer_.make_deadline()));
  TDB_ASSIGN(const AccountPage page, registry.list_accounts("", 1, writer_.make_deadline()));
  FleetFacts fleet{.has_accounts = !page.accounts.empty(), .has_had_servers = !names.empty()};
  for (const ServerRecord& server : servers) {
    if (find_disk(server, store_.get_identity().store_id) != nullptr) {
      fleet.disk_server = server.identity.name;
    }
  }
  return fleet;
}

Result<void> Registration::apply_policy(RegistrationFacts& facts) {
  using enum RegistrationDecision::Kind;
  RegistrationDecision decision = decide_registration(facts);
  if (decision.kind == kNeedsFleetFacts) {
    TDB_ASSIGN(facts.fleet, collect_fleet_facts());
    decision = decide_registration(facts);
  }
  if (decision.kind == kRefuse) {
    return Error{ErrorCode::kFailedPrecondition, decision.reason};
  }
  if (decision.kind != kRegister) {
    return await_rebuild(
        decision.kind == kRequireRebuild ? DataLoss::kProven : DataLoss::kSuspected,
        decision.reason);
  }
  // The revision on an empty, unregistered disk may be another cluster's.
  const bool is_disk_registered =
      facts.registration && find_disk(*facts.registration, facts.disk.store_id) != nullptr;
  return is_disk_registered || facts.disk.copy_count > 0 ? Result<void>() : save_revision(kAbsent);
}

bool Registration::has_expired() {
  const std::lock_guard guard(mutex_);
  if (!writer_.is_registered() || get_rebuild_reason()) {
    return true;
  }
  if (runtime_.now() - check_time_ >= kRegistrationCheckInterval) {
    std::ignore = check_registration({});  // The next one repeats it.
  }
  return std::exchange(is_outdated_, false) || directory_.get_health().needs_rebuild ||
         get_generation(directory_.get_known_revision()) != get_generation(revision_);
}

Result<std::vector<DirectoryEntry>> Registration::read_with_registration(
    std::vector<std::string> keys) {
  const std::lock_guard guard(mutex_);
  return check_registration(std::move(keys));
}

Result<std::vector<DirectoryEntry>> Registration::check_registration(
    std::vector<std::string> keys) {
  check_time_ = runtime_.now();
  keys.push_back(key_);
  TDB_ASSIGN(std::vector<DirectoryEntry> entries, writer_.read_keys(std::move(keys)));
  is_outdated_ = entries.back().revision < revision_;
  entries.pop_back();
  return entries;
}

Result<void> Registration::check_silent_servers(
    absl::FunctionRef<Result<void>(const std::string&)> verify_server) {
  const std::uint64_t term = unverified_term_;
  if (term == 0) {
    return {};
  }
  TDB_ASSIGN(const auto servers, Registry(directory_).list_servers(writer_.make_deadline()));
  for (const ServerRecord& server : servers) {
    if (server.directory_term == 0 || server.directory_term >= term) {
      continue;
    }
    const Result<std::string> answer = identify_process(server.identity);
    if (!answer.ok() || answer->empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a server has been silent since a restart or an election of etcd, and may "
                        "hold accounts that etcd lacks; start it, or run `tenantdb remove-server` "
                        "or `tenantdb directory rebuild`: server={}",
                        server.identity.name);
    }
    TDB_TRY(verify_server(server.identity.name));
  }
  unverified_term_ = 0;
  return {};
}

Result<std::string> Registration::identify_process(const ServerIdentity& server) {
  return rpc_.call(server.peer_address, net::Lane::kControl, kIdentifyMethod, server.name,
                   runtime_.now() + kIdentifyTimeout);
}

Result<ServerRecord> Registration::suspend_registration() {
  const std::lock_guard guard(mutex_);
  TDB_TRY(load_saved_revision());
  TDB_ASSIGN(const GenerationRecord generation, read_generation());
  if (!generation.needs_rebuild) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the server's directory is not being rebuilt: server={}", identity_.name);
  }
  writer_.suspend_requests();
  unverified_term_ = 0;  // A new store's terms start again.
  return record_;
}

Error Registration::request_rebuild(const std::string& reason) {
  return await_rebuild(DataLoss::kProven, reason);
}

Error Registration::await_rebuild(DataLoss data_loss, const std::string& reason) {
  const Result<void> result = write_rebuild_request(data_loss);
  std::unique_lock lock(reason_lock_);
  const bool is_first = !std::exchange(rebuild_reason_, reason);
  lock.unlock();
  if (is_first) {
    log_error(
        "the directory is empty or was restored from a backup; waiting for `tenantdb directory "
        "rebuild`: {}",
        reason);
  }
  return {ErrorCode::kUnavailable, result.ok() ? reason : result.error().message};
}

Result<void> Registration::write_rebuild_request(DataLoss data_loss) {
  Directory& store = directory_.get_store();
  const Revision known_revision = directory_.get_known_revision();
  const std::uint64_t store_id = store_.get_identity().store_id;
  const std::string key = make_rebuild_request_key(identity_.name, store_id);
  const std::string value =
      encode_record(ServerRecord{.identity = identity_, .disk = {.store_id = store_id}});
  TDB_ASSIGN(const auto entries,
             store.get_entries({std::string(kGenerationKey), key}, writer_.make_deadline()));
  TDB_ASSIGN(GenerationRecord generation, decode_generation(entries.front()));
  const auto is_outdated = [&](Revision store_revision) {
    return make_revision(generation.generation, store_revision) < known_revision;
  };
  const DirectoryTransaction::Condition condition{entries.front().key, kAbsent,
                                                  entries.front().value};
  if (entries.back().value != value ||
      (!generation.needs_rebuild && is_outdated(entries.front().read_revision))) {
    TDB_ASSIGN(const DirectoryOutcome outcome,
               store.commit({.conditions = {condition}, .writes = {{key, value}}},
                            writer_.make_deadline()));
    // Unlike a read, a write is never answered from an old state.
    if (outcome.applied && is_outdated(outcome.revision)) {
      data_loss = DataLoss::kProven;
    }
  }
  if (data_loss == DataLoss::kProven && !std::exchange(generation.needs_rebuild, true)) {
    TDB_TRY(store.commit(
        {.conditions = {condition}, .writes = {{condition.key, encode_record(generation)}}},
        writer_.make_deadline()));
  }
  return {};
}

std::optional<std::string> Registration::get_rebuild_reason() const {
  const std::lock_guard guard(reason_lock_);
  return rebuild_reason_;
}

ServerRecord Registration::get_record() {
  const std::lock_guard guard(mutex_);
  return record_;
}

Registration::PreviousProcess Registration::get_previous_process() {
  const std::lock_guard guard(mutex_);
  return previous_process_;
}

Revision Registration::get_revision() {
  const std::lock_guard guard(mutex_);
  return revision_;
}

Result<Revision> Registration::rewrite_record() {
  const std::lock_guard guard(mutex_);
  TDB_TRY(write_record(record_));
  return revision_;
}

Result<TermCondition> Registration::make_term_condition() {
  const std::lock_guard guard(mutex_);
  if (term_condition_.term != directory_.get_term()) {
    TDB_TRY(write_record(record_));
  }
  return term_condition_;
}

TermCondition Registration::get_term_condition() {
  const std::lock_guard guard(mutex_);
  return term_condition_;
}

TimePoint Registration::get_write_time() {
  const std::lock_guard guard(mutex_);
  return write_time_;
}

Result<Generation> Registration::reserve_generation() {
  const std::lock_guard guard(mutex_);
  TDB_ASSIGN(const GenerationRecord current, read_generation());
  TDB_ASSIGN(const std::int64_t reserved, files_.read_number(kGenerationFile));
  const Generation generation =
      std::max({current.generation, static_cast<Generation>(reserved),
                get_generation(std::max(saved_revision_, directory_.get_known_revision()))});
  // A server with a full disk must take part in a rebuild too.
  if (const Result<void> result = files_.write_number(kGenerationFile, to_number(generation) + 1);
      !result.has_error(ErrorCode::kNoSpace)) {
    TDB_TRY(result);
  }
  return generation;
}

Result<GenerationRecord> Registration::read_generation() const {
  TDB_ASSIGN(const auto entries, directory_.get_store().get_entries({std::string(kGenerationKey)},
                                                                    writer_.make_deadline()));
  return decode_generation(entries.front());
}

Result<void> Registration::load_saved_revision() {
  TDB_ASSIGN(const std::int64_t revision, files_.read_number(kRevisionFile));
  saved_revision_ = Revision{revision};
  min_revision_ = std::max(min_revision_.load(), saved_revision_);
  return {};
}

Result<void> Registration::save_revision(Revision revision) {
  if (revision == saved_revision_) {
    return {};
  }
  TDB_TRY(files_.write_number(kRevisionFile, to_number(revision)));
  saved_revision_ = revision;
  return {};
}

Result<void> Registration::clear_rollback() {
  const std::lock_guard guard(mutex_);
  ServerRecord record = record_;
  return std::exchange(record.disk.is_rolled_back, false) ? write_record(std::move(record))
                                                          : Result<void>();
}

Result<void> Registration::set_draining(bool draining) {
  const std::lock_guard guard(mutex_);
  ServerRecord record = record_;
  record.draining = draining;
  if (!draining) {
    record.disk.confirmation_time = {};
  }
  // The first attempt conflicts if an earlier write had an unknown outcome.
  const Result<void> result = write_record(record);
  return result.has_error(ErrorCode::kAborted) ? write_record(std::move(record)) : result;
}

Result<void> Registration::report_load(const ServerLoad& load, Revision placement_revision) {
  const std::lock_guard guard(mutex_);
  const bool has_new_placement = placement_revision > saved_revision_;
  const bool has_changed = has_new_placement ||
                           store_.get_durable_lsn() != record_.disk.wal_watermark ||
                           load.commits_per_second != record_.load.commits_per_second;
  if (runtime_.now() - write_time_ <
      (has_changed ? kWatermarkInterval : kMaxRegistrationInterval)) {
    return {};
  }
  ServerRecord record = record_;
  record.load = load;
  TDB_TRY(write_record(std::move(record)));
  // Only a backup from before a change of placement can do harm, so a steady server syncs nothing.
  return has_new_placement ? save_revision(revision_) : Result<void>();
}

Result<void> Registration::save_placement_revision(Revision revision) {
  const std::lock_guard guard(mutex_);
  if (revision <= saved_revision_) {
    return {};
  }
  if (revision > revision_) {
    const TimePoint load_report_time = write_time_;
    TDB_TRY(write_record(record_));
    write_time_ = load_report_time;
  }
  const Result<void> result = save_revision(revision_);
  return result.has_error(ErrorCode::kNoSpace) ? Result<void>() : result;
}

Result<void> Registration::write_record(ServerRecord record) {
  const txn::StoreStatistics statistics = store_.get_disk_statistics();
  record.load.total_disk_bytes = statistics.disk_total_bytes;
  record.load.available_disk_bytes = statistics.disk_spare_bytes;
  record.disk.wal_watermark = store_.get_durable_lsn();
  record.awaits_account_lease = awaits_account_lease_;
  record.update_time = runtime_.get_wall_time();
  record.directory_term = directory_.get_store().get_term();
  DirectoryTransaction transaction{.conditions = {{key_, revision_}},
                                   .writes = {{key_, encode_record(record)}}};
  if (get_rebuild_reason()) {
    transaction.writes.push_back(
        {make_rebuild_request_key(identity_.name, record.disk.store_id), std::nullopt});
  }
  TDB_ASSIGN(const DirectoryOutcome outcome, writer_.commit(std::move(transaction)));
  if (!outcome.applied) {
    if (outcome.current_entries.front().revision < revision_) {
      return request_rebuild("the registration is outdated");
    }
    revision_ = outcome.current_entries.front().revision;
    return make_error(ErrorCode::kAborted, "the registration changed concurrently: key={}", key_);
  }
  min_revision_ = revision_ = outcome.revision;
  if (term_condition_.term != record.directory_term ||
      get_generation(term_condition_.min_revision) != get_generation(revision_)) {
    term_condition_ = {revision_, record.directory_term, key_};
  }
  record_ = std::move(record);
  confirmation_time_ = record_.disk.confirmation_time;
  write_time_ = runtime_.now();
  return {};
}

}  // namespace tenantdb::cluster
