#include "cluster/replication/recovery_fetch.h"

#include <algorithm>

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

// Whether the newest lineage has all of the copy but, perhaps, its records in doubt. If those
// differ, a copy from the archive replaces it, since they may still have been acknowledged.
bool has_superseded_tail(const AccountRecord& record, txn::Account& copy) {
  const Sequence committed = copy.get_progress().committed;
  const std::optional<LogEnd> end = find_log_end(copy);
  if (!end || end->sequence == committed || record.owner.copy_id == copy.get_key().copy) {
    return false;
  }
  const Lineage lineage = classify_lineage(record, *end);
  if (lineage != Lineage::kUnverified || get_label(copy).has_diverged) {
    return lineage == Lineage::kInherited;
  }
  const Result<Epoch> epoch = read_epoch(copy, committed);
  return classify_lineage(record, {epoch.ok() ? *epoch : end->epoch, committed}) ==
         Lineage::kInherited;
}

// A record from a backup of the directory may lack a recovery that `state` follows.
bool must_keep_tail(const AccountRecord& record, txn::Account& copy, const ArchivedState& state) {
  const std::optional<LogEnd> end = find_log_end(copy);
  return must_keep_tail(record, copy, WitnessFetch::kRecover) ||
         (end && is_recovered_between(end->epoch, state.epoch));
}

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
      (must_keep_tail(record, copy, state) && !has_superseded_tail(record, copy))) {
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
      (lineage == Lineage::kUnverified && !has_superseded_tail(record, copy)) ||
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

// Returns nullopt unless the archive is ahead. One that cannot be listed is no reachable source.
// With `has_all_commits`, neither is one whose end cannot be read.
Result<std::optional<ArchivedState>> find_later_state(HistoryArchive& archive,
                                                      const AccountRecord& record,
                                                      txn::Account& copy, ArchiveEnd end,
                                                      bool has_all_commits) {
  const Result<ArchivedState> state = archive.find_state(record.id, get_copy_servers(record), end);
  if (state.has_error(ErrorCode::kAborted) && !has_all_commits) {
    return check_archive_result(record, state.error()).error();
  }
  if (!state.ok() && !state.has_error(ErrorCode::kNotFound)) {
    log_warning("recovering without the archive: account={}: {}", record.name,
                state.error().message);
  }
  return state.ok() && is_archive_ahead(record, copy, *state) ? std::optional(*state)
                                                              : std::nullopt;
}

// Appends the archived commits, and then decides from the copy's actual end whether that suffices.
Result<void> catch_up_with_archive(HistoryArchive& archive, const AccountRecord& record,
                                   txn::Account& copy, bool has_all_commits) {
  const auto get_final_sequence = [&](const ArchivedState& state) {
    return must_keep_tail(record, copy, state) && !has_superseded_tail(record, copy)
               ? copy.get_progress().sequenced.sequence
               : copy.get_progress().committed;
  };
  TDB_ASSIGN(auto state,
             find_later_state(archive, record, copy, ArchiveEnd::kLog, has_all_commits));
  if (state) {
    has_all_commits = false;
    const auto add_commits = [&](const changelog::Head& target) {
      return add_archived_commits(archive, record, copy, target,
                                  must_keep_tail(record, copy, *state));
    };
    const auto gap_start = std::ranges::upper_bound(
        state->gap_starts, copy.get_progress().sequenced.sequence, {}, &changelog::Head::sequence);
    if (gap_start != state->gap_starts.end()) {
      TDB_TRY(check_archive_result(record, add_commits(*gap_start)));
    }
    const Result<void> result = add_commits(state->end);
    if (result.has_error(ErrorCode::kNotFound) && state->log_start <= get_final_sequence(*state)) {
      // The hashes differ. Unless only the tail does, the operator has chosen another history.
      if (!has_superseded_tail(record, copy)) {
        return {};
      }
      // A restore ends before the first gap after the snapshot, which may be within the copy.
      TDB_ASSIGN(state, find_later_state(archive, record, copy, ArchiveEnd::kLogOrSnapshot,
                                         has_all_commits));
      return state ? Error{ErrorCode::kFailedPrecondition, kSnapshotMessage} : Result<void>();
    }
    TDB_TRY(check_archive_result(record, result));
  }
  TDB_ASSIGN(state,
             find_later_state(archive, record, copy, ArchiveEnd::kLogOrSnapshot, has_all_commits));
  if (state && state->snapshot > get_final_sequence(*state) &&
      !has_own_history(record, copy, *state)) {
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
    log.completion = catch_up_with_archive(*archive, record, copy,
                                           log.has_all_commits.ok() && *log.has_all_commits);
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
