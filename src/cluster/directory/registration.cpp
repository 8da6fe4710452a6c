#include "cluster/directory/registration.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

// The request is a server's name. The answer is the process identifier, or empty for another name.
constexpr char kIdentifyMethod[] = "cluster.v1.identify";
constexpr Duration kIdentifyTimeout = 2s;
// While the WAL grows. An older image of the disk than this is detected.
constexpr Duration kWatermarkInterval = 5s;
constexpr std::size_t kMaxFormerDiskCount = 16;
// A missing volume is expected to be noticed within this time.
constexpr auto kDiskConfirmationDelay = 24h;

const DiskRecord* find_disk(const ServerRecord& server, std::uint64_t store_id) {
  if (server.disk.store_id == store_id) {
    return &server.disk;
  }
  const auto disk = std::ranges::find(server.former_disks, store_id, &DiskRecord::store_id);
  return disk == server.former_disks.end() ? nullptr : &*disk;
}

// The clone of a virtual machine may keep its machine identifier, but gets new network interfaces.
bool is_same_machine(const ServerIdentity& previous, const ServerIdentity& current) {
  const std::vector<std::string>& addresses = previous.hardware_addresses;
  return previous.machine_id == current.machine_id &&
         (addresses.empty() || current.hardware_addresses.empty() ||
          std::ranges::find_first_of(addresses, current.hardware_addresses) != addresses.end());
}

// Whether two processes cannot run at once, since both need one file lock or one listening socket.
bool are_mutually_exclusive(const ServerIdentity& previous, const ServerIdentity& current) {
  return is_same_machine(previous, current) &&
         (previous.data_directory == current.data_directory ||
          previous.peer_listen_address == current.peer_listen_address);
}

}  // namespace

Registration::Registration(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
                           DirectoryWriter& writer, net::RpcNode& rpc, txn::Store& store,
                           ServerIdentity identity)
    : runtime_(runtime),
      file_system_(file_system),
      directory_(directory),
      writer_(writer),
      rpc_(rpc),
      store_(store),
      identity_(std::move(identity)),
      process_id_(std::to_string(runtime.generate_random())),
      key_(make_server_key(identity_.name)),
      revision_path_(identity_.data_directory + "/directory_revision"),
      start_path_(identity_.data_directory + "/last_start"),
      stop_path_(identity_.data_directory + "/last_stop"),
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
  const DirectoryEntry& entry = entries->front();
  TDB_TRY(writer_.check_replacement(entries->back()));
  TDB_ASSIGN(const std::int64_t start_revision, read_number(start_path_));
  record_.disk.start_revision = Revision{start_revision};
  ServerRecord previous;
  if (entry.revision != kAbsent) {
    TDB_ASSIGN(previous, decode_server(entry));
    TDB_TRY(check_name_is_free(previous, decode_start_revision(entries->back())));
  }
  TDB_TRY(check_directory_age(entry, previous, entries->back().revision));
  TDB_TRY(writer_.begin_incarnation(entries->back()));
  const ServerRecord record = make_successor(entry, previous);
  revision_ = entry.revision;
  if (const Result<void> result = write_record(record); !result.ok()) {
    writer_.end_incarnation();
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

// The disk comes first, so that the directory never expects more than the disk has. A server with
// a full disk must start too, and report_load() repeats a failed write of the record.
void Registration::record_start() {
  const Revision start_revision = writer_.get_start_revision();
  if (record_.disk.start_revision != start_revision &&
      write_number(start_path_, to_number(start_revision)).ok()) {
    record_.disk.start_revision = start_revision;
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
  if (!writer_.has_incarnation()) {
    return {};
  }
  Result<void> result = write_number(stop_path_, to_number(writer_.get_start_revision()));
  const std::lock_guard guard(mutex_);
  // A server must stop without the directory too.
  if (store_.get_durable_lsn() != record_.disk.wal_watermark && !directory_.get_health().error) {
    std::ignore = write_record(record_);
  }
  return result;
}

// A silent server may be paused or cut off, and needs no directory to go on serving. So its name
// passes to another address or machine only with evidence that its process has ended.
Result<void> Registration::check_name_is_free(const ServerRecord& previous, Revision holder) {
  const std::string& address = previous.identity.peer_address;
  const bool is_same_address = address == identity_.peer_address;
  const Result<std::string> answer = identify_process(previous.identity);
  if (answer.ok() && !answer->empty() && *answer != process_id_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another server is running under this name: server={} rpc_address={}",
                      identity_.name, address);
  }
  const DiskRecord* disk = find_disk(previous, record_.disk.store_id);
  // Such a disk serves none of the previous process's accounts without `account recover`.
  const bool is_new_or_outdated =
      disk == nullptr || disk->start_revision > record_.disk.start_revision;
  if (is_same_address &&
      (is_new_or_outdated || are_mutually_exclusive(previous.identity, identity_))) {
    return {};
  }
  if (is_new_or_outdated) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name is registered with another disk and address; if that server is "
                      "gone for good, run `tenantdb remove-server` first: server={} rpc_address={}",
                      identity_.name, address);
  }
  // A process of an earlier release has no start revision, and notes no stop.
  TDB_ASSIGN(const std::int64_t stopped_process, read_number(stop_path_));
  // An address that now leads to this process gives no evidence about the previous one.
  const bool is_address_released =
      !is_same_address && (answer.ok() || net::is_connection_refused(answer.error()));
  if (!is_address_released && holder != kAbsent && holder != Revision{stopped_process}) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the server that has this name does not answer, and may still be serving; "
        "stop it, or accept the loss of its later commits with `tenantdb "
        "remove-server --force`: server={} rpc_address={}: {}",
        identity_.name, address,
        answer.ok() ? "the address now leads to this process" : answer.error().message);
  }
  return {};
}

Result<void> Registration::check_directory_age(const DirectoryEntry& entry,
                                               const ServerRecord& previous, Revision incarnation) {
  const Revision expected_revision = std::max(saved_revision_, revision_);
  if (find_disk(previous, record_.disk.store_id) != nullptr) {
    if (entry.revision >= expected_revision) {
      return {};
    }
    return request_rebuild(fmt::format("the registration is outdated: revision={} expected={}",
                                       to_number(entry.revision), to_number(expected_revision)));
  }
  // `remove-server` rewrites the incarnation key.
  const bool was_removed = incarnation > expected_revision && !has_missed_rebuild(entry);
  if (was_removed && revision_ != kAbsent && entry.revision == kAbsent) {
    return make_error(ErrorCode::kFailedPrecondition, "the server was removed: server={}",
                      identity_.name);
  }
  const std::size_t copy_count = store_.list_copies().size();
  const Registry registry(directory_);
  if (copy_count == 0) {
    const Revision disk_revision = std::max(expected_revision, record_.disk.start_revision);
    if (disk_revision != kAbsent && !was_removed && !has_missed_rebuild(entry)) {
      TDB_ASSIGN(const auto names, registry.list_used_server_names(writer_.make_deadline()));
      TDB_ASSIGN(const AccountPage page, registry.list_accounts("", 1, writer_.make_deadline()));
      // Otherwise the disk may have had another name, or belonged to another cluster.
      if (page.accounts.empty() && (names.empty() || entry.read_revision < disk_revision)) {
        return request_rebuild("the directory lacks the registration of an earlier start");
      }
    }
    return save_revision(kAbsent);
  }
  TDB_ASSIGN(const auto servers, registry.list_servers(writer_.make_deadline()));
  for (const ServerRecord& server : servers) {
    if (find_disk(server, record_.disk.store_id) != nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the data directory belongs to another server name: data_directory={} "
                        "server={} expected={}",
                        identity_.data_directory, identity_.name, server.identity.name);
    }
  }
  if (has_missed_rebuild(entry) || was_removed) {
    return {};
  }
  // A disk from another cluster must not stop a directory that is in use.
  TDB_ASSIGN(const AccountPage page, registry.list_accounts("", 1, writer_.make_deadline()));
  return await_rebuild(
      page.accounts.empty() ? DataLoss::kProven : DataLoss::kSuspected,
      fmt::format("the data directory is not registered, or belongs to another cluster: "
                  "data_directory={} copy_count={}",
                  identity_.data_directory, copy_count));
}

bool Registration::has_missed_rebuild(const DirectoryEntry& entry) const {
  return get_generation(entry.read_revision) > get_generation(std::max(saved_revision_, revision_));
}

ServerRecord Registration::make_successor(const DirectoryEntry& entry,
                                          const ServerRecord& previous) const {
  ServerRecord record = record_;
  record.draining = previous.draining;
  record.unknown_fields = previous.unknown_fields;
  record.former_disks = previous.former_disks;
  if (!previous.identity.name.empty()) {
    record.former_disks.insert(record.former_disks.begin(), previous.disk);
  }
  std::erase_if(record.former_disks,
                [&](const DiskRecord& disk) { return disk.store_id == record.disk.store_id; });
  record.former_disks.resize(std::min(record.former_disks.size(), kMaxFormerDiskCount));
  if (has_registered_) {
    return record;
  }
  const Lsn recovered_lsn = store_.get_identity().recovered_lsn;
  const DiskRecord* disk = find_disk(previous, record.disk.store_id);
  if (disk != nullptr) {
    record.disk.confirmation_time = disk->confirmation_time;
  } else if (entry.revision != kAbsent) {
    record.disk.confirmation_time = runtime_.get_wall_time() + kDiskConfirmationDelay;
  }
  // Without a watermark, nothing shows that the disk is the latest image of itself. After a rebuild
  // without it, no record relies on its copies.
  record.disk.is_rolled_back = disk == nullptr
                                   ? !store_.list_copies().empty() && !has_missed_rebuild(entry)
                                   : disk->is_rolled_back || recovered_lsn < disk->wal_watermark ||
                                         record.disk.start_revision < disk->start_revision;
  record.disk.is_rolled_back |= store_.get_identity().may_lack_commits;
  if (record.disk.is_rolled_back && disk != nullptr) {
    TDB_PROBE("cluster.disk_rolled_back");
    log_warning("the disk is older than the last registration: recovered_lsn={} wal_watermark={}",
                to_number(recovered_lsn), to_number(disk->wal_watermark));
  }
  return record;
}

bool Registration::has_expired() {
  const std::lock_guard guard(mutex_);
  if (!writer_.has_incarnation() || get_rebuild_reason()) {
    return true;
  }
  if (runtime_.now() - check_time_ >= kRegistrationCheckInterval) {
    check_time_ = runtime_.now();
    if (const auto entry = writer_.read_entry(key_); entry.ok() && entry->revision < revision_) {
      return true;
    }
  }
  return directory_.get_health().needs_rebuild ||
         get_generation(directory_.get_known_revision()) != get_generation(revision_);
}

Result<void> Registration::verify_directory() {
  std::unique_lock lock(mutex_);
  const Revision revision = revision_;
  lock.unlock();
  TDB_ASSIGN(const DirectoryEntry entry, writer_.read_entry(key_));
  return entry.revision < revision ? request_rebuild("the registration is outdated")
                                   : Result<void>();
}

Result<void> Registration::check_silent_servers() {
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
  writer_.end_incarnation();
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

Revision Registration::get_revision() {
  const std::lock_guard guard(mutex_);
  return revision_;
}

Result<Generation> Registration::reserve_generation() {
  const std::lock_guard guard(mutex_);
  const std::string path = identity_.data_directory + "/directory_generation";
  TDB_ASSIGN(const GenerationRecord current, read_generation());
  TDB_ASSIGN(const std::int64_t reserved, read_number(path));
  const Generation generation =
      std::max({current.generation, static_cast<Generation>(reserved),
                get_generation(std::max(saved_revision_, directory_.get_known_revision()))});
  // A server with a full disk must take part in a rebuild too.
  if (const Result<void> result = write_number(path, to_number(generation) + 1);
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

Result<std::int64_t> Registration::read_number(const std::string& path) const {
  const Result<std::string> text =
      runtime_.run_blocking([&] { return read_file(file_system_, path); });
  if (text.has_error(ErrorCode::kNotFound)) {
    return 0;
  }
  TDB_TRY(text);
  std::int64_t number = 0;
  if (!absl::SimpleAtoi(*text, &number)) {
    return make_error(ErrorCode::kCorruption, "expected a number: path={}", path);
  }
  return number;
}

Result<void> Registration::write_number(const std::string& path, std::int64_t number) const {
  return runtime_.run_blocking(
      [&] { return replace_file(file_system_, path, fmt::format("{}\n", number)); });
}

Result<void> Registration::load_saved_revision() {
  TDB_ASSIGN(const std::int64_t revision, read_number(revision_path_));
  saved_revision_ = Revision{revision};
  return {};
}

Result<void> Registration::save_revision(Revision revision) {
  if (revision == saved_revision_) {
    return {};
  }
  TDB_TRY(write_number(revision_path_, to_number(revision)));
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
  const txn::StoreStatistics statistics = store_.get_statistics();
  record.load.total_disk_bytes = statistics.disk_total_bytes;
  record.load.available_disk_bytes = statistics.disk_spare_bytes;
  record.disk.wal_watermark = store_.get_durable_lsn();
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
  revision_ = outcome.revision;
  record_ = std::move(record);
  confirmation_time_ = record_.disk.confirmation_time;
  write_time_ = runtime_.now();
  return {};
}

}  // namespace tenantdb::cluster
