#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <string>

#include "load/ledger.h"

namespace tenantdb::load {

// One operation, with its retries.
struct Sample {
  TimePoint start;
  float queue_milliseconds;  // From its scheduled time to `start`.
  float wait_milliseconds;   // From `start` to the last reply, less the think time.

  float get_latency_milliseconds() const { return queue_milliseconds + wait_milliseconds; }
};

struct ClientLog {
  std::deque<Sample> samples;
  std::map<std::string, std::uint64_t> error_counts;  // By error number and message.
  std::uint64_t wrong_answer_count = 0;
};

// The databases that a client chooses from, as indexes into Ledger::get_databases().
struct DatabaseChoice {
  std::size_t first_index;
  std::discrete_distribution<std::size_t>::param_type weights;
};

// One application process: runs a group's workload, one operation at a time, and checks replies.
class Client {
 public:
  Client(SystemRuntime& runtime, const Group& group, Ledger& ledger, const DatabaseChoice& choice,
         std::size_t client_index, std::uint64_t seed);

  // Does nothing for a workload that connects per operation. A failure is logged as an error.
  void connect_early();
  // A `rate` of 0 runs operations back to back.
  ClientLog run_until(const std::atomic<TimePoint>& end, double rate);
  // Runs this client's share of the accounts in each wave that begins within `duration`.
  ClientLog run_waves(TimePoint start, Duration duration);

 private:
  // Repeats the operation until it succeeds or `end` has passed, and logs it. Returns its end.
  TimePoint run_operation(std::size_t database_index, TimePoint scheduled,
                          const std::atomic<TimePoint>& end);
  bool try_operation(std::size_t database_index);
  void run_autocommit(DatabaseLedger& database);
  void run_transaction(DatabaseLedger& database);
  void run_contended_transaction(DatabaseLedger& database);
  void finish_transaction(DatabaseLedger& database);
  std::size_t choose_transaction_row();
  void run_page(DatabaseLedger& database);
  void run_cron_job(DatabaseLedger& database);
  void read_archive_row(const DatabaseLedger& database);
  void read_rows(const DatabaseLedger& database, std::size_t row_count);
  // `row_index` counts the preloaded rows of all tables.
  void update_row(const DatabaseLedger& database, std::size_t row_index);
  void insert_row(const DatabaseLedger& database);
  void write_row(const std::string& statement);
  void record_error(const SqlFailure& failure);
  std::size_t choose_below(std::size_t limit) { return random_() % limit; }

  SystemRuntime& runtime_;
  const Group& group_;
  Ledger& ledger_;
  const DatabaseChoice& choice_;
  const std::size_t client_index_;
  std::mt19937_64 random_;
  std::optional<Connection> connection_;
  ClientLog log_;

  // Of the current operation.
  DatabaseLedger::TableTotals writes_;
  bool is_committing_ = false;
  Duration think_time_ = 0s;
};

}  // namespace tenantdb::load
