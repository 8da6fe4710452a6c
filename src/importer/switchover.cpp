#include "importer/switchover.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

// The switch starts once a pass over the binlog's backlog takes less than this.
constexpr Duration kMaxFinalPass = 100ms;
// The import fails if no pass has been the shortest for this long.
constexpr Duration kConvergenceTimeout = 60s;
constexpr Duration kLockRetryInterval = 1s;
// Which of the account's sessions are closed before each attempt to lock its tables.
constexpr std::optional<SessionSelection> kLockAttempts[] = {
    std::nullopt, std::nullopt, SessionSelection::kLongRunning, SessionSelection::kLongRunning,
    SessionSelection::kAll};

// An interruption between the fence and the opening would leave the account without service.
class SignalShield {
 public:
  SignalShield() {
    for (auto& [number, handler] : handlers_) {
      handler = std::signal(number, SIG_IGN);
    }
  }
  SignalShield(const SignalShield&) = delete;
  ~SignalShield() {
    for (const auto& [number, handler] : handlers_) {
      std::signal(number, handler);
    }
  }

 private:
  std::map<int, sighandler_t> handlers_{{SIGINT, {}}, {SIGTERM, {}}, {SIGHUP, {}}};
};

// ALTER EVENT stores the session's sql_mode in the event.
std::string format_event_change(const std::string& definer, const StoredObject& event,
                                std::string_view status) {
  return fmt::format("SET sql_mode = {}; ALTER DEFINER = {} EVENT {} {}",
                     sql::quote_string(event.sql_mode), definer, event.name.to_quoted(), status);
}

}  // namespace

bool Switchover::is_copy_complete() const {
  return !parts_.applier.is_schema_outdated() &&
         std::ranges::all_of(parts_.account.schema.tables, [this](const auto& entry) {
           const CopiedTable* copy = parts_.context.state.find_table(entry.first);
           return copy != nullptr && copy->is_compared;
         });
}

Result<bool> Switchover::catch_up() {
  parts_.context.progress.begin_phase("catching_up", 0);
  Duration shortest_pass = Duration::max();
  TimePoint deadline = kNoDeadline;
  while (shortest_pass > kMaxFinalPass && is_copy_complete()) {
    const TimePoint start = Clock::now();
    if (start > deadline) {
      return make_error(
          ErrorCode::kResourceExhausted,
          "the source writes faster than its binlog can be applied: shortest_pass={:.1f}s",
          to_seconds(shortest_pass));
    }
    TDB_ASSIGN(const BinlogPosition position, read_snapshot_position(parts_.control));
    TDB_TRY(parts_.applier.advance_to(position));
    if (const Duration pass = Clock::now() - start; pass < shortest_pass) {
      shortest_pass = pass;
      deadline = Clock::now() + kConvergenceTimeout;
    }
  }
  return is_copy_complete();
}

Result<bool> Switchover::run(TableLock& lock) {
  // This leaves few counters for the pause.
  TDB_TRY(copy_counters(nullptr));
  std::string reason;
  for (const std::optional<SessionSelection>& closed_sessions : kLockAttempts) {
    TDB_TRY(lock.connect(parts_.context.source_endpoint));
    if (Result<bool> is_complete = catch_up(); !is_complete || !*is_complete) {
      return is_complete;
    }
    parts_.context.progress.begin_phase("switching", 0);
    if (closed_sessions) {
      TDB_TRY(close_sessions(parts_.control, parts_.account.logins.names, *closed_sessions));
    }
    const TimePoint start = Clock::now();
    const Result<void> locked = lock.acquire(parts_.account.schema);
    if (!locked.has_error(ErrorCode::kLockTimeout)) {
      TDB_TRY(locked);
      TDB_ASSIGN(const bool has_switched, switch_under_lock(lock));
      parts_.target.get_record().write_pause_ms =
          has_switched ? to_milliseconds(Clock::now() - start) : 0;
      return has_switched;
    }
    TDB_ASSIGN(const std::string sessions, describe_long_running_sessions(parts_.control));
    reason = "a session at the source keeps a table in use: oldest_sessions=" + sessions;
    parts_.context.progress.report_retry(reason);
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return Error{ErrorCode::kFailedPrecondition, reason};
}

Result<bool> Switchover::switch_under_lock(TableLock& lock) {
  TDB_ASSIGN(const BinlogPosition end, read_end_position(parts_.control));
  TDB_TRY(parts_.applier.advance_to(end));
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(parts_.control));
  if (Findings ignored; grants.select_logins(parts_.scope, ignored) != parts_.account.logins ||
                        !ignored.blockers.empty()) {
    parts_.context.progress.report_retry("the account's logins have changed at the source");
    return false;
  }
  if (!is_copy_complete()) {
    return false;
  }
  TDB_TRY(copy_counters(&lock));
  fill_record(end);
  const SignalShield shield;
  TDB_TRY(parts_.target.store_record(Phase::kFencing));
  TDB_TRY(lock.renew());
  if (const Result<void> fenced = fence_logins(lock); !fenced) {
    TDB_TRY(set_logins_locked(parts_.control, parts_.account.logins.unlocked_logins, false));
    TDB_TRY(parts_.target.store_record(Phase::kCopying));
    return fenced.error();
  }
  // After a failure of this commit its outcome is unknown, so the source must stay fenced.
  TDB_TRY(parts_.target.store_record(Phase::kSwitched));
  (void)lock.start_sealing();  // check_sealing() reports a failure, once the customer has service.
  parts_.context.progress.begin_phase("opening", 0);
  TDB_TRY(open_destination(parts_.target, parts_.context.destination.front()));
  return true;
}

Result<void> Switchover::fence_logins(TableLock& lock) {
  TDB_TRY(set_logins_locked(parts_.control, parts_.account.logins.unlocked_logins, true));
  TDB_TRY(close_sessions(parts_.control, parts_.account.logins.names, SessionSelection::kAll));
  // The table locks do not prevent the creation of a table or a routine.
  TDB_ASSIGN(const BinlogPosition end, read_end_position(parts_.control));
  TDB_TRY(parts_.applier.advance_to(end));
  if (!is_copy_complete()) {
    return make_error(ErrorCode::kAborted, "DDL has run at the source during the switch");
  }
  return lock.renew();
}

// Rollbacks and deleted rows leave the source's counters ahead of its rows.
Result<void> Switchover::copy_counters(TableLock* lock) {
  ImportContext& context = parts_.context;
  const auto copy_database = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    const std::span<const std::string> database = context.databases.subspan(index, 1);
    Connection& destination = context.destination[worker_index];
    TDB_ASSIGN(const auto expected, read_counters(context.source[worker_index], database));
    TDB_ASSIGN(const auto actual, read_counters(destination, database));
    for (const auto& [name, value] : actual) {
      if (const auto entry = expected.find(name);
          entry != expected.end() && entry->second > value) {
        TDB_TRY(destination.execute(
            fmt::format("ALTER TABLE {} AUTO_INCREMENT = {}", name.to_quoted(), entry->second)));
      }
      TDB_TRY(lock != nullptr ? lock->renew_if_due() : Result<void>());
    }
    return {};
  };
  return run_on_workers(context.destination.size(), context.databases.size(), copy_database);
}

void Switchover::fill_record(const BinlogPosition& position) {
  ImportRecord& record = parts_.target.get_record();
  const AccountLogins& logins = parts_.account.logins;
  record.switch_position = position.to_string();
  record.fenced_logins = logins.unlocked_logins;
  if (logins.main_password_hash) {
    record.main_password_hash = *logins.main_password_hash;
    record.main_requires_tls = logins.main_requires_tls;
    record.is_main_password_known = true;
  }
  record.opening_statements = fmt::format("DROP DATABASE IF EXISTS {}", kStateDatabase);
  std::vector<std::string_view> unlocked_logins;
  for (const Login& login : logins.other_logins) {
    if (!login.is_locked) {
      unlocked_logins.push_back(login.quoted_name);
    }
  }
  if (!unlocked_logins.empty()) {
    record.opening_statements +=
        fmt::format("; ALTER USER IF EXISTS {} ACCOUNT UNLOCK", fmt::join(unlocked_logins, ", "));
  }
  record.event_disabling_statements.clear();
  record.event_enabling_statements.clear();
  for (const StoredObject& event : parts_.account.objects) {
    if (event.is_enabled_event) {
      record.opening_statements +=
          "; " + format_event_change(event.destination_definer, event, "ENABLE");
      record.event_disabling_statements.push_back(
          format_event_change(event.source_definer, event, "DISABLE"));
      record.event_enabling_statements.push_back(
          format_event_change(event.source_definer, event, "ENABLE"));
    }
  }
}

Result<void> open_destination(ImportTarget& target, Connection& destination) {
  TDB_TRY(destination.execute(target.get_record().opening_statements));
  return target.store_record_and_open_account();
}

}  // namespace tenantdb::importer
