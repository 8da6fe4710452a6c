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

}  // namespace

Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& likely_servers,
                                AccountId account, Sequence after, AccountListing& listing) {
  WallTime start_time = WallTime::min();
  for (const Extent& extent : listing.extents) {
    if (extent.through.sequence <= after) {
      start_time = extent.last_time - kMaxClockSkew;
    }
  }
  TDB_ASSIGN(auto states, read_published_states(repository));
  for (const std::string& server : likely_servers) {
    states.try_emplace(server);
  }
  for (const auto& [server, state] : states) {
    TDB_ASSIGN(PackCatalog catalog,
               read_pack_catalog(repository, get_pack_prefix(server),
                                 find_search_start(state, account, start_time)));
    for (PackEntry& entry : catalog.accounts[account]) {
      listing.extents.push_back(std::move(entry.extent));
    }
  }
  return {};
}

}  // namespace tenantdb::archive
