#include "archive/archiver.h"

#include <algorithm>

#include "archive/cluster_marker.h"
#include "archive/packs.h"
#include "base/hash.h"
#include "base/log.h"
#include "cluster/directory/registry.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kMaxPackBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxConcurrentUpdates = 8;
constexpr Duration kDirectoryTimeout = 1s;

}  // namespace

Archiver::Archiver(Dependencies dependencies, ArchiveOptions options, std::string server,
                   const std::string& data_directory)
    : parts_(dependencies),
      runtime_(parts_.repository.get_runtime()),
      options_(std::move(options)),
      server_(std::move(server)),
      cluster_id_path_(
          fmt::format("{}/archive-{:016x}", data_directory, compute_hash64(options_.store.url))),
      tasks_(runtime_) {
  const auto run_cycles = [this] {
    for (TimePoint next_time = runtime_.now(); !stopped_.wait_until(next_time);) {
      next_time = runtime_.now() + options_.upload_interval;
      const Result<void> result = run_cycle();
      const std::lock_guard guard(mutex_);
      if (!result.ok() && problem_.empty()) {
        log_warning("cannot write to the archive: error={}", result.error().message);
      }
      has_found_marker_ = result.ok();
      problem_ = result.ok() ? "" : result.error().message;
    }
  };
  const auto collect_packs = [this] {
    const auto check_cancelled = [this]() -> Result<void> {
      const std::lock_guard guard(mutex_);
      if (stopped_.is_set() || !has_found_marker_) {
        return Error{ErrorCode::kCancelled, "the archive is not in use"};
      }
      return {};
    };
    while (!stopped_.wait_until(runtime_.now() + options_.pack_age / 2)) {
      const auto age = std::chrono::duration_cast<WallTime::duration>(options_.pack_age);
      if (const auto result = delete_old_packs(parts_.repository, server_,
                                               runtime_.get_wall_time() - age, check_cancelled);
          !result.ok()) {
        log_warning("cannot delete old packs: error={}", result.error().message);
      }
    }
  };
  tasks_.spawn("pack-collector", collect_packs, Placement::kBulkLoop);
  tasks_.spawn("archiver", run_cycles, Placement::kBulkLoop);
}

ArchiveStatus Archiver::get_status() const {
  ArchiveStatus status{.uploaded_bytes = parts_.repository.get_uploaded_bytes()};
  const std::vector<cluster::CopyStatus> copies = parts_.node.list_copies();
  const std::lock_guard guard(mutex_);
  status.problem = problem_;
  for (const cluster::CopyStatus& copy : copies) {
    yield_if_due();
    const auto account = parts_.store.find_copy({copy.record.id, copy.record.owner.copy_id});
    if (account == nullptr) {
      continue;
    }
    // An account that has arrived since the last cycle counts as behind.
    ArchiveStatus::Account state{copy.record.name, options_.upload_interval};
    if (const auto entry = ownerships_.find(copy.record.id);
        entry != ownerships_.end() && entry->second->name == copy.record.name) {
      const Ownership& ownership = *entry->second;
      const bool is_current = account->get_progress().applied <= ownership.archived;
      state.lag = is_current ? Duration() : runtime_.now() - ownership.archived_time;
      state.problem = ownership.problem;
    }
    status.lag = std::max(status.lag, state.lag);
    if (state.lag > Duration() || !state.problem.empty()) {
      status.accounts.push_back(std::move(state));
    }
  }
  return status;
}

Archiver::Ownerships Archiver::copy_ownerships() const {
  const std::lock_guard guard(mutex_);
  return ownerships_;
}

std::shared_ptr<txn::Account> Archiver::find_owned_copy(const Ownership& ownership) const {
  auto account = parts_.store.find_copy(ownership.key);
  return account && account->is_owner() && account->get_first_owner_epoch() == ownership.epoch &&
                 !account->get_quarantine_reason()
             ? account
             : nullptr;
}

Result<void> Archiver::run_cycle() {
  track_ownerships();
  if (cluster_id_.empty()) {
    TDB_TRY(load_cluster_id());
  }
  TDB_TRY(parts_.repository.check_marker());
  // A server that fills every pack must still notice new accounts.
  const TimePoint end_time = runtime_.now() + options_.upload_interval;
  for (bool has_more = true; has_more && runtime_.now() < end_time && !stopped_.is_set();) {
    start_updates();
    TDB_ASSIGN(has_more, upload_pack());
  }
  is_cluster_id_published_ =
      is_cluster_id_published_ ||
      publish_cluster_id(runtime_, parts_.directory, options_.store.url, cluster_id_).ok();
  return write_tombstones();
}

void Archiver::track_ownerships() {
  const Ownerships previous = copy_ownerships();
  Ownerships current;
  for (const cluster::CopyStatus& copy : parts_.node.list_copies()) {
    yield_if_due();
    const txn::CopyKey key{copy.record.id, copy.record.owner.copy_id};
    const auto account = parts_.store.find_copy(key);
    if (account == nullptr) {
      continue;
    }
    const auto entry = previous.find(key.account);
    std::shared_ptr<Ownership> ownership = entry == previous.end() ? nullptr : entry->second;
    const Epoch epoch = account->get_first_owner_epoch();
    const bool is_renamed = ownership && ownership->name != copy.record.name;
    if (!ownership || is_renamed || ownership->key != key || ownership->epoch != epoch) {
      ownership = std::make_shared<Ownership>(Ownership{key, epoch, copy.record.name});
      ownership->check_time =
          runtime_.now() + Duration(runtime_.generate_random() % options_.check_interval.count());
      ownership->archived_time = runtime_.now() - options_.upload_interval;
    }
    current[key.account] = std::move(ownership);
  }
  for (const auto& [id, ownership] : previous) {
    if (!current.contains(id)) {
      departures_[id] = runtime_.get_wall_time();
    }
  }
  const std::lock_guard guard(mutex_);
  ownerships_.swap(current);
}

Result<void> Archiver::load_cluster_id() {
  FileSystem& file_system = parts_.store.get_file_system();
  Result<std::string> id =
      runtime_.run_blocking([&] { return read_file(file_system, cluster_id_path_); });
  if (id.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(id, join_archive(parts_.repository, parts_.directory, options_.store.url));
    TDB_TRY(
        runtime_.run_blocking([&] { return replace_file(file_system, cluster_id_path_, *id); }));
  }
  TDB_ASSIGN(cluster_id_, std::move(id));
  parts_.repository.set_cluster_id(cluster_id_);
  return {};
}

Result<bool> Archiver::upload_pack() {
  struct Source {
    std::shared_ptr<Ownership> ownership;
    Ownership state;
  };
  const TimePoint start_time = runtime_.now();
  std::vector<Source> sources;
  for (const auto& [id, ownership] : copy_ownerships()) {
    const auto account = find_owned_copy(*ownership);
    const std::lock_guard guard(mutex_);
    if (account && account->get_progress().applied <= ownership->archived) {
      ownership->archived_time = start_time;
    } else if (account && ownership->origin) {
      sources.push_back({ownership, *ownership});
    }
  }
  std::ranges::stable_sort(sources, {},
                           [](const Source& source) { return source.state.archived_time; });

  const auto read_commits = [this](const Ownership& state) -> Result<CommitBatch> {
    if (const auto account = find_owned_copy(state)) {
      TDB_ASSIGN(const auto stream, account->open_stream(state.archived, txn::StreamEnd::kApplied));
      return read_batch(*stream, *state.origin, state.name, options_.segment_bytes);
    }
    return CommitBatch();
  };
  std::vector<CommitBatch> batches;
  std::vector<Ownership*> packed;
  std::size_t byte_count = 0;
  bool has_more = false;
  for (const auto& [ownership, state] : sources) {
    Result<CommitBatch> batch = read_commits(state);
    if (!batch.ok()) {
      const std::lock_guard guard(mutex_);
      ownership->update_time = start_time;  // The update bridges unreadable commits.
    } else if (!batches.empty() && byte_count + batch->records.size() > kMaxPackBytes) {
      has_more = true;
      break;
    } else if (!batch->records.empty() && find_owned_copy(state)) {
      byte_count += batch->records.size();
      batches.push_back(std::move(*batch));
      packed.push_back(ownership.get());
    }
  }
  if (batches.empty()) {
    return false;
  }
  TDB_TRY(write_pack(parts_.repository, server_, batches));
  TDB_TRY(parts_.repository.check_marker());
  const std::lock_guard guard(mutex_);
  for (std::size_t index = 0; index < batches.size(); ++index) {
    Ownership& ownership = *packed[index];
    ownership.archived = std::max(ownership.archived, batches[index].extent.through.sequence);
    ownership.packed_bytes += batches[index].records.size();
    ownership.update_time = std::min(ownership.update_time, start_time + options_.pack_age);
    if (batches[index].records.size() < options_.segment_bytes) {
      ownership.archived_time = start_time;
    } else {
      has_more = true;
    }
  }
  return has_more;
}

Result<void> Archiver::write_tombstones() {
  const TimePoint deadline = runtime_.now() + kDirectoryTimeout;
  for (; !departures_.empty() && runtime_.now() < deadline;
       departures_.erase(departures_.begin())) {
    const auto [id, time] = *departures_.begin();
    const Result<bool> is_dropped =
        cluster::Registry(parts_.directory).has_tombstone(id, runtime_.now() + kDirectoryTimeout);
    if (!is_dropped.ok()) {
      break;  // The directory's outage is reported elsewhere.
    }
    if (*is_dropped) {
      TDB_TRY(parts_.repository.put_marker(make_tombstone_key(id, time)));
    }
  }
  return {};
}

void Archiver::start_updates() {
  const auto run_updates = [this] {
    std::unique_lock lock(mutex_);
    while (!update_queue_.empty() && !stopped_.is_set()) {
      const std::shared_ptr<Ownership> ownership = std::move(update_queue_.front());
      update_queue_.pop_front();
      lock.unlock();
      update_account(*ownership);
      lock.lock();
    }
    --update_count_;
  };
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(mutex_);
  for (const auto& [id, ownership] : ownerships_) {
    if ((ownership->update_time <= now || ownership->packed_bytes >= options_.segment_bytes) &&
        !std::exchange(ownership->is_updating, true)) {
      update_queue_.push_back(ownership);
    }
  }
  for (; !update_queue_.empty() && update_count_ < kMaxConcurrentUpdates; ++update_count_) {
    tasks_.spawn("archive-update", run_updates, Placement::kBulkLoop);
  }
}

void Archiver::update_account(Ownership& ownership) {
  const TimePoint start_time = runtime_.now();
  std::unique_lock lock(mutex_);
  const bool is_check_due = ownership.check_time <= start_time;
  const TimePoint next_check_time =
      is_check_due ? start_time + options_.check_interval : ownership.check_time;
  ownership.update_time = next_check_time;
  ownership.packed_bytes = 0;
  lock.unlock();

  const Error cancellation{ErrorCode::kNotOwner, "the server no longer owns the account"};
  const auto check_cancelled = [&] {
    return stopped_.is_set() || !find_owned_copy(ownership) ? cancellation : Result<void>();
  };
  Result<AccountWriter::Outcome> outcome = cancellation;
  Result<std::string> damage = std::string();
  if (const auto account = find_owned_copy(ownership)) {
    const AccountWriter writer{parts_.repository, parts_.store,   options_,
                               *account,          ownership.name, check_cancelled};
    damage = is_check_due ? writer.mark_damaged_objects() : damage;
    outcome = damage.ok() ? writer.update_archive() : damage.error();
    if (const Result<void> marker = parts_.repository.check_marker(); !marker.ok()) {
      outcome = marker.error();
    }
  }

  lock.lock();
  ownership.is_updating = false;
  ownership.problem =
      outcome.ok() || outcome.has_error(ErrorCode::kNotOwner) ? "" : outcome.error().message;
  if (!outcome.ok()) {
    ownership.update_time = start_time;
    return;
  }
  if (ownership.origin && ownership.origin->timeline != outcome->origin.timeline) {
    ownership.archived = {};
  }
  ownership.origin = outcome->origin;
  ownership.check_time = next_check_time;
  ownership.problem = *damage;
  ownership.archived = std::max(ownership.archived, outcome->through);
  ownership.archived_time = std::max(ownership.archived_time, start_time);
  for (const SequenceRange gap : outcome->gaps) {
    ownership.problem +=
        (ownership.problem.empty() ? "the archive lacks " : "; the archive lacks ") +
        describe_range(gap);
  }
}

}  // namespace tenantdb::archive
