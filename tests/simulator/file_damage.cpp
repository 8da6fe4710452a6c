#include "simulator/file_damage.h"

#include "base/log.h"
#include "base/probe.h"
#include "wal/segment_pool.h"

namespace tenantdb::simulator {
namespace {

// Flips a bit at `offset`, cuts the file there, or removes it.
void damage_file(Random& random, Disk& disk, const Disk::EntryChange& entry, std::size_t offset) {
  Inode& file = *entry.target;
  const std::uint64_t kind = random.draw_below(4);
  log_info("file damaged: name={} offset={} kind={}", entry.name, offset, kind);
  if (kind == 0) {
    disk.change_entries({{entry.directory, entry.name, nullptr}});
  } else if (kind == 1) {
    disk.resize(file, offset, entry.name).value();
    file.durable_contents.resize(offset);
  } else {
    file.contents[offset] = file.durable_contents[offset] ^=
        static_cast<char>(1 << random.draw_below(8));
  }
}

void collect_files(const std::shared_ptr<Inode>& directory, std::string_view name_part,
                   std::vector<Disk::EntryChange>& entries) {
  for (const auto& [name, child] : directory->entries) {
    collect_files(child, name_part, entries);
    if (name.find(name_part) != std::string::npos && !child->durable_contents.empty()) {
      entries.push_back({directory, name, child});
    }
  }
}

bool damage_stored_file(Random& random, Disk& disk, std::string_view name_part) {
  std::vector<Disk::EntryChange> entries;
  collect_files(disk.get_root(), name_part, entries);
  if (entries.empty()) {
    return false;
  }
  TDB_PROBE("fault.stored_file_damaged");
  const Disk::EntryChange& entry = random.pick(entries);
  const std::size_t size = entry.target->durable_contents.size();
  damage_file(random, disk, entry, size - random.draw_scale(1, size));
  return true;
}

// All of the machine's copies may be lost, so each must have a complete second one.
bool damage_wal(World& world, Machine& machine) {
  std::uint64_t end = 0;
  if (!world.wait_until_converged(3s).empty() ||
      !machine.call("inspect",
                    [&](Server& server) { end = to_number(server.store->get_durable_lsn()); }) ||
      end == 0) {
    return false;
  }
  TDB_PROBE("fault.wal_damaged");
  world.random.draw_chance(0.5) ? machine.kill(std::nullopt) : machine.cut_power(std::nullopt);
  const std::uint64_t lsn =
      end - world.random.draw_scale(std::min<std::uint64_t>(end, kBlockBytes - 100), end);
  const std::uint64_t segment_bytes = world.scenario.store.wal_segment_bytes;
  std::vector<Disk::EntryChange> entries;
  collect_files(machine.get_disk().get_root(),
                wal::get_segment_path({}, lsn / segment_bytes).substr(1), entries);
  for (const Disk::EntryChange& entry : entries) {
    damage_file(world.random, machine.get_disk(), entry, lsn % segment_bytes);
  }
  if (const auto identity = world.read_store_identity(machine.get_disk()); !identity.ok()) {
    TDB_CHECK(identity.has_error(ErrorCode::kCorruption), "{}", identity.error().message);
    TDB_PROBE("fault.damaged_wal_refused");
    machine.replace_disk(std::make_unique<Disk>(world.scheduler, world.scenario.disk));
  }
  machine.start();
  return true;
}

}  // namespace

bool damage_one_file(World& world, Machine& machine) {
  Random& random = world.random;
  switch (random.draw_below(4)) {
    case 0:
      return random.draw_chance(0.5) ? machine.get_disk().flip_bit(".sst")
                                     : damage_stored_file(random, machine.get_disk(), ".sst");
    case 1:
      return damage_wal(world, machine);
    case 2:
      // A shared file has parts of several copies, so each must have a complete second one.
      return world.wait_until_converged(3s).empty() &&
             damage_stored_file(random, machine.get_disk(), ".parts");
    default:
      return damage_stored_file(random, machine.get_disk(),
                                random.draw_chance(0.7) ? "MANIFEST-" : "CURRENT");
  }
}

}  // namespace tenantdb::simulator
