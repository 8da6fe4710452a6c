#include "simulator/workload/history.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <limits>

#include "txn/space.h"

namespace tenantdb::simulator {
namespace {

// Commit n is log[n - 1], and state n is the one after it.
using StateNumber = std::uint64_t;

struct StateRange {
  StateNumber first = 0;
  StateNumber last = std::numeric_limits<StateNumber>::max();
};

// An operation that took effect in one of `states`, at some instant between two ticks.
struct Operation {
  StateRange states;
  Tick start;
  Tick end;
  std::string description;
};

template <typename... Arguments>
Error make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kCorruption, format, std::forward<Arguments>(arguments)...);
}

std::string describe(const Value& bytes) {
  return bytes ? absl::CHexEscape(bytes->substr(0, 32)) : "(absent)";
}

std::set<DatabaseId> list_databases(const Changes& changes) {
  std::set<DatabaseId> databases;
  for (const auto& [key, write] : changes.writes) {
    databases.insert(txn::get_key_space(key).database);
  }
  for (const std::string& prefix : changes.dropped_prefixes) {
    databases.insert(DatabaseId{load_big_endian<std::uint32_t>(prefix.data())});
  }
  return databases;
}

class HistoryChecker {
 public:
  HistoryChecker(const History& history, const FinalState& state)
      : history_(history), state_(state) {}

  Result<void> check() {
    for (StateNumber number = 1; number <= state_.log.size(); ++number) {
      if (state_.log[number - 1].is_fragment) {
        continue;
      }
      TDB_TRY(check_commit(number, state_.log[number - 1]));
      TDB_TRY(replay_commit(number, state_.log[number - 1]));
    }
    if (replayed_ != state_.contents) {
      return make_violation("P2: data differs from the replayed log: key_count={} expected={}",
                            state_.contents.size(), replayed_.size());
    }
    TDB_TRY(check_acknowledged_commits());
    TDB_TRY(check_seen_records());
    for (const Observation& observation : history_.observations) {
      TDB_TRY(add_observation(observation));
    }
    return check_real_time_order();
  }

 private:
  // The server's own commit, which only stores a receipt.
  bool is_abort_marker(const LoggedCommit& commit) const {
    return commit.has_abort_receipt && !history_.commits.contains(commit.id) &&
           commit.changes == Changes();
  }

  Result<void> check_commit(StateNumber number, const LoggedCommit& commit) {
    if (commit.epoch < std::exchange(last_epoch_, commit.epoch)) {
      return make_violation("P3: the epoch fell: sequence={} epoch={}", number,
                            to_number(commit.epoch));
    }
    if (is_abort_marker(commit)) {
      return {};
    }
    const auto entry = history_.commits.find(commit.id);
    if (entry == history_.commits.end() || entry->second.outcome == Outcome::kRolledBack) {
      return make_violation("P1: log holds a transaction that did not commit: sequence={}", number);
    }
    const CommitAttempt& attempt = entry->second;
    if (!logged_ids_.insert(commit.id).second) {
      return make_violation("P1: transaction is logged twice: sequence={}", number);
    }
    if (list_databases(commit.changes) != list_databases(attempt.changes)) {
      return make_violation("P5: commit is missing from a database's log: sequence={}", number);
    }
    if (commit.changes != attempt.changes) {
      return make_violation("P1: logged changes differ from the transaction's: sequence={}",
                            number);
    }
    const std::string& writer = epoch_writers_.emplace(commit.epoch, attempt.process).first->second;
    if (writer != attempt.process) {
      return make_violation("P3: two writers share an epoch: sequence={} epoch={} {} {}", number,
                            to_number(commit.epoch), writer, attempt.process);
    }
    const bool is_acknowledged = attempt.outcome == Outcome::kAcknowledged;
    operations_.push_back({{number, number},
                           attempt.start,
                           is_acknowledged ? attempt.end : std::numeric_limits<Tick>::max(),
                           fmt::format("commit {} on {}", number, attempt.process)});
    return {};
  }

  Result<void> replay_commit(StateNumber number, const LoggedCommit& commit) {
    for (const auto& [database, position] : commit.positions) {
      if (position != get_successor(std::exchange(positions_[database], position))) {
        return make_violation("P2: gap in positions: sequence={} database={} position={}", number,
                              to_number(database), to_number(position));
      }
    }
    for (const std::string& prefix : commit.changes.dropped_prefixes) {
      std::erase_if(replayed_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
    }
    for (const auto& [key, write] : commit.changes.writes) {
      auto node = replayed_.extract(key);
      if (const Value actual = node ? Value(node.mapped()) : Value(); actual != write.before) {
        return make_violation("P2: lost update: sequence={} key={} before={} replayed={}", number,
                              describe(key), describe(write.before), describe(actual));
      }
      if (write.after) {
        replayed_[key] = *write.after;
      }
      if (const auto previous = versions_.find({key, write.before}); previous != versions_.end()) {
        previous->second.last = number - 1;
      } else {
        versions_[{key, write.before}] = {0, number - 1};
      }
      versions_[{key, write.after}] = {.first = number};
    }
    return {};
  }

  Result<void> check_acknowledged_commits() const {
    for (const auto& [id, attempt] : history_.commits) {
      if (attempt.outcome == Outcome::kAcknowledged && !logged_ids_.contains(id)) {
        return make_violation("P1: acknowledged commit is lost: id={:016x} process={}",
                              to_number(id), attempt.process);
      }
    }
    return {};
  }

  Result<void> check_seen_records() const {
    for (const SeenRecord& record : history_.seen_records) {
      // A rejected disk image may end with a commit that has no outcome, and that the recovered
      // disk lacks.
      const auto attempt = history_.commits.find(record.transaction_id);
      if (record.needs_recovery && attempt != history_.commits.end() &&
          attempt->second.outcome == Outcome::kUnknown) {
        continue;
      }
      const StateNumber number = to_number(record.sequence);
      if (number > state_.log.size() ||
          !state_.log[number - 1].record_hashes.contains(record.hash)) {
        return make_violation("P1: a log reader saw an uncommitted record: sequence={} process={}",
                              number, record.process);
      }
    }
    return {};
  }

  Result<void> add_observation(const Observation& observation) {
    StateRange states;
    for (const auto& [key, value] : observation.values) {
      const auto version = versions_.find({key, value});
      if (version != versions_.end()) {
        states = {std::max(states.first, version->second.first),
                  std::min(states.last, version->second.last)};
      } else if (value) {
        return make_violation("P1: read returned an uncommitted value: key={} value={} process={}",
                              describe(key), describe(value), observation.process);
      }
    }
    if (states.first > states.last) {
      return make_violation("P5: read mixes the states before {} and from {}: process={}",
                            states.last + 1, states.first, observation.process);
    }
    operations_.push_back(
        {states, observation.start, observation.end, "read on " + observation.process});
    return {};
  }

  // No operation may take effect before one that ended before it started.
  Result<void> check_real_time_order() {
    std::vector<Operation> by_end = operations_;
    std::ranges::sort(by_end, {}, &Operation::end);
    std::ranges::sort(operations_, {}, &Operation::start);
    auto ended = by_end.begin();
    const Operation* newest = nullptr;
    for (const Operation& operation : operations_) {
      for (; ended != by_end.end() && ended->end < operation.start; ++ended) {
        if (newest == nullptr || ended->states.first > newest->states.first) {
          newest = &*ended;
        }
      }
      if (newest != nullptr && operation.states.last < newest->states.first) {
        return make_violation("P4: {} is at state {} or earlier, but started after {} at state {}",
                              operation.description, operation.states.last, newest->description,
                              newest->states.first);
      }
    }
    return {};
  }

  const History& history_;
  const FinalState& state_;
  std::set<TransactionId> logged_ids_;
  std::map<Epoch, std::string> epoch_writers_;
  Epoch last_epoch_{};
  std::map<DatabaseId, LogPosition> positions_;
  Contents replayed_;
  std::map<std::pair<std::string, Value>, StateRange> versions_;
  std::vector<Operation> operations_;
};

}  // namespace

Result<void> check_unique_writes(const History& history, const Contents& contents) {
  std::map<std::string, int> write_counts;
  std::set<std::string> dropped_prefixes;
  for (const auto& [id, attempt] : history.commits) {
    if (attempt.outcome != Outcome::kRolledBack) {
      for (const auto& [key, write] : attempt.changes.writes) {
        ++write_counts[key];
      }
      dropped_prefixes.insert(attempt.changes.dropped_prefixes.begin(),
                              attempt.changes.dropped_prefixes.end());
    }
  }
  const auto is_unique = [&](const std::string& key) {
    return write_counts[key] == 1 &&
           std::ranges::none_of(dropped_prefixes,
                                [&](const std::string& prefix) { return key.starts_with(prefix); });
  };
  for (const auto& [id, attempt] : history.commits) {
    for (const auto& [key, write] : attempt.changes.writes) {
      if (attempt.outcome == Outcome::kAcknowledged && is_unique(key) &&
          (contents.contains(key) ? Value(contents.at(key)) : Value()) != write.after) {
        return make_violation("P1: acknowledged write is lost: id={:016x} process={}",
                              to_number(id), attempt.process);
      }
    }
  }
  return {};
}

Result<void> check_history(const History& history, const FinalState& state) {
  return HistoryChecker(history, state).check();
}

}  // namespace tenantdb::simulator
