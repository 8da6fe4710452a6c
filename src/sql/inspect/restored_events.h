#pragma once

#include "txn/account.h"
#include "txn/transaction_manager.h"

// A restore to an earlier point must not repeat what an event has done since.
namespace tenantdb::sql {

// Makes the unfinished runs of `database` fail at their next commit. Throws SqlError.
void end_event_runs(txn::Transaction& transaction, DatabaseId database);

// Ends the unfinished runs of `database`, and gives each enabled event its first time after `now`,
// or drops or disables it if it has none. With `keeps_due_times`, the existing timers are those of
// the present, so the times from there on have not run and remain. Throws SqlError.
void reschedule_events(txn::Transaction& transaction, DatabaseId database, WallTime now,
                       bool keeps_due_times);

// The same for all databases of a new account that has the state of an earlier point.
Result<void> skip_past_event_times(txn::Account& account, WallTime now);

}  // namespace tenantdb::sql
