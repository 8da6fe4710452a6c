#include "cluster/replication/witness_fetch.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/log_comparison.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kTransferTimeout = 30s;  // For each message, and for each sync.

Result<void> copy_records(ReplicationContext& context, net::RpcStream& stream, txn::Account& copy,
                          Sequence after, const changelog::Head& expected_head) {
  Runtime& runtime = context.runtime;
  TDB_TRY(copy.discard_after(after));
  wire::WitnessRead read;
  read.set_after(to_number(after));
  TDB_TRY(send_message(stream, read));
  for (;;) {
    TDB_ASSIGN(const std::string records, stream.receive(runtime.now() + kTransferTimeout));
    TDB_TRY(copy.wait_until_durable(copy.get_progress().sequenced.sequence,
                                    runtime.now() + kTransferTimeout));
    if (records.empty()) {
      break;
    }
    TDB_TRY(copy.append_records(records));
  }
  if (const changelog::Head head = copy.get_progress().sequenced; head != expected_head) {
    return make_error(ErrorCode::kAborted,
                      "the witness's log has changed: sequence={} expected_sequence={}",
                      to_number(head.sequence), to_number(expected_head.sequence));
  }
  return {};
}

Result<void> continue_log(ReplicationContext& context, const AccountRecord& record,
                          txn::Account& copy, WitnessFetch purpose, const wire::WitnessReply& reply,
                          net::RpcStream& stream) {
  const std::string& server = record.witness->location.server;
  const txn::Progress progress = copy.get_progress();
  if (purpose == WitnessFetch::kCheck && reply.is_attached()) {
    return make_error(ErrorCode::kAborted, "the owner still feeds the witness: server={}", server);
  }
  if (purpose != WitnessFetch::kExtend && !reply.is_current()) {
    TDB_PROBE("cluster.witness_not_current");
    return make_error(ErrorCode::kFailedPrecondition,
                      "the witness cannot prove that its log is complete: server={}", server);
  }
  const changelog::Head head = from_wire(reply.head());
  if (purpose == WitnessFetch::kExtend && head.sequence <= progress.sequenced.sequence) {
    return {};
  }
  WitnessLog log{.start = Sequence{reply.start().sequence()},
                 .head = head.sequence,
                 .copy_head = progress.sequenced.sequence,
                 .copy_committed = progress.committed,
                 .has_copy_head = reply.contains_head(),
                 .has_copy_committed = reply.contains_committed()};
  TDB_ASSIGN(log.copy_has_head, contains_head(copy, head));
  if (log.start >= log.copy_committed) {
    TDB_ASSIGN(log.copy_has_start, contains_head(copy, from_wire(reply.start())));
  }
  const std::optional<Sequence> splice_point = find_splice_point(log);
  if (!splice_point) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the witness's log does not continue this copy's: server={} "
                      "witness_start={} copy_sequence={}",
                      server, to_number(log.start), to_number(log.copy_head));
  }
  if (purpose == WitnessFetch::kCheck) {
    return {};
  }
  if (const Result<void> result = copy_records(context, stream, copy, *splice_point, head);
      !result.ok()) {
    return Error{ErrorCode::kAborted, result.error().message};
  }
  TDB_PROBE("cluster.witness_log_fetched");
  log_info("continued the log from the witness: account={} server={} commit_count={}", record.name,
           server, to_number(head.sequence) - to_number(*splice_point));
  return {};
}

}  // namespace

Result<void> fetch_witness_log(ReplicationContext& context, const AccountRecord& record,
                               txn::Account& copy, WitnessFetch purpose) {
  const std::string& server = record.witness->location.server;
  const txn::Progress progress = copy.get_progress();
  TDB_ASSIGN(const changelog::Head committed, copy.find_head(progress.committed));
  // A replaced process may believe that it is current, while the owner has fed its successor.
  TDB_ASSIGN(const std::string address,
             context.addresses.refresh_address(server, context.directory.make_deadline()));
  const auto stream = context.rpc.open_stream(address, net::Lane::kBulk, kWitnessMethod);
  wire::WitnessRequest request;
  *request.mutable_record() = to_wire(record);
  request.set_fences(purpose != WitnessFetch::kCheck);
  *request.mutable_head() = to_wire(progress.sequenced);
  *request.mutable_committed() = to_wire(committed);
  const TimePoint deadline = context.runtime.now() + context.options.get_feed_timeout();
  std::ignore = send_message(*stream, request, deadline);  // The same error ends the next call.
  wire::WitnessReply reply;
  if (const Result<void> received = receive_message(*stream, reply, deadline); !received.ok()) {
    return received.has_error(ErrorCode::kNotFound)
               ? received.error()
               : make_error(ErrorCode::kUnavailable, "no answer from the witness: server={}: {}",
                            server, received.error().message);
  }
  if (!context.addresses.admit_process(server, address, Incarnation{reply.incarnation()}).ok()) {
    return make_error(ErrorCode::kAborted, "the witness's process has been replaced: server={}",
                      server);
  }
  return continue_log(context, record, copy, purpose, reply, *stream);
}

}  // namespace tenantdb::cluster
