#include "cluster/directory/registration_policy.h"

#include <gmock/gmock.h>

#include <functional>

namespace tenantdb::cluster {
namespace {

using enum AddressState;
using enum RegistrationDecision::Kind;
using Facts = RegistrationFacts;
using Changes = std::vector<std::function<void(Facts&)>>;

// Applies `changes` to a restart after `kill -9`.
Facts make_facts(const Changes& changes) {
  const ServerIdentity identity{.name = "s0",
                                .peer_address = "a:1",
                                .data_directory = "/data",
                                .machine_id = "machine",
                                .peer_listen_address = "a:1",
                                .hardware_addresses = {"02:01"}};
  Facts facts{.identity = identity,
              .disk = {.store_id = 7,
                       .copy_count = 1,
                       .recovered_lsn = Lsn{100},
                       .last_start = Incarnation{10},
                       .saved_revision = Revision{20}},
              .read_revision = Revision{40},
              .registration = ServerRecord{.identity = identity,
                                           .disk = {.store_id = 7,
                                                    .wal_watermark = Lsn{100},
                                                    .incarnation = Incarnation{10}}},
              .registration_revision = Revision{20},
              .holder = Incarnation{10},
              .incarnation_revision = Revision{10},
              .address = kThisProcess,
              .fleet = FleetFacts{.has_accounts = true, .has_had_servers = true}};
  for (const auto& change : changes) {
    change(facts);
  }
  return facts;
}

auto move_address(AddressState former_address) {
  return [=](Facts& facts) {
    facts.identity.peer_address = "b:1";
    facts.address = former_address;
  };
}

const auto run_predecessor = [](Facts& facts) { facts.address = kOtherProcess; };
const auto stop_in_order = [](Facts& facts) { facts.disk.last_stop = facts.holder; };
const auto clear_holder = [](Facts& facts) { facts.holder = {}; };
const auto change_machine = [](Facts& facts) { facts.identity.machine_id = "other"; };
const auto change_interface = [](Facts& facts) { facts.identity.hardware_addresses = {"02:02"}; };
const auto change_path = [](Facts& facts) { facts.identity.data_directory = "/other"; };
const auto change_socket = [](Facts& facts) { facts.identity.peer_listen_address = "a:2"; };
const auto replace_disk = [](Facts& facts) { facts.disk = {.store_id = 8}; };
const auto supersede_disk = [](Facts& facts) { facts.disk.last_start = Incarnation{5}; };
const auto shorten_wal = [](Facts& facts) { facts.disk.recovered_lsn = Lsn{99}; };
const auto delete_copies = [](Facts& facts) { facts.disk.copy_count = 0; };
const auto rename_server = [](Facts& facts) { facts.fleet->disk_server = "s1"; };
const auto repeat_registration = [](Facts& facts) { facts.own_revision = Revision{20}; };
const auto restore_directory = [](Facts& facts) { facts.registration_revision = Revision{19}; };
const auto erase_fleet = [](Facts& facts) { facts.fleet = FleetFacts{}; };
const auto omit_fleet = [](Facts& facts) { facts.fleet.reset(); };

void erase_registration(Facts& facts) {
  facts.registration.reset();
  facts.registration_revision = facts.incarnation_revision = kAbsent;
  facts.holder = {};
}

void remove_server(Facts& facts) {
  erase_registration(facts);
  facts.incarnation_revision = Revision{30};
}

void miss_rebuild(Facts& facts) {
  erase_registration(facts);
  facts.read_revision = make_revision(Generation{1}, Revision{5});
}

template <typename Value, typename Function>
void expect_rows(Function evaluate, const std::vector<std::pair<Changes, Value>>& rows) {
  for (std::size_t index = 0; index < rows.size(); ++index) {
    EXPECT_EQ(evaluate(make_facts(rows[index].first)), rows[index].second) << "row=" << index;
  }
}

RegistrationDecision::Kind get_kind(const Facts& facts) {
  return decide_registration(facts).kind;
}

ServerRecord make_record(const Facts& facts) {
  return make_registration(facts, std::nullopt, WallTime{});
}

TEST(RegistrationPolicyTest, DecidesWhetherTheNameIsFree) {
  expect_rows<RegistrationDecision::Kind>(
      get_kind, {
                    {{}, kRegister},
                    {{run_predecessor, stop_in_order}, kRefuse},
                    {{replace_disk}, kRegister},
                    {{supersede_disk, change_machine}, kRegister},
                    {{replace_disk, move_address(kRefused)}, kRefuse},
                    {{supersede_disk, move_address(kRefused)}, kRefuse},
                    {{stop_in_order, move_address(kSilent)}, kRegister},
                    {{stop_in_order, change_machine}, kRegister},
                    {{stop_in_order, clear_holder, change_machine}, kRegister},
                    {{change_path}, kRegister},
                    {{change_socket}, kRegister},
                    {{move_address(kRefused)}, kRegister},
                    {{move_address(kOtherServer)}, kRegister},
                    {{move_address(kSilent)}, kRefuse},
                    {{change_machine}, kRefuse},
                    {{change_interface}, kRefuse},
                    {{change_path, change_socket}, kRefuse},
                });
}

TEST(RegistrationPolicyTest, DecidesWhetherTheDirectoryHasLostData) {
  expect_rows<RegistrationDecision::Kind>(
      get_kind, {
                    {{omit_fleet}, kRegister},
                    {{restore_directory}, kRequireRebuild},
                    {{remove_server, repeat_registration}, kRefuse},
                    {{delete_copies, remove_server, omit_fleet}, kRegister},
                    {{delete_copies, miss_rebuild, omit_fleet}, kRegister},
                    {{delete_copies, erase_registration, erase_fleet}, kRequireRebuild},
                    {{delete_copies, erase_registration}, kRegister},
                    {{replace_disk, erase_registration, omit_fleet}, kRegister},
                    {{erase_registration, omit_fleet}, kNeedsFleetFacts},
                    {{remove_server, rename_server}, kRefuse},
                    {{remove_server}, kRegister},
                    {{miss_rebuild}, kRegister},
                    {{erase_registration, erase_fleet}, kRequireRebuild},
                    {{erase_registration}, kAwaitRebuild},
                });
}

TEST(RegistrationPolicyTest, DecidesWhetherTheDiskIsRolledBack) {
  expect_rows<bool>(
      [](const Facts& facts) { return make_record(facts).disk.is_rolled_back; },
      {
          {{}, false},
          {{[](Facts& facts) { facts.disk.may_lack_commits = true; }}, true},
          {{supersede_disk}, true},
          {{shorten_wal}, true},
          {{[](Facts& facts) { facts.registration->disk.is_rolled_back = true; }}, true},
          {{replace_disk}, false},
          {{miss_rebuild}, false},
          {{remove_server}, true},
      });
}

TEST(RegistrationPolicyTest, DecidesWhetherThePredecessorMayHoldALease) {
  const auto use_lease = [](Facts& facts) {
    facts.identity.lock_id = facts.registration->identity.lock_id = "first boot";
  };
  const auto reboot = [](Facts& facts) { facts.identity.lock_id = "second boot"; };
  const auto stop = [](Facts& facts) { facts.disk.last_stop = facts.holder; };
  expect_rows<bool>(may_predecessor_hold_lease, {
                                                    {{reboot}, false},
                                                    {{use_lease, reboot, remove_server}, false},
                                                    {{use_lease}, false},
                                                    {{use_lease, reboot, stop}, false},
                                                    {{use_lease, reboot}, true},
                                                });
}

}  // namespace
}  // namespace tenantdb::cluster
