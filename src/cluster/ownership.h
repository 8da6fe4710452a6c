#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/directory/records.h"
#include "cluster/status.h"

// Every legal change of an account's record, as pure functions. Each returns the record to write in
// place of its argument, by a compare-and-swap on the argument's revision.
namespace tenantdb::cluster {

CopyRole get_role(const AccountRecord& record, const std::string& server);
// The copy that `record` places on `server`, if any.
std::optional<CopyId> find_copy_id(const AccountRecord& record, const std::string& server);

enum class CopyHealth : std::uint8_t {
  kIntact,
  kDamaged,   // Quarantined.
  kOutdated,  // Missing, or possibly without commits that it once held.
};

// By a named server after a restart, or when its copy is no longer intact. The higher epoch voids
// every request that was based on the old record.
//
//   role       intact     damaged                 outdated
//   owner      unchanged  the standby takes over  the standby takes over
//   sole owner unchanged  unchanged               needs_recovery
//   standby    unchanged  is removed              is removed
//   candidate  unchanged  unchanged               unchanged
AccountRecord confirm_record(AccountRecord record, const std::string& server, CopyHealth health);

// By the standby, once its lease has run out. The former owner becomes the candidate, so that it
// catches up instead of being copied again if it returns.
AccountRecord promote_standby(AccountRecord record);
// By the owner. The standby becomes the candidate if there is none or it is a move's destination.
AccountRecord remove_standby(AccountRecord record);
// By the owner, once it waits for the candidate at every commit. Retires the previous standby.
AccountRecord publish_candidate(AccountRecord record);
// By the owner: nullopt retires the candidate.
AccountRecord set_candidate(AccountRecord record, std::optional<CopyLocation> candidate);
// By the owner: retires the standby and the candidate.
AccountRecord retire_replicas(AccountRecord record);

// By the owner. A destination that has no copy yet gets the candidate `new_copy_id`.
AccountRecord begin_move(AccountRecord record, MoveRequest move, CopyId new_copy_id);
// By the owner. It also aborts a switch, as every write to the record does.
AccountRecord cancel_move(AccountRecord record);
// By the destination, once it holds the fenced source's whole log. The source becomes the standby,
// so the destination need not be durable yet and its failure is an ordinary failover. A previous
// standby elsewhere becomes the candidate, and so regains its role without a copy.
AccountRecord switch_owner(AccountRecord record);

// By an operator's command.
AccountRecord force_owner(AccountRecord record, CopyLocation owner);

}  // namespace tenantdb::cluster
