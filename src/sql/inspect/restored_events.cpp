#include "sql/inspect/restored_events.h"

#include <algorithm>

#include "sql/catalog/annotation.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/event_timers.h"
#include "sql/inspect/catch_errors.h"

namespace tenantdb::sql {

void end_event_runs(txn::Transaction& transaction, DatabaseId database) {
  ScheduleStore schedules(transaction, database, txn::LockMode::kExclusive);
  for (const EventRun& run : schedules.list_runs()) {
    schedules.erase_run(run.event->name);
  }
}

void reschedule_events(txn::Transaction& transaction, DatabaseId database, WallTime now,
                       bool keeps_due_times) {
  end_event_runs(transaction, database);
  CatalogStore store(transaction, txn::LockMode::kExclusive);
  ScheduleStore schedules(transaction, database, txn::LockMode::kExclusive);
  for (const EventTimer& timer : schedules.list_timers()) {
    if (const auto event = store.find_program(database, ProgramKind::kEvent, timer.name);
        !event || event->schedule.status != EventStatus::kEnabled) {
      schedules.erase_timer(timer.name);
    }
  }
  for (const ProgramDefinitionPtr& event : store.list_programs(database, ProgramKind::kEvent)) {
    if (event->schedule.status != EventStatus::kEnabled) {
      continue;
    }
    const std::optional<EventTimer> timer = schedules.find_timer(event->name);
    const std::int64_t last_execution_time =
        timer ? timer->last_execution_time : event->schedule.last_execution_time;
    std::int64_t minimum = std::max(now.time_since_epoch() / 1s, last_execution_time) + 1;
    if (timer && keeps_due_times) {
      minimum = std::min(minimum, timer->next_time);
    }
    if (const std::optional<std::int64_t> time = find_scheduled_time(event->schedule, minimum)) {
      schedules.put_timer({event->name, *time, last_execution_time});
      continue;
    }
    schedules.erase_timer(event->name);
    if (event->schedule.is_preserved) {
      ProgramDefinition disabled = *event;
      disabled.schedule.status = EventStatus::kDisabled;
      disabled.schedule.last_execution_time = last_execution_time;
      store.put_program(database, disabled);
    } else {
      store.erase_program(database, ProgramKind::kEvent, event->name);
    }
  }
}

Result<void> skip_past_event_times(txn::Account& account, WallTime now) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  const std::unique_ptr<txn::Transaction> transaction =
      transactions->begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(catch_errors([&] {
    for (const Database& database :
         CatalogStore(*transaction, txn::LockMode::kExclusive).list_databases()) {
      const std::uint64_t write_mark = transaction->get_write_mark();
      reschedule_events(*transaction, database.id, now, /*keeps_due_times=*/false);
      if (transaction->get_write_mark() != write_mark) {
        get_or_throw(
            transaction->set_annotation(database.id, encode_annotation({"SKIP PAST EVENT TIMES"})));
      }
    }
  }));
  return transaction->commit();
}

}  // namespace tenantdb::sql
