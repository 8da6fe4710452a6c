#include "cluster/replication/recovery_fetch.h"

#include "base/log.h"
#include "cluster/directory/copy_label.h"
#include "cluster/epoch.h"
#include "cluster/lineage.h"
#include "cluster/log_epoch.h"
#include "cluster/replication/history_archive.h"
#include "cluster/replication/log_inspection.h"
#include "cluster/replication/witness_fetch.h"

namespace tenantdb::cluster {
namespace {

constexpr char kSnapshotMessage[] = "only the archive's snapshot has the later commits";

// Whether `state` has commits of the newest lineage that the copy lacks.
bool is_archive_ahead(const AccountRecord& record, txn::Account& copy, const ArchivedState& state) {
  const txn::Progress progress = copy.get_progress();
  const std::optional<LogEnd> end = find_log_end(copy);
  if (!is_in_newest_lineage(classify_lineage(record, {state.epoch, state.end.sequence})) ||
      (end && is_recovered_between(state.epoch, end->epoch))) {
    return false;
  }
  if (state.end.sequence > progress.sequenced.sequence) {
    return true;
  }
  // A later owner's commits supersede a longer tail in doubt.
  if (!end || state.epoch <= end->epoch || state.end.sequence <= progress.committed ||
      must_keep_tail(record, copy, WitnessFetch::kRecover)) {
    return false;
  }
  const Result<bool> has_end = contains_head(copy, state.end);
  return has_end.ok() && !*has_end;
}

// Whether the operator has chosen a history that differs from that of the snapshot, which has no
// hashes to compare.
bool has_own_history(const AccountRecord& record, txn::Account& copy, const ArchivedState& state) {
  const std::optional<LogEnd> end = find_log_end(copy);
  const Lineage lineage = end ? classify_lineage(record, *end) : Lineage::kUnknown;
  // A copy that cannot be compared with the owner's has this flag too.
  if (lineage == Lineage::kAbandoned ||
      (lineage != Lineage::kInherited && get_label(copy).has_diverged)) {
    return true;
  }
  // An old image of the owner's disk may have served before it was found outdated.
  if (record.owner.copy_id != copy.get_key().copy || record.is_owner_incomplete) {
    return false;
  }
  const auto header = read_header(copy, copy.get_progress().sequenced.sequence);
  return header.ok() && header->time > state.time;
}

// An archive that cannot be listed is no reachable source.
std::optional<ArchivedState> find_later_state(HistoryArchive& archive, const AccountRecord& record,
                                              txn::Account& copy, ArchiveEnd end) {
  const Result<ArchivedState> state = archive.find_state(record.id, get_copy_servers(record), end);
  if (!state.ok() && !state.has_error(ErrorCode::kNotFound)) {
    log_warning("recovering without the archive: account={}: {}", record.name,
                state.error().message);
  }
  return state.ok() && is_archive_ahead(record, copy, *state) ? std::optional(*state)
                                                              : std::nullopt;
}

// Appends the archived commits, and then decides from the copy's actual end whether that suffices.
Result<void> catch_up_with_archive(HistoryArchive& archive, const AccountRecord& record,
                                   txn::Account& copy) {
  const auto get_final_sequence = [&] {
    return must_keep_tail(record, copy, WitnessFetch::kRecover)
               ? copy.get_progress().sequenced.sequence
               : copy.get_progress().committed;
  };
  if (const auto state = find_later_state(archive, record, copy, ArchiveEnd::kLog)) {
    const Result<void> result =
        add_archived_commits(archive, record, copy, WitnessFetch::kRecover, state->end);
    if (result.has_error(ErrorCode::kNotFound) && state->log_start <= get_final_sequence()) {
      return {};  // The hashes differ, so the operator has chosen another history.
    }
    TDB_TRY(check_archive_result(record, result));
  }
  const auto state = find_later_state(archive, record, copy, ArchiveEnd::kLogOrSnapshot);
  if (state && state->snapshot > get_final_sequence() && !has_own_history(record, copy, *state)) {
    return Error{ErrorCode::kFailedPrecondition, kSnapshotMessage};
  }
  return {};
}

}  // namespace

bool requires_snapshot(const Result<void>& result) {
  return !result.ok() && result.error().message == kSnapshotMessage;
}

Result<void> check_archive_result(const AccountRecord& record, const Result<void>& result) {
  if (result.ok() || result.has_error(ErrorCode::kNotFound) ||
      result.has_error(ErrorCode::kCorruption)) {
    return {};
  }
  return make_error(
      result.has_error(ErrorCode::kNoSpace) ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
      "cannot add the archived commits that the copy lacks: account={}: {}", record.name,
      result.error().message);
}

RecoveredLog recover_log(ReplicationContext& context, const AccountRecord& record,
                         txn::Account& copy) {
  RecoveredLog log;
  HistoryArchive* const archive = context.options.history_archive;
  for (bool is_first_pass = true;; is_first_pass = false) {
    log.has_all_commits = fetch_witness_log(context, record, copy, WitnessFetch::kRecover);
    if (archive == nullptr) {
      break;
    }
    const changelog::Head head = copy.get_progress().sequenced;
    log.completion = catch_up_with_archive(*archive, record, copy);
    if (copy.get_progress().sequenced == head) {
      break;
    }
    // The archive may have led past a gap or a damaged part of the witness's log.
    const bool may_continue = log.has_all_commits.has_error(ErrorCode::kAborted) ||
                              log.has_all_commits.has_error(ErrorCode::kFailedPrecondition);
    if (log.has_all_commits.ok()) {
      log.has_all_commits = false;
    }
    if (!is_first_pass || !may_continue || !log.completion.ok()) {
      break;
    }
  }
  if (log.has_all_commits.has_error(ErrorCode::kNoSpace)) {
    log.completion = log.has_all_commits.error();
  }
  log.end = find_log_end(copy);
  return log;
}

}  // namespace tenantdb::cluster
