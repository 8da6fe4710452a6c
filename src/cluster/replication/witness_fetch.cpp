#include "cluster/replication/witness_fetch.h"

#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/record_codec.h"
#include "cluster/epoch.h"
#include "cluster/log_epoch.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/history_archive.h"
#include "cluster/replication/log_comparison.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kTransferTimeout = 30s;  // For each message, and for each sync.
// A recovery goes on without a log that it cannot fetch, so it waits longer and tries again.
constexpr int kRecoveryTimeoutFactor = 5;
constexpr int kMaxRecoveryAttempts = 3;

// A witness's answer, and the stream on which its records can be requested.
struct OpenLog {
  std::string server;
  std::unique_ptr<net::RpcStream> stream;
  wire::WitnessReply reply;
  WitnessLog comparison;
};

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

Result<WitnessLog> compare_with_witness(txn::Account& copy, const wire::WitnessReply& reply) {
  const txn::Progress progress = copy.get_progress();
  const changelog::Head head = from_wire(reply.head());
  WitnessLog log{.start = Sequence{reply.start().sequence()},
                 .head = head.sequence,
                 .copy_head = progress.sequenced.sequence,
                 .copy_committed = progress.committed,
                 .has_copy_head = reply.contains_head(),
                 .has_copy_committed = reply.contains_committed(),
                 .tail_epoch = Epoch{reply.tail_epoch()}};
  const Result<changelog::Head> own_head = copy.find_head(head.sequence);
  if (!own_head.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(own_head);
  }
  log.copy_has_head = own_head.ok() && *own_head == head;
  log.is_head_removed = !own_head.ok() && log.head < log.copy_committed;
  if (log.start >= log.copy_committed) {
    TDB_ASSIGN(log.copy_has_start, contains_head(copy, from_wire(reply.start())));
  }
  if (!log.copy_has_head && !log.has_copy_head && log.copy_head > log.start) {
    const Result<Epoch> epoch = read_epoch(copy, log.copy_head);
    log.copy_tail_epoch = epoch.ok() ? *epoch : Epoch{};
  }
  return log;
}

Result<OpenLog> open_log(ReplicationContext& context, const AccountRecord& record,
                         txn::Account& copy, WitnessFetch purpose, const CopyLocation& location) {
  const std::string& server = location.server;
  const txn::Progress progress = copy.get_progress();
  TDB_ASSIGN(const changelog::Head committed, copy.find_head(progress.committed));
  // A replaced process may believe that it is current, while the owner has fed its successor.
  TDB_ASSIGN(const std::string address,
             context.addresses.refresh_address(server, context.directory.make_deadline()));
  OpenLog log{server, context.rpc.open_stream(address, net::Lane::kBulk, kWitnessMethod)};
  wire::WitnessRequest request;
  *request.mutable_record() = to_wire(record);
  if (is_witness(record, location)) {
    request.set_fences(purpose != WitnessFetch::kCheck);
  } else {
    request.set_former_copy_id(to_number(location.copy_id));
  }
  *request.mutable_head() = to_wire(progress.sequenced);
  *request.mutable_committed() = to_wire(committed);
  const TimePoint deadline =
      context.runtime.now() + context.options.get_feed_timeout() *
                                  (purpose == WitnessFetch::kRecover ? kRecoveryTimeoutFactor : 1);
  std::ignore = send_message(*log.stream, request, deadline);  // The same error ends the next call.
  if (const Result<void> received = receive_message(*log.stream, log.reply, deadline);
      !received.ok()) {
    return received.has_error(ErrorCode::kNotFound)
               ? received.error()
               : make_error(ErrorCode::kUnavailable, "no answer from the witness: server={}: {}",
                            server, received.error().message);
  }
  if (!context.addresses.admit_process(server, address, Incarnation{log.reply.incarnation()})
           .ok()) {
    return make_error(ErrorCode::kAborted, "the witness's process has been replaced: server={}",
                      server);
  }
  TDB_ASSIGN(log.comparison, compare_with_witness(copy, log.reply));
  return log;
}

// Whether a recovery must keep the copy's in-doubt records, because an earlier recovery may have
// omitted them although they were acknowledged. No later log proves otherwise.
bool may_have_omitted_tail(const AccountRecord& record, txn::Account& copy, WitnessFetch purpose) {
  if (purpose != WitnessFetch::kRecover || !is_recovered_between(Epoch{}, record.epoch)) {
    return false;
  }
  const std::optional<LogEnd> end = find_log_end(copy);
  return !end || is_recovered_between(end->epoch, record.epoch);
}

// As open_log(). A takeover or a recovery first takes the commits between the copy and the log from
// the archive, which is their only holder once the owner has released a full log.
Result<OpenLog> open_next_log(ReplicationContext& context, const AccountRecord& record,
                              txn::Account& copy, WitnessFetch purpose,
                              const CopyLocation& location) {
  TDB_ASSIGN(OpenLog log, open_log(context, record, copy, purpose, location));
  HistoryArchive* archive = context.options.history_archive;
  if (purpose == WitnessFetch::kCheck || purpose == WitnessFetch::kExtend || archive == nullptr ||
      log.comparison.start <= log.comparison.copy_head) {
    return log;
  }
  log.stream.reset();
  // After a failure the gap remains, which the comparison with the log then finds.
  std::ignore = add_archived_commits(*archive, record, copy, from_wire(log.reply.start()),
                                     must_keep_tail(record, copy, purpose));
  return open_log(context, record, copy, purpose, location);
}

// Returns whether the archive has brought the copy to the start of `log`. That precedes a takeover,
// after which a full disk or a damaged object would keep every other server from taking over.
bool fill_gap_from_archive(ReplicationContext& context, const AccountRecord& record,
                           txn::Account& copy, const OpenLog& log) {
  HistoryArchive* archive = context.options.history_archive;
  return archive != nullptr && log.comparison.start > log.comparison.copy_head &&
         archive
             ->extend_copy(copy, get_copy_servers(record), from_wire(log.reply.start()),
                           /*keeps_tail=*/false)
             .ok();
}

Error make_gap_error(const OpenLog& log) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the witness's log does not continue this copy's: server={} "
                    "witness_start={} copy_sequence={}",
                    log.server, to_number(log.comparison.start),
                    to_number(log.comparison.copy_head));
}

// Makes the copy's log end like `log`.
Result<void> adopt_log(ReplicationContext& context, const AccountRecord& record, txn::Account& copy,
                       WitnessFetch purpose, const OpenLog& log) {
  const std::optional<Sequence> splice_point = find_splice_point(log.comparison);
  if (!splice_point ||
      (*splice_point < log.comparison.copy_head && may_have_omitted_tail(record, copy, purpose))) {
    return make_gap_error(log);
  }
  const changelog::Head head = from_wire(log.reply.head());
  if (const Result<void> result = copy_records(context, *log.stream, copy, *splice_point, head);
      !result.ok()) {
    return Error{result.has_error(ErrorCode::kNoSpace) ? ErrorCode::kNoSpace : ErrorCode::kAborted,
                 fmt::format("cannot add the witness's log: server={}: {}", log.server,
                             result.error().message)};
  }
  TDB_PROBE("cluster.witness_log_fetched");
  log_info("continued the log from the witness: account={} server={} commit_count={}", record.name,
           log.server, to_number(head.sequence) - to_number(*splice_point));
  return {};
}

// The former witnesses that `purpose` uses. A current witness has the logs after its own start.
std::vector<Witness> list_former_witnesses(const AccountRecord& record, WitnessFetch purpose) {
  std::vector<Witness> witnesses = record.former_witnesses;
  std::erase_if(witnesses, [&](const Witness& former) {
    return purpose == WitnessFetch::kExtend ||
           (purpose != WitnessFetch::kRecover && former.start >= record.witness->start);
  });
  return witnesses;
}

// Whether the logs of `witnesses` lead from the copy's to the commit `target`. Only the fetch
// compares their hashes with each other.
bool can_reach_sequence(ReplicationContext& context, const AccountRecord& record,
                        txn::Account& copy, const std::vector<Witness>& witnesses,
                        Sequence target) {
  std::optional<Sequence> reached;
  for (const Witness& witness : witnesses) {
    const auto log = open_log(context, record, copy, WitnessFetch::kCheck, witness.location);
    if (log.ok() && (find_splice_point(log->comparison) || reached >= log->comparison.start ||
                     fill_gap_from_archive(context, record, copy, *log))) {
      reached = std::max(reached.value_or(Sequence{}), log->comparison.head);
    }
  }
  return reached >= target;
}

// A log that cannot be added leaves a gap, which the comparison with the witness's then finds.
Result<void> add_former_logs(ReplicationContext& context, const AccountRecord& record,
                             txn::Account& copy, WitnessFetch purpose) {
  Result<void> transfer_result;
  for (const Witness& former : list_former_witnesses(record, purpose)) {
    const auto log = open_next_log(context, record, copy, purpose, former.location);
    if (log.ok() && may_extend_copy(log->comparison)) {
      TDB_PROBE("cluster.former_witness_log_fetched");
      const Result<void> result = adopt_log(context, record, copy, purpose, *log);
      if (result.has_error(ErrorCode::kNoSpace)) {
        return result.error();
      }
      transfer_result = result.has_error(ErrorCode::kAborted) ? result : transfer_result;
    }
  }
  return transfer_result;
}

// Whether the witness's server may have lost a log with its disk since the record named it.
Result<bool> may_have_lost_log(ReplicationContext& context, const Witness& witness) {
  TDB_ASSIGN(const DirectoryEntry entry,
             context.directory.read_entry(make_server_key(witness.location.server)));
  TDB_ASSIGN(const ServerRecord server, decode_server(entry));
  const DiskRecord& disk = server.disk;
  if (disk.first_incarnation != Incarnation{}) {
    return get_start_revision(disk.first_incarnation) > witness.replaced_member->revision;
  }
  return context.runtime.get_wall_time() < disk.confirmation_time &&
         (disk.incarnation == Incarnation{} ||
          get_start_revision(disk.incarnation) > witness.replaced_member->revision);
}

// Adds the commits that have completed while the write that named the witness was in flight.
Result<void> add_replaced_members_log(ReplicationContext& context, const AccountRecord& record,
                                      txn::Account& copy, WitnessFetch purpose) {
  TDB_PROBE("cluster.replaced_member_asked");
  const Result<OpenLog> log = open_log(context, record, copy, WitnessFetch::kExtend,
                                       record.witness->replaced_member->location);
  if (log.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  if (!log.ok()) {
    return make_error(log.error().code, "cannot read the member that the witness replaced: {}",
                      log.error().message);
  }
  return may_extend_copy(log->comparison) ? adopt_log(context, record, copy, purpose, *log)
                                          : Result<void>();
}

Result<bool> add_witness_log(ReplicationContext& context, const AccountRecord& record,
                             txn::Account& copy, WitnessFetch purpose) {
  const std::optional<ReplacedMember>& replaced_member = record.witness->replaced_member;
  const bool may_need_replaced_member = purpose >= WitnessFetch::kExtend &&
                                        record.standbys.empty() && replaced_member &&
                                        replaced_member->location.copy_id != copy.get_key().copy;
  Result<OpenLog> result = open_next_log(context, record, copy, purpose, record.witness->location);
  if (result.has_error(ErrorCode::kNotFound) && may_need_replaced_member) {
    // After a log has existed, the owner may have served without that member's last records.
    const Result<bool> is_log_lost = may_have_lost_log(context, *record.witness);
    if (!is_log_lost.ok()) {
      return Error{ErrorCode::kUnavailable, is_log_lost.error().message};
    }
    if (!*is_log_lost) {
      TDB_TRY(add_replaced_members_log(context, record, copy, purpose));
    }
  }
  TDB_ASSIGN(const OpenLog log, std::move(result));
  const WitnessLog& comparison = log.comparison;
  if (purpose == WitnessFetch::kCheck && log.reply.is_attached()) {
    return make_error(ErrorCode::kAborted, "the owner still feeds the witness: server={}",
                      log.server);
  }
  if (purpose < WitnessFetch::kExtend && !log.reply.is_current()) {
    TDB_PROBE("cluster.witness_not_current");
    return make_error(ErrorCode::kFailedPrecondition,
                      "the witness cannot prove that its log is complete: server={}", log.server);
  }
  if (purpose == WitnessFetch::kCheck) {
    const bool is_continued =
        find_splice_point(comparison) ||
        can_reach_sequence(context, record, copy, list_former_witnesses(record, purpose),
                           comparison.start) ||
        fill_gap_from_archive(context, record, copy, log);
    return is_continued ? Result<bool>(false) : make_gap_error(log);
  }
  // Every commit after `min_sequence` has waited for the witness, unless the record says that the
  // owner may have gone on alone. Only the witness's value includes commits during a delayed write.
  const Sequence min_sequence =
      std::max(record.min_owner_sequence, Sequence{log.reply.min_owner_sequence()});
  const bool has_all_commits =
      purpose == WitnessFetch::kComplete ||
      (purpose == WitnessFetch::kRecover && !record.is_undecided &&
       comparison.head >= comparison.copy_committed &&
       (log.reply.is_current() || (comparison.head >= min_sequence && !record.commits_alone)));
  if (has_all_commits || may_extend_copy(comparison)) {
    TDB_TRY(adopt_log(context, record, copy, purpose, log));
  }
  if (may_need_replaced_member && !has_all_commits &&
      copy.get_progress().sequenced.sequence < Sequence{log.reply.min_owner_sequence()}) {
    TDB_TRY(add_replaced_members_log(context, record, copy, purpose));
  }
  return has_all_commits;
}

}  // namespace

bool must_keep_tail(const AccountRecord& record, txn::Account& copy, WitnessFetch purpose) {
  // An owner's last records may be acknowledged commits that diverge from those of its clone.
  return (record.owner.copy_id == copy.get_key().copy && !record.is_owner_incomplete &&
          copy.get_progress().sequenced.sequence >= record.min_owner_sequence) ||
         may_have_omitted_tail(record, copy, purpose);
}

Result<void> add_archived_commits(HistoryArchive& archive, const AccountRecord& record,
                                  txn::Account& copy, const changelog::Head& target,
                                  bool keeps_tail) {
  if (const Result<void> result =
          archive.extend_copy(copy, get_copy_servers(record), target, keeps_tail);
      !result.ok()) {
    log_warning("cannot continue the log from the archive: account={}: {}", record.name,
                result.error().message);
    return result.error();
  }
  TDB_PROBE("cluster.log_continued_from_archive");
  log_info("continued the log from the archive: account={} sequence={}", record.name,
           to_number(target.sequence));
  return {};
}

Result<std::optional<CopyLocation>> find_full_former_log(ReplicationContext& context,
                                                         const AccountRecord& record,
                                                         txn::Account& copy) {
  Result<std::optional<CopyLocation>> result = std::optional<CopyLocation>();
  std::set<std::string> asked_servers;
  for (const Witness& former : record.former_witnesses) {
    if (asked_servers.contains(former.location.server)) {
      continue;
    }
    const auto log = open_log(context, record, copy, WitnessFetch::kCheck, former.location);
    if (log.ok() && (log->reply.account_log_bytes() > context.options.max_witness_bytes ||
                     log->reply.exceeds_disk_share())) {
      return std::optional(former.location);
    }
    if (!log.has_error(ErrorCode::kNotFound)) {
      asked_servers.insert(former.location.server);
      result = log.ok() ? result : log.error();
    }
  }
  return result;
}

Result<bool> fetch_witness_log(ReplicationContext& context, const AccountRecord& record,
                               txn::Account& copy, WitnessFetch purpose) {
  for (int attempt = 1;; ++attempt) {
    const Result<void> former_result = purpose == WitnessFetch::kCheck
                                           ? Result<void>()
                                           : add_former_logs(context, record, copy, purpose);
    if (former_result.has_error(ErrorCode::kNoSpace)) {
      return former_result.error();
    }
    Result<bool> result = record.witness ? add_witness_log(context, record, copy, purpose) : false;
    const bool is_interrupted = !former_result.ok() || result.has_error(ErrorCode::kAborted);
    if (purpose != WitnessFetch::kRecover || !is_interrupted || attempt == kMaxRecoveryAttempts) {
      return result;
    }
  }
}

}  // namespace tenantdb::cluster
