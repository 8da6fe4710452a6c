#pragma once

#include <cstdint>
#include <optional>

#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster {

struct DirectoryHealth {
  std::optional<Error> error;  // Of the latest request.
  // The store answers, but has lost data or is being rebuilt.
  bool needs_rebuild = false;
  Duration outage_duration{};  // Since the first of the requests that have failed in a row.
  std::uint64_t failure_count = 0;
  TimePoint answer_time = TimePoint::min();  // Of the latest accepted answer.
};

// The directory as one process may trust it. A store can come back empty or from a backup, and etcd
// before 3.4.42 can answer a read from an old state. So a request fails as if the store were down
// when the answer is older than an earlier one, or when the store is marked as needing a rebuild.
//
// Each rebuild begins a generation. This class puts it in the high bits of every Revision, so that
// revisions keep rising although those of the store start again.
class CheckedDirectory final : public Directory {
 public:
  CheckedDirectory(Runtime& runtime, Directory& store) : runtime_(runtime), store_(store) {}

  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) override;
  Result<std::vector<DirectoryEntry>> get_urgent_entries(const std::vector<std::string>& keys,
                                                         TimePoint deadline) override;
  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint deadline) override;
  Result<DirectoryOutcome> commit(const DirectoryTransaction& transaction,
                                  TimePoint deadline) override;
  Duration get_timeout(Duration minimum) const override { return store_.get_timeout(minimum); }
  Duration get_queueing_delay() const override { return store_.get_queueing_delay(); }
  std::uint64_t get_term() const override { return store_.get_term(); }

  // Sends one read, which updates get_health().
  Result<void> check_health(TimePoint deadline);
  DirectoryHealth get_health() const;
  // The highest revision of all accepted answers.
  Revision get_known_revision() const;
  // Unchecked access, for the steps that lead to a rebuild.
  Directory& get_store() const { return store_; }

 private:
  // What the latest accepted answer said.
  struct Position {
    Revision revision = kAbsent;
    // Every write is conditional on this value, since a new store reuses revisions.
    std::optional<std::string> generation_value;
  };

  Result<std::vector<DirectoryEntry>> read_entries(std::vector<std::string> keys, Priority priority,
                                                   TimePoint deadline);
  Position get_position() const;
  // Makes every process refuse the store, unless it has been rebuilt since `generation`.
  Result<void> mark_for_rebuild(Generation generation, TimePoint deadline);
  // `known_revision` dates from before the request was sent.
  Result<Generation> accept_answer(const DirectoryEntry& generation_entry, Revision known_revision);
  Result<void> accept_position(const Position& position, Revision known_revision);
  // Returns `error`.
  Error record_failure(Error error, bool needs_rebuild = false);

  Runtime& runtime_;
  Directory& store_;
  mutable SpinLock lock_;
  Position position_ TDB_GUARDED_BY(lock_);
  DirectoryHealth health_ TDB_GUARDED_BY(lock_);
  TimePoint outage_start_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
