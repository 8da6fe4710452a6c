#include "load/ledger.h"

#include <algorithm>

namespace tenantdb::load {
namespace {

constexpr std::size_t kMaxUnknownWrites = 44;

std::vector<Totals> list_subset_sums(Totals base, std::span<const Totals> terms) {
  std::vector<Totals> sums = {base};
  for (const Totals& term : terms) {
    for (std::size_t index = 0, count = sums.size(); index < count; ++index) {
      sums.push_back(sums[index] + term);
    }
  }
  return sums;
}

// Whether `base` plus some subset of `terms` equals `target`, by meeting in the middle.
bool is_reachable(Totals target, Totals base, std::span<const Totals> terms) {
  std::vector<Totals> left_sums = list_subset_sums(base, terms.first(terms.size() / 2));
  std::ranges::sort(left_sums);
  return std::ranges::any_of(
      list_subset_sums({}, terms.subspan(terms.size() / 2)), [&](const Totals& right) {
        return std::ranges::binary_search(
            left_sums, Totals{target.row_count - right.row_count, target.amount - right.amount});
      });
}

}  // namespace

Ledger::Ledger(SystemRuntime& runtime, const Group& group)
    : runtime_(runtime),
      group_(group),
      databases_(group.account_count * group.active_database_count) {
  for (std::size_t index = 0; index < databases_.size(); ++index) {
    databases_[index].name = group.get_database_name(index / group.active_database_count,
                                                     index % group.active_database_count);
  }
  read_totals([](DatabaseLedger& database, std::size_t table_index, Totals totals) {
    database.initial[table_index] = totals;
  });
}

std::vector<std::string> Ledger::find_mismatches() {
  Mutex mutex;
  std::vector<std::string> mismatches;
  read_totals([&](DatabaseLedger& database, std::size_t table_index, Totals actual) {
    const Totals expected = database.initial[table_index] + database.acknowledged[table_index];
    std::vector<Totals> unknown;
    for (const auto& commit : database.unknown) {
      if (commit[table_index] != Totals{}) {
        unknown.push_back(commit[table_index]);
      }
    }
    if (unknown.size() > kMaxUnknownWrites || !is_reachable(actual, expected, unknown)) {
      const std::lock_guard guard(mutex);
      mismatches.push_back(
          fmt::format("{}.t{}: rows={} expected_rows={} total={} expected_total={} "
                      "unknown_writes={} (limit {})",
                      database.name, table_index, actual.row_count, expected.row_count,
                      actual.amount, expected.amount, unknown.size(), kMaxUnknownWrites));
    }
  });
  return mismatches;
}

void Ledger::read_totals(TableVisitor visit_table) {
  if (group_.workload == Workload::kPointRead) {
    return;  // The group that writes to these accounts checks them.
  }
  visit_accounts(runtime_, group_, [&](Connection& connection, std::size_t account_index) {
    for (std::size_t index = 0; index < group_.active_database_count * kTableCount; ++index) {
      DatabaseLedger& database =
          databases_[account_index * group_.active_database_count + index / kTableCount];
      const std::size_t table_index = index % kTableCount;
      Totals totals;
      connection.query_rows(
          fmt::format("SELECT COUNT(*), SUM(total) FROM {}.t{}", database.name, table_index),
          [&](const char* const* values) {
            totals = {std::stoull(values[0]), values[1] == nullptr ? 0 : std::stoull(values[1])};
          });
      visit_table(database, table_index, totals);
    }
  });
}

}  // namespace tenantdb::load
