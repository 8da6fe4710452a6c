#include "mysql/owner/session_registry.h"

#include <algorithm>

namespace tenantdb::mysql {

bool SessionRegistry::add_session(AccountId account, std::uint64_t session_id,
                                  RegisteredSession& session,
                                  std::optional<std::size_t> max_count) {
  if (max_count == 0U) {
    return false;
  }
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  Sessions& sessions = shard.accounts[account];
  if (const auto earlier = sessions.find(session_id); earlier != sessions.end()) {
    earlier->second->close_connection();
    earlier->second->cancel_statement();
  } else if (max_count && sessions.size() >= *max_count) {
    return false;
  }
  sessions[session_id] = &session;
  return true;
}

void SessionRegistry::remove_session(AccountId account, std::uint64_t session_id,
                                     RegisteredSession& session) {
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
  }
  if (sessions.empty()) {
    shard.accounts.erase(account_entry);
  }
}

std::vector<sql::ProcessInfo> SessionRegistry::list_processes(AccountId account) {
  std::vector<sql::ProcessInfo> processes;
  {
    Shard& shard = get_shard(account);
    const std::lock_guard guard(shard.mutex);
    if (const auto entry = shard.accounts.find(account); entry != shard.accounts.end()) {
      for (const auto& [session_id, session] : entry->second) {
        processes.push_back(session->get_process_info());
      }
    }
  }
  std::ranges::sort(processes, {}, &sql::ProcessInfo::connection_id);
  return processes;
}

bool SessionRegistry::kill_connection(AccountId account, std::uint64_t connection_id,
                                      bool is_query_only) {
  Shard& shard = get_shard(account);
  const std::lock_guard guard(shard.mutex);
  std::vector<RegisteredSession*> matches;
  if (const auto entry = shard.accounts.find(account); entry != shard.accounts.end()) {
    for (const auto& [session_id, session] : entry->second) {
      if (session->get_connection_id() == connection_id) {
        matches.push_back(session);
      }
    }
  }
  if (matches.size() != 1) {
    return false;
  }
  if (!is_query_only) {
    matches.front()->close_connection();
  }
  matches.front()->cancel_statement();
  return true;
}

void SessionRegistry::cancel_all_statements() {
  for (Shard& shard : shards_) {
    const std::lock_guard guard(shard.mutex);
    for (const auto& [account, sessions] : shard.accounts) {
      for (const auto& [session_id, session] : sessions) {
        session->cancel_statement();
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
