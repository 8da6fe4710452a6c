#include "server/logging.h"

#include <spdlog/formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "base/log.h"
#include "base/sync.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

namespace json = boost::json;

constexpr int kMaxSlowQueriesPerSecond = 20;
constexpr std::size_t kMaxLoggedStatementBytes = 2048;

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& output) override {
    const std::string_view message(entry.payload.data(), entry.payload.size());
    json::object line = {
        {"time", format_time(std::chrono::time_point_cast<WallTime::duration>(entry.time))},
        {"level", spdlog::level::to_string_view(entry.level).data()},
        {"message", message}};
    const json::object parts = parse_log_message(message);
    line.insert(parts.begin(), parts.end());
    output.append(json::serialize(line) + "\n");
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<JsonFormatter>();
  }
};

// Returns the index of the space before the next " key=" at or after `start`, or the size.
std::size_t find_field(std::string_view text, std::size_t start) {
  for (std::size_t space = text.find(' ', start); space != std::string_view::npos;
       space = text.find(' ', space + 1)) {
    const std::size_t key_end = text.find_first_not_of("abcdefghijklmnopqrstuvwxyz_", space + 1);
    if (key_end != std::string_view::npos && key_end > space + 1 && text[key_end] == '=') {
      return space;
    }
  }
  return text.size();
}

struct SlowQueryBudget {
  SpinLock lock;
  TimePoint period_end;
  int logged_count = 0;
};

}  // namespace

void configure_logging(const LoggingOptions& options) {
  auto logger =
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  if (options.format == "json") {
    logger->set_formatter(std::make_unique<JsonFormatter>());
  } else {
    logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  }
  logger->set_level(spdlog::level::from_str(options.level));
  spdlog::set_default_logger(std::move(logger));
}

json::object parse_log_message(std::string_view message) {
  json::object fields;
  for (std::size_t start = find_field(message, 0); start < message.size();) {
    const std::size_t separator = message.find('=', start);
    const std::size_t end = find_field(message, separator);
    fields.emplace(message.substr(start + 1, separator - start - 1),
                   message.substr(separator + 1, end - separator - 1));
    start = end;
  }
  return {{"event", message.substr(0, message.find(':'))}, {"fields", std::move(fields)}};
}

std::function<void(const mysql::SlowQuery&)> make_slow_query_logger(Runtime& runtime) {
  return [&runtime, budget = std::make_shared<SlowQueryBudget>()](const mysql::SlowQuery& query) {
    {
      const std::lock_guard lock(budget->lock);
      if (const TimePoint now = runtime.now(); now >= budget->period_end) {
        budget->period_end = now + 1s;
        budget->logged_count = 0;
      }
      if (++budget->logged_count > kMaxSlowQueriesPerSecond) {
        return;
      }
    }
    log_warning("slow query: duration_ms={:.1f} account={} user={} database={} statement={}",
                to_milliseconds(query.duration), query.account, query.user, query.database,
                query.statement.substr(0, kMaxLoggedStatementBytes));
  };
}

}  // namespace tenantdb::server
