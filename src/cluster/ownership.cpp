#include "cluster/ownership.h"

#include <algorithm>
#include <utility>

namespace tenantdb::cluster {
namespace {

const CopyLocation* find_on_server(const std::vector<CopyLocation>& copies,
                                   const std::string& server) {
  const auto copy = std::ranges::find(copies, server, &CopyLocation::server);
  return copy == copies.end() ? nullptr : &*copy;
}

// Requires: `copies` has one on `server`.
CopyLocation extract_copy(std::vector<CopyLocation>& copies, const std::string& server) {
  const auto position = std::ranges::find(copies, server, &CopyLocation::server);
  TDB_CHECK(position != copies.end(), "server={}", server);
  CopyLocation copy = *position;
  copies.erase(position);
  return copy;
}

AccountRecord raise_epoch(AccountRecord record) {
  record.epoch = advance_epoch(record.epoch, {.change_count = 1});
  return record;
}

// A hand-over that the writer does not know of has used the next epoch.
AccountRecord skip_handover_epoch(AccountRecord record) {
  return allows_handover(record) ? raise_epoch(std::move(record)) : record;
}

void release_witnesses(AccountRecord& record) {
  record.witness.reset();
  record.predecessor.reset();
  record.former_witnesses.clear();
  record.is_owner_incomplete = false;
}

// Releases the former witnesses whose logs begin at `start` or later.
void release_logs_from(AccountRecord& record, Sequence start) {
  const auto is_released = [&](const Witness& former) { return former.start >= start; };
  if (std::erase_if(record.former_witnesses, is_released) > 0 && record.predecessor) {
    record.predecessor->sequence = std::min(record.predecessor->sequence, start);
  }
}

// Retires every candidate but a move's destination.
void retire_other_candidates(AccountRecord& record) {
  std::erase_if(record.candidates, [&](const CopyLocation& candidate) {
    return !is_destination(record, candidate.server);
  });
}

}  // namespace

CopyRole get_role(const AccountRecord& record, const std::string& server) {
  if (record.owner.server == server) {
    return CopyRole::kOwner;
  }
  if (find_on_server(record.standbys, server) != nullptr) {
    return CopyRole::kStandby;
  }
  return find_copy_id(record, server) ? CopyRole::kCandidate : CopyRole::kRetired;
}

std::optional<CopyId> find_copy_id(const AccountRecord& record, const std::string& server) {
  if (record.owner.server == server) {
    return record.owner.copy_id;
  }
  for (const auto* copies : {&record.standbys, &record.candidates}) {
    if (const CopyLocation* copy = find_on_server(*copies, server)) {
      return copy->copy_id;
    }
  }
  return std::nullopt;
}

bool is_destination(const AccountRecord& record, const std::string& server) {
  return record.move && record.move->destination == server;
}

AccountRecord confirm_record(AccountRecord record, const std::string& server, CopyHealth health,
                             const std::string& successor) {
  record = skip_handover_epoch(std::move(record));
  const CopyRole role = get_role(record, server);
  if (health != CopyHealth::kIntact && role == CopyRole::kStandby) {
    record = remove_standby(std::move(record), server);
  } else if (health != CopyHealth::kIntact && role == CopyRole::kOwner &&
             !record.standbys.empty()) {
    const std::string owner = get_role(record, successor) == CopyRole::kStandby
                                  ? successor
                                  : record.standbys.front().server;
    record = promote_standby(std::move(record), owner);
  } else {
    record.needs_recovery |= role == CopyRole::kOwner && health == CopyHealth::kOutdated;
    record = raise_epoch(std::move(record));
  }
  if (health == CopyHealth::kMissing && get_role(record, server) == CopyRole::kCandidate) {
    const CopyId copy_id = get_successor(*find_copy_id(record, server));
    return add_candidate(std::move(record), {server, copy_id});
  }
  return record;
}

AccountRecord promote_standby(AccountRecord record, const std::string& server) {
  if (!is_destination(record, server)) {
    record = skip_handover_epoch(std::move(record));
  }
  if (record.move) {
    record = cancel_move(std::move(record));
  }
  record.owner.incarnation = {};
  record.is_owner_incomplete = false;
  if (record.witness) {
    record.predecessor = {record.owner, record.witness->start};
  }
  record.candidates.push_back(std::exchange(record.owner, extract_copy(record.standbys, server)));
  return raise_epoch(std::move(record));
}

AccountRecord remove_standby(AccountRecord record, const std::string& server) {
  record.candidates.push_back(extract_copy(record.standbys, server));
  return raise_epoch(std::move(record));
}

AccountRecord assign_witness(AccountRecord record, std::optional<Witness> witness,
                             bool may_commit_alone) {
  // Earlier commits stay on one disk, and later ones until the owner has learned of the witness.
  record.commits_alone = witness ? record.commits_alone : may_commit_alone;
  record.witness = std::move(witness);
  return record;
}

AccountRecord supersede_witness(AccountRecord record, Sequence committed) {
  Witness witness = std::exchange(record.witness, std::nullopt).value();
  witness.replaced_member.reset();
  if (record.former_witnesses.size() >= kMaxFormerWitnesses && record.commits_alone) {
    return record;
  }
  if (record.predecessor && record.predecessor->sequence >= witness.start &&
      !record.commits_alone) {
    record.predecessor->sequence = std::max(record.predecessor->sequence, committed);
  }
  record.former_witnesses.push_back(std::move(witness));
  return record;
}

AccountRecord confirm_witness(AccountRecord record) {
  release_logs_from(record, record.witness.value().start);
  record.commits_alone = false;
  return record;
}

AccountRecord release_former_witnesses(AccountRecord record) {
  release_logs_from(record, std::ranges::min(record.former_witnesses, {}, &Witness::start).start);
  return record;
}

AccountRecord retire_witnesses(AccountRecord record) {
  release_witnesses(record);
  record.commits_alone = false;
  record.min_owner_sequence = {};
  return record;
}

AccountRecord promote_predecessor(AccountRecord record) {
  CopyLocation former_owner = std::exchange(record.owner, record.predecessor.value().location);
  const std::string server = record.owner.server;
  record = retire_candidate(std::move(record), server);
  if (record.move) {
    record = cancel_move(std::move(record));
  }
  former_owner.incarnation = {};
  record.predecessor = {former_owner, record.witness->start};
  const bool is_complete = !record.needs_recovery && !record.is_owner_incomplete;
  (is_complete ? record.standbys : record.candidates).push_back(std::move(former_owner));
  record.needs_recovery = false;
  record.is_owner_incomplete = true;
  return raise_epoch(std::move(record));
}

AccountRecord retire_standby(AccountRecord record, const std::string& server) {
  extract_copy(record.standbys, server);
  return raise_epoch(std::move(record));
}

AccountRecord publish_candidate(AccountRecord record, const std::string& server,
                                std::size_t standby_limit, const std::string& replaced_server) {
  CopyLocation candidate = extract_copy(record.candidates, server);
  record = retire_witnesses(std::move(record));
  const bool is_for_move = is_destination(record, server);
  if (record.standbys.size() + 1 >= standby_limit) {
    retire_other_candidates(record);
  }
  while (record.standbys.size() >= standby_limit) {
    const bool has_replaced_server = find_on_server(record.standbys, replaced_server) != nullptr;
    CopyLocation previous_standby = extract_copy(
        record.standbys, has_replaced_server ? replaced_server : record.standbys.front().server);
    if (is_for_move) {
      record.candidates.push_back(std::move(previous_standby));
    }
  }
  record.standbys.insert(is_for_move ? record.standbys.begin() : record.standbys.end(),
                         std::move(candidate));
  return raise_epoch(std::move(record));
}

AccountRecord add_candidate(AccountRecord record, CopyLocation candidate) {
  record = retire_candidate(std::move(record), candidate.server);
  record.candidates.push_back(std::move(candidate));
  return record;
}

AccountRecord retire_candidate(AccountRecord record, const std::string& server) {
  std::erase_if(record.candidates,
                [&](const CopyLocation& candidate) { return candidate.server == server; });
  return record;
}

AccountRecord retire_replicas(AccountRecord record) {
  // The owner goes on committing alone until it has learned of this record.
  release_witnesses(record);
  record.standbys.clear();
  record.candidates.clear();
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord begin_move(AccountRecord record, MoveRequest move, CopyId new_copy_id) {
  if (get_role(record, move.destination) == CopyRole::kRetired) {
    record.candidates.push_back({move.destination, new_copy_id});
  }
  std::stable_partition(
      record.standbys.begin(), record.standbys.end(),
      [&](const CopyLocation& standby) { return standby.server == move.destination; });
  record.move = std::move(move);
  return record;
}

AccountRecord cancel_move(AccountRecord record) {
  const MoveRequest move = std::exchange(record.move, std::nullopt).value();
  std::erase_if(record.candidates, [&](const CopyLocation& candidate) {
    return candidate.server == move.destination &&
           !(record.predecessor && record.predecessor->location == candidate);
  });
  return record;
}

AccountRecord hand_over(AccountRecord record) {
  TDB_CHECK(allows_handover(record) && record.is_stored, "account={}", record.name);
  record.is_stored = false;
  record.owner.incarnation = {};
  std::swap(record.owner, record.standbys.front());
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord require_recovery(AccountRecord record) {
  if (record.witness) {
    record = supersede_witness(std::move(record), /*committed=*/{});
  }
  AccountRecord next = retire_replicas(skip_handover_epoch(record));
  next.needs_recovery = true;
  next.predecessor = std::move(record.predecessor);
  next.former_witnesses = std::move(record.former_witnesses);
  return next;
}

AccountRecord force_owner(AccountRecord record, CopyLocation owner) {
  record.epoch = advance_epoch(record.epoch, {.recovery_count = 1});
  record.owner = std::move(owner);
  record.needs_recovery = false;
  return retire_replicas(retire_witnesses(std::move(record)));
}

}  // namespace tenantdb::cluster
