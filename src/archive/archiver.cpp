#include "archive/archiver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "archive/cluster_marker.h"
#include "archive/packs.h"
#include "base/hash.h"
#include "base/log.h"

namespace tenantdb::archive {
namespace {

// Of records. The batches that are being read when a pack reaches it are added too.
constexpr std::size_t kMaxPackBytes = std::size_t{32} << 20;
// On a saturated server, each of a reader's thread switches waits for a CPU.
constexpr std::size_t kReadConcurrency = 8;

}  // namespace

Archiver::Archiver(Dependencies dependencies, ArchiveOptions options, std::string server,
                   const std::string& data_directory)
    : parts_(std::move(dependencies)),
      runtime_(parts_.repository.get_runtime()),
      options_(std::move(options)),
      server_(std::move(server)),
      cluster_id_path_(fmt::format("{}/archive-{:016x}", data_directory,
                                   compute_hash64(options_.configured_url))),
      collector_(parts_.repository, parts_.directory, options_, server_, *this),
      tasks_(runtime_) {
  const auto run_cycles = [this] {
    load_contact_time();
    for (TimePoint next_time = runtime_.now(); wait_for_cycle(next_time);) {
      const TimePoint start_time = runtime_.now();
      next_time = start_time + options_.upload_interval;
      const Result<void> result = run_cycle();
      if (result.ok()) {
        record_contact(start_time);
      }
      measure_stalled_lags(!result.ok());
      const std::lock_guard guard(mutex_);
      if (!result.ok() && problem_.empty()) {
        log_warning("cannot write to the archive: error={}", result.error().message);
      }
      has_found_marker_ = result.ok() || result.has_error(ErrorCode::kNoSpace);
      problem_ = result.ok() ? "" : result.error().message;
    }
  };
  const auto collect_garbage = [this] {
    while (!stopped_.wait_until(runtime_.now() + options_.upload_interval)) {
      const Result<void> result = collector_.run_round();
      const bool has_failed = !result.ok() && !result.has_error(ErrorCode::kCancelled);
      const std::lock_guard guard(mutex_);
      if (has_failed && collector_problem_.empty()) {
        log_warning("cannot maintain the archive: error={}", result.error().message);
      }
      collector_problem_ = has_failed ? result.error().message : "";
    }
  };
  tasks_.spawn("archive-collector", collect_garbage, Placement::kBulkLoop);
  tasks_.spawn("archiver", run_cycles, Placement::kBulkLoop);
}

// A new witness's log begins at the last commit, so the archive should reach that one at once.
bool Archiver::wait_for_cycle(TimePoint time) {
  constexpr Duration kPollInterval = 100ms;
  while (!stopped_.wait_until(std::min(time, runtime_.now() + kPollInterval))) {
    const cluster::NodeStatistics statistics = parts_.node.get_statistics();
    const std::uint64_t count = statistics.failover_count + statistics.standby_removal_count +
                                statistics.witness_start_count;
    if (std::exchange(lost_member_count_, count) != count || is_cycle_requested_.exchange(false) ||
        runtime_.now() >= time) {
      return true;
    }
  }
  return false;
}

ArchiveStatus Archiver::get_status() const {
  GarbageCollector::Status collector = collector_.get_status();
  ArchiveStatus status{.uploaded_bytes = parts_.repository.get_uploaded_bytes(),
                       .erasures = std::move(collector.erasures)};
  const TimePoint estimated_time = estimate_archived_time();
  const std::vector<cluster::CopyStatus> copies = parts_.node.list_copies();
  const std::lock_guard guard(mutex_);
  status.problem = !problem_.empty()            ? problem_
                   : !collector.problem.empty() ? collector.problem
                                                : collector_problem_;
  for (const cluster::CopyStatus& copy : copies) {
    yield_if_due();
    const auto account = parts_.store.find_copy({copy.record.id, copy.record.owner.copy_id});
    if (account == nullptr) {
      continue;
    }
    // An account that has arrived since the last cycle counts as behind, also if that cycle hangs.
    ArchiveStatus::Account state{copy.record.name, runtime_.now() - estimated_time};
    if (const auto entry = ownerships_->find(copy.record.id);
        entry != ownerships_->end() && entry->second->name == copy.record.name) {
      const Ownership& ownership = *entry->second;
      const bool is_current =
          ownership.origin && account->get_progress().applied <= ownership.archived.sequence;
      const TimePoint archived_time =
          std::max(ownership.archived_time, ownership.is_idle ? idle_time_ : TimePoint::min());
      state.lag = is_current ? Duration() : runtime_.now() - archived_time;
      state.problem = ownership.problem;
    } else {
      is_refresh_due_ = true;
    }
    status.lag = std::max(status.lag, state.lag);
    if (state.lag > Duration() || !state.problem.empty()) {
      status.accounts.push_back(std::move(state));
    }
  }
  return status;
}

Sequence Archiver::get_archived_sequence(AccountId account) const {
  const auto ownerships = get_ownerships();
  const auto entry = ownerships->find(account);
  if (entry == ownerships->end() || find_owned_copy(*entry->second) == nullptr) {
    return Sequence{0};
  }
  const std::lock_guard guard(mutex_);
  return entry->second->archived.sequence;
}

Sequence Archiver::wait_until_archived(AccountId account, Sequence sequence, TimePoint deadline) {
  constexpr Duration kPollInterval = 20ms;
  constexpr Duration kFailureTimeout = 2s;
  const TimePoint failure_deadline = runtime_.now() + kFailureTimeout;
  const auto is_failing = [&] {
    const std::lock_guard guard(mutex_);
    const auto entry = ownerships_->find(account);
    return !problem_.empty() || entry == ownerships_->end() || entry->second->failure_count > 0;
  };
  while (true) {
    const Sequence archived = get_archived_sequence(account);
    const TimePoint now = runtime_.now();
    if (archived >= sequence || now >= deadline || (now >= failure_deadline && is_failing()) ||
        stopped_.is_set()) {
      return archived;
    }
    is_cycle_requested_ = true;
    runtime_.sleep_for(kPollInterval);
  }
}

Result<void> Archiver::check_running() const {
  const std::lock_guard guard(mutex_);
  if (stopped_.is_set() || !has_found_marker_) {
    return Error{ErrorCode::kCancelled, "the archive is not in use"};
  }
  return {};
}

std::shared_ptr<const Archiver::Ownerships> Archiver::get_ownerships() const {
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
  if (parts_.repository.get_cluster_id().empty()) {
    TDB_TRY(load_cluster_id());
  }
  TDB_TRY(check_and_repair_marker(parts_.repository, server_));
  TDB_TRY(adopt_positions());
  if (Result<void> result = publish_state(); !result.ok()) {
    if (result.has_error(ErrorCode::kNoSpace)) {
      start_updates();  // They delete what has expired.
    }
    return result;
  }
  // A server that fills every pack must still notice new accounts.
  const TimePoint end_time = runtime_.now() + options_.upload_interval;
  for (bool has_more = true; has_more && runtime_.now() < end_time && !stopped_.is_set();) {
    start_updates();
    TDB_ASSIGN(has_more, upload_pack());
  }
  return {};
}

Result<void> Archiver::load_cluster_id() {
  FileSystem& file_system = parts_.store.get_file_system();
  Result<std::string> id =
      runtime_.run_blocking([&] { return read_file(file_system, cluster_id_path_); });
  if (id.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(id, join_archive(parts_.repository, parts_.directory, options_.configured_url));
    TDB_TRY(
        runtime_.run_blocking([&] { return replace_file(file_system, cluster_id_path_, *id); }));
  }
  TDB_TRY(id);
  parts_.repository.set_cluster_id(std::move(*id));
  return {};
}

Result<bool> Archiver::upload_pack() {
  struct Source {
    Ownership* ownership;
    Origin origin;
    Sequence after;
    TimePoint archived_time;
    std::uint64_t commit_count = 0;
    std::optional<EncodedBatch> batch;
    Result<void> login_result;
  };
  const TimePoint start_time = runtime_.now();
  const auto ownerships = list_active_ownerships();
  std::vector<Source> sources;
  const absl::Cleanup end_uploads = [&] {
    for (const Source& source : sources) {
      collector_.end_upload(source.origin.account);
    }
  };
  for (const std::shared_ptr<Ownership>& ownership : ownerships) {
    yield_if_due();
    const AccountId id = ownership->key.account;
    const auto account = find_owned_copy(*ownership);
    const std::lock_guard guard(mutex_);
    if (account == nullptr || !ownership->origin) {
      continue;
    }
    if (const Sequence applied = account->get_progress().applied;
        applied > ownership->archived.sequence) {
      collector_.begin_upload(id);
      sources.push_back({ownership.get(), *ownership->origin, ownership->archived.sequence,
                         ownership->archived_time,
                         to_number(applied) - to_number(ownership->archived.sequence)});
      continue;
    }
    ownership->archived_time = start_time;
    if (ownership->packed_bytes >= options_.get_min_segment_bytes() &&
        ownership->failure_count == 0) {
      ownership->update_time = start_time;
    }
    if (!ownership->is_updating && ownership->update_time > refresh_time_) {
      ownership->is_idle = true;
      active_ownerships_.erase(id);
    }
  }
  // Of those that are equally far behind, the longest reads start first.
  std::ranges::stable_sort(sources, [](const Source& left, const Source& right) {
    return std::pair(left.archived_time, right.commit_count) <
           std::pair(right.archived_time, left.commit_count);
  });

  const auto read_commits = [this](const Source& source) -> Result<CommitBatch> {
    if (const auto account = find_owned_copy(*source.ownership)) {
      TDB_ASSIGN(const auto stream, account->open_stream(source.after, txn::StreamEnd::kApplied));
      return read_batch(*stream, source.origin, source.ownership->name, options_.segment_bytes);
    }
    return CommitBatch();
  };
  std::atomic<std::size_t> byte_count = 0;
  std::atomic<bool> has_more = false;
  const auto encode_source = [&](std::size_t index) {
    if (byte_count >= kMaxPackBytes) {
      has_more = true;
      return;
    }
    Source& source = sources[index];
    if (const Result<CommitBatch> batch = read_commits(source); !batch.ok()) {
      const std::lock_guard guard(mutex_);
      if (source.ownership->failure_count == 0) {
        source.ownership->update_time = start_time;  // The update bridges unreadable commits.
      }
    } else if (!batch->records.empty() && find_owned_copy(*source.ownership)) {
      source.login_result = write_login_changes(parts_.repository, *batch, parts_.is_login_record);
      if (source.login_result.ok()) {
        byte_count += batch->records.size();
        source.batch = encode_batch(parts_.repository, *batch);
      }
    }
  };
  run_in_parallel(runtime_, sources.size(), kReadConcurrency, encode_source, Placement::kBulkLoop);
  std::vector<EncodedBatch> batches;
  std::vector<Ownership*> packed;
  Result<void> login_result;  // A failure delays only its own account.
  for (Source& source : sources) {
    login_result = login_result.ok() ? source.login_result : login_result;
    if (source.batch) {
      batches.push_back(std::move(*source.batch));
      packed.push_back(source.ownership);
    }
  }
  if (batches.empty()) {
    TDB_TRY(login_result);
    return false;
  }
  Result<std::string> key = write_pack(parts_.repository, server_, batches);
  if (const Result<void> marker = key.ok() ? parts_.repository.check_marker() : Result<void>();
      !marker.ok()) {
    key = marker.error();
  }
  collector_.add_packed_accounts(batches, key.ok());
  is_state_changed_ = true;
  TDB_TRY(key);
  const std::lock_guard guard(mutex_);
  collector_.add_pack(std::move(*key));
  for (std::size_t index = 0; index < batches.size(); ++index) {
    Ownership& ownership = *packed[index];
    const Extent& extent = batches[index].entry.extent;
    if (extent.origin.timeline != ownership.origin->timeline) {
      continue;
    }
    if (extent.through.sequence > ownership.archived.sequence) {
      ownership.archived = extent.through;
      ownership.packed_bytes += batches[index].record_bytes;
      ownership.packed_time = std::min(ownership.packed_time, start_time);
      ownership.update_time = std::min(ownership.update_time, start_time + options_.pack_age);
    }
    if (batches[index].record_bytes < options_.segment_bytes) {
      ownership.archived_time = start_time;
    } else {
      has_more = true;
    }
  }
  TDB_TRY(login_result);
  return has_more.load();
}

}  // namespace tenantdb::archive
