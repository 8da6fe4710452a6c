#include "cluster/directory/rebuild_plan.h"

#include <algorithm>
#include <tuple>

#include "cluster/ownership.h"

namespace tenantdb::cluster {
namespace {

using Copies = std::vector<const SurveyedCopy*>;

struct Fleet {
  std::set<std::string> present_servers;
  bool is_complete = false;
  bool has_standbys = false;
};

// All that is known about one account.
struct Evidence {
  Copies copies;
  const AccountRecord* previous = nullptr;  // In the outdated directory.
  // The newest record anywhere, if any copy has a label with one.
  const AccountRecord* newest = nullptr;
  Copies witness_logs;
};

struct Decision {
  AccountRecord record;
  std::string undecided_reason;
  // Among accounts of one name, the one with the highest rank keeps the name.
  std::tuple<bool, Revision, std::size_t> rank;
};

Error make_undecided(std::string reason) {
  return {ErrorCode::kFailedPrecondition, std::move(reason)};
}

// Between two logs, the later epoch was written by an owner that held all that the earlier one
// committed.
bool has_newer_log(const SurveyedCopy& left, const SurveyedCopy& right) {
  if (left.head == right.head) {
    return false;
  }
  if (left.last_epoch && right.last_epoch) {
    return std::pair(*left.last_epoch, left.head.sequence) >
           std::pair(*right.last_epoch, right.head.sequence);
  }
  return left.head.sequence > right.head.sequence;
}

// False also if `head` lies before the hashes that `copy` has reported.
bool contains_head(const SurveyedCopy& copy, const changelog::Head& head) {
  return copy.head == head || std::ranges::count(copy.earlier_hashes, head.hash) != 0;
}

// Prefers the better condition, then the newer log, then the earlier element.
const SurveyedCopy& choose_newest_copy(const Copies& copies) {
  const SurveyedCopy* best = copies.front();
  for (const SurveyedCopy* copy : copies) {
    if (copy->condition < best->condition ||
        (copy->condition == best->condition && has_newer_log(*copy, *best))) {
      best = copy;
    }
  }
  return *best;
}

// Returns a copy with another owner's commits that the owner of `record` lacks, if there is one. A
// write to a restored directory creates such a record, and its revision proves nothing.
const SurveyedCopy* find_forked_copy(const AccountRecord& record, const Copies& copies) {
  const auto owner = std::ranges::find(copies, record.owner, &SurveyedCopy::location);
  if (owner == copies.end()) {
    return nullptr;
  }
  const auto forked_copy = std::ranges::find_if(copies, [&](const SurveyedCopy* copy) {
    const std::optional<AccountRecord>& label = copy->label.record;
    if (copy == *owner || is_standby(record, copy->location) ||
        copy->condition == SurveyedCondition::kIncomplete || !label ||
        label->owner == record.owner || is_recovered_between(label->epoch, record.epoch) ||
        get_generation(label->revision) != get_generation(record.revision)) {
      return false;
    }
    return copy->committed > (*owner)->head.sequence ||
           (label->epoch >= record.epoch && copy->last_epoch >= record.epoch);
  });
  return forked_copy == copies.end() ? nullptr : *forked_copy;
}

// The log of the witness that the newest record names, or nullptr.
const SurveyedCopy* find_witness_log(const Evidence& evidence) {
  const auto log = std::ranges::find_if(evidence.witness_logs, [&](const SurveyedCopy* copy) {
    return evidence.newest != nullptr && is_witness(*evidence.newest, copy->location);
  });
  return log == evidence.witness_logs.end() ? nullptr : *log;
}

// A predecessor fences the witness before it serves. If it does so after the survey, it has the
// owner as its standby, and cannot remove that from a directory that is being rebuilt.
bool is_predecessor_ruled_out(const Evidence& evidence) {
  const SurveyedCopy* log = find_witness_log(evidence);
  return log != nullptr && log->is_active && !evidence.newest->needs_recovery &&
         !evidence.newest->is_owner_incomplete &&
         std::ranges::any_of(evidence.copies, [&](const SurveyedCopy* copy) {
           return copy->is_active && copy->location == evidence.newest->owner;
         });
}

// The copies that can have become the owner without leaving a newer record on one of them.
std::vector<CopyLocation> list_members(const Evidence& evidence, bool includes_predecessor = true) {
  if (evidence.newest == nullptr) {
    return {};
  }
  std::vector<CopyLocation> members = list_full_members(*evidence.newest);
  if (const CopyLocation* predecessor = find_predecessor(*evidence.newest);
      predecessor != nullptr && includes_predecessor) {
    members.push_back(*predecessor);
  }
  for (const SurveyedCopy* copy : evidence.copies) {
    if (copy->label.record && copy->label.record->revision == evidence.newest->revision) {
      std::ranges::copy(copy->label.pending_standbys, std::back_inserter(members));
    }
  }
  return members;
}

struct Members {
  Copies copies;  // At least one holds every commit that any existing copy has acknowledged.
  bool is_complete = false;  // They are all those of the newest record.
};

Result<Members> find_members(const Evidence& evidence, const Fleet& fleet) {
  Members members{.is_complete = evidence.newest != nullptr};
  // That server may have taken over with a copy from the archive.
  if (evidence.newest != nullptr && evidence.newest->witness &&
      !fleet.present_servers.contains(evidence.newest->witness->location.server)) {
    return make_undecided(fmt::format("the witness's server is absent: server={}",
                                      evidence.newest->witness->location.server));
  }
  for (const CopyLocation& member : list_members(evidence, !is_predecessor_ruled_out(evidence))) {
    if (!fleet.present_servers.contains(member.server)) {
      return make_undecided(
          fmt::format("an absent server may hold a newer copy: server={}", member.server));
    }
    const auto copy = std::ranges::find(evidence.copies, member, &SurveyedCopy::location);
    if (copy == evidence.copies.end()) {
      members.is_complete = false;
    } else {
      members.copies.push_back(*copy);
    }
  }
  if (members.is_complete) {
    return members;
  }
  // A member that has deleted its copy may have passed the account to any server.
  if (!fleet.is_complete) {
    return make_undecided(
        "any absent server may hold a newer copy; start all servers, and give their number with "
        "--servers");
  }
  if (evidence.newest != nullptr && members.copies.empty()) {
    return make_undecided("the copies of the last known owner and standby are missing");
  }
  if (evidence.newest == nullptr && evidence.copies.size() == 1 && fleet.has_standbys) {
    return make_undecided(
        fmt::format("only one copy exists, which may be left from a dropped account: server={}",
                    evidence.copies.front()->location.server));
  }
  for (const SurveyedCopy* copy : evidence.copies) {
    if (std::ranges::count(members.copies, copy) == 0) {
      members.copies.push_back(copy);
    }
  }
  return members;
}

// Whether `copy` has records of an owner that came after the newest known record.
bool has_later_epoch(const SurveyedCopy& copy, const Evidence& evidence) {
  return copy.last_epoch > evidence.newest->epoch;
}

Result<void> check_holds_all_commits(const SurveyedCopy& best, const Copies& members,
                                     const Evidence& evidence) {
  if (best.condition == SurveyedCondition::kIncomplete) {
    return make_undecided("no copy is complete");
  }
  for (const SurveyedCopy* copy : evidence.copies) {
    const bool is_member = std::ranges::count(members, copy) != 0;
    const bool has_epochs = copy->last_epoch && best.last_epoch;
    // Without the epochs, a longer log may end in commits that the other copy has replaced.
    const bool may_be_newer =
        has_epochs ? copy->last_epoch > best.last_epoch
                   : copy->head.sequence > best.committed && !contains_head(best, copy->head);
    // A running owner has committed more since its survey.
    const bool is_outdated_by_owner = !is_member && best.is_active && evidence.newest != nullptr &&
                                      best.location == evidence.newest->owner &&
                                      !has_later_epoch(*copy, evidence);
    if (copy->condition != SurveyedCondition::kIncomplete && !is_outdated_by_owner &&
        (copy->committed > best.head.sequence || (is_member && may_be_newer))) {
      return make_undecided(
          fmt::format("the logs conflict: server={} sequence={} other_server={} other_sequence={}",
                      best.location.server, to_number(best.head.sequence), copy->location.server,
                      to_number(copy->head.sequence)));
    }
  }
  return {};
}

// Only the standby is known to hold the last commits of the newest record's owner.
Result<void> restrict_to_current_copies(const Evidence& evidence, Copies& members) {
  const AccountRecord& newest = *evidence.newest;
  const auto owner = std::ranges::find(members, newest.owner, &SurveyedCopy::location);
  const auto has_taken_over = [&](const SurveyedCopy* copy) {
    return has_later_epoch(*copy, evidence);
  };
  if (owner == members.end()) {
    // It may have removed its standby and committed alone, on a disk that can return.
    if (std::ranges::none_of(members, has_taken_over)) {
      return make_undecided(fmt::format("the copy of the last known owner is missing: server={}",
                                        newest.owner.server));
    }
  } else if ((*owner)->is_active && (*owner)->condition == SurveyedCondition::kIntact) {
    // It commits on, so a candidate that was surveyed later only seems to have the longer log.
    std::erase_if(members, [&](const SurveyedCopy* copy) {
      return copy->location != newest.owner && !is_standby(newest, copy->location) &&
             !has_taken_over(copy);
    });
  }
  return {};
}

// Sets the owner, the standby and the candidates of `record`, which is the newest known one.
Result<void> place_account(const Evidence& evidence, const Fleet& fleet, AccountRecord& record) {
  if (evidence.copies.empty()) {
    return make_undecided("no present server holds a copy");
  }
  TDB_ASSIGN(Members members, find_members(evidence, fleet));
  // A member may have become the owner in order, which the comparison of the logs below finds.
  Copies suspects = evidence.copies;
  std::erase_if(suspects, [&, locations = list_members(evidence)](const SurveyedCopy* copy) {
    return copy->location != record.owner && std::ranges::count(locations, copy->location) != 0;
  });
  if (const SurveyedCopy* copy =
          evidence.newest != nullptr ? find_forked_copy(*evidence.newest, suspects) : nullptr) {
    return make_undecided(
        fmt::format("the logs conflict, since two owners have served: server={} other_server={}",
                    evidence.newest->owner.server, copy->location.server));
  }
  // Running members go on committing, so their logs cannot be compared, and need not be.
  if (members.is_complete && std::ranges::all_of(members.copies, &SurveyedCopy::is_active)) {
    return {};
  }
  Copies current_copies = members.copies;
  if (evidence.newest != nullptr) {
    TDB_TRY(restrict_to_current_copies(evidence, current_copies));
  }
  const SurveyedCopy& best = choose_newest_copy(current_copies);
  TDB_TRY(check_holds_all_commits(best, current_copies, evidence));
  // Without the former owner's copy, only the witness could show what the new one lacks.
  if (record.is_owner_incomplete && best.last_epoch < evidence.newest->epoch &&
      (record.standbys.empty() || !members.is_complete)) {
    return make_undecided(
        fmt::format("a takeover with a witness was interrupted: server={}", record.owner.server));
  }
  // If the owner's disk is an old image, only the witness has the last commits. The next owner
  // fetches them before it serves.
  const SurveyedCopy* log = find_witness_log(evidence);
  const bool keeps_witness =
      log != nullptr && log->head.sequence > best.head.sequence &&
      !(best.last_epoch && is_recovered_between(evidence.newest->epoch, *best.last_epoch));
  if (!keeps_witness) {
    record.min_owner_sequence = {};
  }
  if (!keeps_witness && record.witness) {
    record = supersede_witness(std::move(record), /*committed=*/{});
  }
  if (record.predecessor && record.predecessor->location.server == best.location.server) {
    record.predecessor.reset();
  }
  record.is_owner_incomplete = false;
  record.owner = best.location;
  record.standbys.clear();
  record.candidates.clear();
  std::erase_if(members.copies, [&](const SurveyedCopy* copy) {
    return copy->location.server == best.location.server ||
           copy->condition != SurveyedCondition::kIntact;
  });
  if (!members.copies.empty()) {
    const SurveyedCopy& second = choose_newest_copy(members.copies);
    if (second.head == best.head && !keeps_witness && !best.is_active && !second.is_active) {
      record.standbys.push_back(second.location);
      record = retire_witnesses(std::move(record));
    } else {
      record.candidates.push_back(second.location);
    }
  }
  return {};
}

// Labels are saved with a delay, so only the logs may show the epoch of an earlier rebuild. If one
// cannot be read, every generation since the newest label counts.
std::uint64_t count_epoch_steps(const Evidence& evidence, Generation generation) {
  const bool has_unknown_epoch = std::ranges::any_of(evidence.copies, [](const SurveyedCopy* copy) {
    return !copy->last_epoch && copy->head.sequence != Sequence{};
  });
  const Revision revision = evidence.newest != nullptr ? evidence.newest->revision : kAbsent;
  return has_unknown_epoch ? to_number(generation) - to_number(get_generation(revision)) : 1;
}

Decision decide_account(AccountId id, const Evidence& evidence, const Fleet& fleet,
                        Generation generation) {
  const AccountRecord* base = evidence.newest != nullptr ? evidence.newest : evidence.previous;
  AccountRecord record = base != nullptr
                             ? *base
                             : AccountRecord{.name = evidence.copies.front()->label.account_name,
                                             .id = id,
                                             .owner = choose_newest_copy(evidence.copies).location};
  if (record.move && !record.standbys.empty()) {
    record = cancel_move(std::move(record));
  }
  // Without a standby, the destination may be the only other copy of some commits.
  record.move.reset();
  if (evidence.previous != nullptr) {
    record.epoch = std::max(record.epoch, evidence.previous->epoch);
  }
  for (const SurveyedCopy* copy : evidence.copies) {
    record.epoch = std::max({record.epoch, copy->last_epoch.value_or(Epoch{}),
                             copy->label.record ? copy->label.record->epoch : Epoch{}});
  }
  record.epoch =
      advance_epoch(record.epoch, {.rebuild_count = count_epoch_steps(evidence, generation)});
  const Result<void> result = place_account(evidence, fleet, record);
  record.is_undecided = !result.ok();
  return {
      std::move(record),
      result.ok() ? "" : result.error().message,
      {!evidence.copies.empty(), evidence.newest != nullptr ? evidence.newest->revision : kAbsent,
       evidence.copies.size()}};
}

std::map<AccountId, Evidence> collect_evidence(const DirectoryContents& previous,
                                               const std::vector<ServerSurvey>& surveys) {
  std::map<AccountId, Evidence> accounts;
  for (const auto& [name, record] : previous.accounts) {
    accounts[record.id].previous = &record;
  }
  for (const ServerSurvey& survey : surveys) {
    for (const SurveyedCopy& copy : survey.copies) {
      accounts[copy.account_id].copies.push_back(&copy);
    }
  }
  // The creation of such an account was never acknowledged.
  std::erase_if(accounts, [](const auto& entry) {
    const Evidence& evidence = entry.second;
    return evidence.previous == nullptr && evidence.copies.size() == 1 &&
           evidence.copies.front()->label.is_unclaimed();
  });
  // If the owner's disk is gone, only the witness may know of itself.
  for (const ServerSurvey& survey : surveys) {
    for (const SurveyedCopy& log : survey.witness_logs) {
      const auto entry = accounts.find(log.account_id);
      if (entry == accounts.end() || entry->second.copies.empty() || !log.label.record) {
        continue;
      }
      Evidence& evidence = entry->second;
      evidence.witness_logs.push_back(&log);
      if (evidence.newest == nullptr || is_newer(*log.label.record, *evidence.newest)) {
        evidence.newest = &*log.label.record;
      }
    }
  }
  for (auto& [id, evidence] : accounts) {
    for (const SurveyedCopy* copy : evidence.copies) {
      if (const auto& record = copy->label.record;
          record && (evidence.newest == nullptr || is_newer(*record, *evidence.newest))) {
        evidence.newest = &*record;
      }
    }
    if (evidence.newest != nullptr && evidence.previous != nullptr &&
        !evidence.previous->is_undecided && is_newer(*evidence.previous, *evidence.newest) &&
        find_forked_copy(*evidence.previous, evidence.copies) == nullptr) {
      evidence.newest = evidence.previous;
    }
  }
  return accounts;
}

std::set<AccountId> collect_dropped_accounts(const DirectoryContents& previous,
                                             const std::vector<ServerSurvey>& surveys,
                                             const std::map<AccountId, Evidence>& accounts) {
  std::set<AccountId> dropped_accounts = previous.dropped_accounts;
  for (const ServerSurvey& survey : surveys) {
    for (const auto& [id, generation] : survey.dropped_accounts) {
      const auto account = accounts.find(id);
      if (account == accounts.end() || account->second.newest == nullptr ||
          is_dropped(*account->second.newest, survey.dropped_accounts)) {
        dropped_accounts.insert(id);
      }
    }
  }
  return dropped_accounts;
}

void add_accounts(const std::map<AccountId, Evidence>& accounts, const Fleet& fleet,
                  RebuildPlan& plan) {
  std::map<std::string, std::vector<Decision>> decisions_by_name;
  for (const auto& [id, evidence] : accounts) {
    if (!plan.contents.dropped_accounts.contains(id)) {
      Decision decision = decide_account(id, evidence, fleet, plan.contents.generation);
      decisions_by_name[decision.record.name].push_back(std::move(decision));
    }
  }
  for (auto& [name, decisions] : decisions_by_name) {
    std::ranges::stable_sort(decisions, std::greater(), &Decision::rank);
    Decision& decision = decisions.front();
    if (decisions.size() > 1 && decisions[1].rank == decision.rank) {
      decision.record.is_undecided = true;
      decision.undecided_reason = "several accounts have had this name";
    }
    for (std::size_t index = 1; index < decisions.size(); ++index) {
      for (const SurveyedCopy* copy : accounts.at(decisions[index].record.id).copies) {
        plan.warnings.push_back(
            {name,
             fmt::format("another account has had this name, and its copy is set aside: server={}",
                         copy->location.server)});
      }
    }
    if (decision.record.is_undecided) {
      plan.undecided_accounts.push_back({name, decision.undecided_reason});
    } else if (const Evidence& evidence = accounts.at(decision.record.id);
               evidence.copies.size() == 1 && evidence.newest != nullptr &&
               !evidence.newest->standbys.empty() && fleet.has_standbys) {
      plan.warnings.push_back(
          {name, "one of the two copies is gone, with any commits that only it held"});
    }
    plan.contents.accounts.emplace(name, std::move(decision.record));
  }
}

void add_logins(const DirectoryContents& previous, const std::map<AccountId, Evidence>& accounts,
                RebuildPlan& plan) {
  std::map<std::string, LoginRecord>& logins = plan.contents.logins;
  const auto add_login = [&](const std::string& login, const AccountRecord& account) {
    if (account.drop) {
      return;
    }
    LoginRecord record{account.name, account.id};
    if (const auto old = previous.logins.find(login); old != previous.logins.end() &&
                                                      old->second.account_id == account.id &&
                                                      old->second.account_name == account.name) {
      record = old->second;
    }
    const LoginRecord& holder = logins.emplace(login, std::move(record)).first->second;
    if (holder.account_id != account.id && !account.is_undecided) {
      plan.warnings.push_back(
          {account.name, fmt::format("another account has the login: login={} other_account={}",
                                     login, holder.account_name)});
    }
  };
  for (const auto& [name, account] : plan.contents.accounts) {
    add_login(name, account);
  }
  // An undecided account reserves the names that it may have, if they are still free.
  for (const bool is_undecided : {false, true}) {
    for (const auto& [name, account] : plan.contents.accounts) {
      for (const SurveyedCopy* copy : accounts.at(account.id).copies) {
        if (account.is_undecided == is_undecided &&
            (is_undecided || copy->location == account.owner)) {
          for (const std::string& login : copy->logins) {
            add_login(login, account);
          }
        }
      }
    }
  }
  for (const auto& [login, holder] : previous.logins) {
    if (const auto account = plan.contents.accounts.find(holder.account_name);
        account != plan.contents.accounts.end() && account->second.is_undecided) {
      logins.emplace(login, holder);
    }
  }
}

void add_servers(const DirectoryContents& previous, const std::vector<ServerSurvey>& surveys,
                 DirectoryContents& contents) {
  contents.servers = previous.servers;
  for (const ServerSurvey& survey : surveys) {
    ServerRecord& record = contents.servers[survey.server.identity.name];
    // A process that has not registered yet still has to compare its disk with the watermark.
    if (survey.server.update_time == WallTime() &&
        record.disk.store_id == survey.server.disk.store_id) {
      record.identity = survey.server.identity;
    } else {
      record = survey.server;
    }
  }
  // After a rebuild, `may_lack_accounts` covers the absent servers.
  for (auto& [name, record] : contents.servers) {
    record.directory_term = 0;
  }
}

}  // namespace

std::vector<std::string> find_absent_servers(const DirectoryContents& previous,
                                             const std::vector<ServerSurvey>& surveys) {
  std::set<std::string> servers;
  for (const auto& [name, server] : previous.servers) {
    servers.insert(name);
  }
  for (const auto& [id, evidence] : collect_evidence(previous, surveys)) {
    for (const CopyLocation& member : list_members(evidence)) {
      servers.insert(member.server);
    }
  }
  for (const ServerSurvey& survey : surveys) {
    servers.erase(survey.server.identity.name);
  }
  return {servers.begin(), servers.end()};
}

RebuildPlan plan_rebuild(const DirectoryContents& previous,
                         const std::vector<ServerSurvey>& surveys, bool is_fleet_complete,
                         std::size_t server_count) {
  RebuildPlan plan{.absent_servers = find_absent_servers(previous, surveys)};
  Fleet fleet{.is_complete = is_fleet_complete};
  Generation generation = previous.generation;
  for (const ServerSurvey& survey : surveys) {
    fleet.present_servers.insert(survey.server.identity.name);
    fleet.has_standbys |= survey.copy_count > 1 && surveys.size() > 1;
    generation = std::max(generation, survey.generation);
  }
  const std::map<AccountId, Evidence> accounts = collect_evidence(previous, surveys);
  for (const auto& [id, evidence] : accounts) {
    if (evidence.newest != nullptr) {
      generation = std::max(generation, get_generation(evidence.newest->revision));
    }
  }
  plan.contents.generation = get_successor(generation);
  plan.contents.dropped_accounts = collect_dropped_accounts(previous, surveys, accounts);
  add_servers(previous, surveys, plan.contents);
  const bool has_absent_servers =
      server_count > 0 ? surveys.size() < server_count : !plan.absent_servers.empty();
  plan.contents.may_lack_accounts =
      has_absent_servers &&
      (previous.may_lack_accounts ||
       previous.servers.size() <
           std::max(server_count, surveys.size() + plan.absent_servers.size()));
  add_accounts(accounts, fleet, plan);
  add_logins(previous, accounts, plan);
  return plan;
}

}  // namespace tenantdb::cluster
