#include "base/resources/session_evictor.h"

#include <algorithm>
#include <queue>

#include "base/resources/session_meter.h"

namespace tenantdb {
namespace {

// How long an evicted request has to fail before its session is closed, and that session to end.
constexpr Duration kEvictionTimeout = 1s;
// A smaller charge may be a sampling error.
constexpr std::int64_t kMinEvictedAccountBytes = 4 * kSampleBytes;

struct Candidate {
  std::int64_t byte_count;
  SessionMeter* session;
};

struct AccountCandidates {
  std::int64_t byte_count = 0;
  std::vector<Candidate> sessions;  // The largest is last.
};

}  // namespace

std::int64_t SessionEvictor::update_victims(TimePoint now) {
  std::int64_t pending_bytes = 0;
  for (auto entry = victims_.begin(); entry != victims_.end();) {
    auto& [session, victim] = *entry++;
    // A request that waits for its client or for a lock reaches no preemption point.
    if (!session->is_closed() && session->is_request_evicted() &&
        (now >= victim.deadline || session->is_blocked_on_client(now))) {
      session->close_session();
      victim.deadline = now + kEvictionTimeout;
    }
    if (now < victim.deadline && (session->is_closed() || session->is_request_evicted())) {
      pending_bytes += victim.byte_count;
    } else {
      remove_session(*session);
    }
  }
  return pending_bytes;
}

std::vector<SessionEvictor::Eviction> SessionEvictor::evict_sessions(
    std::span<const AccountSessions* const> accounts, std::int64_t excess_bytes,
    std::int64_t small_account_bytes, TimePoint now) {
  std::vector<AccountCandidates> candidates(accounts.size());
  std::priority_queue<std::pair<std::int64_t, AccountCandidates*>> largest_accounts;
  for (std::size_t index = 0; index < accounts.size(); ++index) {
    AccountCandidates& account = candidates[index];
    for (SessionMeter* const session : *accounts[index]) {
      if (const std::int64_t byte_count = session->get_required_bytes();
          byte_count > 0 && !victims_.contains(session)) {
        account.byte_count += byte_count;
        account.sessions.push_back({byte_count, session});
      }
    }
    if (!account.sessions.empty()) {
      std::ranges::sort(account.sessions, {}, &Candidate::byte_count);
      largest_accounts.emplace(account.byte_count, &account);
    }
  }
  std::vector<Eviction> evictions;
  while (excess_bytes > 0 && !largest_accounts.empty()) {
    AccountCandidates& account = *largest_accounts.top().second;
    largest_accounts.pop();
    const auto [byte_count, session] = account.sessions.back();
    if (!session->is_blocked_on_client(now)) {
      if (account.byte_count <= kMinEvictedAccountBytes) {
        continue;
      }
      if (has_victims() && account.byte_count <= small_account_bytes) {
        break;  // No smaller account may go before it.
      }
    }
    evictions.push_back(evict_session(*session, byte_count, now));
    excess_bytes -= byte_count;
    account.byte_count -= byte_count;
    account.sessions.pop_back();
    if (!account.sessions.empty()) {
      largest_accounts.emplace(account.byte_count, &account);
    }
  }
  return evictions;
}

SessionEvictor::Eviction SessionEvictor::evict_session(SessionMeter& session,
                                                       std::int64_t byte_count, TimePoint now) {
  victims_[&session] = {byte_count, now + kEvictionTimeout};
  ++session.get_account()->victim_count;
  const bool fails_request = !session.is_blocked_on_client(now) && session.try_evict_request();
  if (!fails_request) {
    session.close_session();
  }
  return {session.get_account(), byte_count, fails_request};
}

void SessionEvictor::remove_session(SessionMeter& session) {
  session.get_account()->victim_count -= victims_.erase(&session);
}

}  // namespace tenantdb
