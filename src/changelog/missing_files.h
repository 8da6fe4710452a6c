#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/sync.h"
#include "changelog/history_file.h"

namespace tenantdb::changelog {

// The files that a LogSet lists, and that have yet to arrive from another copy. Readers wait here,
// and the tasks that fetch the files learn here which to fetch next. Thread-safe.
class MissingFiles {
 public:
  explicit MissingFiles(Runtime& runtime) : runtime_(runtime) {}

  void add_file(const HistoryFile& file);
  // The file has arrived.
  void remove_file(const std::string& name);
  // Retention has removed all other files.
  void retain_files(const std::vector<HistoryFile>& retained);

  bool contains_file(const std::string& name) const;
  std::uint64_t get_byte_count() const { return byte_count_; }
  std::vector<HistoryFile> list_files() const;

  // Returns once the file is not missing. Fails once attempts to fetch it have failed for a few
  // seconds, or with kUnavailable if nothing has arrived for a minute.
  Result<void> wait_for_file(const std::string& name) const;
  bool has_waiters() const;

  // A pass attempts every file once: those that readers wait for first, and then the newest.
  void begin_pass();
  std::optional<HistoryFile> claim_file();
  void record_progress() { progress_time_ = runtime_.now(); }
  void fail_file(const std::string& name, const Error& error);

 private:
  struct Entry {
    HistoryFile file;
    bool is_claimed = false;
    std::optional<Error> error;
    TimePoint failure_deadline = kNoDeadline;  // From then on, readers get `error`.
  };

  Runtime& runtime_;
  std::atomic<std::uint64_t> byte_count_ = 0;
  std::atomic<TimePoint> progress_time_ = TimePoint::min();

  mutable Mutex mutex_;
  mutable ConditionVariable changed_;
  mutable std::size_t waiter_count_ TDB_GUARDED_BY(mutex_) = 0;
  mutable std::vector<std::string> unclaimed_names_
      TDB_GUARDED_BY(mutex_);  // The last one is next. May have duplicates.
  std::map<std::string, Entry> entries_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::changelog
