#include "cluster/ownership.h"

#include <algorithm>
#include <utility>

namespace tenantdb::cluster {
namespace {

bool is_on_server(const std::optional<CopyLocation>& location, const std::string& server) {
  return location && location->server == server;
}

AccountRecord raise_epoch(AccountRecord record) {
  record.epoch = advance_epoch(record.epoch, {.change_count = 1});
  return record;
}

// A hand-over that the writer does not know of has used the next epoch.
AccountRecord skip_handover_epoch(AccountRecord record) {
  return allows_handover(record) ? raise_epoch(std::move(record)) : record;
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
  if (is_on_server(record.standby, server)) {
    return CopyRole::kStandby;
  }
  return find_copy_id(record, server) ? CopyRole::kCandidate : CopyRole::kRetired;
}

std::optional<CopyId> find_copy_id(const AccountRecord& record, const std::string& server) {
  if (record.owner.server == server) {
    return record.owner.copy_id;
  }
  if (is_on_server(record.standby, server)) {
    return record.standby->copy_id;
  }
  const auto candidate = std::ranges::find(record.candidates, server, &CopyLocation::server);
  return candidate == record.candidates.end() ? std::nullopt : std::optional(candidate->copy_id);
}

bool is_destination(const AccountRecord& record, const std::string& server) {
  return record.move && record.move->destination == server;
}

AccountRecord confirm_record(AccountRecord record, const std::string& server, CopyHealth health) {
  record = skip_handover_epoch(std::move(record));
  const CopyRole role = get_role(record, server);
  if (health != CopyHealth::kIntact && role == CopyRole::kStandby) {
    record = remove_standby(std::move(record));
  } else if (health != CopyHealth::kIntact && role == CopyRole::kOwner && record.standby) {
    record = promote_standby(std::move(record));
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

AccountRecord promote_standby(AccountRecord record) {
  if (record.move) {
    record = cancel_move(std::move(record));
  }
  record.owner.incarnation = {};
  record.candidates.push_back(std::exchange(record.owner, record.standby.value()));
  record.standby.reset();
  return raise_epoch(std::move(record));
}

AccountRecord remove_standby(AccountRecord record) {
  record.candidates.push_back(std::exchange(record.standby, std::nullopt).value());
  return raise_epoch(std::move(record));
}

AccountRecord publish_candidate(AccountRecord record, const std::string& server) {
  const CopyLocation candidate{server, find_copy_id(record, server).value()};
  const std::optional<CopyLocation> previous_standby = std::exchange(record.standby, candidate);
  retire_other_candidates(record);
  if (previous_standby && is_destination(record, server)) {
    record.candidates.push_back(*previous_standby);
  }
  return raise_epoch(retire_candidate(std::move(record), server));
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
  record.standby.reset();
  record.candidates.clear();
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord begin_move(AccountRecord record, MoveRequest move, CopyId new_copy_id) {
  if (get_role(record, move.destination) == CopyRole::kRetired) {
    record.candidates.push_back({move.destination, new_copy_id});
  }
  record.move = std::move(move);
  return record;
}

AccountRecord cancel_move(AccountRecord record) {
  const MoveRequest move = std::exchange(record.move, std::nullopt).value();
  return retire_candidate(std::move(record), move.destination);
}

AccountRecord hand_over(AccountRecord record) {
  TDB_CHECK(allows_handover(record) && record.is_stored, "account={}", record.name);
  record.is_stored = false;
  record.owner.incarnation = {};
  std::swap(record.owner, record.standby.value());
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord force_owner(AccountRecord record, CopyLocation owner) {
  record.epoch = advance_epoch(record.epoch, {.recovery_count = 1});
  record.owner = std::move(owner);
  record.needs_recovery = false;
  return retire_replicas(std::move(record));
}

}  // namespace tenantdb::cluster
