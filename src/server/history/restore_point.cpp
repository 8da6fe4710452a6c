#include "server/history/restore_point.h"

#include "server/units.h"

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

}  // namespace tenantdb::server
