#include "load/client.h"

#include <algorithm>

namespace tenantdb::load {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr Duration kWaveDuration = 1s;
constexpr std::size_t kPointReadsPerPage = 10;
constexpr std::size_t kRowsPerRangeRead = 20;

}  // namespace

Client::Client(SystemRuntime& runtime, const Group& group, Ledger& ledger,
               const DatabaseChoice& choice, std::size_t client_index, std::uint64_t seed)
    : runtime_(runtime),
      group_(group),
      ledger_(ledger),
      choice_(choice),
      client_index_(client_index),
      random_(seed) {}

void Client::connect_early() {
  try {
    if (!group_.connects_per_operation()) {
      connection_.emplace(runtime_, group_, choice_.first_index / group_.active_database_count,
                          client_index_);
    }
  } catch (const SqlFailure& failure) {
    record_error(failure);
  }
}

// Each client's intervals, less its think time, vary between 0.5 and 1.5 times their mean. Over
// hundreds of clients the arrivals are close to a Poisson process, while a client rarely queues
// behind itself.
ClientLog Client::run_until(const std::atomic<TimePoint>& end, double rate) {
  const auto draw_interval = [&](double minimum) {
    const double share = std::uniform_real_distribution(minimum, minimum + 1)(random_);
    return std::chrono::duration_cast<Duration>(share * (1.0s / rate - group_.think_time));
  };
  std::discrete_distribution<std::size_t> distribution;
  TimePoint scheduled = runtime_.now() + (rate > 0 ? draw_interval(0) : 0s);
  while (true) {
    while (runtime_.now() < std::min(scheduled, end.load())) {
      runtime_.sleep_until(std::min(scheduled, runtime_.now() + 1s));
    }
    if (runtime_.now() >= end.load()) {
      break;
    }
    const TimePoint finish =
        run_operation(choice_.first_index + distribution(random_, choice_.weights), scheduled, end);
    scheduled = rate > 0 ? scheduled + think_time_ + draw_interval(0.5) : finish;
  }
  connection_.reset();
  return std::move(log_);
}

ClientLog Client::run_waves(TimePoint start, Duration duration) {
  const std::atomic<TimePoint> end = start + duration;
  const std::size_t database_count = ledger_.get_databases().size();
  for (TimePoint wave_start = start; wave_start < end.load(); wave_start += group_.wave_interval) {
    for (std::size_t index = client_index_; index < database_count;
         index += group_.connection_count) {
      const TimePoint scheduled =
          wave_start + Duration(kWaveDuration.count() * index / database_count);
      runtime_.sleep_until(scheduled);
      run_operation(index, scheduled, end);
    }
  }
  return std::move(log_);
}

TimePoint Client::run_operation(std::size_t database_index, TimePoint scheduled,
                                const std::atomic<TimePoint>& end) {
  const TimePoint start = runtime_.now();
  think_time_ = 0s;
  while (!try_operation(database_index) && runtime_.now() < end.load()) {
    if (!group_.retries) {
      return runtime_.now();
    }
    runtime_.sleep_for(kRetryDelay);
  }
  const TimePoint finish = runtime_.now();
  log_.samples.push_back({start, static_cast<float>(to_milliseconds(start - scheduled)),
                          static_cast<float>(to_milliseconds(finish - start - think_time_))});
  return finish;
}

bool Client::try_operation(std::size_t database_index) {
  DatabaseLedger& database = ledger_.get_databases()[database_index];
  writes_ = {};
  is_committing_ = false;
  try {
    if (!connection_) {
      connection_.emplace(runtime_, group_, database_index / group_.active_database_count,
                          client_index_);
    }
    if (group_.workload == Workload::kTransaction) {
      run_transaction(database);
    } else if (group_.workload == Workload::kContended) {
      run_contended_transaction(database);
    } else if (group_.workload == Workload::kPage) {
      run_page(database);
    } else if (group_.workload == Workload::kCron) {
      run_cron_job(database);
    } else if (group_.workload == Workload::kPointRead) {
      read_archive_row(database);
    } else {
      run_autocommit(database);
    }
  } catch (const SqlFailure& failure) {
    record_error(failure);
    connection_.reset();
    if (is_committing_ && failure.is_connection_lost()) {
      const std::lock_guard guard(database.lock);
      database.unknown.push_back(writes_);
    }
    return false;
  }
  if (is_committing_) {
    const std::lock_guard guard(database.lock);
    ++database.commit_count;
    std::ranges::transform(database.acknowledged, writes_, database.acknowledged.begin(),
                           std::plus());
  }
  return true;
}

void Client::run_autocommit(DatabaseLedger& database) {
  is_committing_ = true;
  if (group_.workload == Workload::kHotRow) {
    update_row(database, 0);
  } else if (choose_below(5) == 0) {
    insert_row(database);
  } else {
    update_row(database, choose_below(kTableCount * group_.row_count));
  }
}

// With a think time each client has its own rows, or waits for row locks would hide every stall.
std::size_t Client::choose_transaction_row() {
  const std::size_t row_count = kTableCount * group_.row_count;
  const std::size_t rows_per_client = row_count / group_.connection_count;
  return group_.think_time > 0s && rows_per_client > 0
             ? client_index_ * rows_per_client + choose_below(rows_per_client)
             : choose_below(row_count);
}

// Locks rows in ascending order, so that a deadlock is a server's fault.
void Client::run_transaction(DatabaseLedger& database) {
  const std::size_t first_row = choose_transaction_row();
  const std::size_t second_row = choose_transaction_row();
  connection_->execute("BEGIN");
  update_row(database, std::min(first_row, second_row));
  update_row(database, std::max(first_row, second_row));
  finish_transaction(database);
}

// The ledger shows a lost update if the row's lock was ever given to another transaction.
void Client::run_contended_transaction(DatabaseLedger& database) {
  constexpr std::size_t kContendedRowCount = 16;
  const std::size_t id = 1 + choose_below(std::min(kContendedRowCount, group_.row_count));
  const std::uint64_t amount = 1 + (random_() >> 32);
  std::uint64_t total = 0;
  connection_->execute("BEGIN");
  connection_->query_rows(
      fmt::format("SELECT total FROM {}.t0 WHERE id = {} FOR UPDATE", database.name, id),
      [&](const char* const* values) { total = std::stoull(values[0]); });
  writes_[0].amount += amount;
  write_row(
      fmt::format("UPDATE {}.t0 SET total = {} WHERE id = {}", database.name, total + amount, id));
  finish_transaction(database);
}

void Client::finish_transaction(DatabaseLedger& database) {
  insert_row(database);
  if (group_.think_time > 0s) {
    const TimePoint start = runtime_.now();
    runtime_.sleep_for(group_.think_time);
    think_time_ += runtime_.now() - start;
  }
  is_committing_ = true;
  connection_->execute("COMMIT");
}

void Client::run_page(DatabaseLedger& database) {
  for (std::size_t index = 0; index < kPointReadsPerPage; ++index) {
    read_rows(database, 1);
  }
  read_rows(database, std::min(kRowsPerRangeRead, group_.row_count));
  if (choose_below(20) == 0) {
    run_autocommit(database);
  }
  connection_.reset();
}

void Client::run_cron_job(DatabaseLedger& database) {
  read_rows(database, 1);
  is_committing_ = true;
  update_row(database, choose_below(kTableCount * group_.row_count));
  connection_.reset();
}

void Client::read_archive_row(const DatabaseLedger& database) {
  const std::size_t id = 1 + choose_below(group_.get_archive_row_count());
  std::string rows;
  connection_->query_rows(
      fmt::format("SELECT id, LENGTH(payload) FROM {}.archive WHERE id = {}", database.name, id),
      [&](const char* const* values) { rows += fmt::format("{} {}", values[0], values[1]); });
  log_.wrong_answer_count += rows != fmt::format("{} {}", id, kArchiveRowBytes);
}

void Client::read_rows(const DatabaseLedger& database, std::size_t row_count) {
  std::size_t id = 1 + choose_below(group_.row_count - row_count + 1);
  const std::size_t end_id = id + row_count;
  const std::string condition =
      row_count == 1 ? fmt::format("id = {}", id)
                     : fmt::format("id BETWEEN {} AND {} ORDER BY id", id, end_id - 1);
  bool is_correct = true;
  connection_->query_rows(fmt::format("SELECT id, k, pad FROM {}.t{} WHERE {}", database.name,
                                      choose_below(kTableCount), condition),
                          [&](const char* const* values) {
                            is_correct &=
                                values[0] == std::to_string(id) && values[2] == generate_pad(id);
                            ++id;
                          });
  log_.wrong_answer_count += !is_correct || id != end_id;
}

void Client::update_row(const DatabaseLedger& database, std::size_t row_index) {
  const std::size_t table_index = row_index / group_.row_count;
  const std::uint64_t amount = 1 + (random_() >> 32);
  writes_[table_index].amount += amount;
  write_row(fmt::format("UPDATE {}.t{} SET k = {}, total = total + {} WHERE id = {}", database.name,
                        table_index, random_() >> 33, amount, 1 + row_index % group_.row_count));
}

void Client::insert_row(const DatabaseLedger& database) {
  const std::size_t table_index = choose_below(kTableCount);
  const std::uint64_t amount = random_() >> 32;
  writes_[table_index] = writes_[table_index] + Totals{1, amount};
  write_row(fmt::format("INSERT INTO {}.t{} (k, total, pad) VALUES ({}, {}, '{}')", database.name,
                        table_index, random_() >> 33, amount, generate_pad(random_())));
}

void Client::write_row(const std::string& statement) {
  log_.wrong_answer_count += connection_->execute(statement) != 1;
}

void Client::record_error(const SqlFailure& failure) {
  ++log_.error_counts[fmt::format("{}: {}", failure.get_error_number(), failure.what())];
}

}  // namespace tenantdb::load
