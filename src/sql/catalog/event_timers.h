#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/program_definition.h"
#include "txn/transaction.h"

namespace tenantdb::sql {

// Returns the first time of `schedule` that is at least `minimum`, in seconds since 1970.
std::optional<std::int64_t> find_scheduled_time(const EventSchedule& schedule,
                                                std::int64_t minimum);

// An event has one while it is enabled and has a time left.
struct EventTimer {
  std::string name;
  std::int64_t next_time = 0;
  std::int64_t last_execution_time = 0;
};

// An execution that has started and not ended.
struct EventRun {
  // The session's state before the request of its last commit, and that commit's outcome.
  struct Checkpoint {
    std::string settings;
    std::string progress;
    std::string outcome;
  };

  ProgramDefinitionPtr event;  // As of the start.
  // These identify the run to KILL on every owner; see KillSubject.
  txn::SessionId session_id{};
  std::uint64_t connection_id = 0;
  std::uint64_t revocation_count = 0;
  std::uint32_t failed_owner_count = 0;  // Since its last commit.
};

// Reads and writes a database's txn::kScheduleSpace. That is not part of the catalog, so running an
// event invalidates no cache. `lock` is as for CatalogStore. Methods throw SqlError.
class ScheduleStore {
 public:
  ScheduleStore(txn::Transaction& transaction, DatabaseId database, txn::LockMode lock)
      : transaction_(transaction),
        space_{database, txn::kScheduleSpace},
        read_options_{.lock = lock} {}

  std::optional<EventTimer> find_timer(std::string_view name);
  std::vector<EventTimer> list_timers();
  void put_timer(const EventTimer& timer);
  void erase_timer(std::string_view name);

  std::optional<EventRun> find_run(std::string_view name);
  std::vector<EventRun> list_runs();
  void put_run(const EventRun& run);
  // Also erases its checkpoint.
  void erase_run(std::string_view name);

  std::optional<EventRun::Checkpoint> find_checkpoint(std::string_view name);
  // Many commits share the settings, which are written only if `settings_hash` has changed.
  void put_checkpoint(std::string_view name, std::string_view settings, std::uint64_t settings_hash,
                      std::string_view progress, std::string_view outcome);

 private:
  std::optional<std::string> read_entry(char prefix, std::string_view name);
  std::vector<std::string> list_entries(char prefix);
  void write_entry(char prefix, std::string_view name, txn::Transaction::OptionalValue value);

  txn::Transaction& transaction_;
  const txn::Space space_;
  const txn::ReadOptions read_options_;
};

}  // namespace tenantdb::sql
