#include "simulator/server_replacement.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/membership.h"
#include "cluster/ownership.h"

namespace tenantdb::simulator {
namespace {

constexpr Duration kRepairTimeout = 120s;

// The accounts whose only member is on `server`.
std::vector<cluster::AccountRecord> list_unreplicated_accounts(World& world,
                                                               const std::string& server) {
  auto records = world.get_registry().list_accounts_on_server(server, kNoDeadline).value();
  std::erase_if(records, [&](const cluster::AccountRecord& record) {
    return record.owner.server != server || !record.standbys.empty();
  });
  return records;
}

bool may_hold_only_member(World& world, const std::string& server) {
  return world.directory.get_pending_commit_count() > 0 ||
         !list_unreplicated_accounts(world, server).empty();
}

// Only a second copy can reveal a later image.
bool is_older_than_watermark(World& world, const std::string& server, Disk& image) {
  const Result<txn::StoreIdentity> identity = world.read_store_identity(*image.take_image());
  const auto record = world.get_registry().get_server(server, kNoDeadline);
  return record.ok() && record->disk.store_id == identity->store_id &&
         identity->recovered_lsn < record->disk.wal_watermark;
}

bool asks_for_confirmation(const std::string& message) {
  return message.find("--cancel") != std::string::npos;
}

bool is_waiting_for_disk(Server& server, const cluster::AccountRecord& record) {
  return record.needs_recovery || !server.store->find_copy({record.id, record.owner.copy_id});
}

// Returns whether accounts wait for another disk, and none depends on the present one. Moves away
// those that would never get a second copy.
bool prepare_disk_return(World& world, Machine& machine) {
  bool is_prepared = false;
  bool needs_confirmation = false;
  machine.call("prepare_disk_return", [&](Server& server) {
    auto records = list_unreplicated_accounts(world, machine.get_server_name());
    if (std::erase_if(records, std::bind_front(is_waiting_for_disk, std::ref(server))) == 0) {
      return;
    }
    is_prepared = records.empty() && world.directory.get_pending_commit_count() == 0;
    if (is_prepared) {
      machine.cut_power(std::nullopt);
    }
    for (const cluster::AccountRecord& record : records) {
      if (world.scenario.cluster.copy_count == 1) {
        const auto last_move = server.node->wait_for_move(record.name, server.process.now());
        needs_confirmation |= last_move.ok() && asks_for_confirmation(last_move->detail);
        std::ignore = server.node->start_move(record.name, world.pick_machine().get_server_name(),
                                              server.process.now() + 1s);
      }
    }
  });
  if (needs_confirmation) {
    confirm_disks(world);
  }
  return is_prepared;
}

// A takeover that a restart of the witness has interrupted needs the former owner's copy, or this.
void recover_incomplete_owners(World& world) {
  const auto page = world.get_registry().list_accounts("", 100, kNoDeadline).value();
  for (const cluster::AccountRecord& record : page.accounts) {
    if (record.is_owner_incomplete && record.standbys.empty()) {
      TDB_PROBE("fault.incomplete_owner_recovered");
      world.get_machine(record.owner.server).call("recover", [&](Server& server) {
        std::ignore = server.node->recover_account(record.name, server.process.now() + 1s);
      });
    }
  }
}

void recover_accounts(World& world, Machine& machine) {
  machine.call("recover", [&](Server& server) {
    for (const auto& record : list_unreplicated_accounts(world, machine.get_server_name())) {
      if (record.needs_recovery) {
        TDB_PROBE("fault.account_recovered");
        std::ignore = server.node->recover_account(record.name, server.process.now() + 1s);
      }
    }
  });
}

// Whether the account's retired copy on `server` ends with commits in doubt, and the owner's log
// lacks the last of them but holds all before the first.
bool has_only_commits_in_doubt(World& world, Server& server, const cluster::AccountRecord& record) {
  return std::ranges::any_of(server.store->list_copies(), [&](const auto& copy) {
    const txn::Progress progress = copy->get_progress();
    if (copy->get_key().account != record.id || progress.committed == progress.sequenced.sequence ||
        std::ranges::any_of(cluster::get_copy_servers(record), [&](const std::string& name) {
          return cluster::find_copy_id(record, name) == copy->get_key().copy;
        })) {
      return false;
    }
    const Result<txn::Head> committed = copy->find_head(progress.committed);
    const auto result = std::make_shared<bool>(false);  // The call outlives a crash of `server`.
    world.get_machine(record.owner.server).call("find_head", [=](Server& owner) {
      if (const auto owned = owner.store->find_copy({record.id, record.owner.copy_id})) {
        const Result<txn::Head> prefix = owned->find_head(progress.committed);
        const Result<txn::Head> tail = owned->find_head(progress.sequenced.sequence);
        *result = committed.ok() && prefix.ok() && *prefix == *committed &&
                  (tail.ok() ? *tail != progress.sequenced : tail.has_error(ErrorCode::kNotFound));
      }
    });
    return *result;
  });
}

// Whether retention or archiving has removed from the owner's log the last commit of a copy on
// `server`.
bool is_comparison_impossible(World& world, Server& server, const cluster::AccountRecord& record) {
  const auto result = std::make_shared<bool>(false);  // The call outlives a crash of `server`.
  for (const auto& copy : server.store->list_copies()) {
    if (copy->get_key().account != record.id) {
      continue;
    }
    const Sequence sequence = copy->get_progress().sequenced.sequence;
    world.get_machine(record.owner.server).call("find_head", [=](Server& owner) {
      const auto owned = owner.store->find_copy({record.id, record.owner.copy_id});
      *result |= owned && sequence < owned->get_progress().committed &&
                 owned->find_head(sequence).has_error(ErrorCode::kNotFound);
    });
  }
  return *result;
}

void discard_diverged_copies(World& world, Machine& machine, bool allows_any_difference) {
  machine.call("discard", [&](Server& server) {
    // A witness's log may end in commits in doubt. The history shows if one was acknowledged.
    for (const auto& copy : server.node->get_membership().list_unexplained_copies()) {
      const auto status = server.node->get_copy_status(copy.account_name);
      if (copy.reason == "it has commits that the owner lacks" &&
          !(status.ok() && status->has_diverged_copy)) {
        TDB_PROBE("fault.diverged_witness_log_discarded");
        std::ignore = server.node->get_membership().discard_copies(copy.account_name);
      }
    }
    for (const cluster::CopyStatus& copy : server.node->list_copies()) {
      if (copy.has_diverged_copy &&
          (allows_any_difference ||
           (cluster::is_recovered_between(Epoch{}, copy.record.epoch) &&
            (has_only_commits_in_doubt(world, server, copy.record) ||
             ((world.scenario.has_retention || world.scenario.has_object_store) &&
              is_comparison_impossible(world, server, copy.record)))))) {
        TDB_PROBE("fault.diverged_copy_discarded");
        std::ignore = server.node->get_membership().discard_copies(copy.record.name);
      }
    }
  });
}

// `original_disk` is null if `machine` has it, or if no account may need it. `allows_recovery` if
// the original disk can no longer prove that it is its own latest image. `may_diverge` is
// DiskImage::may_hold_only_member of the present disk.
void repair_server(World& world, Machine& machine, std::unique_ptr<Disk> original_disk,
                   bool allows_recovery, bool may_diverge) {
  const TimePoint deadline = world.root.now() + kRepairTimeout;
  for (std::string state; !(state = world.wait_until_converged(1s)).empty();) {
    TDB_CHECK(world.root.now() < deadline, "cluster does not recover from a replacement: {}",
              state);
    if (original_disk && prepare_disk_return(world, machine)) {
      TDB_PROBE("fault.disk_returned");
      log_info("disk returned: machine={}", machine.get_name());
      machine.cut_power(1ms);
      machine.replace_disk(std::exchange(original_disk, nullptr));
    } else if (!original_disk && allows_recovery) {
      recover_accounts(world, machine);
    }
    for (std::size_t index = 0; index < world.machines.size(); ++index) {
      // After a recovery, a copy also counts as diverged if retention prevents the comparison, or
      // if the owner lacks one of its commits in doubt.
      const bool allows_any_difference = (may_diverge && &world.machines[index] == &machine) ||
                                         (allows_recovery && world.scenario.has_retention);
      // The recovery may also date from an earlier repair.
      if (allows_any_difference || allows_recovery ||
          world.root.now() > deadline - kRepairTimeout / 2) {
        discard_diverged_copies(world, world.machines[index], allows_any_difference);
      }
    }
    if (world.root.now() > deadline - kRepairTimeout / 2) {
      recover_incomplete_owners(world);
    }
    if (asks_for_confirmation(state)) {
      confirm_disks(world);
    }
  }
}

// The name must stay with `original` while its process runs.
void start_beside_original(World& world, Machine& original, Machine& duplicate) {
  TDB_PROBE("fault.duplicate_beside_original");
  // From then on the image is accepted, and lacks the later commits of an only copy.
  original.on_listener_closed = [&duplicate] { duplicate.decommission(); };
  duplicate.start();
  for (const TimePoint end = world.root.now() + 4s; world.root.now() < end;) {
    TDB_CHECK(!duplicate.is_ready(), "two processes have one name: server={}",
              original.get_server_name());
    world.root.sleep_for(5ms);
  }
  original.on_listener_closed = nullptr;
  duplicate.decommission();
}

// Returns the machine that has the name in the end, and decommissions the other.
Machine& compete_for_name(World& world, Machine& original, Machine& duplicate) {
  world.root.sleep_for(world.random.draw_duration(1ms, 1s));
  duplicate.start();
  world.root.sleep_for(world.random.draw_duration(500ms, 6s));
  const std::string& server = original.get_server_name();
  for (const TimePoint deadline = world.root.now() + kRepairTimeout;; world.root.sleep_for(50ms)) {
    TDB_CHECK(world.root.now() < deadline, "no process gets the name: server={}", server);
    Machine& holder = world.get_machine(server);
    if (holder.is_ready() && world.directory.get_pending_commit_count() == 0 &&
        world.get_registry().get_server(server, kNoDeadline).ok()) {
      (&holder == &original ? duplicate : original).decommission();
      return holder;
    }
  }
}

}  // namespace

void confirm_disks(World& world) {
  for (std::size_t index = 0; index < world.machines.size(); ++index) {
    if (!world.servers_with_new_disks.contains(world.machines[index].get_server_name())) {
      continue;
    }
    world.machines[index].call("confirm_disk", [](Server& server) {
      std::ignore = server.node->set_draining(false, server.process.now() + 1s);
    });
  }
}

DiskImage take_image(World& world, Machine& machine) {
  return {machine.get_disk().take_image(), may_hold_only_member(world, machine.get_server_name())};
}

void replace_disk(World& world, Machine& machine, DiskImage image) {
  const std::string& server = machine.get_server_name();
  const bool is_detectable = image.disk && is_older_than_watermark(world, server, *image.disk);
  machine.cut_power(world.random.draw_duration(1ms, 3s));
  const bool may_be_needed = may_hold_only_member(world, server);
  const bool uses_image = image.disk && (is_detectable || !may_be_needed);
  log_info("disk replaced: machine={} contents={}", machine.get_name(),
           uses_image ? "old" : "empty");
  if (uses_image) {
    TDB_PROBE("fault.old_disk");
  } else {
    TDB_PROBE("fault.empty_disk");
    world.servers_with_new_disks.insert(server);
    image.disk = std::make_unique<Disk>(world.scheduler, world.scenario.disk);
  }
  std::unique_ptr<Disk> original_disk = machine.replace_disk(std::move(image.disk));
  repair_server(world, machine, may_be_needed ? original_disk->take_image() : nullptr,
                /*allows_recovery=*/uses_image && may_be_needed,
                /*may_diverge=*/uses_image && image.may_hold_only_member);
}

void duplicate_server(World& world, Machine& original,
                      const std::function<void()>& silence_original) {
  if (!original.is_ready()) {
    return;
  }
  const std::string& server = original.get_server_name();
  Machine& duplicate =
      world.machines.emplace_back(fmt::format("h{}", world.machines.size()), world.scenario,
                                  world.scheduler, world.fabric, world.directory, &world.objects);
  duplicate.set_server_name(server);
  original.has_duplicate = duplicate.has_duplicate = true;
  const bool follows_crash = world.random.draw_chance(0.25);
  const bool is_forced = !follows_crash && world.random.draw_chance(0.65);
  log_info("duplicate: server={} host={} follows_crash={} is_forced={}", server,
           duplicate.get_name(), follows_crash, is_forced);
  if (follows_crash) {
    TDB_PROBE("fault.duplicate_after_crash");
    original.kill(world.random.draw_duration(1ms, 3s));
  } else if (world.random.draw_chance(0.8)) {
    silence_original();
  }
  if (world.random.draw_chance(0.7)) {
    duplicate.replace_disk(original.get_disk().take_image());
  } else {
    world.servers_with_new_disks.insert(server);
  }
  bool may_be_needed = false;
  if (is_forced) {
    TDB_PROBE("fault.duplicate_after_removal");
    world.get_registry().remove_server(server, kNoDeadline, is_forced).value();
    may_be_needed = may_hold_only_member(world, server);
  } else if (!follows_crash) {
    start_beside_original(world, original, duplicate);
    original.has_duplicate = false;
    return;
  }
  Machine& holder = compete_for_name(world, original, duplicate);
  holder.has_duplicate = false;
  repair_server(world, holder,
                may_be_needed && &holder != &original ? original.get_disk().take_image() : nullptr,
                /*allows_recovery=*/may_be_needed, /*may_diverge=*/false);
}

}  // namespace tenantdb::simulator
