#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/catalog/event_timers.h"
#include "sql/programs/row_collectors.h"
#include "sql/session.h"

// Runs each scheduled time of an event once. One commit advances the event's timer and records the
// run, each commit of the body records what a gateway would know about it, and a last one removes
// the record. A later owner that finds a record continues after its last commit. No call throws.
namespace tenantdb::sql {

struct PendingEvent {
  Database database;
  std::string name;
  WallTime due_time;  // It has passed if the event has started.
};

// The account's CommitLimits::max_commits_per_second.
Result<std::uint64_t> get_commit_rate(txn::TransactionManager& transactions);

// Returns the unfinished runs and the enabled events by due time; none while the account is
// suspended or may not commit.
Result<std::vector<PendingEvent>> list_pending_events(txn::TransactionManager& transactions);

// One task at a time may run an event of one TransactionManager.
class EventRunner {
 public:
  EventRunner(Runtime& runtime, txn::TransactionManager& transactions, PendingEvent event)
      : runtime_(runtime), transactions_(transactions), pending_(std::move(event)) {}

  // Finds the unfinished run, or starts one. Returns false if the event is not due.
  Result<bool> claim_run();
  // Whether claim_run() has yet to commit. Thread-safe.
  bool is_starting() const { return is_starting_; }

  // The rest requires a claimed run.

  const EventRun& get_run() const { return *run_; }
  const std::string& get_login_name() const { return login_name_; }
  // Gives a new session the run's state. kAborted means that the run cannot continue.
  Result<void> prepare_session(Session& session);
  // Call it again after Outcome::kSuspended.
  const Reply& run_request(Session& session);
  Result<void> finish_run();

 private:
  // Both keep the database from being dropped, and tell whether it and the run still exist.
  bool lock_database(txn::Transaction& transaction) const;
  std::optional<EventRun> lock_run(txn::Transaction& transaction) const;
  ScheduleStore get_schedules(txn::Transaction& transaction) const {
    return {transaction, pending_.database.id, txn::LockMode::kExclusive};
  }
  void start_run(txn::Transaction& transaction, std::uint64_t revocation_count);
  void end_schedule(txn::Transaction& transaction, ProgramDefinition event, std::int64_t now);
  void store_checkpoint(txn::Transaction& transaction,
                        const std::optional<std::string>& changed_settings,
                        std::string_view progress, std::string_view outcome);

  Runtime& runtime_;
  txn::TransactionManager& transactions_;
  const PendingEvent pending_;
  std::optional<EventRun> run_;
  std::string login_name_;
  DiscardingSink sink_;
  // The stored one, and later the state before the running request.
  std::optional<EventRun::Checkpoint> checkpoint_;
  std::atomic<bool> is_starting_ = true;
  bool has_started_ = false;
  std::optional<std::uint64_t> settings_version_;  // Of `checkpoint_`.
  std::uint64_t settings_hash_ = 0;
};

}  // namespace tenantdb::sql
