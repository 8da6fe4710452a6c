#include "cluster/ownership.h"

#include <utility>

namespace tenantdb::cluster {
namespace {

bool is_on_server(const std::optional<CopyLocation>& location, const std::string& server) {
  return location && location->server == server;
}

AccountRecord raise_epoch(AccountRecord record) {
  record.epoch = get_successor(record.epoch);
  return record;
}

}  // namespace

CopyRole get_role(const AccountRecord& record, const std::string& server) {
  if (record.owner.server == server) {
    return CopyRole::kOwner;
  }
  if (is_on_server(record.standby, server)) {
    return CopyRole::kStandby;
  }
  return is_on_server(record.candidate, server) ? CopyRole::kCandidate : CopyRole::kRetired;
}

std::optional<CopyId> find_copy_id(const AccountRecord& record, const std::string& server) {
  switch (get_role(record, server)) {
    case CopyRole::kOwner:
      return record.owner.copy_id;
    case CopyRole::kStandby:
      return record.standby->copy_id;
    case CopyRole::kCandidate:
      return record.candidate->copy_id;
    case CopyRole::kRetired:
      break;
  }
  return std::nullopt;
}

AccountRecord confirm_record(AccountRecord record, const std::string& server, CopyHealth health) {
  const CopyRole role = get_role(record, server);
  if (health != CopyHealth::kIntact && role == CopyRole::kStandby) {
    return remove_standby(std::move(record));
  }
  if (health != CopyHealth::kIntact && role == CopyRole::kOwner) {
    if (record.standby) {
      return promote_standby(std::move(record));
    }
    record.needs_recovery |= health == CopyHealth::kOutdated;
  }
  return raise_epoch(std::move(record));
}

AccountRecord promote_standby(AccountRecord record) {
  record.candidate = std::exchange(record.owner, record.standby.value());
  record.standby.reset();
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord remove_standby(AccountRecord record) {
  if (!record.candidate ||
      (record.move && is_on_server(record.standby, record.move->destination))) {
    record.candidate = record.standby;
  }
  record.standby.reset();
  return raise_epoch(std::move(record));
}

AccountRecord publish_candidate(AccountRecord record) {
  record.standby = record.candidate.value();
  record.candidate.reset();
  return raise_epoch(std::move(record));
}

AccountRecord set_candidate(AccountRecord record, std::optional<CopyLocation> candidate) {
  record.candidate = std::move(candidate);
  return record;
}

AccountRecord retire_replicas(AccountRecord record) {
  record.standby.reset();
  record.candidate.reset();
  return raise_epoch(std::move(record));
}

AccountRecord begin_move(AccountRecord record, MoveRequest move, CopyId new_copy_id) {
  if (get_role(record, move.destination) == CopyRole::kRetired) {
    record.candidate = CopyLocation{move.destination, new_copy_id};
  }
  record.move = std::move(move);
  return record;
}

AccountRecord cancel_move(AccountRecord record) {
  if (is_on_server(record.candidate, record.move.value().destination)) {
    record.candidate.reset();
  }
  record.move.reset();
  return record;
}

AccountRecord switch_owner(AccountRecord record) {
  if (!is_on_server(record.standby, record.move.value().destination)) {
    std::swap(record.standby, record.candidate);
  }
  std::swap(record.owner, record.standby.value());
  record.move.reset();
  return raise_epoch(std::move(record));
}

AccountRecord force_owner(AccountRecord record, CopyLocation owner) {
  record.owner = std::move(owner);
  record.move.reset();
  record.needs_recovery = false;
  return retire_replicas(std::move(record));
}

}  // namespace tenantdb::cluster
