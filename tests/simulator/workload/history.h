#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

// What clients did and saw in one account, and the check of that against its change logs.
namespace tenantdb::simulator {

using Value = std::optional<std::string>;
using Contents = std::map<std::string, std::string>;  // By engine key.
using Reads = std::map<std::string, Value>;           // By engine key.
// Orders the events of one History in real time.
using Tick = std::uint64_t;

struct Write {
  Value before;
  Value after;

  bool operator==(const Write&) const = default;
};

// The effect of one transaction.
struct Changes {
  std::map<std::string, Write> writes;     // By engine key.
  std::set<std::string> dropped_prefixes;  // Of engine keys.
  std::map<DatabaseId, std::string> annotations;

  bool operator==(const Changes&) const = default;
};

enum class Outcome : std::uint8_t { kRolledBack, kUnknown, kAcknowledged };

struct CommitAttempt {
  Changes changes;
  Outcome outcome = Outcome::kUnknown;
  std::string process;
  Tick start = 0;
  Tick end = 0;  // If acknowledged.
};

// Values that were read together from one state. Each is nullopt only before its key's first write,
// and no key has the same value twice.
struct Observation {
  Reads values;
  std::string process;
  Tick start = 0;
  Tick end = 0;
};

// A change record that a log reader was given, on any copy.
struct SeenRecord {
  Sequence sequence{};
  std::uint64_t hash = 0;
  std::string process;
  TransactionId transaction_id{};
  bool needs_recovery = false;  // Of the account. export_change_log() then refuses to read.
};

struct History {
  Tick advance_clock() { return ++clock; }

  Tick clock = 0;
  std::map<TransactionId, CommitAttempt> commits;
  std::deque<Observation> observations;
  std::vector<SeenRecord> seen_records;
};

struct LoggedCommit {
  TransactionId id{};
  Epoch epoch{};
  Changes changes;
  std::map<DatabaseId, LogPosition> positions;
  std::set<std::uint64_t> record_hashes;
  bool has_abort_receipt = false;  // Its receipt records aborts, and nothing else.
  bool is_fragment =
      false;  // The sequence is a fragment's, and no change log has a record with it.
};

// An account at the end of a simulation.
struct FinalState {
  std::vector<LoggedCommit> log;  // From sequence 1.
  Contents contents;
  bool has_whole_log = true;  // False if retention has overtaken an archive without pins.
};

// Checks P1 without the log, for the keys that only one commit can have changed.
Result<void> check_unique_writes(const History& history, const Contents& contents);

// Checks promises P1 to P5. The error names the promise and the first violation.
Result<void> check_history(const History& history, const FinalState& state);

}  // namespace tenantdb::simulator
