#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/catalog/event_timers.h"
#include "sql/session.h"

// Runs each scheduled time of an event once. One commit advances the event's timer and records the
// run, each commit of the body records how far it has come, and a last one removes the record. Any
// later owner that finds a record continues from it. No call throws.
namespace tenantdb::sql {

struct PendingEvent {
  // Identifies the event's session on every server.
  txn::SessionId get_session_id() const;

  Database database;
  std::string name;
  WallTime due_time;  // It has passed if the event has started.
};

// Returns the unfinished runs and the enabled events; none while the account is suspended.
Result<std::vector<PendingEvent>> list_pending_events(txn::TransactionManager& transactions);

// One task at a time may run an event of one TransactionManager.
class EventRunner {
 public:
  EventRunner(txn::TransactionManager& transactions, PendingEvent event)
      : transactions_(transactions), pending_(std::move(event)) {}

  // Finds the unfinished run, or starts one. Returns false if the event is not due.
  Result<bool> claim_run(WallTime now);

  // The rest requires a claimed run.

  const ProgramDefinition& get_definition() const { return *run_->event; }
  const std::string& get_login_name() const { return login_name_; }
  // Gives a new session the run's state. kAborted means that the run cannot continue.
  Result<void> prepare_session(Session& session);
  // Call it again after Outcome::kSuspended.
  const Reply& run_request(Session& session);
  Result<void> finish_run();

 private:
  // Both keep the database from being dropped, and return false if it or the run is gone.
  bool lock_database(txn::Transaction& transaction) const;
  bool lock_run(txn::Transaction& transaction) const;
  ScheduleStore get_schedules(txn::Transaction& transaction) const {
    return {transaction, pending_.database.id, txn::LockMode::kExclusive};
  }
  void start_run(txn::Transaction& transaction, const ProgramDefinitionPtr& event,
                 std::int64_t now);
  void end_schedule(txn::Transaction& transaction, ProgramDefinition event, std::int64_t now);

  txn::TransactionManager& transactions_;
  const PendingEvent pending_;
  std::optional<EventRun> run_;
  std::optional<EventRun::Checkpoint> checkpoint_;
  std::string login_name_;
};

}  // namespace tenantdb::sql
