#include "cluster/roles/tracked_record.h"

#include "base/probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {

void TrackedRecord::observe(const std::optional<AccountRecord>& record) {
  if (!record || record->id != record_.id) {
    is_dropped_ = true;
  } else if (record->revision > record_.revision) {
    record_ = *record;
  }
}

Result<void> TrackedRecord::refresh() {
  const auto record = context_.replication.directory.read_account(record_.name, record_.id);
  if (!record.ok()) {
    context_.route_publisher.report_isolation();
    return record.error();
  }
  observe(*record);
  return {};
}

Result<void> TrackedRecord::resolve_uncertainty() {
  if (!is_uncertain()) {
    return {};
  }
  TDB_PROBE("cluster.record_settled");
  const AccountRecord unchanged = record_;
  const Result<void> result = compare_and_swap(&unchanged);
  return is_uncertain() ? result : Result<void>();
}

Result<void> TrackedRecord::write(const AccountRecord* next) {
  if (is_dropped_) {
    return make_error(ErrorCode::kNotFound, "the account was dropped: account={}", record_.name);
  }
  if (is_uncertain()) {
    return make_error(ErrorCode::kUnavailable, "the directory is unavailable: account={}",
                      record_.name);
  }
  const AccountRecord previous = record_;
  TDB_TRY(compare_and_swap(next));
  // An owner's feeds carry the record to its replicas.
  const bool is_owner = record_.owner.server == context_.get_server();
  for (const std::string& server : get_copy_servers(previous)) {
    if (!is_dropped_ && server != context_.get_server() &&
        !(is_owner && find_copy_id(record_, server))) {
      send_hint(server);
    }
  }
  return {};
}

Result<void> TrackedRecord::compare_and_swap(const AccountRecord* next) {
  const auto outcome = context_.replication.directory.write_account(record_, next);
  if (!outcome.ok()) {
    context_.route_publisher.report_isolation();
    if (outcome.has_error(ErrorCode::kOutcomeUnknown)) {
      mark_uncertain();
    }
    return outcome.error();
  }
  observe(outcome->record);
  if (!outcome->applied) {
    return make_error(ErrorCode::kAborted, "the record changed concurrently: account={} epoch={}",
                      record_.name, to_number(record_.epoch));
  }
  return {};
}

void TrackedRecord::send_hint(const std::string& server) const {
  ReplicationContext& context = context_.replication;
  context.tasks.spawn("record hint", [&context, server, hint = to_wire(record_)] {
    const auto address =
        context.addresses.resolve_address(server, context.directory.make_deadline());
    if (address.ok()) {
      const auto stream =
          context.rpc.open_stream(*address, net::Lane::kReplication, kRecordHintMethod);
      std::ignore = send_message(*stream, hint);
    }
  });
}

}  // namespace tenantdb::cluster
