// A starting process serves if table 1 gives it the name and table 2 accepts the directory. Table 3
// then says whether it may serve from its own copies, and table 4 whether it must wait first. An
// owner with a standby also compares logs with that before it serves; see RoleMachine.
// In each table, the first row that applies decides.

#include "cluster/directory/registration_policy.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

using enum AddressState;
using enum RegistrationDecision::Kind;

constexpr std::size_t kMaxFormerDiskCount = 16;
// A missing volume is expected to be noticed within this time.
constexpr auto kDiskConfirmationDelay = 24h;

// nullptr if the disk is new under this name.
const DiskRecord* find_registered_disk(const RegistrationFacts& facts) {
  return facts.registration ? find_disk(*facts.registration, facts.disk.store_id) : nullptr;
}

Revision get_expected_revision(const RegistrationFacts& facts) {
  return std::max(facts.disk.saved_revision, facts.own_revision);
}

bool has_missed_rebuild(const RegistrationFacts& facts) {
  return get_generation(facts.read_revision) > get_generation(get_expected_revision(facts));
}

// Whether both claim one machine, and on it one data directory or listening socket. The clone of a
// virtual machine may keep its machine identifier, but usually gets new network interfaces.
bool is_same_installation(const ServerIdentity& previous, const ServerIdentity& current) {
  const std::vector<std::string>& addresses = previous.hardware_addresses;
  return previous.machine_id == current.machine_id &&
         (addresses.empty() || current.hardware_addresses.empty() ||
          std::ranges::find_first_of(addresses, current.hardware_addresses) != addresses.end()) &&
         (previous.data_directory == current.data_directory ||
          previous.peer_listen_address == current.peer_listen_address);
}

// Table 1: is the name free? A silent predecessor may only be paused or cut off. A disk is
// superseded if another image of it has started since.
//
//   disk               address  predecessor                            decision
//   any                any      answers                                refuse
//   new or superseded  same     any                                    register; see table 3
//   new or superseded  other    any                                    refuse
//   latest             any      stopped in order, or has no incarnation  register
//   latest             same     ran in the same installation           register; see table 4
//   latest             other    has released its address               register
//   latest             any      any                                    refuse
RegistrationDecision check_name(const RegistrationFacts& facts) {
  const ServerIdentity& previous = facts.registration.value().identity;
  const auto refuse = [&](std::string_view reason, std::string_view detail = "") {
    return RegistrationDecision{
        kRefuse, fmt::format("{}: server={} rpc_address={}{}{}", reason, facts.identity.name,
                             previous.peer_address, detail.empty() ? "" : ": ", detail)};
  };
  if (facts.address == kOtherProcess) {
    return refuse("another server is running under this name");
  }
  const bool is_same_address = previous.peer_address == facts.identity.peer_address;
  if (const DiskRecord* disk = find_registered_disk(facts);
      disk == nullptr || disk->incarnation > facts.disk.last_start) {
    return is_same_address
               ? RegistrationDecision{kRegister}
               : refuse(
                     "the name is registered with another disk and address; if that server is gone "
                     "for good, run `tenantdb remove-server` first");
  }
  // Release 0.2.0 has stored neither incarnations nor stops.
  if (facts.holder == facts.disk.last_stop || facts.holder == Incarnation{} ||
      (is_same_address ? is_same_installation(previous, facts.identity)
                       : facts.address != kSilent)) {
    return {kRegister};
  }
  return refuse(
      "the server that has this name does not answer, and may still be serving; stop it, or accept "
      "the loss of its later commits with `tenantdb remove-server --force`",
      facts.address_error.empty() ? "the address now leads to this process" : facts.address_error);
}

// Table 2: has the directory lost data that this disk knows of?
//
//   disk          copies  directory                                     decision
//   registered    any     has the expected revision of the registration  register
//   registered    any     any                                           require a rebuild
//   unregistered  any     has removed this very process                 refuse
//   unregistered  none    has removed the server, or was rebuilt since  register
//   unregistered  none    is empty, although the disk has run before    require a rebuild
//   unregistered  none    any                                           register
//   unregistered  some    has the disk under another name               refuse
//   unregistered  some    has removed the server, or was rebuilt since  register
//   unregistered  some    has no accounts                               require a rebuild
//   unregistered  some    any; the disk may be another cluster's        await a rebuild
RegistrationDecision check_directory(const RegistrationFacts& facts) {
  const Revision expected_revision = get_expected_revision(facts);
  if (find_registered_disk(facts) != nullptr) {
    if (facts.registration_revision >= expected_revision) {
      return {kRegister};
    }
    return {kRequireRebuild,
            fmt::format("the registration is outdated: revision={} expected={}",
                        to_number(facts.registration_revision), to_number(expected_revision))};
  }
  // `remove-server` rewrites the incarnation key.
  const bool was_removed =
      facts.incarnation_revision > expected_revision && !has_missed_rebuild(facts);
  if (was_removed && facts.own_revision != kAbsent && !facts.registration) {
    return {kRefuse, fmt::format("the server was removed: server={}", facts.identity.name)};
  }
  const bool is_absence_explained = was_removed || has_missed_rebuild(facts);
  const Revision disk_revision =
      std::max(expected_revision, get_start_revision(facts.disk.last_start));
  if (facts.disk.copy_count == 0 && (is_absence_explained || disk_revision == kAbsent)) {
    return {kRegister};
  }
  if (!facts.fleet) {
    return {kNeedsFleetFacts};
  }
  const FleetFacts& fleet = *facts.fleet;
  if (facts.disk.copy_count == 0) {
    if (!fleet.has_accounts && (!fleet.has_had_servers || facts.read_revision < disk_revision)) {
      return {kRequireRebuild, "the directory lacks the registration of an earlier start"};
    }
    return {kRegister};
  }
  if (!fleet.disk_server.empty()) {
    return {kRefuse,
            fmt::format("the data directory belongs to another server name: data_directory={} "
                        "server={} expected={}",
                        facts.identity.data_directory, facts.identity.name, fleet.disk_server)};
  }
  if (is_absence_explained) {
    return {kRegister};
  }
  return {fleet.has_accounts ? kAwaitRebuild : kRequireRebuild,
          fmt::format("the data directory is not registered, or belongs to another cluster: "
                      "data_directory={} copy_count={}",
                      facts.identity.data_directory, facts.disk.copy_count)};
}

// Table 3: may the disk lack acknowledged commits? Then its standbys take over, and its other
// accounts need `account recover`.
//
//   disk          evidence                                            rolled back
//   any           the store has found its WAL incomplete              yes
//   registered    is superseded, or its WAL ends before the watermark  yes
//   registered    any                                                 as registered
//   unregistered  has no copies, or a rebuild has done without them   no
//   unregistered  any, since no watermark remains                     yes
bool is_rolled_back(const RegistrationFacts& facts) {
  if (facts.disk.may_lack_commits) {
    return true;
  }
  if (const DiskRecord* disk = find_registered_disk(facts)) {
    return disk->incarnation > facts.disk.last_start ||
           disk->wal_watermark > facts.disk.recovered_lsn || disk->is_rolled_back;
  }
  return facts.disk.copy_count > 0 && !has_missed_rebuild(facts);
}

ServerRecord make_first_registration(const RegistrationFacts& facts, WallTime now) {
  ServerRecord record{.identity = facts.identity,
                      .disk = {.store_id = facts.disk.store_id,
                               .is_rolled_back = is_rolled_back(facts),
                               .incarnation = facts.disk.last_start}};
  if (facts.registration) {
    const DiskRecord* disk = find_registered_disk(facts);
    record.disk.confirmation_time =
        disk != nullptr ? disk->confirmation_time : now + kDiskConfirmationDelay;
  }
  return record;
}

}  // namespace

// Table 4: may an earlier process still hold a ServerLease? A reboot cannot be told from the start
// of an identical clone.
//
//   registered process                          lease
//   none, or it served without a lease          ended
//   held the file lock that this process holds  ended
//   stopped in order                            ended
//   any                                         may be held
bool may_predecessor_hold_lease(const RegistrationFacts& facts) {
  return facts.registration && !facts.registration->identity.lock_id.empty() &&
         facts.registration->identity.lock_id != facts.identity.lock_id &&
         facts.holder != facts.disk.last_stop;
}

RegistrationDecision decide_registration(const RegistrationFacts& facts) {
  if (facts.registration) {
    if (RegistrationDecision decision = check_name(facts); decision.kind != kRegister) {
      return decision;
    }
  }
  return check_directory(facts);
}

ServerRecord make_registration(const RegistrationFacts& facts,
                               const std::optional<ServerRecord>& current, WallTime now) {
  ServerRecord record = current ? *current : make_first_registration(facts, now);
  const ServerRecord previous = facts.registration.value_or(ServerRecord{});
  record.draining = previous.draining;
  record.unknown_fields = previous.unknown_fields;
  record.former_disks = previous.former_disks;
  if (facts.registration) {
    record.former_disks.insert(record.former_disks.begin(), previous.disk);
  }
  std::erase_if(record.former_disks,
                [&](const DiskRecord& disk) { return disk.store_id == record.disk.store_id; });
  record.former_disks.resize(std::min(record.former_disks.size(), kMaxFormerDiskCount));
  return record;
}

}  // namespace tenantdb::cluster
