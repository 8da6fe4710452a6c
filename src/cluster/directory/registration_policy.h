#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "cluster/directory/records.h"

// Whether a starting process may take its server's name, and what it may serve then. It does no I/O
// and reads no clock: Registration collects the facts, and carries out the decision.
// registration_policy.cpp has the decision tables.
namespace tenantdb::cluster {

// What answers at the registered peer address.
enum class AddressState : std::uint8_t {
  kSilent,
  kRefused,
  kThisProcess,
  kOtherProcess,  // Of this server.
  kOtherServer,
};

// This process's data directory.
struct DiskFacts {
  std::uint64_t store_id = 0;
  std::size_t copy_count = 0;
  Lsn recovered_lsn{};
  bool may_lack_commits = false;  // See txn::StoreIdentity.
  Incarnation last_start{};
  Incarnation last_stop{};  // Of the last process that stopped in order.
  // The directory has had this revision of the registration.
  Revision saved_revision = kAbsent;
};

// Takes a listing of all servers, so only the decision kNeedsFleetFacts requests it.
struct FleetFacts {
  bool has_accounts = false;
  bool has_had_servers = false;
  std::string disk_server;  // The server whose registration has this disk, or empty.
};

struct RegistrationFacts {
  ServerIdentity identity;
  DiskFacts disk;
  // Of the registration when this process last wrote it. It registers again after a rebuild.
  Revision own_revision = kAbsent;

  // One read of the directory.
  Revision read_revision = kAbsent;
  std::optional<ServerRecord> registration;
  Revision registration_revision = kAbsent;
  Incarnation holder{};  // The value of the incarnation key.
  Revision incarnation_revision = kAbsent;

  AddressState address = AddressState::kSilent;  // With `registration`.
  std::string address_error;                     // With kSilent and kRefused.
  std::optional<FleetFacts> fleet;
};

struct RegistrationDecision {
  enum class Kind : std::uint8_t {
    kRegister,
    kRefuse,
    kRequireRebuild,  // The directory has lost data, so every process must refuse it.
    kAwaitRebuild,    // It may have; only this process waits.
    kNeedsFleetFacts,
  };

  Kind kind = Kind::kRegister;
  std::string reason;
};

RegistrationDecision decide_registration(const RegistrationFacts& facts);
bool may_predecessor_hold_lease(const RegistrationFacts& facts);
bool may_predecessor_hold_account_lease(const RegistrationFacts& facts);
// The registration to write after kRegister. `current` is this process's last one, if it has one.
ServerRecord make_registration(const RegistrationFacts& facts,
                               const std::optional<ServerRecord>& current, WallTime now);

// Whether another image of the disk has started since this one last did.
bool is_disk_superseded(const RegistrationFacts& facts);

}  // namespace tenantdb::cluster
