#include "changelog/missing_files.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::changelog {
namespace {

constexpr Duration kProgressTimeout = 60s;
// Longer than a source's restart and the retry after it.
constexpr Duration kFailureTimeout = 4s;

}  // namespace

void MissingFiles::add_file(const HistoryFile& file) {
  const std::lock_guard guard(mutex_);
  entries_.emplace(file.name, Entry{file});
  byte_count_ += file.range.size;
}

void MissingFiles::remove_file(const std::string& name) {
  const std::lock_guard guard(mutex_);
  if (const auto entry = entries_.extract(name)) {
    byte_count_ -= entry.mapped().file.range.size;
    changed_.notify_all();
  }
}

void MissingFiles::retain_files(const std::vector<HistoryFile>& retained) {
  const std::lock_guard guard(mutex_);
  std::map<std::string, Entry> removed = std::exchange(entries_, {});
  for (const HistoryFile& file : retained) {
    entries_.insert(removed.extract(file.name));
  }
  for (const auto& [name, entry] : removed) {
    byte_count_ -= entry.file.range.size;
  }
  changed_.notify_all();
}

bool MissingFiles::contains_file(const std::string& name) const {
  const std::lock_guard guard(mutex_);
  return entries_.contains(name);
}

std::vector<HistoryFile> MissingFiles::list_files() const {
  std::vector<HistoryFile> files;
  const std::lock_guard guard(mutex_);
  for (const auto& [name, entry] : entries_) {
    files.push_back(entry.file);
  }
  return files;
}

Result<void> MissingFiles::wait_for_file(const std::string& name) const {
  if (byte_count_ == 0) [[likely]] {
    return {};
  }
  const TimePoint start_time = runtime_.now();
  std::unique_lock lock(mutex_);
  for (auto entry = entries_.find(name); entry != entries_.end(); entry = entries_.find(name)) {
    const TimePoint deadline = std::max(start_time, progress_time_.load()) + kProgressTimeout;
    if (runtime_.now() >= entry->second.failure_deadline) {
      return *entry->second.error;
    }
    if (runtime_.now() >= deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "a change log file has not arrived since the account's move: name={}",
                        name);
    }
    TDB_PROBE("changelog.waited_for_missing_file");
    if (!entry->second.is_claimed) {
      unclaimed_names_.push_back(name);
    }
    ++waiter_count_;
    changed_.wait_until(lock, std::min(deadline, entry->second.failure_deadline));
    --waiter_count_;
  }
  return {};
}

bool MissingFiles::has_waiters() const {
  const std::lock_guard guard(mutex_);
  return waiter_count_ > 0;
}

void MissingFiles::begin_pass() {
  std::vector<HistoryFile> files = list_files();
  std::ranges::stable_sort(files, {}, &HistoryFile::last_sequence);
  const std::lock_guard guard(mutex_);
  const std::vector<std::string> awaited_names = std::exchange(unclaimed_names_, {});
  std::ranges::transform(files, std::back_inserter(unclaimed_names_), &HistoryFile::name);
  std::ranges::copy(awaited_names, std::back_inserter(unclaimed_names_));
  for (auto& [name, entry] : entries_) {
    entry.is_claimed = false;
  }
}

std::optional<HistoryFile> MissingFiles::claim_file() {
  const std::lock_guard guard(mutex_);
  while (!unclaimed_names_.empty()) {
    const auto entry = entries_.find(unclaimed_names_.back());
    unclaimed_names_.pop_back();
    if (entry != entries_.end() && !std::exchange(entry->second.is_claimed, true)) {
      return entry->second.file;
    }
  }
  return std::nullopt;
}

void MissingFiles::fail_file(const std::string& name, const Error& error) {
  const std::lock_guard guard(mutex_);
  if (const auto entry = entries_.find(name); entry != entries_.end()) {
    entry->second.error = error;
    entry->second.failure_deadline =
        std::min(entry->second.failure_deadline, runtime_.now() + kFailureTimeout);
    changed_.notify_all();
  }
}

}  // namespace tenantdb::changelog
