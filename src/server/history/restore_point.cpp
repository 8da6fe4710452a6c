#include "server/history/restore_point.h"

#include "server/history/commit_feed.h"
#include "server/units.h"
#include "sql/inspect/restore_origin.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

// Successive owners' clocks may differ by this much without either being wrong.
constexpr Duration kMaxClockSkew = 1s;

}  // namespace

Result<void> RestorePointSearch::add_commit(Commit commit, bool is_restore) {
  if (first_excluded_) {
    if (commit.time <= target_time_ || commit.time + kMaxClockSkew < first_excluded_->time) {
      return make_clock_error(*first_excluded_, commit);
    }
  } else if (commit.time <= target_time_) {
    last_included_ = commit;
    if (commit.time >= latest_included_.time) {
      latest_included_ = commit;
    }
  } else if (is_restore && last_included_.time < target_time_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: at {} the account was restored to its state of "
                      "{}, and it lacks the history in between",
                      format_time(target_time_), format_time(commit.time),
                      format_time(last_included_.time));
  } else {
    first_excluded_ = commit;
  }
  return {};
}

Result<Sequence> RestorePointSearch::finish_search(WallTime now) const {
  if (latest_included_.time - last_included_.time > kMaxClockSkew) {
    return make_clock_error(latest_included_, last_included_);
  }
  if (first_excluded_ && first_excluded_->time - now > kMaxClockSkew) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: a clock was wrong, since sequence={} has the "
                      "future time {}; choose a commit with `log show` and --to-sequence",
                      format_time(target_time_), to_number(first_excluded_->sequence),
                      format_time(first_excluded_->time));
  }
  return last_included_.sequence;
}

Error RestorePointSearch::make_clock_error(Commit earlier, Commit later) const {
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot restore to time={}: a clock was wrong, since sequence={} has time {} "
                    "and sequence={} has {}; choose a commit with `log show` and --to-sequence",
                    format_time(target_time_), to_number(earlier.sequence),
                    format_time(earlier.time), to_number(later.sequence), format_time(later.time));
}

Result<bool> is_snapshot_of(AccountId account_id, archive::AccountHistory& history,
                            AccountId snapshot_account, changelog::Head head) {
  if (account_id == snapshot_account) {
    return true;
  }
  txn::Account& account = history.get_account();
  const Result<changelog::Head> own_head = history.find_head(head.sequence);
  // A quarantined copy's restore origin is unreadable.
  if (own_head.has_error(ErrorCode::kNotFound) && !account.get_quarantine_reason()) {
    return sql::is_restored_from(account, snapshot_account, head.sequence);
  }
  TDB_TRY(own_head);
  return *own_head == head;
}

Result<void> check_history_continues(archive::AccountHistory& history, changelog::Head head) {
  std::optional<changelog::Head> own_head;
  if (head.sequence <= history.get_account().get_progress().sequenced.sequence) {
    TDB_ASSIGN(own_head, history.find_head(head.sequence));
  }
  if (own_head != head) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the snapshot has commits that the account has abandoned: sequence={}; use "
                      "an earlier snapshot, or restore this one alone",
                      to_number(head.sequence));
  }
  return {};
}

Result<Sequence> find_sequence_at(Runtime& runtime, const Request& request,
                                  archive::AccountHistory* history, WallTime time,
                                  RestorePointSearch::Commit start,
                                  RestorePointSearch::Commit end) {
  if (time < start.time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: the snapshot includes a commit of {}",
                      format_time(time), format_time(start.time));
  }
  if (history == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "cannot restore to time={}: no change log continues the snapshot",
                      format_time(time));
  }
  if (time > end.time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: the history ends now, at {}; check the UTC "
                      "offset",
                      format_time(time), format_time(end.time));
  }
  RestorePointSearch search(time, start);
  TDB_ASSIGN(CommitFeed feed, CommitFeed::open(*history, start.sequence));
  TDB_TRY(feed.feed_commits(end.sequence, [&](std::string_view records) -> Result<void> {
    while (!records.empty()) {
      const changelog::Record record = changelog::take_record(records);
      if (record.header.ends_commit()) {
        TDB_ASSIGN(const bool is_restore, sql::is_restore_record(record));
        TDB_TRY(search.add_commit({record.header.sequence, record.header.time}, is_restore));
      }
    }
    return request.check_connected();
  }));
  return search.finish_search(runtime.get_wall_time());
}

Result<Sequence> find_retained_sequence_at(Runtime& runtime, const Request& request,
                                           archive::AccountHistory& history, WallTime time,
                                           RestorePointSearch::Commit end) {
  TDB_ASSIGN(const archive::AccountHistory::Start start, history.find_start_before(time));
  const bool is_start_covered = start.time <= time;
  TDB_ASSIGN(
      const Sequence sequence,
      find_sequence_at(runtime, request, &history, time,
                       {start.sequence, is_start_covered ? start.time : WallTime::min()}, end));
  if (sequence == start.sequence && !is_start_covered) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: the retained history begins later",
                      format_time(time));
  }
  return sequence;
}

}  // namespace tenantdb::server
