#include "server/pending_space_collector.h"

#include <map>

#include "sql/inspect.h"

namespace tenantdb::server {
namespace {

// Also the least delay after a takeover, in which sessions replay their transactions undisturbed.
constexpr Duration kPollInterval = 3s;
constexpr Duration kCollectionInterval = std::chrono::minutes(10);

struct Schedule {
  TimePoint due_time = TimePoint::min();
  std::optional<Sequence> clean_sequence;  // The account had no pending space at this commit.
};

// Returns the commit that it has examined, if that had no pending space.
Result<std::optional<Sequence>> collect_spaces(txn::Account& account) {
  TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
  TDB_ASSIGN(const auto tables, sql::list_pending_tables(snapshot));
  Result<std::optional<Sequence>> result =
      tables.empty() ? std::optional(snapshot.get_sequence()) : std::nullopt;
  for (const sql::PendingTable& table : tables) {
    TDB_ASSIGN(const auto transactions, account.get_transactions());
    if (Result<void> dropped = sql::drop_pending_spaces(*transactions, table); !dropped) {
      result = dropped.error();
    }
  }
  return result;
}

}  // namespace

PendingSpaceCollector::PendingSpaceCollector(Runtime& runtime, txn::Store& store)
    : runtime_(runtime), store_(store), tasks_(runtime) {
  tasks_.spawn(
      "pending spaces", [this] { run_collections(); }, Placement::kBulkLoop);
}

void PendingSpaceCollector::run_collections() {
  std::map<txn::CopyKey, Schedule> schedules;
  while (!stopped_.wait_until(runtime_.now() + kPollInterval)) {
    auto previous_schedules = std::exchange(schedules, {});
    for (const std::shared_ptr<txn::Account>& copy : store_.list_open_copies()) {
      yield_if_due();
      if (stopped_.is_set() || !copy->is_owner() || !copy->get_statistics().is_open) {
        continue;
      }
      auto previous = previous_schedules.extract(copy->get_key());
      if (previous.empty()) {
        schedules.try_emplace(copy->get_key());
        continue;
      }
      Schedule& schedule = schedules.insert(schedules.end(), std::move(previous))->second;
      // An examination counts as a use, so an unchanged account gets none.
      if (runtime_.now() >= schedule.due_time &&
          schedule.clean_sequence != copy->get_progress().applied) {
        if (const auto clean_sequence = collect_spaces(*copy); clean_sequence.ok()) {
          schedule = {runtime_.now() + kCollectionInterval, *clean_sequence};
        }
      }
    }
  }
}

}  // namespace tenantdb::server
