#include "archive/pack_search.h"

#include "archive/packs.h"
#include "archive/server_state.h"

namespace tenantdb::archive {
namespace {

constexpr std::chrono::minutes kMaxClockSkew{10};

// The time before which the server's packs have nothing of `account` that is after `start_time`.
WallTime find_search_start(const PublishedState& state, AccountId account, WallTime start_time) {
  const auto entry = state.packed.accounts.find(account);
  const bool may_have_commits =
      state.packed.start_time > std::max(start_time, WallTime()) ||
      (entry != state.packed.accounts.end() && entry->second.last_pack_time >= start_time);
  return may_have_commits ? start_time : std::max(start_time, state.time);
}

Result<void> search_packs(Repository& repository,
                          const std::map<std::string, PublishedState>& states, AccountId account,
                          Sequence after, AccountListing& listing,
                          const CancellationCheck& check_cancelled) {
  WallTime start_time = WallTime::min();
  for (const Extent& extent : listing.extents) {
    if (extent.through.sequence <= after) {
      start_time = extent.last_time - kMaxClockSkew;
    }
  }
  for (const auto& [server, state] : states) {
    TDB_TRY(check_cancelled ? check_cancelled() : Result<void>());
    TDB_ASSIGN(PackCatalog catalog,
               read_pack_catalog(repository, get_pack_prefix(server),
                                 find_search_start(state, account, start_time)));
    for (PackEntry& entry : catalog.accounts[account]) {
      listing.extents.push_back(std::move(entry.extent));
    }
  }
  return {};
}

}  // namespace

Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& likely_servers,
                                AccountId account, Sequence after, AccountListing& listing,
                                const CancellationCheck& check_cancelled) {
  TDB_ASSIGN(auto states, read_published_states(repository));
  for (const std::string& server : likely_servers) {
    states.try_emplace(server);
  }
  return search_packs(repository, states, account, after, listing, check_cancelled);
}

Result<bool> add_extents_of_owner(Repository& repository, const std::set<std::string>& servers,
                                  AccountId account, Sequence after, AccountListing& listing,
                                  const CancellationCheck& check_cancelled) {
  std::map<std::string, PublishedState> states;
  std::optional<std::pair<Timeline, Sequence>> published_end;
  for (const std::string& server : servers) {
    TDB_ASSIGN(states[server], read_server_state(repository, server));
    const ServerState& positions = states[server].accounts;
    if (const auto entry = positions.find(account); entry != positions.end()) {
      const std::pair end(entry->second.origin.timeline, entry->second.head.sequence);
      published_end = std::max(published_end.value_or(end), end);
    }
  }
  if (!published_end) {
    return false;
  }
  const auto is_published_end = [&](const Tip& tip) {
    return std::pair(tip.timeline, tip.head.sequence) >= *published_end;
  };
  if (!is_published_end(find_tip({.extents = listing.extents}))) {
    TDB_TRY(search_packs(repository, states, account, after, listing, check_cancelled));
  }
  return is_published_end(find_tip(listing));
}

}  // namespace tenantdb::archive
