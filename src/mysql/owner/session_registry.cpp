#include "mysql/owner/session_registry.h"

#include <algorithm>

namespace tenantdb::mysql {
namespace {

constexpr Duration kReplacementTimeout = 500ms;
// Several of a gateway's report intervals.
constexpr Duration kPendingSessionLifetime = 500ms;
// How long KILL finds a pending session that is no longer reported.
constexpr Duration kUnreachableSessionLifetime = 10min;
// Longer than TCP retransmits.
constexpr Duration kExclusionDuration = 30min;

}  // namespace

Result<void> SessionRegistry::add_session(AccountId account, std::uint64_t session_id,
                                          RegisteredSession& session, const AddOptions& options) {
  const auto make_abandoned_error = [] {
    return Error{ErrorCode::kCancelled, "the gateway has abandoned this backend"};
  };
  Shard& shard = get_shard(account);
  std::unique_lock lock(shard.mutex);
  std::optional<TimePoint> deadline;
  auto sessions = shard.accounts.find(account);
  while (sessions != shard.accounts.end() && sessions->second.contains(session_id)) {
    RegisteredSession& other = *sessions->second.at(session_id);
    if (other.get_backend_number() > session.get_backend_number()) {
      return make_abandoned_error();
    }
    if (options.is_resumption && !other.is_connection_closed()) {
      other.retain_transactions();
    }
    other.close_connection();
    const TimePoint now = runtime_.now();
    deadline = deadline.value_or(now + kReplacementTimeout);
    if (now >= *deadline) {
      return Error{ErrorCode::kTimeout, "the session's earlier backend is still running"};
    }
    shard.session_removed.wait_until(lock, *deadline);
    sessions = shard.accounts.find(account);
  }
  if (const auto exclusion = shard.exclusions.find(session_id);
      exclusion != shard.exclusions.end() &&
      session.get_backend_number() < exclusion->second.min_backend_number) {
    return make_abandoned_error();
  }
  const auto count_events = [&] {
    return std::ranges::count_if(sessions->second,
                                 [](const auto& entry) { return entry.second->is_event(); });
  };
  const std::size_t session_count = sessions == shard.accounts.end() ? 0 : sessions->second.size();
  if (options.max_count && session_count >= *options.max_count &&
      (session_count == 0 || session_count - count_events() >= *options.max_count)) {
    return Error{ErrorCode::kResourceExhausted, "the account has too many sessions"};
  }
  shard.accounts[account][session_id] = &session;
  if (options.excludes_delayed_backends) {
    add_exclusion(shard, session_id, session.get_backend_number());
  }
  return {};
}

void SessionRegistry::add_exclusion(Shard& shard, std::uint64_t session_id,
                                    std::uint64_t min_backend_number) {
  const TimePoint now = runtime_.now();
  if (now >= shard.next_expiry_time) {
    shard.next_expiry_time = now + kExclusionDuration;
    absl::erase_if(shard.exclusions,
                   [now](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  shard.exclusions[session_id] = {min_backend_number, now + kExclusionDuration};
}

void SessionRegistry::remove_session(AccountId account, std::uint64_t session_id,
                                     RegisteredSession& session, bool may_resume) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  const auto account_entry = shard.accounts.find(account);
  if (account_entry == shard.accounts.end()) {
    return;
  }
  Sessions& sessions = account_entry->second;
  if (const auto entry = sessions.find(session_id);
      entry != sessions.end() && entry->second == &session) {
    sessions.erase(entry);
    if (may_resume) {
      update_pending_session(shard, account, session_id, session.get_process_info());
    }
    shard.session_removed.notify_all();
  }
  if (sessions.empty()) {
    shard.accounts.erase(account_entry);
  }
}

RegisteredSession* SessionRegistry::find_running_session(Shard& shard, AccountId account,
                                                         std::uint64_t session_id) {
  const auto entry = shard.accounts.find(account);
  return entry != shard.accounts.end() && entry->second.contains(session_id)
             ? entry->second.at(session_id)
             : nullptr;
}

SessionRegistry::PendingSession& SessionRegistry::update_pending_session(
    Shard& shard, AccountId account, std::uint64_t session_id, const sql::ProcessInfo& process) {
  const TimePoint now = runtime_.now();
  if (now >= shard.next_pending_expiry_time) {
    shard.next_pending_expiry_time = now + kUnreachableSessionLifetime / 10;
    std::erase_if(shard.pending_sessions, [now](const auto& entry) {
      return entry.second.update_time + kUnreachableSessionLifetime <= now;
    });
  }
  PendingSession& session = shard.pending_sessions[{account, session_id}];
  session.id = session_id;
  session.process = process;
  session.update_time = now;
  return session;
}

void SessionRegistry::add_pending_session(AccountId account, std::uint64_t session_id,
                                          const sql::ProcessInfo& process,
                                          bool is_statement_killed) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  // The report may arrive after the session.
  if (find_running_session(shard, account, session_id) == nullptr) {
    PendingSession& session = update_pending_session(shard, account, session_id, process);
    session.expiry_time = session.update_time + kPendingSessionLifetime;
    session.is_statement_killed = is_statement_killed;
  }
}

void SessionRegistry::remove_pending_session(AccountId account, std::uint64_t session_id) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  shard.pending_sessions.erase({account, session_id});
}

std::vector<SessionRegistry::PendingSession*> SessionRegistry::list_pending_sessions(
    Shard& shard, AccountId account) {
  std::vector<PendingSession*> sessions;
  const auto resumed = shard.accounts.find(account);
  const TimePoint now = runtime_.now();
  for (auto entry = shard.pending_sessions.lower_bound({account, 0});
       entry != shard.pending_sessions.end() && entry->first.first == account; ++entry) {
    if (entry->second.expiry_time > now &&
        (resumed == shard.accounts.end() || !resumed->second.contains(entry->first.second))) {
      sessions.push_back(&entry->second);
    }
  }
  return sessions;
}

std::vector<ListedSession> SessionRegistry::list_sessions(AccountId account) {
  std::vector<ListedSession> sessions;
  {
    Shard& shard = get_shard(account);
    const std::lock_guard guard(shard.mutex);
    if (const auto entry = shard.accounts.find(account); entry != shard.accounts.end()) {
      for (const auto& [session_id, session] : entry->second) {
        sessions.push_back({session_id, session->get_process_info()});
      }
    }
    for (const PendingSession* session : list_pending_sessions(shard, account)) {
      sessions.push_back({session->id, session->process, /*is_pending=*/true});
    }
  }
  std::ranges::sort(sessions, {},
                    [](const ListedSession& session) { return session.process.connection_id; });
  return sessions;
}

std::vector<sql::ProcessInfo> SessionRegistry::list_processes(AccountId account) {
  std::vector<sql::ProcessInfo> processes;
  for (ListedSession& session : list_sessions(account)) {
    processes.push_back(std::move(session.process));
  }
  return processes;
}

Result<ListedSession> SessionRegistry::find_session(AccountId account, std::uint64_t connection_id,
                                                    TimePoint min_update_time) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  std::vector<ListedSession> matches;
  if (const auto entry = shard.accounts.find(account); entry != shard.accounts.end()) {
    for (const auto& [session_id, session] : entry->second) {
      if (session->get_connection_id() == connection_id) {
        matches.push_back({session_id, session->get_process_info()});
      }
    }
  }
  for (auto entry = shard.pending_sessions.lower_bound({account, 0});
       entry != shard.pending_sessions.end() && entry->first.first == account; ++entry) {
    const PendingSession& session = entry->second;
    if (session.process.connection_id == connection_id && session.update_time >= min_update_time &&
        find_running_session(shard, account, session.id) == nullptr) {
      matches.push_back({session.id, session.process, /*is_pending=*/true});
    }
  }
  if (matches.size() != 1) {
    return make_error(matches.empty() ? ErrorCode::kNotFound : ErrorCode::kFailedPrecondition,
                      "the id must select one session: id={} session_count={}", connection_id,
                      matches.size());
  }
  return std::move(matches.front());
}

void SessionRegistry::begin_kill(AccountId account, const sql::KillTarget& target,
                                 std::shared_ptr<KillCommit> commit) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  if (RegisteredSession* session =
          find_running_session(shard, account, to_number(target.session_id))) {
    session->defer_error(*target.statement_number, std::move(commit));
    session->cancel_statement(*target.statement_number);
  }
}

bool SessionRegistry::apply_kill(AccountId account, const sql::KillTarget& target) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  const std::uint64_t session_id = to_number(target.session_id);
  if (RegisteredSession* session = find_running_session(shard, account, session_id)) {
    if (target.statement_number) {
      session->cancel_statement(*target.statement_number);
    } else {
      session->close_connection();
    }
    return target.statement_number.has_value();
  }
  const auto entry = shard.pending_sessions.find({account, session_id});
  if (entry == shard.pending_sessions.end()) {
    return true;
  }
  const PendingSession& session = entry->second;
  return session.expiry_time <= runtime_.now() ||
         (target.statement_number &&
          (session.is_statement_killed ||
           session.process.statement_number != *target.statement_number));
}

void SessionRegistry::kill_all_connections(AccountId account) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  if (const auto entry = shard.accounts.find(account); entry != shard.accounts.end()) {
    for (const auto& [session_id, session] : entry->second) {
      session->close_connection();
    }
  }
}

void SessionRegistry::close_local_connections() {
  close_connections_if([](const RegisteredSession& session) { return !session.is_forwarded(); });
}

void SessionRegistry::close_orphaned_connections() {
  close_connections_if(
      [](const RegisteredSession& session) { return session.is_waiting_without_client(); });
}

void SessionRegistry::close_connections_if(bool (*predicate)(const RegisteredSession&)) {
  for (Shard& shard : shards_) {
    const std::lock_guard guard(shard.mutex);
    for (const auto& [account, sessions] : shard.accounts) {
      for (const auto& [session_id, session] : sessions) {
        if (predicate(*session)) {
          session->close_connection();
        }
      }
    }
  }
}

std::size_t SessionRegistry::count_sessions() const {
  std::size_t count = 0;
  for (const Shard& shard : shards_) {
    const std::lock_guard guard(shard.mutex);
    for (const auto& [account, sessions] : shard.accounts) {
      count += sessions.size();
    }
  }
  return count;
}

}  // namespace tenantdb::mysql
