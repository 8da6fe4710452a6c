#include "archive/restore.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "archive/account_check.h"
#include "archive/login_changes.h"
#include "archive/name_records.h"
#include "archive/pack_search.h"
#include "archive/packs.h"
#include "archive/placement.h"
#include "archive/restore_evidence.h"
#include "archive/segments.h"
#include "archive/server_state.h"
#include "base/log.h"
#include "base/task_group.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kAppendBytes = std::size_t{1} << 20;
constexpr std::size_t kPlanConcurrency = 64;
constexpr std::size_t kPlanBatchSize = 4096;

// The newest history, and its last snapshot from before `time`.
Result<ArchivedAccount> find_state(Repository& repository, const AccountListing& listing, Tip tip,
                                   WallTime time) {
  ArchivedAccount account;
  TDB_ASSIGN(account.chain, find_chain(repository, listing, tip.head, tip.timeline));
  for (const Snapshot& snapshot : account.chain.snapshots) {
    // A later upload may have a later name, but expiry can leave no other base.
    if (snapshot.time <= time &&
        (snapshot.upload_time <= time || (!account.base && account.chain.floor > Sequence{0}))) {
      account.base = snapshot;
    }
  }
  return account;
}

// A copy omits the history before its base, and packs are deleted once a snapshot covers them. So
// this prefers a base at or before `segment_end`, or else the earliest that leads to the end.
void choose_base_within(ArchivedAccount& account, Sequence segment_end) {
  const Chain& chain = account.chain;
  for (auto snapshot = chain.snapshots.rbegin(); snapshot != chain.snapshots.rend(); ++snapshot) {
    if (account.get_base_head().sequence > segment_end &&
        snapshot->head.sequence < account.get_base_head().sequence &&
        snapshot->head.sequence >= chain.get_readable_start()) {
      account.base = *snapshot;
    }
  }
  if (account.get_base_head().sequence > segment_end &&
      chain.get_contiguous_start() == Sequence{0}) {
    account.base.reset();
  }
}

bool is_dropped_name(const std::string& name) {
  return name != remove_drop_suffix(name);
}

struct NameEvidence {
  std::string name;
  WallTime known_time;                    // When the account had `name`.
  std::optional<Snapshot> lost_snapshot;  // The last one by the target time without a manifest.
  const Extent* last_extent = nullptr;    // The last one with a restored commit.
  bool is_recorded = false;  // `name` is from the last name record, which precedes its snapshot.
};

// The snapshot of a later change of the name may be damaged or missing.
Result<std::string> find_name(Repository& repository, const AccountListing& listing,
                              const std::vector<PackEntry>& packed, const RestoreEvidence& evidence,
                              WallTime time, NameEvidence known) {
  auto& [name, known_time, lost_snapshot, last, is_recorded] = known;
  for (const Snapshot& snapshot : listing.damaged_snapshots) {
    if (snapshot.upload_time <= known_time || snapshot.upload_time > time) {
      continue;
    }
    if (const auto manifest = read_manifest(repository, snapshot); !is_object_lost(manifest)) {
      TDB_TRY(manifest);
      name = manifest->account_name;
      known_time = snapshot.upload_time;
    } else if (!lost_snapshot || lost_snapshot->upload_time < snapshot.upload_time) {
      lost_snapshot = snapshot;
    }
  }
  const bool was_dropped = is_dropped_name(name);
  if (evidence.position && evidence.position->origin.epoch >= find_tip(listing).max_epoch &&
      evidence.position_time > known_time && evidence.position_time <= time) {
    name = evidence.position->name;
    known_time = evidence.position_time;
  }
  if (is_recorded) {
    return name;
  }
  if (!lost_snapshot || lost_snapshot->upload_time <= known_time) {
    // If the manifest of an undrop is missing, the listing has no such snapshot.
    if (is_dropped_name(name) && last != nullptr && last->first_time > known_time) {
      return read_extent_name(repository, packed, *last);
    }
    return name;
  }
  const Sequence head = lost_snapshot->head.sequence;
  if (last != nullptr && (last->after.sequence >= head ||
                          (last->through.sequence > head && last->last_time <= time))) {
    TDB_ASSIGN(name, read_extent_name(repository, packed, *last));
    return remove_drop_suffix(name);  // The extent may have been written after a later drop.
  }
  if (was_dropped && is_dropped_name(name)) {
    return make_error(ErrorCode::kCorruption,
                      "a damaged snapshot may record its undrop: key={}; it can be restored as a "
                      "dropped account with {}",
                      lost_snapshot->get_key(), format_time_option(known_time));
  }
  return name;
}

// Fails if the account's last commits or state have a live name, but no object records an undrop
// after `known_time`. Release 0.4.0 wrote only a manifest, whose loss no marker shows.
Result<void> check_for_unrecorded_undrop(Repository& repository, const AccountListing& listing,
                                         const std::vector<PackEntry>& packed,
                                         const RestoreEvidence& evidence, const Chain& chain,
                                         WallTime known_time) {
  const auto is_later = [known_time](WallTime time) { return time > known_time; };
  if (std::ranges::any_of(listing.snapshots, is_later, &Snapshot::upload_time) ||
      std::ranges::any_of(listing.damaged_snapshots, is_later, &Snapshot::upload_time)) {
    return {};
  }
  bool is_live = evidence.position &&
                 evidence.position->origin.epoch >= find_tip(listing).max_epoch &&
                 is_later(evidence.position_time) && !is_dropped_name(evidence.position->name);
  if (!is_live && !chain.links.empty() && is_later(chain.links.back().extent.first_time)) {
    const auto name = read_extent_name(repository, packed, chain.links.back().extent);
    TDB_TRY(name.ok() || is_object_lost(name) ? Result<void>() : name.error());
    is_live = name.ok() && !is_dropped_name(*name);
  }
  if (!is_live) {
    return {};
  }
  return make_error(ErrorCode::kCorruption,
                    "a missing snapshot may record its undrop; it can be restored live without "
                    "--to-time, or as a dropped account with {}",
                    format_time_option(known_time));
}

// Empty unless an intact object from after `time` has a name.
Result<std::string> read_later_name(Repository& repository, const AccountListing& listing,
                                    const Chain& chain, WallTime time) {
  if (!listing.name_records.empty() && listing.name_records.back().time > time) {
    TDB_ASSIGN(const auto recorded, read_recorded_name(repository, listing, WallTime::max()));
    if (recorded) {
      return recorded->name;
    }
  }
  if (chain.snapshots.empty() || chain.snapshots.back().upload_time <= time) {
    return std::string();
  }
  const Result<SnapshotManifest> manifest = read_manifest(repository, chain.snapshots.back());
  if (is_object_lost(manifest)) {
    return std::string();
  }
  TDB_TRY(manifest);
  return manifest->account_name;
}

// For the error of an account that cannot be restored. Empty if no object tells its name.
std::string describe_name(Repository& repository, const AccountListing& listing,
                          const std::vector<PackEntry>& packed, const RestoreEvidence& evidence) {
  std::string name = evidence.position ? evidence.position->name
                     : packed.empty()  ? ""
                                       : packed.back().account_name;
  if (name.empty() && !listing.extents.empty()) {
    const Result<std::string> segment_name = read_account_name(repository, listing.extents.back());
    name = segment_name.ok() ? *segment_name : "";
  }
  if (name.empty() && !listing.snapshots.empty()) {
    const auto manifest = read_manifest(repository, listing.snapshots.back());
    name = manifest.ok() ? manifest->account_name : "";
  }
  return name.empty() ? "" : fmt::format("account={} ", name);
}

// Requires: `plan` has no other account.
Result<void> add_account(Repository& repository, AccountId id, AccountListing listing,
                         const std::vector<PackEntry>& packed, const RestoreEvidence& evidence,
                         WallTime time, RestorePlan& plan) {
  if (listing.is_purged ||
      std::min(listing.creation_time, listing.purged_predecessor_time) > time) {
    return {};
  }
  if (listing.creation_time > time) {
    return make_error(ErrorCode::kNotFound,
                      "the archived history begins later, since the account from before its loss "
                      "has been purged; its earliest state can be restored with {}",
                      format_time_option(listing.creation_time));
  }
  for (const PackEntry& entry : packed) {
    listing.extents.push_back(entry.extent);
  }
  const Tip tip = find_attested_tip(listing, evidence);
  TDB_ASSIGN(ArchivedAccount account, find_state(repository, listing, tip, time));
  Result<SnapshotManifest> manifest = SnapshotManifest();
  std::optional<Snapshot> lost_snapshot;
  do {
    manifest = account.base ? read_manifest(repository, *account.base) : SnapshotManifest();
    if (is_object_lost(manifest) && !lost_snapshot && account.base->upload_time <= time) {
      lost_snapshot = account.base;
    }
  } while (is_object_lost(manifest) && account.choose_earlier_base());
  TDB_TRY(manifest);
  account.id = id;
  account.damaged_pack_key = evidence.damaged_pack_key;
  account.last_intact_time = evidence.last_intact_time;
  const Extent* last = nullptr;
  for (const Chain::Link& link : account.chain.links) {
    account.last_intact_time = std::max(account.last_intact_time, link.extent.last_time);
    if (link.extent.first_time <= time &&
        link.extent.after.sequence >= account.get_base_head().sequence) {
      last = &link.extent;
    }
  }
  std::string name;
  if (account.base) {  // Every change of the name has a snapshot.
    name = account.base->upload_time <= time ? manifest->account_name
                                             : remove_drop_suffix(manifest->account_name);
  } else if (last == nullptr) {
    if (!account.chain.gaps.empty()) {
      return make_error(ErrorCode::kCorruption, "the archive lacks {}",
                        describe_range(account.chain.gaps.front()));
    }
    return account.chain.floor == Sequence{0}
               ? Result<void>()
               : make_error(
                     ErrorCode::kNotFound,
                     "the archived history begins later, or its snapshot is missing: sequence={}",
                     to_number(account.chain.floor));
  } else {
    TDB_ASSIGN(name, read_extent_name(repository, packed, *last));
  }
  NameEvidence known{name, account.base ? account.base->upload_time : last->last_time,
                     lost_snapshot, last};
  TDB_ASSIGN(const auto recorded, read_recorded_name(repository, listing, time));
  if (recorded && (recorded->time > known.known_time || known.known_time > time)) {
    known.name = recorded->name;
    known.known_time = recorded->time;
    known.is_recorded = true;
  }
  TDB_ASSIGN(name, find_name(repository, listing, packed, evidence, time, known));
  if (is_dropped_name(name) && is_dropped_name(known.name) && known.known_time < time &&
      time != WallTime::max() && listing.name_records.empty()) {
    TDB_TRY(check_for_unrecorded_undrop(repository, listing, packed, evidence, account.chain,
                                        known.known_time));
  }
  plan.name_holders[name].push_back(id);
  if (!listing.supersessions.empty() && listing.supersessions.front().time <= time &&
      !is_dropped_name(name)) {
    plan.superseded_accounts.push_back(
        {id, name, listing.supersessions.front().time - WallTime::duration(1)});
    return {};
  }
  if (!is_dropped_name(name)) {
    TDB_ASSIGN(const std::string later_name,
               read_later_name(repository, listing, account.chain, time));
    account.later_dropped_name = is_dropped_name(later_name) ? later_name : "";
  }
  // The last extents of a lost account and of its successor can start with the same commit.
  const WallTime known_time = last != nullptr && time == WallTime::max() ? last->last_time
                              : last != nullptr                          ? last->first_time
                              : account.base->upload_time <= time        ? account.base->upload_time
                                                                         : account.base->time;
  account.name_time = std::max(
      {listing.creation_time, known_time, known.is_recorded ? recorded->time : known_time});
  account.placement_key = find_placement_key(listing);
  plan.accounts[name] = std::move(account);
  return {};
}

// `excluded` is the first record after `time`, and the last that `reader` has returned. Fails if a
// later one of its link, or the first one of a later link, shows that its clock was wrong.
Result<void> check_commit_order(const Chain& chain, changelog::Reader& reader,
                                const changelog::RecordHeader& excluded, WallTime time) {
  constexpr Duration kMaxClockSkew = 1s;
  const auto link =
      std::ranges::lower_bound(chain.links, excluded.sequence, {}, &Chain::Link::through);
  WallTime earliest_time = excluded.time;
  for (Sequence sequence = excluded.sequence; sequence < link->through;) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader.read_next());
    sequence = record.value().header.sequence;
    earliest_time = std::min(earliest_time, record.value().header.time);
  }
  for (auto later = std::next(link); later != chain.links.end(); ++later) {
    earliest_time = std::min(earliest_time, later->extent.first_time);
  }
  if (earliest_time <= time && earliest_time + kMaxClockSkew < excluded.time) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a server's clock was wrong: sequence={} has a time after the target, and a "
                      "later commit has one before it; restore the latest state, and then use "
                      "`restore --in-place --to-sequence`",
                      to_number(excluded.sequence));
  }
  return {};
}

using ObjectsByAccount = std::map<AccountId, std::vector<ObjectInfo>>;

// `successors` receives the direct and indirect ones, with the times of their restores.
SuccessorState find_successors(ObjectsByAccount& objects, AccountId id,
                               std::map<AccountId, WallTime>& successors) {
  const AccountListing listing = parse_listing(id, objects[id]);
  if (listing.supersessions.empty()) {
    return listing.is_purged ? SuccessorState::kPurged : SuccessorState::kRetained;
  }
  SuccessorState state = SuccessorState::kPurgedUnused;
  for (const auto& [time, successor] : listing.supersessions) {
    if (successor != AccountId{} && successors.emplace(successor, time).second) {
      state = std::max(state, find_successors(objects, successor, successors));
    }
  }
  return state;
}

Result<void> add_successor_chains(Repository& repository, ObjectsByAccount& objects,
                                  PackCatalog& catalog, ArchivedAccount& account) {
  std::map<AccountId, WallTime> restore_times;
  account.successor_state = find_successors(objects, account.id, restore_times);
  std::vector<std::pair<AccountId, WallTime>> successors(restore_times.begin(),
                                                         restore_times.end());
  std::ranges::sort(successors, {}, &std::pair<AccountId, WallTime>::second);
  for (const auto& [id, time] : successors) {
    AccountListing listing = parse_listing(id, objects[id]);
    for (const PackEntry& entry : catalog.accounts[id]) {
      listing.extents.push_back(entry.extent);
    }
    const Tip tip = find_tip(listing);
    if (Result<Chain> chain = find_chain(repository, listing, tip.head, tip.timeline);
        !is_object_lost(chain)) {
      TDB_TRY(chain);
      account.successor_chains.push_back(std::move(*chain));
    }
  }
  return {};
}

void inspect_successors(ObjectsByAccount& objects, PackCatalog& catalog,
                        SupersededAccount& account) {
  std::map<AccountId, WallTime> restore_times;
  find_successors(objects, account.id, restore_times);
  account.has_used_successor = restore_times.empty();
  for (const auto& [id, time] : restore_times) {
    const auto is_later = [restore_time = time](WallTime commit_time) {
      return commit_time > restore_time;
    };
    const AccountListing listing = parse_listing(id, objects[id]);
    account.has_used_successor |=
        listing.is_purged || std::ranges::any_of(listing.extents, is_later, &Extent::last_time) ||
        std::ranges::any_of(listing.snapshots, is_later, &Snapshot::time) ||
        std::ranges::any_of(catalog.accounts[id], is_later,
                            [](const PackEntry& entry) { return entry.extent.last_time; });
    if (listing.creation_time != WallTime::min()) {
      account.last_time =
          std::min(account.last_time, listing.creation_time - WallTime::duration(1));
    }
  }
}

bool is_omitted_despite_earlier_commits(const AccountListing& listing, const Chain& chain,
                                        WallTime time) {
  return std::min(listing.creation_time, listing.purged_predecessor_time) > time &&
         (chain.floor > Sequence{0} ||
          (!chain.links.empty() && chain.links.front().extent.first_time <= time));
}

Result<ArchivedAccount> select_latest_state(Repository& repository, AccountId account,
                                            const AccountListing& listing, Sequence segment_end,
                                            Sequence min_sequence) {
  // A snapshot can be ahead of all uploaded commits, and the caller has those in between.
  Tip tip = find_tip(listing);
  if (const Tip log_tip = find_tip({.extents = listing.extents});
      log_tip.timeline == tip.timeline && log_tip.head.sequence >= min_sequence &&
      log_tip.head != tip.head) {
    TDB_ASSIGN(const Chain chain, find_chain(repository, listing, log_tip.head, log_tip.timeline));
    tip = chain.is_restorable() && log_tip.head.sequence >= chain.floor && log_tip.head != Head{}
              ? log_tip
              : tip;
  }
  TDB_ASSIGN(ArchivedAccount state, find_state(repository, listing, tip, WallTime::max()));
  choose_base_within(state, segment_end);
  if (!state.chain.is_restorable()) {
    return make_error(ErrorCode::kNotFound, "the archived history has a gap: account_id={:016x}",
                      to_number(account));
  }
  return state;
}

void merge_plans(RestorePlan& plan, RestorePlan part) {
  for (auto& [name, account] : part.accounts) {
    // The drop of a name's earlier holder may be within the archive's lag.
    if (account.name_time >= plan.accounts[name].name_time) {
      plan.accounts[name] = std::move(account);
    }
  }
  for (const auto& [name, holders] : part.name_holders) {
    std::ranges::copy(holders, std::back_inserter(plan.name_holders[name]));
  }
  std::ranges::move(part.superseded_accounts, std::back_inserter(plan.superseded_accounts));
  std::ranges::move(part.later_accounts, std::back_inserter(plan.later_accounts));
  plan.covered_accounts.merge(part.covered_accounts);
  std::ranges::move(part.errors, std::back_inserter(plan.errors));
}

// Calls `plan_account` for several accounts at a time, and merges the results into `plan` in the
// order of the identifiers. `plan` does not change during any of these calls.
Result<void> plan_accounts(Runtime& runtime, const PackCatalog& catalog, RestorePlan& plan,
                           absl::FunctionRef<Result<RestorePlan>(AccountId)> plan_account) {
  for (auto next = catalog.accounts.begin(); next != catalog.accounts.end();) {
    std::vector<AccountId> ids;
    for (; next != catalog.accounts.end() && ids.size() < kPlanBatchSize; ++next) {
      ids.push_back(next->first);
    }
    std::vector<Result<RestorePlan>> parts(ids.size(), RestorePlan());
    run_in_parallel(
        runtime, ids.size(), kPlanConcurrency,
        [&](std::size_t index) { parts[index] = plan_account(ids[index]); }, Placement::kBulkLoop);
    for (Result<RestorePlan>& part : parts) {
      TDB_TRY(part);
      merge_plans(plan, std::move(*part));
      yield_if_due();
    }
  }
  return {};
}

}  // namespace

std::string format_time_option(WallTime time) {
  return absl::FormatTime("--to-time %Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time),
                          absl::UTCTimeZone());
}

bool ArchivedAccount::choose_earlier_base() {
  if (!base) {
    return false;
  }
  const auto current = std::ranges::find(chain.snapshots, base->id, &Snapshot::id);
  if (current == chain.snapshots.begin() && chain.floor > Sequence{0}) {
    return false;
  }
  base = current == chain.snapshots.begin() ? std::nullopt : std::optional(*std::prev(current));
  return true;
}

std::set<std::string> ArchivedAccount::collect_extent_keys() const {
  std::set<std::string> keys;
  const auto add_keys = [&](const Chain& source) {
    for (const Chain::Link& link : source.links) {
      keys.insert(link.extent.key);
    }
  };
  add_keys(chain);
  std::ranges::for_each(successor_chains, add_keys);
  std::ranges::for_each(name_successors, add_keys, &NameSuccessor::chain);
  return keys;
}

Result<void> check_archive_access(Repository& repository) {
  if (const auto marker = repository.read_object(kMarkerKey);
      !marker.has_error(ErrorCode::kCorruption)) {
    TDB_TRY(marker);
  }
  return {};
}

Result<RestorePlan> plan_restore(Repository& repository, WallTime time) {
  TDB_TRY(check_archive_access(repository));
  TDB_ASSIGN(const auto states, read_published_states(repository));
  // Packs come next: one that is deleted meanwhile has its commits in segments.
  TDB_ASSIGN(PackCatalog catalog, read_pack_catalog(repository));
  TDB_ASSIGN(auto objects, repository.list_objects(kAccountPrefix));
  ObjectsByAccount account_objects;
  for (ObjectInfo& object : objects) {
    if (std::uint64_t id = 0;
        absl::SimpleHexAtoi(object.key.substr(object.key.find('/') + 1, 2 * sizeof id), &id)) {
      account_objects[AccountId{id}].push_back(std::move(object));
      catalog.accounts.try_emplace(AccountId{id});
    }
  }
  std::map<AccountId, RestoreEvidence> evidence = collect_evidence(states, catalog);
  for (const auto& [id, account] : evidence) {
    catalog.accounts.try_emplace(id);
  }
  RestorePlan plan;
  for (const auto& [key, error] : catalog.damage) {
    plan.errors.push_back(error);
  }
  for (const auto& [id, packed] : catalog.accounts) {  // The parallel tasks insert nothing.
    account_objects.try_emplace(id);
    evidence.try_emplace(id);
    yield_if_due();
  }
  std::atomic<bool> has_creation_time = false;
  const auto plan_target_state = [&](AccountId id) -> Result<RestorePlan> {
    const AccountListing listing = parse_listing(id, account_objects.at(id));
    const std::vector<PackEntry>& packed = catalog.accounts.at(id);
    if (listing.creation_time != WallTime::min()) {
      has_creation_time = true;
    }
    RestorePlan part;
    if (!listing.is_purged && listing.creation_time <= time) {
      part.covered_accounts.insert(id);
    }
    const Result<void> result =
        add_account(repository, id, listing, packed, evidence.at(id), time, part);
    if (!result.ok()) {
      part.errors.push_back(make_error(result.error().code, "{}account_id={:016x}: {}",
                                       describe_name(repository, listing, packed, evidence.at(id)),
                                       to_number(id), result.error().message));
    }
    return part;
  };
  TDB_TRY(plan_accounts(repository.get_runtime(), catalog, plan, plan_target_state));
  // A successor that 0.4.0 has restored has no creation time. It shares a name, or begins later.
  const bool has_restored_account = has_creation_time || !plan.errors.empty() ||
                                    std::ranges::any_of(plan.name_holders, [](const auto& entry) {
                                      return entry.second.size() > 1;
                                    });
  NameHistory names(repository, time);
  const auto plan_latest_state = [&](AccountId id) -> Result<RestorePlan> {
    const AccountListing listing = parse_listing(id, account_objects.at(id));
    const std::vector<PackEntry>& packed = catalog.accounts.at(id);
    RestorePlan latest;
    const Result<void> result =
        add_account(repository, id, listing, packed, evidence.at(id), WallTime::max(), latest);
    TDB_TRY(is_object_lost(result) ? Result<void>() : result);
    RestorePlan part;
    for (auto& [name, state] : latest.accounts) {
      TDB_ASSIGN(std::set<std::string> unused_names,
                 names.add_account(id, listing, packed, {name, state.name_time, state.chain}));
      std::erase_if(unused_names, [&](const std::string& held_name) {
        return plan.name_holders.contains(held_name);
      });
      if (is_omitted_despite_earlier_commits(listing, state.chain, time) && !unused_names.empty()) {
        part.later_accounts.push_back(
            {id, name, listing.creation_time, std::move(state.chain), std::move(unused_names)});
      }
    }
    return part;
  };
  if (time != WallTime::max() && has_restored_account) {
    TDB_TRY(plan_accounts(repository.get_runtime(), catalog, plan, plan_latest_state));
  }
  for (auto& [name, account] : plan.accounts) {
    TDB_TRY(add_successor_chains(repository, account_objects, catalog, account));
    if (!is_dropped_name(name)) {
      account.name_successors = names.list_successors(account.id, name, account.name_time);
    }
    yield_if_due();
  }
  for (SupersededAccount& account : plan.superseded_accounts) {
    inspect_successors(account_objects, catalog, account);
  }
  return plan;
}

Result<ArchivedAccount> find_latest_state(Repository& repository, AccountId account,
                                          const std::set<std::string>& servers,
                                          Sequence min_sequence,
                                          const CancellationCheck& check_cancelled) {
  TDB_ASSIGN(AccountListing listing, repository.list_account(account));
  const Sequence segment_end = find_tip({.extents = listing.extents}).head.sequence;
  TDB_TRY(add_packed_extents(repository, servers, account, segment_end, listing, check_cancelled));
  return select_latest_state(repository, account, listing, segment_end, min_sequence);
}

Result<ArchivedAccount> find_state_through(Repository& repository, AccountId account,
                                           const std::set<std::string>& servers,
                                           Sequence min_sequence,
                                           const CancellationCheck& check_cancelled) {
  TDB_ASSIGN(AccountListing listing, repository.list_account(account));
  const Sequence segment_end = find_tip({.extents = listing.extents}).head.sequence;
  TDB_ASSIGN(
      const bool has_last_commit,
      add_extents_of_owner(repository, servers, account, segment_end, listing, check_cancelled));
  if (has_last_commit) {
    // A former owner's packs may fill a gap after the segments.
    Result<ArchivedAccount> state =
        select_latest_state(repository, account, listing, segment_end, min_sequence);
    if (state.ok()
            ? state->chain.end.sequence >= min_sequence &&
                  (state->chain.gaps.empty() || state->chain.gaps.back().through <= segment_end)
            : !is_object_lost(state)) {
      return state;
    }
  }
  return find_latest_state(repository, account, servers, min_sequence, check_cancelled);
}

Result<Head> find_restore_target(Repository& repository, const ArchivedAccount& source,
                                 WallTime time) {
  if (time > source.last_intact_time) {
    return make_error(ErrorCode::kCorruption,
                      "a damaged pack may hold its last commits: key={}; the earlier ones can be "
                      "restored with {}",
                      source.damaged_pack_key, format_time_option(source.last_intact_time));
  }
  Head target = source.get_base_head();
  WallTime latest_time = source.base ? source.base->upload_time : WallTime();
  const auto reader = open_chain_reader(repository, source.chain, target.sequence);
  while (true) {
    const auto record = reader->read_next();
    if (record.has_error(ErrorCode::kCorruption) && target != Head{}) {
      if (latest_time == time) {
        return target;
      }
      return make_error(ErrorCode::kCorruption,
                        "{}; the commits before them can be restored with {}",
                        record.error().message, format_time_option(latest_time));
    }
    TDB_TRY(record);
    if (!*record) {
      return target;
    }
    if ((*record)->header.time > time) {
      TDB_TRY(check_commit_order(source.chain, *reader, (*record)->header, time));
      return target;
    }
    if (const changelog::RecordHeader& header = (*record)->header; header.ends_commit()) {
      target = {header.sequence, header.hash};
      latest_time = std::max(latest_time, header.time);
    }
  }
}

Result<std::vector<SequenceRange>> visit_later_records(Repository& repository, const Chain& chain,
                                                       Sequence after,
                                                       changelog::RecordVisitor visitor) {
  const auto visit_link = [&](const Chain::Link& link) -> Result<void> {
    if (!link.extent.is_packed()) {
      TDB_ASSIGN(const FirstPositions positions, read_first_positions(repository, link.extent));
      if (!positions.contains(kSystemDatabase)) {
        return {};
      }
    }
    const auto reader =
        open_chain_reader(repository, chain, std::max(after, link.extent.after.sequence));
    for (bool is_last = false; !is_last;) {
      TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
      const changelog::RecordHeader& header = record.value().header;
      TDB_TRY(header.database == kSystemDatabase ? visitor(*record) : Result<void>());
      is_last = header.sequence == link.through && header.is_last_part();
    }
    return {};
  };
  std::vector<SequenceRange> lost_ranges = chain.gaps;
  lost_ranges.push_back({Sequence{0}, chain.floor});
  Sequence visited = after;
  for (const Chain::Link& link : chain.links) {
    if (link.through <= after) {
      continue;
    }
    TDB_TRY(visit_login_changes(repository, chain, {visited, link.extent.after.sequence}, visitor));
    visited = std::max(visited, link.extent.after.sequence);
    if (const Result<void> result = visit_link(link); !is_object_lost(result)) {
      TDB_TRY(result);
      visited = link.through;
      continue;
    }
    if (link.extent.is_packed() &&
        read_pack_index(repository, link.extent.key).has_error(ErrorCode::kNotFound)) {
      return make_error(ErrorCode::kAborted,
                        "a pack was deleted during the restore; repeat the command: key={}",
                        link.extent.key);
    }
    lost_ranges.push_back({link.extent.after.sequence, link.through});
  }
  // No object may attest the commits of a lost pack.
  TDB_TRY(visit_login_changes(repository, chain, {visited, Sequence{UINT64_MAX}}, visitor));
  std::erase_if(lost_ranges, [&](SequenceRange range) { return range.through <= after; });
  std::ranges::sort(lost_ranges, {}, &SequenceRange::through);
  return lost_ranges;
}

Result<bool> have_common_history(Repository& repository, const Chain& first, const Chain& second) {
  const Sequence sequence = std::max({Sequence{1}, first.floor, second.floor});
  if (sequence > std::min(first.end.sequence, second.end.sequence)) {
    return false;
  }
  const auto read_hash = [&](const Chain& chain) -> Result<std::uint64_t> {
    if (sequence == chain.end.sequence) {
      return chain.end.hash;
    }
    const auto reader = open_chain_reader(repository, chain, sequence);
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
    return record.value().header.previous_hash;
  };
  const auto compare_hashes = [&]() -> Result<bool> {
    TDB_ASSIGN(const std::uint64_t first_hash, read_hash(first));
    TDB_ASSIGN(const std::uint64_t second_hash, read_hash(second));
    return first_hash == second_hash;
  };
  const Result<bool> result = compare_hashes();
  return is_object_lost(result) ? false : result;
}

Result<void> install_archived_snapshot(Repository& repository, const Snapshot& snapshot,
                                       txn::Store& store, txn::Account& copy,
                                       const CancellationCheck& check_cancelled) {
  std::unique_ptr<txn::DiskReservation> reservation;
  const auto download_files = [&]() -> Result<void> {
    TDB_ASSIGN(const SnapshotManifest manifest, read_manifest(repository, snapshot));
    TDB_ASSIGN(reservation, store.reserve_disk(manifest.get_total_bytes(), manifest.files.size()));
    return download_snapshot(
        repository, snapshot,
        [&](const std::string& name) { return copy.open_snapshot_file(name); }, check_cancelled);
  };
  const Result<void> result = download_files();
  if (result.has_error(ErrorCode::kCorruption) && !repository.get_cluster_id().empty()) {
    if (const auto is_marked = mark_damaged_snapshot(repository, snapshot, check_cancelled);
        is_marked.ok() && *is_marked) {
      log_warning("marked an archived snapshot as damaged: error={}", result.error().message);
      return make_error(ErrorCode::kUnavailable, "{}; the next attempt skips that snapshot",
                        result.error().message);
    }
  }
  TDB_TRY(result);
  // The snapshot lists change log files that it does not have.
  return copy.install_snapshot(/*tolerates_log_damage=*/false, {},
                               {Sequence{0}, snapshot.head.sequence});
}

Result<void> fill_copy(Repository& repository, const ArchivedAccount& source, Sequence target,
                       txn::Store& store, txn::Account& copy,
                       const CancellationCheck& check_cancelled) {
  if (source.base) {
    TDB_TRY(install_archived_snapshot(repository, *source.base, store, copy, check_cancelled));
  }
  const auto reader = open_chain_reader(repository, source.chain, source.get_base_head().sequence);
  std::string records;
  for (Sequence sequence = source.get_base_head().sequence; sequence < target;) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
    TDB_CHECK(record.has_value(), "sequence={} target={}", to_number(sequence), to_number(target));
    records.append(record->bytes);
    sequence = record->header.is_last_part() ? record->header.sequence : sequence;
    if (records.size() >= kAppendBytes || sequence == target) {
      TDB_TRY(check_cancelled());
      TDB_TRY(store.reserve_disk(records.size(), /*file_count=*/1));
      TDB_TRY(copy.append_records(std::exchange(records, {})));
      copy.commit_through(sequence);
      TDB_TRY(copy.wait_until_applied(sequence, kNoDeadline));
    }
  }
  return {};
}

}  // namespace tenantdb::archive
