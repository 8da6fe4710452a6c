// The operations that read a server's SupportLogs.

#include "server/admin/operations.h"
#include "server/support/support_logs.h"

namespace tenantdb::server {
namespace {

constexpr std::uint64_t kMaxEntryCount = 100'000;

WallTime get_since(const Request& request) {
  return WallTime(std::chrono::microseconds(std::min<std::uint64_t>(
      find_number(request.get_parameters(), "since_us").value_or(0), INT64_MAX)));
}

std::size_t get_limit(const Request& request) {
  return std::min(find_number(request.get_parameters(), "limit").value_or(kMaxEntryCount),
                  kMaxEntryCount);
}

OperationResult make_response(const ServerParts& server, Result<json::array> entries) {
  TDB_TRY(entries);
  for (json::value& entry : *entries) {
    entry.as_object()["server"] = server.name;
  }
  return json::object{{"entries", std::move(*entries)}};
}

}  // namespace

OperationResult list_changes(const ServerParts& server, Request& request) {
  return make_response(server,
                       server.logs->read_changes(find_text(request.get_parameters(), "account"),
                                                 get_since(request), get_limit(request)));
}

OperationResult list_usage(const ServerParts& server, Request& request) {
  return make_response(server,
                       server.logs->read_usage(get_text(request.get_parameters(), "account"),
                                               get_since(request), get_limit(request)));
}

OperationResult list_slow_queries(const ServerParts& server, Request& request) {
  return make_response(server,
                       server.logs->read_slow_queries(get_text(request.get_parameters(), "account"),
                                                      get_since(request), get_limit(request)));
}

}  // namespace tenantdb::server
