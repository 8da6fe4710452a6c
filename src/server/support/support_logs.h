#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/task_group.h"
#include "mysql/options.h"
#include "server/support/daily_log.h"

namespace tenantdb {
class ResourceGovernor;
}

namespace tenantdb::server {

struct AdministrativeChange {
  std::string operator_name;  // The holder of the certificate.
  std::string address;
  std::string operation;
  json::object parameters;  // The values of passwords are never stored.
  Result<void> result;
};

// What one server remembers for support work: administrative changes, the accounts' use of
// resources, and slow statements. Commands merge the logs of all servers. Thread-safe.
class SupportLogs {
 public:
  SupportLogs(Runtime& runtime, FileSystem& file_system, const std::string& directory);
  ~SupportLogs() { stop(); }

  // `governor` must outlive stop().
  void start(ResourceGovernor& governor);
  // Writes what is pending.
  void stop();

  // Also writes to the process's log.
  void record_change(const AdministrativeChange& change);
  // Never suspends. It drops statements beyond a rate, for each account and in all.
  void record_slow_query(const mysql::SlowQuery& query);

  // As DailyLog::read_entries(), with the entries that are not written yet.
  Result<json::array> read_changes(const std::optional<std::string>& account, WallTime since,
                                   std::size_t limit);
  Result<json::array> read_usage(const std::string& account, WallTime since, std::size_t limit);
  Result<json::array> read_slow_queries(const std::string& account, WallTime since,
                                        std::size_t limit);

 private:
  void run_writer();
  void write_slow_queries() TDB_REQUIRES(write_mutex_);
  void write_usage() TDB_REQUIRES(write_mutex_);
  // Logs the first of consecutive errors.
  void append_entries(DailyLog& log, const std::vector<json::object>& entries);

  Runtime& runtime_;
  DailyLog changes_;
  DailyLog usage_;
  DailyLog slow_queries_;
  ResourceGovernor* governor_ = nullptr;
  std::atomic<bool> has_failed_ = false;
  Mutex write_mutex_;  // Held while pending entries are on their way to a file.
  WallTime usage_start_time_ TDB_GUARDED_BY(write_mutex_);
  ThreadMutex mutex_;
  std::vector<json::object> pending_queries_ TDB_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, int> pending_query_counts_ TDB_GUARDED_BY(mutex_);
  Event stopped_;
  TaskGroup tasks_{runtime_};
};

}  // namespace tenantdb::server
