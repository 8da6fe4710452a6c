#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace tenantdb::load {

inline constexpr std::size_t kArchiveRowBytes = 512;

enum class Workload : std::uint8_t {
  kAutocommit,   // 80% one-row UPDATE, 20% INSERT.
  kTransaction,  // BEGIN, two UPDATEs, one INSERT and COMMIT, in five round trips.
  kContended,    // A transaction that writes back what it has read from one of a few rows.
  kHotRow,       // Autocommit UPDATE of one row.
  kPage,         // Connect, ten point reads, one range read, a write on 5% of pages, disconnect.
  kCron,         // Connect, read one row, update one row, disconnect.
  kPointRead,    // Read one of the rows within `archive_bytes`, beside any other group's writes.
};

// Accounts of the same shape under the same traffic. Account `i` is named `account_prefix` + `i`.
struct Group {
  std::string name;
  std::string account_prefix;  // By default `name`.
  std::string password;
  std::vector<std::string> addresses;  // Each account uses one; with kContended, all.
  std::size_t account_count = 1;
  std::size_t database_count = 1;         // Per account.
  std::size_t active_database_count = 0;  // The databases per account that get traffic; 0 is all.
  std::size_t row_count = 300;            // Preloaded per table.
  std::size_t archive_bytes = 0;          // Random bytes per account that traffic does not touch.
  Workload workload = Workload::kAutocommit;
  std::size_t connection_count = 1;
  double rate = 0;           // Operations per second in an open loop; 0 selects a closed loop.
  Duration think_time = 0s;  // Before each COMMIT.
  Duration stop_time = 0s;   // After the warm-up; 0 is the end of the scenario.
  bool retries = true;       // Otherwise a failed operation is given up, and has no latency.
  // For kCron: at this interval, each account runs one operation, all within a second.
  Duration wave_interval = std::chrono::minutes(1);

  bool connects_per_operation() const {
    return workload == Workload::kPage || workload == Workload::kCron;
  }
  // Per database.
  std::size_t get_archive_row_count() const {
    return archive_bytes / database_count / kArchiveRowBytes;
  }
  std::string get_account_name(std::size_t account_index) const;
  // Unique across accounts, so that MariaDB can take the same statements.
  std::string get_database_name(std::size_t account_index, std::size_t database_index) const;
};

struct Scenario {
  std::vector<Group> groups;
  std::size_t thread_count = 0;
  std::uint64_t seed = 1;
  Duration warmup = 1s;
  Duration duration = 10s;  // Extended until the last event has ended.
  // Shell commands, such as moves or faults, that run one after another under load. The command of
  // event `i` is number `i` modulo their count.
  std::vector<std::string> event_commands;
  std::size_t event_count = 0;
  Duration event_interval = 1s;
  // Adds a window without an event, as long as that event's, after each event and its interval.
  bool has_idle_windows = false;
  Duration timeline_step = 0s;  // 0 omits the timeline from the report.
};

// The JSON keys are the member names, with durations in seconds. Throws on invalid input.
Scenario parse_scenario(const std::string& json);

}  // namespace tenantdb::load
