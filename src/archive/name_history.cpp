#include "archive/name_history.h"

#include <algorithm>

#include "archive/commit_batch.h"
#include "archive/segments.h"
#include "archive/snapshots.h"

namespace tenantdb::archive {

Result<std::string> read_extent_name(Repository& repository, const std::vector<PackEntry>& packed,
                                     const Extent& extent) {
  const auto entry = std::ranges::find_if(
      packed, [&](const PackEntry& candidate) { return candidate.extent.key == extent.key; });
  if (entry != packed.end()) {
    return entry->account_name;
  }
  return read_account_name(repository, extent);
}

Result<std::set<std::string>> NameHistory::add_account(AccountId id, const AccountListing& listing,
                                                       const std::vector<PackEntry>& packed,
                                                       LatestState state) {
  std::map<std::string, Recency> recencies;
  const auto add_name = [&](const Result<std::string>& name, Recency recency) -> Result<void> {
    if (!is_object_lost(name)) {
      TDB_TRY(name);
      Recency& known = recencies[remove_drop_suffix(*name)];
      known = std::max(known, recency);
    }
    return {};
  };
  TDB_TRY(add_name(state.name, {state.name == remove_drop_suffix(state.name), state.name_time}));
  for (const NameRecord& record : listing.name_records) {
    if (record.time > target_time_) {
      TDB_TRY(add_name(repository_.read_object(record.key), {false, record.time}));
    }
  }
  // Release 0.4.0 wrote no name records.
  for (const Snapshot& snapshot : state.chain.snapshots) {
    if (snapshot.upload_time > target_time_) {
      const Result<SnapshotManifest> manifest = read_manifest(repository_, snapshot);
      TDB_TRY(add_name(manifest ? Result<std::string>(manifest->account_name) : manifest.error(),
                       {false, snapshot.upload_time}));
    }
  }
  // If its first drop and undrop fell into one upload interval, only its commits have that name.
  if (listing.creation_time > target_time_ && !state.chain.links.empty()) {
    TDB_TRY(add_name(read_extent_name(repository_, packed, state.chain.links.front().extent),
                     {false, listing.creation_time}));
  }
  std::set<std::string> names;
  const std::lock_guard guard(lock_);
  for (const auto& [name, recency] : recencies) {
    names.insert(name);
    holders_by_name_[name][id] = recency;
  }
  names_by_holder_.emplace(id, std::move(recencies));
  states_.emplace(id, std::move(state));
  return names;
}

std::string NameHistory::find_next_name(AccountId id, const std::string& name) const {
  const auto state = states_.find(id);
  if (state == states_.end()) {
    return name;
  }
  std::string last_name = remove_drop_suffix(state->second.name);
  if (name == last_name) {
    return name;
  }
  const auto& recencies = names_by_holder_.at(id);
  const Recency current = recencies.contains(name) ? recencies.at(name) : Recency();
  std::map<Recency, std::string> intermediate_names;
  for (const auto& [other_name, recency] : recencies) {
    if (recency > current && other_name != last_name) {
      intermediate_names.emplace(recency, other_name);
    }
  }
  return intermediate_names.empty() ? last_name : intermediate_names.begin()->second;
}

std::vector<NameSuccessor> NameHistory::list_successors(AccountId id, const std::string& name,
                                                        WallTime name_time) const {
  std::vector<NameSuccessor> successors;
  const auto add_holders = [&](const std::string& held_name) {
    std::multimap<Recency, AccountId, std::greater<>> holders;
    if (const auto entry = holders_by_name_.find(held_name); entry != holders_by_name_.end()) {
      for (const auto& [holder, recency] : entry->second) {
        holders.emplace(recency, holder);
      }
    }
    if (held_name == name) {
      holders.emplace(Recency{false, name_time}, id);
    }
    for (const auto& [recency, holder] : holders) {
      successors.push_back({holder, held_name, find_next_name(holder, held_name),
                            holder == id ? Chain() : states_.at(holder).chain});
      if (holder == id) {
        break;
      }
    }
  };
  std::set<std::string> visited_names{name};
  add_holders(name);
  for (std::size_t index = 0; index < successors.size(); ++index) {
    if (const auto [entry, is_new] = visited_names.insert(successors[index].next_name); is_new) {
      add_holders(*entry);
    }
  }
  return successors;
}

}  // namespace tenantdb::archive
