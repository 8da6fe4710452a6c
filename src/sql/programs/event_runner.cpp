#include "sql/programs/event_runner.h"

#include <algorithm>

#include "base/hash.h"
#include "sql/access/logins.h"
#include "sql/catalog/annotation.h"
#include "sql/catalog/catalog_store.h"
#include "sql/inspect/account_control.h"
#include "sql/inspect/catch_errors.h"
#include "sql/parser/printer.h"
#include "sql/programs/row_collectors.h"
#include "txn/replay_barrier.h"

namespace tenantdb::sql {
namespace {

// Each time that is late by less than this still gets its run. Earlier ones share a single run.
constexpr std::int64_t kMaxCatchUpSeconds = 60;
// A run may be what makes its owners fail, so it is given up after this many.
constexpr std::uint32_t kMaxFailedOwnerCount = 10;

WallTime to_wall_time(std::int64_t seconds) {
  return WallTime(std::chrono::seconds(seconds));
}

Result<void> run_transaction(txn::TransactionManager& transactions,
                             absl::FunctionRef<void(txn::Transaction&)> body) {
  const std::unique_ptr<txn::Transaction> transaction =
      transactions.begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(catch_errors([&] { body(*transaction); }));
  return transaction->commit();
}

}  // namespace

txn::SessionId PendingEvent::get_session_id() const {
  return txn::SessionId{compute_hash64(make_name_key(name), to_number(database.id))};
}

Result<std::vector<PendingEvent>> list_pending_events(txn::TransactionManager& transactions) {
  std::vector<PendingEvent> events;
  TDB_ASSIGN(const bool is_suspended, is_account_suspended(transactions));
  if (is_suspended) {
    return events;
  }
  TDB_TRY(run_transaction(transactions, [&](txn::Transaction& transaction) {
    for (const Database& database :
         CatalogStore(transaction, txn::LockMode::kNone).list_databases()) {
      ScheduleStore schedules(transaction, database.id, txn::LockMode::kNone);
      for (const EventRun& run : schedules.list_runs()) {
        events.push_back({database, run.event->name, WallTime()});
      }
      for (const EventTimer& timer : schedules.list_timers()) {
        events.push_back({database, timer.name, to_wall_time(timer.next_time)});
      }
    }
  }));
  return events;
}

bool EventRunner::lock_database(txn::Transaction& transaction) const {
  const std::optional<Database> database =
      CatalogStore(transaction, txn::LockMode::kShared).find_database(pending_.database.name);
  return database && database->id == pending_.database.id;
}

bool EventRunner::lock_run(txn::Transaction& transaction) const {
  const auto run = lock_database(transaction) ? get_schedules(transaction).find_run(pending_.name)
                                              : std::nullopt;
  return run && run->scheduled_time == run_->scheduled_time;
}

Result<bool> EventRunner::claim_run(WallTime now) {
  TDB_TRY(run_transaction(transactions_, [&](txn::Transaction& transaction) {
    if (!lock_database(transaction)) {
      return;
    }
    // DDL locks the definition before the timer too.
    const ProgramDefinitionPtr event =
        CatalogStore(transaction, txn::LockMode::kExclusive)
            .find_program(pending_.database.id, ProgramKind::kEvent, pending_.name);
    ScheduleStore schedules = get_schedules(transaction);
    run_ = schedules.find_run(pending_.name);
    if (run_) {
      checkpoint_ = schedules.find_checkpoint(pending_.name);
      run_->failed_owner_count += transactions_.get_replay_barrier().was_handed_over() ? 0 : 1;
    } else if (event) {
      start_run(transaction, event, now.time_since_epoch() / 1s);
    }
    if (run_) {
      schedules.put_run(*run_);
      const std::shared_ptr<CatalogCache> catalog = CatalogCache::get_current(transactions_);
      const Login* definer = find_cached_definer(*catalog, run_->event->definer);
      login_name_ = definer != nullptr ? definer->name : "";
    }
  }));
  return run_.has_value();
}

void EventRunner::start_run(txn::Transaction& transaction, const ProgramDefinitionPtr& event,
                            std::int64_t now) {
  ScheduleStore schedules = get_schedules(transaction);
  const std::optional<EventTimer> timer = schedules.find_timer(pending_.name);
  if (!timer || timer->next_time > now) {
    return;
  }
  run_ = {event, timer->next_time};
  const bool catches_up = now - timer->next_time <= kMaxCatchUpSeconds;
  if (const auto next_time =
          find_scheduled_time(event->schedule, (catches_up ? timer->next_time : now) + 1)) {
    schedules.put_timer({timer->name, *next_time, now});
  } else {
    schedules.erase_timer(timer->name);
    end_schedule(transaction, *event, now);
  }
}

void EventRunner::end_schedule(txn::Transaction& transaction, ProgramDefinition event,
                               std::int64_t now) {
  CatalogStore store(transaction, txn::LockMode::kExclusive);
  std::string statement = "EVENT " + quote_identifier(event.name);
  if (event.schedule.is_preserved) {
    event.schedule.status = EventStatus::kDisabled;
    event.schedule.last_execution_time = now;
    store.put_program(pending_.database.id, event);
    statement = fmt::format("ALTER {} DISABLE", statement);
  } else {
    store.erase_program(pending_.database.id, ProgramKind::kEvent, event.name);
    statement = "DROP " + statement;
  }
  get_or_throw(transaction.set_annotation(pending_.database.id, encode_annotation({statement})));
}

Result<void> EventRunner::prepare_session(Session& session) {
  std::optional<CallCheckpoint> state;
  if (checkpoint_) {
    state = expand_call_checkpoint(checkpoint_->outcome, checkpoint_->progress);
  }
  const std::string settings = state ? state->settings.value_or(checkpoint_->settings) : "";
  if (state) {
    TDB_TRY(session.import_state(settings, state->progress));
  }
  // A move may have carried what the run has done since its last commit.
  transactions_.roll_back_unresumed(pending_.get_session_id());
  if (run_->failed_owner_count >= kMaxFailedOwnerCount) {
    return make_error(ErrorCode::kAborted, "{} owners have failed while it ran",
                      run_->failed_owner_count);
  }
  if (!checkpoint_) {
    DiscardingSink sink;
    const Reply& reply = session.execute(
        "SET time_zone = " + quote_string(get_definition().schedule.time_zone), false, sink);
    return reply.outcome == Outcome::kSucceeded
               ? Result<void>()
               : Error{
                     reply.outcome == Outcome::kFailed ? ErrorCode::kAborted : ErrorCode::kNotOwner,
                     std::string(reply.message)};
  }
  if (!state) {
    return Error{ErrorCode::kAborted, "its state at its last commit was too large to be stored"};
  }
  if (session.get_losses().session_transaction_id != TransactionId{}) {
    TDB_TRY(session.restore_state(settings, state->progress, /*has_committed=*/true));
  }
  session.set_recovered_outcome(state->outcome);
  return {};
}

// This has the role of a gateway. Its memory, the state before the request, is stored by the
// request's first commit.
const Reply& EventRunner::run_request(Session& session) {
  std::string settings;
  std::string progress;
  session.export_settings(settings);
  session.export_progress(progress);
  const std::uint64_t state_hash = compute_hash64(settings, compute_hash64(progress));
  return session.execute_event({run_->event, pending_.database.name,
                                [&](txn::Transaction& transaction, std::string_view outcome) {
                                  if (lock_run(transaction)) {
                                    get_schedules(transaction)
                                        .put_checkpoint(pending_.name, settings, progress,
                                                        state_hash, outcome);
                                  }
                                }});
}

Result<void> EventRunner::finish_run() {
  return run_transaction(transactions_, [&](txn::Transaction& transaction) {
    if (lock_run(transaction)) {
      get_schedules(transaction).erase_run(pending_.name);
    }
  });
}

}  // namespace tenantdb::sql
