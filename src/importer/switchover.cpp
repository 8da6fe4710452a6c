#include "importer/switchover.h"

#include <thread>

#include "importer/signal_shield.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLockRetryInterval = 1s;
// Which of the account's sessions are closed before each attempt to lock its tables.
constexpr std::optional<SessionSelection> kLockAttempts[] = {
    std::nullopt, std::nullopt, SessionSelection::kLongRunning, SessionSelection::kLongRunning,
    SessionSelection::kAll};

}  // namespace

Result<bool> Switchover::run(TableLock& lock) {
  // This leaves few counters for the pause.
  TDB_TRY(parts_.round.copy_counters(nullptr));
  std::string reason;
  for (const std::optional<SessionSelection>& closed_sessions : kLockAttempts) {
    TDB_TRY(lock.connect(parts_.context.source_endpoint));
    if (Result<bool> is_complete = parts_.round.catch_up(); !is_complete || !*is_complete) {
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
  TDB_ASSIGN(const BinlogPosition end, parts_.round.apply_whole_binlog());
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(parts_.control));
  if (Findings ignored;
      grants.select_logins(parts_.options.scope, ignored) != parts_.account.logins ||
      !ignored.blockers.empty()) {
    parts_.context.progress.report_retry("the account's logins have changed at the source");
    return false;
  }
  if (!parts_.round.is_complete()) {
    return false;
  }
  TDB_TRY(parts_.round.copy_counters(&lock));
  fill_record(end);
  TDB_TRY(record_rollback_start());
  const auto shield = parts_.options.handles_signals ? std::make_unique<SignalShield>() : nullptr;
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
  TDB_TRY(parts_.round.apply_whole_binlog());
  if (!parts_.round.is_complete()) {
    return make_error(ErrorCode::kAborted, "DDL has run at the source during the switch");
  }
  return lock.renew();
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

Result<void> Switchover::record_rollback_start() {
  RollbackRecord& rollback = parts_.target.get_record().rollback = {};
  if (parts_.options.allows_rollback) {
    TDB_ASSIGN(const BinlogPosition start, read_end_position(parts_.context.destination.front()));
    const Endpoint& source = parts_.options.source;
    const AccountLogins& logins = parts_.account.logins;
    rollback = {
        .start_position = start.to_string(),
        .host = source.host,
        .port = source.port,
        .user = source.user,
        .tls_mode = source.tls_mode,
        .authority_file = source.authority_file,
        .owned = {{parts_.options.scope.databases.begin(), parts_.options.scope.databases.end()},
                  logins.names},
        .grant_patterns = logins.grant_patterns};
  }
  return {};
}

Result<void> open_destination(ImportTarget& target, Connection& destination) {
  TDB_TRY(destination.execute(target.get_record().opening_statements));
  return target.store_record_and_open_account();
}

}  // namespace tenantdb::importer
