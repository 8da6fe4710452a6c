#pragma once

#include <boost/json/fwd.hpp>
#include <functional>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "mysql/options.h"

namespace tenantdb::server {

struct LoggingOptions {
  std::string level = "info";
  std::string format = "text";
};

// Directs the process's log to standard error.
void configure_logging(const LoggingOptions& options);

// Splits "what happened: key=value key=value" into the members "event" and "fields". A repeated key
// keeps its first value, so that text at the end of a message cannot replace an earlier field.
boost::json::object parse_log_message(std::string_view message);

// Returns a hook that logs slow queries, a bounded number each second.
std::function<void(const mysql::SlowQuery&)> make_slow_query_logger(Runtime& runtime);

}  // namespace tenantdb::server
