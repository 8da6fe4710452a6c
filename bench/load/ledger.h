#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/sync.h"
#include "load/dataset.h"

namespace tenantdb::load {

// What a write adds to COUNT(*) and SUM(total) of its table. Amounts are random 32-bit numbers, so
// a lost or repeated write changes the sum.
struct Totals {
  std::uint64_t row_count = 0;
  std::uint64_t amount = 0;

  Totals operator+(const Totals& other) const {
    return {row_count + other.row_count, amount + other.amount};
  }
  auto operator<=>(const Totals&) const = default;
};

struct DatabaseLedger {
  using TableTotals = std::array<Totals, kTableCount>;

  std::string name;
  SpinLock lock;
  std::uint64_t commit_count = 0;  // Acknowledged during this run.
  TableTotals initial;
  TableTotals acknowledged;
  std::vector<TableTotals> unknown;  // Commits whose connection was lost.
};

// The expected contents of a group's active databases.
class Ledger {
 public:
  // Reads the current totals from the server.
  Ledger(SystemRuntime& runtime, const Group& group);

  // Ordered by account, then by database.
  std::span<DatabaseLedger> get_databases() { return databases_; }
  // Returns a message for each table whose contents are not its initial contents, plus every
  // acknowledged write once, plus some subset of the writes with an unknown outcome.
  std::vector<std::string> find_mismatches();

 private:
  using TableVisitor = absl::FunctionRef<void(DatabaseLedger&, std::size_t table_index, Totals)>;
  void read_totals(TableVisitor visit_table);

  SystemRuntime& runtime_;
  const Group& group_;
  std::vector<DatabaseLedger> databases_;
};

}  // namespace tenantdb::load
