#include "simulator/workload/object_store_check.h"

#include "archive/restore.h"
#include "base/probe.h"

namespace tenantdb::simulator {
namespace {

constexpr Duration kArchiveTimeout = 60s;

std::string describe_unarchived_state(World& world) {
  std::string description;
  for (Machine& machine : world.machines) {
    machine.call("archive_status", [&](Server& server) {
      const archive::ArchiveStatus status = server.archiver->get_status();
      description += status.problem;
      for (const auto& [name, lag, problem] : status.accounts) {
        if (lag > Duration() ||
            !(world.scenario.has_retention && problem.starts_with("the archive lacks sequences"))) {
          description += fmt::format("[{} lag={} {}]", name, to_seconds(lag), problem);
        }
      }
      for (const auto& [erasure, is_done] : status.erasures) {
        description += is_done ? "" : fmt::format("[{} is pending]", erasure.get_key());
      }
    });
  }
  if (!world.get_registry().list_entries("erasures/", kNoDeadline)->empty() ||
      world.objects.get_pending_change_count() > 0) {
    description += "[requests are pending]";
  }
  return description;
}

Result<txn::AccountContents> restore_account(World& world, Process& process,
                                             archive::Repository& repository,
                                             const archive::ArchivedAccount& source) {
  Disk disk(world.scheduler, {});
  const auto file_system = make_file_system(disk);
  TDB_ASSIGN(const auto store, txn::Store::open(process, *file_system, world.scenario.store));
  TDB_ASSIGN(const txn::Head target,
             archive::find_restore_target(repository, source, WallTime::max()));
  txn::CopyOptions options;
  if (source.base) {
    TDB_PROBE("archive.restored_from_snapshot");
    options.snapshot_head = source.base->head;
  }
  TDB_ASSIGN(const auto copy, store->create_copy({AccountId{1}, CopyId{1}}, options));
  TDB_TRY(archive::fill_copy(repository, source, target.sequence, *store, *copy,
                             [] { return Result<void>(); }));
  return copy->verify_contents();
}

txn::Head get_applied_head(World& world, const SimulatedAccount& account) {
  const cluster::CopyLocation owner = world.get_record(account).owner;
  txn::Head head;
  world.get_machine(owner.server).call("inspect", [&](Server& server) {
    head = server.store->find_copy({account.id, owner.copy_id})->get_contents()->head;
  });
  return head;
}

void check_purged_accounts(World& world, archive::Repository& repository) {
  const archive::PackCatalog catalog = archive::read_pack_catalog(repository).value();
  const auto tombstones = world.get_registry().list_entries("dropped/", kNoDeadline).value();
  for (const cluster::DirectoryEntry& entry : tombstones) {
    const AccountId id{std::stoull(entry.key.substr(entry.key.find('/') + 1), nullptr, 16)};
    TDB_CHECK(repository.list_account(id)->is_purged && !catalog.accounts.contains(id),
              "a purged account is still in the archive: account_id={:016x}", to_number(id));
  }
}

}  // namespace

void wait_until_archived(World& world) {
  const TimePoint deadline = world.root.now() + kArchiveTimeout;
  for (std::string description; !(description = describe_unarchived_state(world)).empty();
       world.root.sleep_for(100ms)) {
    TDB_CHECK(world.root.now() < deadline, "the archive does not catch up: {}", description);
  }
  // Every server lists the erasures again within this time.
  world.root.sleep_for(7 * world.scenario.archive.upload_interval);
}

void check_object_store(World& world) {
  std::map<std::string, txn::Head> heads;
  for (const SimulatedAccount& account : world.accounts) {
    heads[account.name] = get_applied_head(world, account);
  }
  wait_until_archived(world);
  wait_until_archived(world);
  // A disaster stops the servers' deletions too.
  ObjectService objects(world.scheduler);
  objects.get_objects() = world.objects.get_objects();
  Process& process = world.scheduler.create_process("restore");
  process.call("restore", [&] {
    archive::Repository repository(process, objects.create_client("restore", [] {}), {});
    const archive::RestorePlan plan = archive::plan_restore(repository, WallTime::max()).value();
    TDB_CHECK(plan.errors.empty(), "P7: {}", plan.errors.front().message);
    for (const auto& [name, head] : heads) {
      if (head == txn::Head{}) {
        continue;
      }
      TDB_CHECK(plan.accounts.contains(name), "P7: the archive lacks account={}", name);
      const auto contents = restore_account(world, process, repository, plan.accounts.at(name));
      TDB_CHECK(contents.ok(), "P7: account={}: {}", name, contents.error().message);
      TDB_CHECK(contents->head == head,
                "P7: the archive restores another commit: account={} sequence={} expected={}", name,
                to_number(contents->head.sequence), to_number(head.sequence));
    }
    check_purged_accounts(world, repository);
  });
}

}  // namespace tenantdb::simulator
