#include "importer/switchover.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "importer/unlogged_writes.h"
#include "sql/parser/lexer.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

// The switch starts once a pass over the binlog's backlog takes less than this, apart from
// its round trips.
constexpr Duration kMaxFinalPass = 100ms;
// The import fails if no pass has been the shortest for this long.
constexpr Duration kConvergenceTimeout = 60s;
constexpr Duration kLockRetryInterval = 1s;
constexpr std::string_view kLoginChangeMessage = "the account's logins have changed at the source";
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

// Requires: `text` has no compound statement.
std::vector<std::string_view> split_statements(std::string_view text) {
  std::vector<std::string_view> statements;
  sql::Lexer lexer(text, {});
  const char* start = text.begin();
  for (sql::Token token = lexer.read_token(); token.type > sql::TokenType::kInvalid;
       token = lexer.read_token()) {
    if (token.matches(";")) {
      statements.emplace_back(std::exchange(start, token.text.end()), token.text.begin());
    }
  }
  statements.emplace_back(start, text.end());
  return statements;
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
    const TimePoint read_time = Clock::now();
    TDB_TRY(parts_.applier.advance_to(position));
    // Even without a backlog, advance_to() can need as many round trips as reading the position.
    if (const Duration pass = (Clock::now() - read_time) - (read_time - start);
        pass < shortest_pass) {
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
  TDB_TRY(lock.renew_if_due());
  TDB_ASSIGN(const bool has_other_logins, have_logins_changed({}));
  if (has_other_logins) {
    parts_.context.progress.report_retry(kLoginChangeMessage);
    return false;
  }
  if (!is_copy_complete()) {
    return false;
  }
  if (Result<bool> is_equal =
          check_for_unlogged_writes(parts_.context, parts_.account.schema, lock);
      !is_equal || !*is_equal) {
    return is_equal;
  }
  TDB_TRY(copy_counters(&lock));
  TDB_TRY(record_fence(end));
  const SignalShield shield;
  TDB_TRY(parts_.target.store_record(Phase::kFencing));
  TDB_TRY(lock.renew());
  if (const Result<void> fenced = fence_source(lock); !fenced) {
    TDB_TRY(unfence_source(parts_.target, parts_.control));
    return fenced.error();
  }
  // After a failure of this commit its outcome is unknown, so the source must stay fenced.
  TDB_TRY(parts_.target.store_record(Phase::kSwitched));
  (void)lock.start_sealing();  // check_sealing() reports a failure, once the customer has service.
  parts_.context.progress.begin_phase("opening", 0);
  TDB_TRY(open_destination(parts_.target, parts_.context.destination.front()));
  return true;
}

Result<bool> Switchover::have_logins_changed(std::span<const std::string> fenced_logins) {
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(parts_.control, fenced_logins));
  Findings findings;
  return grants.select_logins(parts_.scope, findings) != parts_.account.logins ||
         !findings.blockers.empty();
}

Result<void> Switchover::fence_source(TableLock& lock) {
  const ImportRecord& record = parts_.target.get_record();
  TDB_TRY(set_logins_locked(parts_.control, record.fenced_logins, true));
  for (const std::string& statement : record.event_disabling_statements) {
    TDB_TRY(change_events(parts_.control, {&statement, 1}));
    TDB_TRY(lock.renew_if_due());
  }
  TDB_TRY(close_all_sessions(parts_.control, parts_.account, lock));
  TDB_ASSIGN(const bool has_other_logins, have_logins_changed(record.fenced_logins));
  if (has_other_logins) {
    return make_error(ErrorCode::kAborted, "{}", kLoginChangeMessage);
  }
  TDB_TRY(lock.renew_if_due());
  TDB_TRY(record_opening());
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

Result<void> Switchover::record_fence(const BinlogPosition& position) {
  ImportRecord& record = parts_.target.get_record();
  record.switch_position = position.to_string();
  TDB_ASSIGN(record.switch_time, read_source_time(parts_.control));
  record.fenced_logins = parts_.account.logins.unlocked_logins;
  record.event_disabling_statements.clear();
  record.event_enabling_statements.clear();
  TDB_ASSIGN(events_before_fence_, read_event_states(parts_.control, parts_.context.databases));
  for (const StoredObject& event : parts_.account.objects) {
    if (event.kind == "EVENT" && events_before_fence_[event.name].is_enabled) {
      record.event_disabling_statements.push_back(format_source_event_change(event, "DISABLE"));
      record.event_enabling_statements.push_back(format_source_event_change(event, "ENABLE"));
    }
  }
  return {};
}

Result<void> Switchover::record_opening() {
  ImportRecord& record = parts_.target.get_record();
  const AccountLogins& logins = parts_.account.logins;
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
  TDB_ASSIGN(EventStates states, read_event_states(parts_.control, parts_.context.databases));
  for (const StoredObject& event : parts_.account.objects) {
    const EventState& state = states[event.name];
    if (event.kind != "EVENT" || !events_before_fence_[event.name].is_enabled ||
        state.has_completed) {
      continue;
    }
    if (state.is_enabled || event.is_enabled_event == state.is_dormant) {
      return make_error(ErrorCode::kAborted, "event {} has been started or stopped at the source",
                        event.name.to_quoted());
    }
    if (event.is_enabled_event) {
      // A recurring event continues with its first time from the statement's timestamp on.
      record.opening_statements += fmt::format(
          "; SET timestamp = GREATEST(UNIX_TIMESTAMP(), {}); {}; SET timestamp = DEFAULT",
          state.last_execution_time + 1,
          format_event_change(event.destination_definer, event, "ENABLE"));
    }
  }
  return {};
}

Result<void> unfence_source(ImportTarget& target, Connection& control) {
  TDB_TRY(set_logins_locked(control, target.get_record().fenced_logins, false));
  TDB_TRY(change_events(control, target.get_record().event_enabling_statements));
  return target.store_record(Phase::kCopying);
}

Result<std::vector<std::string>> open_destination(ImportTarget& target, Connection& destination) {
  std::vector<std::string> warnings;
  for (const std::string_view statement :
       split_statements(target.get_record().opening_statements)) {
    // An event that an interrupted opening has enabled can have completed since. A record of
    // release 0.4.0 can also name one that had expired before the import.
    const Result<void> result = destination.execute(statement);
    if (result.has_error(ErrorCode::kNotFound)) {
      warnings.push_back("an event has completed or expired: " + result.error().message);
    } else {
      TDB_TRY(result);
    }
  }
  TDB_TRY(target.store_record_and_open_account());
  return warnings;
}

}  // namespace tenantdb::importer
