#include "simulator/workload/commit_holders.h"

#include <algorithm>

#include "archive/restore.h"
#include "base/probe.h"
#include "simulator/world.h"

namespace tenantdb::simulator {
namespace {

using cluster::AccountRecord;
using cluster::CopyLocation;

// All but the owner.
std::vector<CopyLocation> list_replicas(const AccountRecord& record) {
  std::vector<CopyLocation> locations = record.standbys;
  std::ranges::copy(record.candidates, std::back_inserter(locations));
  if (record.predecessor) {
    locations.push_back(record.predecessor->location);
  }
  if (record.witness) {
    locations.push_back(record.witness->location);
  }
  std::ranges::transform(record.former_witnesses, std::back_inserter(locations),
                         &cluster::Witness::location);
  return locations;
}

bool is_named(const AccountRecord& record, const CopyLocation& location) {
  return record.owner == location || std::ranges::count(list_replicas(record), location) != 0;
}

}  // namespace

void CommitHolders::record_acknowledgement(AccountId account, Sequence sequence) {
  accounts_[account].acknowledged = std::max(accounts_[account].acknowledged, sequence);
  sample_holders(account);
}

void CommitHolders::sample_holders(AccountId id) {
  for (const Machine& machine : world_.machines) {
    for (const auto& copy : machine.list_copies(id)) {
      Holder& holder = accounts_[id].holders[copy->get_key().copy];
      holder.sample_time = world_.root.now();
      if (holder.is_witness || !copy->is_awaiting_snapshot()) {
        holder.end = std::max(holder.end, copy->get_progress().durable);
      }
    }
  }
}

void CommitHolders::add_members(const AccountRecord& record) {
  Account& account = accounts_[record.id];
  // An operator has chosen the copies, and sequences may be used again.
  if (cluster::is_recovered_between(account.epoch, record.epoch) ||
      cluster::is_rebuilt_between(account.epoch, record.epoch)) {
    account = {};
  }
  account.epoch = record.epoch;
  for (const CopyLocation& member : cluster::list_full_members(record)) {
    account.holders[member.copy_id].is_trusted = true;
  }
  if (record.witness) {
    Holder& holder = account.holders[record.witness->location.copy_id];
    holder.start = record.witness->start;
    holder.is_witness = holder.is_trusted = true;
  }
}

Sequence CommitHolders::find_covered_end(const AccountRecord& previous, const AccountRecord& record,
                                         Sequence start) {
  Account& account = accounts_[record.id];
  std::multimap<Sequence, Sequence> ranges;
  for (const CopyLocation& location : list_replicas(record)) {
    const Holder& holder = account.holders[location.copy_id];
    // It may have caught up between the last sample and the end of its process.
    const bool is_unobserved = cluster::is_synchronous(record, location) &&
                               is_named(previous, location) &&
                               std::ranges::any_of(world_.machines, [&](const Machine& machine) {
                                 return machine.get_server_name() == location.server &&
                                        machine.has_ended_since(holder.sample_time) &&
                                        holder.sample_time < world_.root.now();
                               });
    ranges.emplace(holder.start, is_unobserved ? account.acknowledged : holder.end);
  }
  Sequence covered_end = start;
  for (const auto& [range_start, range_end] : ranges) {
    covered_end = range_start <= covered_end ? std::max(covered_end, range_end) : covered_end;
  }
  return covered_end;
}

void CommitHolders::check_write(const std::string& host, const AccountRecord& before,
                                const AccountRecord& after) {
  add_members(before);
  add_members(after);
  sample_holders(after.id);
  Account& account = accounts_[after.id];
  const auto writer = std::ranges::find(world_.machines, host, &Machine::get_name);
  for (const CopyLocation& member : cluster::list_full_members(before)) {
    if (writer != world_.machines.end() && member.server == writer->get_server_name() &&
        member != after.owner && !cluster::is_standby(after, member)) {
      account.holders[member.copy_id].is_trusted = false;
    }
  }
  // Only an operator leaves an account with one copy: by its number, or by draining all others.
  if (list_replicas(after).empty()) {
    return;
  }
  for (const CopyLocation& location : list_replicas(before)) {
    const Holder holder = account.holders[location.copy_id];
    if (holder.is_trusted && !is_named(after, location)) {
      TDB_PROBE("workload.dropped_holder_checked");
      const Sequence required_end = std::min(holder.end, account.acknowledged);
      Sequence covered_end = find_covered_end(before, after, holder.start);
      if (covered_end < required_end && holder.is_witness && world_.scenario.has_object_store) {
        const Sequence archived = after.witness ? after.witness->start : required_end;
        archive_claims_.push_back({after, world_.objects.get_objects(), archived});
        covered_end = find_covered_end(before, after, archived);
      }
      TDB_CHECK(covered_end >= required_end,
                "P6: a record drops the last holder of a commit beside the owner: account={} "
                "server={} is_witness={} sequence={}",
                after.name, location.server, holder.is_witness, to_number(covered_end) + 1);
    }
  }
  // A new standby holds every commit, which releases the former members.
  const bool adds_standby = std::ranges::any_of(after.standbys, [&](const CopyLocation& standby) {
    return std::ranges::count(before.candidates, standby) != 0;
  });
  for (const CopyLocation& candidate : after.candidates) {
    account.holders[candidate.copy_id].is_trusted &= !adds_standby;
  }
}

void CommitHolders::check_archived_commits() {
  for (auto& [record, objects, start] : std::exchange(archive_claims_, {})) {
    TDB_PROBE("workload.archive_claim_checked");
    ObjectService service(world_.scheduler);
    service.get_objects() = std::move(objects);
    archive::Repository repository(world_.root, service.create_client("check", [] {}),
                                   archive::BlockCodec());
    const std::vector<std::string> servers = cluster::get_copy_servers(record);
    const auto state =
        archive::find_latest_state(repository, record.id, {servers.begin(), servers.end()}, start);
    TDB_CHECK(state.ok() && state->chain.end.sequence >= start,
              "P6: a record drops a witness's log that the archive lacks: account={} sequence={}",
              record.name, to_number(start));
  }
}

}  // namespace tenantdb::simulator
