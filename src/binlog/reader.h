#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "binlog/cursor.h"
#include "binlog/events.h"
#include "txn/account.h"

namespace tenantdb::archive {
class Repository;
}

namespace tenantdb::binlog {

// Reads one account's binlog from a cursor on. A task on a bulk loop translates the commits, at
// most one batch ahead. That task stops, and releases the history, if its client is slow.
class Reader {
 public:
  // A batch ends with the event that takes it past this size.
  static constexpr std::size_t kBatchBytes = 512 << 10;

  struct Dependencies {
    Runtime& runtime;
    std::shared_ptr<txn::Account> account;
    // As for archive::AccountHistory.
    archive::Repository* repository = nullptr;
    std::set<std::string> pack_servers;
  };

  struct Batch {
    std::vector<std::string> events;
    Cursor cursor;              // After `events`.
    bool is_last = false;       // The cursor has reached its last commit.
    bool needs_reader = false;  // This one has stopped. A new one can continue at `cursor`.
  };

  Reader(Dependencies dependencies, const Cursor& start);
  ~Reader();

  // That of the last batch.
  const Cursor& get_cursor() const { return taken_cursor_; }
  // Waits for events until `deadline`. An error follows all events that precede its cause.
  Result<Batch> read_batch(TimePoint deadline);

 private:
  // These run on the task. kCancelled stops it without a failure.
  Result<void> translate_history();
  Result<void> add_commit_event(const Event& event);
  Result<void> rotate_if_due();
  Result<void> wait_for_commits();
  // Publishes `cursor_` with `events`, and waits while the batch is full.
  Result<void> publish_events(std::vector<std::string> events);
  Result<void> check_running();

  const Dependencies dependencies_;
  Cursor taken_cursor_;

  // The task's own.
  Cursor cursor_;
  std::uint64_t translated_offset_;  // Below `cursor_.offset` while it skips events.
  TimePoint file_start_time_;

  Mutex mutex_;
  ConditionVariable changed_;
  Batch batch_ TDB_GUARDED_BY(mutex_);
  std::size_t batch_bytes_ TDB_GUARDED_BY(mutex_) = 0;
  TimePoint last_read_time_ TDB_GUARDED_BY(mutex_);
  std::optional<Result<void>> outcome_ TDB_GUARDED_BY(mutex_);  // Of the task.
  bool is_stopping_ TDB_GUARDED_BY(mutex_) = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::binlog
