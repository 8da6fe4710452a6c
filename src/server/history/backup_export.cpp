#include "base/task_group.h"
#include "server/history/backup_time.h"
#include "server/history/commit_feed.h"
#include "server/history/operations.h"
#include "server/history/snapshot_archive.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

using Export = absl::FunctionRef<Result<void>(const LocalCopy&)>;

// Any copy will do if the request names a "sequence" that the owner has reached.
Result<LocalCopy> get_current_copy(const ServerParts& server, const json::object& parameters) {
  const std::string name = get_text(parameters, "account");
  const std::optional<std::uint64_t> sequence = find_number(parameters, "sequence");
  if (!sequence) {
    return get_owned_copy(server, name);
  }
  TDB_ASSIGN(LocalCopy copy, get_local_copy(server, name));
  if (to_number(copy.status.record.id) != get_number(parameters, "account_id")) {
    return make_error(ErrorCode::kNotOwner, "server={} holds another account of name={}",
                      server.name, name);
  }
  TDB_TRY(copy.account->wait_until_applied(Sequence{*sequence},
                                           server.runtime.now() + kOperationTimeout));
  return copy;
}

// Reading, hashing and encrypting stay off the loops that serve clients.
OperationResult run_export(const ServerParts& server, const Request& request, Export function) {
  TDB_ASSIGN(const LocalCopy copy, get_current_copy(server, request.get_parameters()));
  Result<void> result;
  TaskGroup exporter(server.runtime);
  exporter.spawn(
      "export", [&] { result = function(copy); }, Placement::kBulkLoop);
  exporter.join();
  TDB_TRY(result);
  return json::object();
}

}  // namespace

OperationResult export_snapshot(const ServerParts& server, Request& request) {
  return run_export(server, request, [&](const LocalCopy& copy) -> Result<void> {
    TDB_ASSIGN(const auto snapshot, copy.account->create_snapshot());
    TDB_ASSIGN(const SnapshotManifest manifest,
               make_manifest(*copy.account, copy.status.record.name, *snapshot));
    return write_snapshot_archive(server.runtime, server.store.get_file_system(), manifest,
                                  snapshot->get_directory(),
                                  std::bind_front(&Request::write_output, &request));
  });
}

OperationResult export_commits(const ServerParts& server, Request& request) {
  const Sequence after{get_number(request.get_parameters(), "after")};
  const Sequence last{get_number(request.get_parameters(), "sequence")};
  return run_export(server, request, [&](const LocalCopy& copy) -> Result<void> {
    TDB_ASSIGN(CommitFeed feed, CommitFeed::open(*copy.account, after));
    return feed.feed_commits(last, std::bind_front(&Request::write_output, &request));
  });
}

OperationResult get_backup_point(const ServerParts& server, Request& request) {
  const WallTime now = server.runtime.get_wall_time();
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  const changelog::Head head = copy.account->get_progress().sequenced;
  const cluster::AccountRecord& record = copy.status.record;
  return json::object{
      {"account_id", to_number(record.id)},
      {"standby", record.standby ? json::value(record.standby->server) : json::value()},
      {"sequence", to_number(head.sequence)},
      {"hash", head.hash},
      {"time", format_time(now)}};
}

OperationResult record_backup(const ServerParts& server, Request& request) {
  const auto age = std::chrono::milliseconds(get_number(request.get_parameters(), "age_ms"));
  TDB_TRY(server.backup_time.set_time(server.runtime.get_wall_time() - age));
  return json::object();
}

}  // namespace tenantdb::server
