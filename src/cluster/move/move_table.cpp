#include "cluster/move/move_table.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

constexpr Duration kResultLifetime = 10min;

}  // namespace

void MoveTable::update_move(MoveStatus status) {
  const std::lock_guard guard(mutex_);
  if (is_stopped_) {
    return;
  }
  Entry& entry = entries_[status.account_name];
  if (entry.status.id != status.id) {
    entry.start_time = runtime_.now();
  }
  status.duration = runtime_.now() - entry.start_time;
  entry.status = std::move(status);
  const MovePhase phase = entry.status.phase;
  if (has_ended(phase)) {
    totals_.completed_count += phase == MovePhase::kCompleted ? 1 : 0;
    totals_.cancelled_count += phase == MovePhase::kCancelled ? 1 : 0;
    totals_.failed_count += phase == MovePhase::kFailed ? 1 : 0;
    totals_.total_write_pause += entry.status.write_pause;
    totals_.max_write_pause = std::max(totals_.max_write_pause, entry.status.write_pause);
    ended_.notify_all();
  }
}

Result<MoveStatus> MoveTable::wait_for_move(const std::string& account_name, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  for (;;) {
    const auto entry = entries_.find(account_name);
    if (entry == entries_.end()) {
      return make_error(ErrorCode::kNotFound, "no move from this server: account={}", account_name);
    }
    if (has_ended(entry->second.status.phase)) {
      return entry->second.status;
    }
    if (is_stopped_) {
      return make_error(ErrorCode::kUnavailable, "the source is stopping: account={}",
                        account_name);
    }
    if (runtime_.now() >= deadline) {
      return get_status(entry->second);
    }
    ended_.wait_until(lock, deadline);
  }
}

std::vector<MoveStatus> MoveTable::list_running_moves() const {
  std::vector<MoveStatus> moves;
  const std::lock_guard guard(mutex_);
  for (const auto& [name, entry] : entries_) {
    if (!has_ended(entry.status.phase)) {
      moves.push_back(get_status(entry));
    }
  }
  return moves;
}

MoveTotals MoveTable::get_totals() const {
  const std::lock_guard guard(mutex_);
  return totals_;
}

void MoveTable::remove_expired_moves() {
  const std::lock_guard guard(mutex_);
  std::erase_if(entries_, [now = runtime_.now()](const auto& named_entry) {
    const Entry& entry = named_entry.second;
    return has_ended(entry.status.phase) &&
           entry.start_time + entry.status.duration + kResultLifetime < now;
  });
}

void MoveTable::stop() {
  const std::lock_guard guard(mutex_);
  is_stopped_ = true;
  ended_.notify_all();
}

MoveStatus MoveTable::get_status(const Entry& entry) const {
  MoveStatus status = entry.status;
  status.duration = runtime_.now() - entry.start_time;
  return status;
}

}  // namespace tenantdb::cluster
