#include "archive/restore_evidence.h"

namespace tenantdb::archive {
namespace {

std::string get_key_directory(const std::string& key) {
  return key.substr(0, key.rfind('/') + 1);
}

// A state covers the packs before it, and a later pack of an account shows any gap before it.
void add_damaged_pack(const std::string& key, const PublishedState& state,
                      const PackCatalog& catalog, std::map<AccountId, RestoreEvidence>& evidence) {
  const WallTime pack_time = find_pack_time(key).value();
  if (pack_time < state.time) {
    return;
  }
  const std::string prefix = get_key_directory(key);
  WallTime last_intact_time = state.time;
  std::set<AccountId> candidates;
  for (const auto& [id, position] : state.accounts) {
    candidates.insert(id);
  }
  for (const auto& [id, entries] : catalog.accounts) {
    // An account that no state lists may have had its first pack on any server.
    if (!evidence[id].position) {
      candidates.insert(id);
    }
    bool has_later_pack = false;
    for (const PackEntry& entry : entries) {
      const WallTime time = find_pack_time(entry.extent.key).value();
      has_later_pack |= time > pack_time;
      if (time <= pack_time && entry.extent.key.starts_with(prefix)) {
        candidates.insert(id);
        last_intact_time = std::max(last_intact_time, time);
      }
    }
    if (has_later_pack) {
      candidates.erase(id);
    }
  }
  for (const AccountId id : candidates) {
    if (RestoreEvidence& account = evidence[id]; last_intact_time < account.last_intact_time) {
      account.damaged_pack_key = key;
      account.last_intact_time = last_intact_time;
    }
  }
}

}  // namespace

std::map<AccountId, RestoreEvidence> collect_evidence(
    const std::map<std::string, PublishedState>& states, const PackCatalog& catalog) {
  std::map<AccountId, RestoreEvidence> evidence;
  std::map<std::string, const PublishedState*> states_by_pack_prefix;
  for (const auto& [server, state] : states) {
    states_by_pack_prefix[get_pack_prefix(server)] = &state;
    for (const auto& [id, position] : state.accounts) {
      RestoreEvidence& account = evidence[id];
      account.heads.emplace_back(position.origin, position.head);
      if (!account.position || position.origin.epoch > account.position->origin.epoch) {
        account.position = position;
        account.position_time = state.time;
      }
    }
    for (const auto& [id, packed] : state.packed.accounts) {
      evidence[id].heads.emplace_back(packed.origin, packed.head);
    }
  }
  const PublishedState no_state;
  for (const auto& [key, error] : catalog.damage) {
    const auto state = states_by_pack_prefix.find(get_key_directory(key));
    add_damaged_pack(key, state == states_by_pack_prefix.end() ? no_state : *state->second, catalog,
                     evidence);
  }
  return evidence;
}

Tip find_attested_tip(const AccountListing& listing, const RestoreEvidence& evidence) {
  Tip tip = find_tip(listing);
  const auto add_head = [&](Timeline timeline, Head head) {
    if (head != Head{} &&
        std::pair(timeline, head.sequence) > std::pair(tip.timeline, tip.head.sequence)) {
      tip.timeline = timeline;
      tip.head = head;
    }
  };
  for (const auto& [origin, head] : evidence.heads) {
    // A later owner that has continued an earlier timeline has abandoned this one.
    if (origin.timeline == tip.timeline || origin.epoch >= tip.max_epoch) {
      add_head(origin.timeline, head);
    }
  }
  if (tip.head == Head{}) {
    for (const auto& [timeline, floor] : listing.floors) {
      add_head(timeline, {floor});
    }
  }
  return tip;
}

}  // namespace tenantdb::archive
