#include "sql/programs/event_runner.h"

#include <algorithm>

#include "base/hash.h"
#include "sql/access/logins.h"
#include "sql/catalog/annotation.h"
#include "sql/catalog/catalog_store.h"
#include "sql/inspect/account_control.h"
#include "sql/inspect/catch_errors.h"
#include "sql/inspect/session_revocations.h"
#include "sql/parser/printer.h"
#include "sql/storage_error.h"
#include "txn/replay_barrier.h"

namespace tenantdb::sql {
namespace {

// Each time that is late by less than this still gets its run. Earlier ones share a single run.
constexpr std::int64_t kMaxCatchUpSeconds = 60;
// A run may be what makes its owners fail, so it is given up after this many without a
// commit, as a client's statement is.
constexpr std::uint32_t kMaxFailedOwnerCount = 2;

WallTime to_wall_time(std::int64_t seconds) {
  return WallTime(std::chrono::seconds(seconds));
}

Result<void> run_transaction(txn::TransactionManager& transactions,
                             absl::FunctionRef<void(txn::Transaction&)> body,
                             const txn::CommitLimits& limits = {}) {
  const std::unique_ptr<txn::Transaction> transaction =
      transactions.begin({.is_single_statement = true});
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(catch_errors([&] { body(*transaction); }));
  return transaction->commit(limits);
}

}  // namespace

Result<std::uint64_t> get_commit_rate(txn::TransactionManager& transactions) {
  return catch_errors([&] {
    return get_cached_limits(*CatalogCache::get_current(transactions))
        .max_commits_per_second.value_or(txn::CommitLimits::kUnlimited);
  });
}

Result<std::vector<PendingEvent>> list_pending_events(txn::TransactionManager& transactions) {
  std::vector<PendingEvent> events;
  TDB_TRY(run_transaction(transactions, [&](txn::Transaction& transaction) {
    get_or_throw(transaction.wait_until_visible(transaction.get_latest_sequence()));
    if (get_or_throw(is_account_suspended(transactions)) ||
        get_or_throw(get_commit_rate(transactions)) == 0) {
      return;
    }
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
  std::ranges::stable_sort(events, {}, &PendingEvent::due_time);
  return events;
}

bool EventRunner::lock_database(txn::Transaction& transaction) const {
  const std::optional<Database> database =
      CatalogStore(transaction, txn::LockMode::kShared).find_database(pending_.database.name);
  return database && database->id == pending_.database.id;
}

std::optional<EventRun> EventRunner::lock_run(txn::Transaction& transaction) const {
  auto run = lock_database(transaction) ? get_schedules(transaction).find_run(pending_.name)
                                        : std::nullopt;
  return run && run->session_id == run_->session_id ? run : std::nullopt;
}

Result<bool> EventRunner::claim_run() {
  // A transaction of the run that a move has carried here may have locked the record, and
  // prepare_session() has yet to roll that back.
  TDB_TRY(run_transaction(transactions_, [&](txn::Transaction& transaction) {
    get_or_throw(transaction.wait_until_visible(transaction.get_latest_sequence()));
    ScheduleStore schedules(transaction, pending_.database.id, txn::LockMode::kNone);
    run_ = schedules.find_run(pending_.name);
    checkpoint_ = schedules.find_checkpoint(pending_.name);
  }));
  if (!run_) {
    TDB_ASSIGN(const std::uint64_t revocation_count, count_revocations(transactions_));
    // The start counts towards the commit rate. No storage limit keeps a cleanup from running.
    TDB_ASSIGN(const std::uint64_t commit_rate, get_commit_rate(transactions_));
    TDB_TRY(run_transaction(
        transactions_,
        [&](txn::Transaction& transaction) { start_run(transaction, revocation_count); },
        {.max_commits_per_second = commit_rate}));
  } else if (!transactions_.get_replay_barrier().was_handed_over()) {
    ++run_->failed_owner_count;
    TDB_TRY(run_transaction(transactions_, [&](txn::Transaction& transaction) {
      if (lock_run(transaction)) {
        get_schedules(transaction).put_run(*run_);
      } else {
        run_.reset();
      }
    }));
  }
  is_starting_ = false;
  return catch_errors([&] {
    if (run_) {
      const std::shared_ptr<CatalogCache> catalog = CatalogCache::get_current(transactions_);
      const Login* definer = find_cached_definer(*catalog, run_->event->definer);
      login_name_ = definer != nullptr ? definer->name : "";
    }
    return run_.has_value();
  });
}

void EventRunner::start_run(txn::Transaction& transaction, std::uint64_t revocation_count) {
  // DDL locks the definition before the timer too.
  const ProgramDefinitionPtr event =
      lock_database(transaction)
          ? CatalogStore(transaction, txn::LockMode::kExclusive)
                .find_program(pending_.database.id, ProgramKind::kEvent, pending_.name)
          : nullptr;
  if (event == nullptr) {
    return;
  }
  const std::int64_t now = runtime_.get_wall_time().time_since_epoch() / 1s;
  ScheduleStore schedules = get_schedules(transaction);
  const std::optional<EventTimer> timer = schedules.find_timer(pending_.name);
  if (!timer || timer->next_time > now || schedules.find_run(pending_.name)) {
    return;
  }
  run_ = {event, txn::SessionId{runtime_.generate_random()},
          1 + runtime_.generate_random() % INT32_MAX, revocation_count};
  schedules.put_run(*run_);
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
  has_started_ = checkpoint_.has_value();
  if (checkpoint_) {
    // A move may have carried the session's locks and temporary tables, also in a later state.
    const Result<void> imported = session.import_state(checkpoint_->settings, checkpoint_->progress,
                                                       /*may_be_outdated=*/true);
    if (imported.has_error(ErrorCode::kInvalidArgument)) {
      return Error{ErrorCode::kAborted, imported.error().message};
    }
    TDB_TRY(imported);
    session.set_recovered_outcome(checkpoint_->outcome);
  } else {
    TDB_TRY(session.load_account_defaults(/*is_interactive=*/false));
  }
  transactions_.roll_back_unresumed(run_->session_id);
  if (run_->failed_owner_count >= kMaxFailedOwnerCount) {
    return make_error(ErrorCode::kAborted, "{} owners have failed since its last commit",
                      run_->failed_owner_count);
  }
  session.set_commit_hook([this, &session](txn::Transaction& transaction, std::string outcome) {
    std::string progress = checkpoint_->progress;
    const std::optional<std::string> changed_settings =
        session.apply_committing_statement(checkpoint_->settings, progress, outcome);
    store_checkpoint(transaction, changed_settings, progress, outcome);
  });
  return {};
}

const Reply& EventRunner::run_request(Session& session) {
  if (!std::exchange(has_started_, true)) {
    checkpoint_.emplace();
    return session.start_event(run_->event, pending_.database.name, sink_);
  }
  if (const std::uint64_t version = session.get_settings_version();
      std::exchange(settings_version_, version) != version) {
    checkpoint_->settings.clear();
    session.export_settings(checkpoint_->settings);
    settings_hash_ = compute_hash64(checkpoint_->settings);
  }
  checkpoint_->progress.clear();
  session.export_progress(checkpoint_->progress);
  return session.continue_call(sink_);
}

// A run whose database has been dropped goes on, but only on this owner.
void EventRunner::store_checkpoint(txn::Transaction& transaction,
                                   const std::optional<std::string>& changed_settings,
                                   std::string_view progress, std::string_view outcome) {
  if (std::optional<EventRun> run = lock_run(transaction)) {
    ScheduleStore schedules = get_schedules(transaction);
    if (std::exchange(run->failed_owner_count, 0) != 0) {
      schedules.put_run(*run);
    }
    schedules.put_checkpoint(
        pending_.name, changed_settings ? *changed_settings : checkpoint_->settings,
        changed_settings ? compute_hash64(*changed_settings) : settings_hash_, progress, outcome);
  } else if (lock_database(transaction)) {
    throw_error(ErrorNumber::kQueryInterrupted, "A restore has ended the event's run");
  }
}

Result<void> EventRunner::finish_run() {
  return run_transaction(transactions_, [&](txn::Transaction& transaction) {
    if (lock_run(transaction)) {
      get_schedules(transaction).erase_run(pending_.name);
    }
  });
}

}  // namespace tenantdb::sql
