#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulator/environment/random.h"
#include "simulator/workload/history.h"
#include "txn/transaction.h"

namespace tenantdb::simulator {

// Databases 1 to this always exist.
inline constexpr std::uint32_t kDatabaseCount = 3;

// What one statement did. It counts only if the statement ends successfully.
struct StatementContext {
  txn::Transaction& transaction;
  Changes changes;  // Of the transaction so far.
  Reads snapshot_reads;
  std::vector<Reads> locking_reads;  // Each element is from one state.
};

// A statement may run several times, on different servers.
using Statement = std::function<Result<void>(StatementContext&)>;

// One client transaction.
struct Program {
  txn::TransactionOptions options;
  std::vector<Statement> statements;
  Duration think_time{};  // After each statement.
  bool rolls_back = false;
  bool is_read_only = false;
};

// `tag` is unique, and becomes part of every value that the program writes.
Program draw_program(Random& random, const std::string& tag);
// An autocommit insert into two databases, which conflicts with no other.
Program make_burst_program(Random& random, const std::string& tag);

// Returns all of the account's data.
Result<Contents> read_contents(txn::Transaction& transaction);

}  // namespace tenantdb::simulator
