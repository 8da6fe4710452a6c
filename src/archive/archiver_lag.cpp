// How the Archiver dates the unarchived commits of an account that it has not archived yet.

#include <absl/strings/numbers.h>

#include "archive/archiver.h"

namespace tenantdb::archive {
namespace {

constexpr int kStoreIntervals = 15;  // In upload intervals.

TimePoint convert_to_time_point(Runtime& runtime, WallTime time) {
  return runtime.now() - std::max<Duration>(runtime.get_wall_time() - time, Duration());
}

// The time of the first retained commit after `sequence`, or the present if there is none.
Result<WallTime> read_next_commit_time(Runtime& runtime, txn::Account& account, Sequence sequence) {
  const WallTime now = runtime.get_wall_time();
  if (account.get_progress().applied <= sequence) {
    return now;
  }
  auto stream = account.open_stream(sequence, txn::StreamEnd::kApplied);
  if (stream.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(const txn::HistoryBounds bounds, account.get_history_bounds());
    TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
    return bounds.removed > sequence ? std::min(contents.removed_time, contents.time) : now;
  }
  TDB_TRY(stream);
  std::string records;
  TDB_TRY((*stream)->read_records(records, 1));
  std::string_view rest = records;
  return rest.empty() ? now : changelog::take_record(rest).header.time;
}

}  // namespace

TimePoint Archiver::estimate_archived_time() const {
  return std::min(tracking_time_.load(), contact_time_.load() - options_.upload_interval);
}

void Archiver::measure_lag(Ownership& ownership, txn::Account& account, Sequence archived) {
  const Result<WallTime> time = read_next_commit_time(runtime_, account, archived);
  const std::lock_guard guard(mutex_);
  ownership.is_lag_measured = true;
  if (time.ok() && !ownership.origin) {
    ownership.archived_time = convert_to_time_point(runtime_, *time);
  }
}

void Archiver::measure_stalled_lags(bool has_cycle_failed) {
  const TimePoint deadline = runtime_.now() + options_.upload_interval;
  std::vector<std::shared_ptr<Ownership>> stalled;
  std::unique_lock lock(mutex_);
  for (const auto& [id, ownership] : active_ownerships_) {
    const bool lacks_estimate = ownership->has_read_states || !has_contact_time_;
    if (!ownership->origin && !ownership->is_lag_measured && lacks_estimate &&
        (has_cycle_failed || ownership->failure_count > 0)) {
      stalled.push_back(ownership);
    }
  }
  lock.unlock();
  for (const std::shared_ptr<Ownership>& ownership : stalled) {
    if (const auto account = find_owned_copy(*ownership); account && runtime_.now() < deadline) {
      measure_lag(*ownership, *account, Sequence{0});
    }
  }
}

void Archiver::load_contact_time() {
  const Result<std::string> text = runtime_.run_blocking(
      [this] { return read_file(parts_.store.get_file_system(), contact_time_path_); });
  if (std::uint64_t time = 0; text.ok() && absl::SimpleAtoi(*text, &time)) {
    contact_time_ = convert_to_time_point(runtime_, decode_time(time));
    has_contact_time_ = true;
  }
}

void Archiver::record_contact(TimePoint time) {
  contact_time_ = time;
  has_contact_time_ = true;
  if (time < contact_store_time_) {
    return;
  }
  contact_store_time_ = time + kStoreIntervals * options_.upload_interval;
  const Duration age = std::max(get_status().lag, runtime_.now() - time);
  const std::string text = std::to_string(
      encode_time(runtime_.get_wall_time() - std::chrono::ceil<WallTime::duration>(age)));
  // An outdated file only makes the next process report too high a lag.
  std::ignore = runtime_.run_blocking(
      [&] { return replace_file(parts_.store.get_file_system(), contact_time_path_, text); });
}

}  // namespace tenantdb::archive
