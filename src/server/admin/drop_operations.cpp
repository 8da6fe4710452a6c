#include "server/admin/operations.h"
#include "server/history/dropped_snapshots.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

constexpr Duration kPollInterval = 5ms;

json::object describe_snapshot(const ServerParts& server, const DroppedSnapshot& snapshot) {
  const auto grace_period =
      std::chrono::duration_cast<WallTime::duration>(server.dropped_snapshots.get_grace_period());
  return {{"name", snapshot.manifest.account_name},
          {"account_id", to_number(snapshot.manifest.account_id)},
          {"server", server.name},
          {"copy_id", to_number(snapshot.copy_id)},
          {"sequence", to_number(snapshot.manifest.head.sequence)},
          {"bytes", snapshot.manifest.get_total_bytes()},
          {"drop_time", format_time(snapshot.drop_time)},
          {"expiry_time", format_time(snapshot.drop_time + grace_period)}};
}

// A copy without all of its history has no snapshot to keep.
Result<void> require_history(const ServerParts& server, const LocalCopy& copy, TimePoint deadline) {
  const auto history = server.node.wait_for_history(*copy.account, deadline);
  if (history && !history->is_complete) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "account={} is still fetching its change logs after a move, so it could not "
                      "be undropped; wait, or add --purge",
                      copy.status.record.name);
  }
  return {};
}

}  // namespace

OperationResult drop_account(const ServerParts& server, Request& request) {
  const std::string name = get_text(request.get_parameters(), "account");
  const Result<LocalCopy> copy = get_local_copy(server, name);
  const bool has_grace_period = copy && !get_flag(request.get_parameters(), "purges") &&
                                server.dropped_snapshots.get_grace_period() > Duration::zero();
  if (has_grace_period) {
    TDB_TRY(require_history(server, *copy, server.runtime.now() + kOperationTimeout));
  }
  const TimePoint deadline = server.runtime.now() + kOperationTimeout;
  TDB_TRY(server.node.drop_account(name, deadline));
  if (!has_grace_period) {
    return json::object();
  }
  // The copy is deleted once its snapshot is durable.
  const txn::CopyKey key = copy->account->get_key();
  while (server.store.find_copy(key) && server.runtime.now() < deadline) {
    server.runtime.sleep_for(kPollInterval);
  }
  const Result<DroppedSnapshot> snapshot = server.dropped_snapshots.find_snapshot(key.account);
  return snapshot ? describe_snapshot(server, *snapshot) : json::object();
}

OperationResult list_dropped_accounts(const ServerParts& server, Request& /*request*/) {
  json::array accounts;
  for (const DroppedSnapshot& snapshot : server.dropped_snapshots.list_snapshots()) {
    accounts.push_back(describe_snapshot(server, snapshot));
  }
  return json::object{{"accounts", std::move(accounts)}};
}

OperationResult purge_dropped_account(const ServerParts& server, Request& request) {
  TDB_TRY(server.dropped_snapshots.purge_snapshot(
      AccountId{get_number(request.get_parameters(), "account_id")}));
  return json::object();
}

}  // namespace tenantdb::server
