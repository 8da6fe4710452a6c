#include "server/support/support_logs.h"

#include <boost/json/serialize.hpp>

#include "base/log.h"
#include "base/resources/resource_governor.h"

namespace tenantdb::server {
namespace {

using std::chrono::days;

constexpr Duration kWriteInterval = 1s;
constexpr std::chrono::minutes kUsageInterval{15};
constexpr std::size_t kShardCount = 16;
// In each kWriteInterval.
constexpr int kMaxAccountQueryCount = 20;
constexpr std::size_t kMaxQueryCount = 500;
constexpr std::size_t kMaxParameterBytes = 1024;

// The intervals of all servers begin together.
WallTime get_interval_start(WallTime time) {
  return time - time.time_since_epoch() % kUsageInterval;
}

json::object encode_usage(const std::string& account, WallTime start_time,
                          const UsageTotals& totals) {
  return {{"time_us", start_time.time_since_epoch().count()},
          {"account", account},
          {"cpu_us", totals.cpu_nanoseconds / 1000},
          {"read_bytes", totals.read_bytes},
          {"written_bytes", totals.written_bytes}};
}

json::object redact_parameters(const json::object& parameters) {
  json::object redacted;
  for (const auto& [key, value] : parameters) {
    if (key.find("password") != json::string_view::npos && !value.is_null()) {
      redacted[key] = "(hidden)";
    } else if (json::serialize(value).size() > kMaxParameterBytes) {
      redacted[key] = "(too long)";
    } else if (key != "expected_server" && key != "account" && !value.is_null()) {
      redacted[key] = value;
    }
  }
  return redacted;
}

}  // namespace

SupportLogs::SupportLogs(Runtime& runtime, FileSystem& file_system, const std::string& directory)
    : runtime_(runtime),
      changes_(runtime, file_system, {directory + "/audit", days(400), 256 << 20}),
      usage_(runtime, file_system, {directory + "/usage", days(35), 16 << 20, kShardCount}),
      slow_queries_(runtime, file_system, {directory + "/slow", days(7), 4 << 20, kShardCount}),
      usage_start_time_(get_interval_start(runtime.get_wall_time())) {}

void SupportLogs::start(ResourceGovernor& governor) {
  governor_ = &governor;
  governor.enable_totals();
  tasks_.spawn(
      "support logs", [this] { run_writer(); }, Placement::kBulkLoop);
}

void SupportLogs::stop() {
  stopped_.set();
  tasks_.join();
}

void SupportLogs::run_writer() {
  for (bool is_stopped = false; !is_stopped;) {
    is_stopped = stopped_.wait_until(runtime_.now() + kWriteInterval);
    const std::lock_guard guard(write_mutex_);
    write_slow_queries();
    if (is_stopped || get_interval_start(runtime_.get_wall_time()) != usage_start_time_) {
      write_usage();
    }
  }
}

void SupportLogs::write_slow_queries() {
  std::unique_lock lock(mutex_);
  const std::vector<json::object> entries = std::exchange(pending_queries_, {});
  pending_query_counts_.clear();
  lock.unlock();
  append_entries(slow_queries_, entries);
}

void SupportLogs::write_usage() {
  std::vector<json::object> entries;
  for (const auto& [account, totals] : governor_->take_totals()) {
    entries.push_back(encode_usage(account, usage_start_time_, totals));
  }
  usage_start_time_ = get_interval_start(runtime_.get_wall_time());
  append_entries(usage_, entries);
}

void SupportLogs::append_entries(DailyLog& log, const std::vector<json::object>& entries) {
  if (entries.empty()) {
    return;
  }
  const Result<void> result = log.append_entries(entries);
  if (!has_failed_.exchange(!result) && !result) {
    log_warning("cannot keep support records: {}", result.error().message);
  }
}

void SupportLogs::record_change(const AdministrativeChange& change) {
  const json::value* account = change.parameters.if_contains("account");
  const std::string account_name =
      account != nullptr && account->is_string() ? std::string(account->get_string()) : "";
  const std::string result = change.result ? "ok" : change.result.error().message;
  json::object parameters = redact_parameters(change.parameters);
  log_info("admin request: operation={} account={} result={} operator={} address={} parameters={}",
           change.operation, account_name.empty() ? "-" : account_name, result,
           change.operator_name, change.address, json::serialize(parameters));
  append_entries(changes_,
                 {{{"time_us", runtime_.get_wall_time().time_since_epoch().count()},
                   {"operator", change.operator_name},
                   {"address", change.address},
                   {"operation", change.operation},
                   {"account", account_name.empty() ? json::value() : json::value(account_name)},
                   {"parameters", std::move(parameters)},
                   {"result", result}}});
}

void SupportLogs::record_slow_query(const mysql::SlowQuery& query) {
  json::object entry = {{"time_us", runtime_.get_wall_time().time_since_epoch().count()},
                        {"account", query.account},
                        {"login", query.user},
                        {"host", query.client_host},
                        {"id", query.connection_id},
                        {"database", query.database},
                        {"duration_us", query.duration / 1us},
                        {"statement", query.statement}};
  const std::lock_guard guard(mutex_);
  if (pending_queries_.size() < kMaxQueryCount &&
      ++pending_query_counts_[std::string(query.account)] <= kMaxAccountQueryCount) {
    pending_queries_.push_back(std::move(entry));
  }
}

Result<json::array> SupportLogs::read_changes(const std::optional<std::string>& account,
                                              WallTime since, std::size_t limit) {
  return changes_.read_entries(account, since, limit);
}

Result<json::array> SupportLogs::read_usage(const std::string& account, WallTime since,
                                            std::size_t limit) {
  const std::lock_guard guard(write_mutex_);
  TDB_ASSIGN(json::array entries, usage_.read_entries(account, get_interval_start(since), limit));
  if (const UsageTotals totals = governor_->get_totals(account);
      totals.cpu_nanoseconds > 0 && since <= runtime_.get_wall_time()) {
    entries.push_back(encode_usage(account, usage_start_time_, totals));
  }
  return entries;
}

Result<json::array> SupportLogs::read_slow_queries(const std::string& account, WallTime since,
                                                   std::size_t limit) {
  {
    const std::lock_guard guard(write_mutex_);
    write_slow_queries();
  }
  return slow_queries_.read_entries(account, since, limit);
}

}  // namespace tenantdb::server
