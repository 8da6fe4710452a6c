// Cordoning a server for maintenance; see journal/maintenance.md.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>
#include <utility>

#include "server/admin/operations.h"

namespace tenantdb::server {
namespace {

constexpr Duration kAdmissionPause = 10s;
constexpr Duration kMaxCordonDuration = 30 * 24h;

// The file lists the identifiers of the accounts that `uncordon` brings back, one on each line.
std::string get_list_path(const ServerParts& server) {
  return server.data_directory + "/cordoned_accounts";
}

std::string format_id(const cluster::CopyStatus& copy) {
  return fmt::format("{:016x}", to_number(copy.record.id));
}

Result<std::set<std::string>> read_cordoned_accounts(const ServerParts& server) {
  const Result<std::string> text = server.runtime.run_blocking(
      [&] { return read_file(server.file_system, get_list_path(server)); });
  if (text.has_error(ErrorCode::kNotFound)) {
    return std::set<std::string>();
  }
  TDB_TRY(text);
  return std::set<std::string>(absl::StrSplit(*text, '\n', absl::SkipEmpty()));
}

Result<void> write_cordoned_accounts(const ServerParts& server, const std::set<std::string>& ids) {
  return server.runtime.run_blocking([&] {
    return replace_file(server.file_system, get_list_path(server),
                        fmt::format("{}\n", fmt::join(ids, "\n")));
  });
}

}  // namespace

OperationResult pause_admission(const ServerParts& server, Request& /*request*/) {
  server.node.pause_admission(kAdmissionPause);
  return json::object();
}

OperationResult cordon_server(const ServerParts& server, Request& request) {
  const std::uint64_t duration_ms = get_number(request.get_parameters(), "duration_ms");
  if (duration_ms == 0 || std::cmp_greater(duration_ms, kMaxCordonDuration / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a cordon lasts from 1 ms to 30 days: duration_ms={}", duration_ms);
  }
  // A repeated or extended cordon keeps the accounts that have left already.
  TDB_ASSIGN(std::set<std::string> ids, read_cordoned_accounts(server));
  for (const cluster::CopyStatus& copy : server.node.list_copies()) {
    if (copy.role == cluster::CopyRole::kOwner && !copy.record.move) {
      ids.insert(format_id(copy));
    }
  }
  TDB_TRY(write_cordoned_accounts(server, ids));
  TDB_TRY(server.node.set_cordon_end_time(
      server.runtime.get_wall_time() + std::chrono::milliseconds(duration_ms),
      server.runtime.now() + kOperationTimeout));
  return json::object{{"account_count", ids.size()}};
}

OperationResult uncordon_server(const ServerParts& server, Request& /*request*/) {
  TDB_ASSIGN(const std::set<std::string> ids, read_cordoned_accounts(server));
  TDB_TRY(server.node.set_cordon_end_time({}, server.runtime.now() + kOperationTimeout));
  json::array names;
  for (const cluster::CopyStatus& copy : server.node.list_copies()) {
    if (copy.role != cluster::CopyRole::kRetired && !copy.lacks_labels && !copy.record.drop &&
        ids.contains(format_id(copy))) {
      names.emplace_back(copy.record.name);
    }
  }
  return json::object{{"account_count", ids.size()}, {"accounts", std::move(names)}};
}

OperationResult forget_cordoned_accounts(const ServerParts& server, Request& /*request*/) {
  TDB_TRY(write_cordoned_accounts(server, {}));
  return json::object();
}

}  // namespace tenantdb::server
