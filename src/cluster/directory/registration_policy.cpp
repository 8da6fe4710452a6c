// Decides whether a starting server process may serve. Each question has a table below, in which
// the first row that applies decides.
//
//   1. Is the server's name free?                No: the process exits with an error.
//   2. Is the directory (etcd) up to date?       No: it waits for `tenantdb directory rebuild`.
//                                                It exits if it was removed, or has another's disk.
//   3. Does the disk have all its commits?       No: it runs, but owns no account with its copies.
//   4. Has the previous process's lease ended?   No: it first waits for the lease to expire.
//
// With four times yes, it serves. An account with a standby then compares logs; see RoleMachine.
//
// Terms:
//   registration      The directory's record of a server name: its address, disk and WAL watermark.
//   previous process  The last process that registered this name.
//   registered disk   The registration lists this data directory's `store_id`.
//   superseded disk   It is registered, but another image of it has started since this one did.
//   WAL watermark     A WAL position that the server has reported as durable on that disk.
//   copy              One account's data on this disk.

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

// Table 1: is the name free? It is if it has no registration. Otherwise, a previous process that
// does not answer may only be paused or partitioned, so its end needs proof.
//
//   disk               peer address  previous process                       decision
//   any                any           still answers                          refuse
//   new or superseded  unchanged     any                                    accept
//   new or superseded  changed       any                                    refuse
//   registered         any           stopped in order, or is not recorded   accept
//   registered         unchanged     ran here; see is_same_installation()   accept
//   registered         changed       no longer listens on its address       accept
//   registered         any           any other                              refuse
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
  if (find_registered_disk(facts) == nullptr || is_disk_superseded(facts)) {
    return is_same_address
               ? RegistrationDecision{kRegister}
               : refuse(
                     "the name is registered with another disk and address; if that server is gone "
                     "for good, run `tenantdb remove-server` first");
  }
  // A directory that release 0.2.0 has written records no `holder`.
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

// Table 2: is the directory up to date? The disk stores the revision of its last registration, so
// an older or missing registration shows that etcd has lost data. "Removed" means `remove-server`,
// and "rebuilt" a `directory rebuild` after that revision.
//
//   disk          copies  directory                                    decision
//   registered    any     has that revision, or a later one            accept
//   registered    any     has an earlier one                           rebuild; all servers wait
//   unregistered  any     has removed this process while it ran        refuse
//   unregistered  none    has removed the server, or was rebuilt       accept
//   unregistered  none    is empty, although the disk has run before   rebuild; all servers wait
//   unregistered  none    any other                                    accept
//   unregistered  some    lists the disk under another server name     refuse
//   unregistered  some    has removed the server, or was rebuilt       accept
//   unregistered  some    has no accounts                              rebuild; all servers wait
//   unregistered  some    any other; it may be another cluster's disk  rebuild; this server waits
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

// Table 3: does the disk have all its commits? If it may lack acknowledged ones, it is "rolled
// back": standbys take over its accounts, and an account without one waits for `account recover`.
//
//   disk          evidence                                               rolled back
//   any           the store has found its WAL incomplete                 yes
//   registered    it is superseded                                       yes
//   registered    its WAL ends before the WAL watermark                  yes
//   registered    an earlier start found that, and has not yet updated   yes
//                 all account records
//   registered    none of these                                          no
//   unregistered  it has no copies, or the directory was rebuilt since   no
//   unregistered  it has copies, and no WAL watermark to check them by   yes
bool is_rolled_back(const RegistrationFacts& facts) {
  if (facts.disk.may_lack_commits) {
    return true;
  }
  if (const DiskRecord* disk = find_registered_disk(facts)) {
    return is_disk_superseded(facts) || disk->wal_watermark > facts.disk.recovered_lsn ||
           disk->is_rolled_back;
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
    record.disk.first_incarnation = disk != nullptr ? disk->first_incarnation : Incarnation{};
  }
  return record;
}

}  // namespace

bool is_disk_superseded(const RegistrationFacts& facts) {
  const DiskRecord* disk = find_registered_disk(facts);
  return disk != nullptr && disk->incarnation > facts.disk.last_start;
}

// Table 4: has the previous process's lease ended? A server with `replication.copies = 1` serves
// only while it holds a ServerLease. A reboot cannot be distinguished from the start of a clone
// beside the running original, so without proof this process waits until that lease has expired.
//
//   previous process                                       wait
//   there is none, or it served without a lease            no
//   held the file lock that this process now holds         no
//   stopped in order                                       no
//   any other                                              yes
bool may_predecessor_hold_lease(const RegistrationFacts& facts) {
  return facts.registration && !facts.registration->identity.lock_id.empty() &&
         facts.registration->identity.lock_id != facts.identity.lock_id &&
         facts.holder != facts.disk.last_stop;
}

// The same table, for the accounts that are set to one copy on any other server. Only they wait, so
// the previous process may have registered, and ended, before its own wait was over.
bool may_predecessor_hold_account_lease(const RegistrationFacts& facts) {
  if (!facts.registration || facts.registration->identity.account_lock_id.empty()) {
    return false;
  }
  return facts.registration->awaits_account_lease ||
         (facts.registration->identity.account_lock_id != facts.identity.account_lock_id &&
          facts.holder != facts.disk.last_stop);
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
