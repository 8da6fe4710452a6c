#include "cluster/roles/archive_takeover.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/replication/history_archive.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kRetryDelay = 30s;

}  // namespace

ArchiveTakeover::ArchiveTakeover(NodeContext& context, ControllerTable& controllers)
    : context_(context),
      controllers_(controllers),
      restores_(context.replication.tasks, "archive takeover", Placement::kBulkLoop,
                context.get_options().max_transfer_count) {}

void ArchiveTakeover::review_witness(const std::shared_ptr<StoredWitness>& witness) {
  const std::optional<AccountRecord> record = context_.get_options().history_archive != nullptr
                                                  ? witness->find_abandoned_record()
                                                  : std::nullopt;
  if (!record) {
    return;
  }
  const std::lock_guard guard(mutex_);
  std::erase_if(retry_times_,
                [now = context_.now()](const auto& entry) { return entry.second <= now; });
  if (!retry_times_.emplace(record->id, kNoDeadline).second) {
    return;
  }
  restores_.submit([this, witness, id = record->id, name = record->name] {
    if (const Result<void> result = take_over(*witness);
        !result.ok() && !result.has_error(ErrorCode::kCancelled)) {
      log_warning("cannot take over from the archive: account={}: {}", name,
                  result.error().message);
    }
    const std::lock_guard retry_guard(mutex_);
    retry_times_[id] = context_.now() + kRetryDelay;
  });
}

Result<std::shared_ptr<txn::Account>> ArchiveTakeover::restore_for_recovery(
    const AccountRecord& record, const txn::Account& local_copy) {
  if (const std::lock_guard guard(mutex_); !recovering_ids_.insert(record.id).second) {
    return make_error(ErrorCode::kUnavailable,
                      "an earlier recovery is still restoring from the archive: account={}",
                      record.name);
  }
  auto result = restore_recovery_copy(record, local_copy);
  const std::lock_guard guard(mutex_);
  recovering_ids_.erase(record.id);
  return result;
}

Result<std::shared_ptr<txn::Account>> ArchiveTakeover::restore_recovery_copy(
    const AccountRecord& record, const txn::Account& local_copy) {
  txn::Store& store = context_.replication.store;
  const txn::CopyKey key{record.id, context_.generate_id<CopyId>()};
  const auto restore_copy = [&]() -> Result<void> {
    HistoryArchive& archive = *context_.get_options().history_archive;
    const std::vector<std::string> servers = get_copy_servers(record);
    TDB_ASSIGN(const ArchivedState state,
               archive.find_state(record.id, servers, ArchiveEnd::kLogOrSnapshot));
    const Sequence min_sequence = std::max(state.end.sequence, local_copy.get_progress().committed);
    TDB_TRY(archive.restore_copy(key, encode_label({record.name, record}), servers, min_sequence,
                                 [this]() -> Result<void> {
                                   if (context_.stopped.is_set()) {
                                     return Error{ErrorCode::kCancelled, "the server is stopping"};
                                   }
                                   return {};
                                 }));
    return {};
  };
  const Result<void> result = restore_copy();
  std::shared_ptr<txn::Account> copy = store.find_copy(key);
  // The commits before a damaged object are intact.
  const bool is_partial =
      result.has_error(ErrorCode::kCorruption) && copy && !copy->is_awaiting_snapshot() &&
      !copy->get_quarantine_reason() &&
      copy->get_progress().sequenced.sequence > local_copy.get_progress().sequenced.sequence;
  if (!result.ok() && !is_partial) {
    // After a failure, the next process treats it as a retired copy.
    std::ignore = store.delete_copy(key);
    TDB_TRY(check_archive_result(record, result));
    log_warning("recovering without the archive's snapshot: account={}: {}", record.name,
                result.error().message);
    return std::shared_ptr<txn::Account>();
  }
  TDB_PROBE("cluster.restored_for_recovery");
  return copy;
}

Result<AccountRecord> ArchiveTakeover::check_abandoned(StoredWitness& witness) {
  std::optional<AccountRecord> record = witness.find_abandoned_record();
  if (!record || context_.stopped.is_set()) {
    return Error{ErrorCode::kCancelled, "the witness is no longer abandoned"};
  }
  // As Observation::may_have_missed_removal.
  if (const std::optional<TimePoint> time = context_.pauses.get_required_contact_time();
      time && !context_.detector.has_contact_since(record->owner.server, *time)) {
    return Error{ErrorCode::kUnavailable, "this process was paused while etcd restarted"};
  }
  return std::move(*record);
}

Result<void> ArchiveTakeover::take_over(StoredWitness& witness) {
  ReplicationContext& replication = context_.replication;
  TDB_ASSIGN(const AccountRecord record, check_abandoned(witness));
  // No other server can take over, so a draining one does, and then moves the account away.
  if (replication.is_handing_over) {
    return Error{ErrorCode::kCancelled, "the server is stopping"};
  }
  if (get_copy_count(record, replication.options.copy_count) == 1) {
    TDB_TRY(replication.registration.check_disk_confirmation());
  }
  const txn::CopyKey key{record.id, context_.generate_id<CopyId>()};
  // The check below finds out whether the former logs lead from there to the witness's.
  Sequence min_sequence = record.witness->start;
  for (const Witness& former : record.former_witnesses) {
    min_sequence = std::min(min_sequence, former.start);
  }
  const auto restore_copy = [&]() -> Result<std::shared_ptr<txn::Account>> {
    TDB_ASSIGN(auto copy, replication.options.history_archive->restore_copy(
                              key, encode_label({record.name, record}), get_copy_servers(record),
                              min_sequence, [&]() -> Result<void> {
                                TDB_TRY(check_abandoned(witness));
                                return {};
                              }));
    TDB_TRY(check_abandoned(witness));
    TDB_TRY(fetch_witness_log(replication, record, *copy, WitnessFetch::kCheck));
    return copy;
  };
  const Result<std::shared_ptr<txn::Account>> copy = restore_copy();
  if (!copy.ok()) {
    // After a failure, the next process treats it as a retired copy.
    std::ignore = replication.store.delete_copy(key);
    return copy.error();
  }
  TDB_PROBE("cluster.restored_for_witness");
  const auto controller = controllers_.open_controller(record, {*copy});
  controller->observe_record(record);
  return controller->promote_restored_copy(*copy, record.witness->location);
}

}  // namespace tenantdb::cluster
