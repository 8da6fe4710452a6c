#include "cluster/replication/log_inspection.h"

#include "base/task.h"
#include "cluster/log_epoch.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {

Result<bool> contains_head(txn::Account& account, const changelog::Head& head) {
  const Result<changelog::Head> own_head = account.find_head(head.sequence);
  if (own_head.has_error(ErrorCode::kNotFound)) {
    return false;
  }
  TDB_TRY(own_head);
  return *own_head == head;
}

namespace {

Result<void> describe_records(txn::Account& account, const changelog::Head& base,
                              wire::AttachReply& attach_reply) {
  const txn::Progress progress = account.get_progress();
  *attach_reply.mutable_head() = *attach_reply.mutable_committed() = to_wire(progress.sequenced);
  attach_reply.set_durable(to_number(progress.durable));
  if (progress.committed < progress.sequenced.sequence) {
    TDB_ASSIGN(const changelog::Head committed, account.find_head(progress.committed));
    TDB_ASSIGN(const Epoch tail_epoch, read_epoch(account, progress.sequenced.sequence));
    *attach_reply.mutable_committed() = to_wire(committed);
    attach_reply.set_tail_epoch(to_number(tail_epoch));
  }
  if (base.sequence >= progress.committed) {
    TDB_ASSIGN(const bool contains_base, contains_head(account, base));
    attach_reply.set_contains_base(contains_base);
  }
  return {};
}

}  // namespace

std::optional<Sequence> find_earliest_start(txn::Account& account,
                                            const std::vector<Sequence>& starts,
                                            absl::FunctionRef<bool(std::size_t)> admit_bytes) {
  constexpr std::size_t kChunkBytes = std::size_t{16} << 10;
  std::optional<Sequence> earliest_start;
  Sequence end = account.get_progress().sequenced.sequence;
  for (const Sequence start : starts) {
    const auto stream = account.open_stream(start, txn::StreamEnd::kSequenced);
    if (!stream.ok() || !account.find_head(start).ok()) {
      break;
    }
    for (std::string chunk; (*stream)->get_sequence() < end; chunk.clear()) {
      const Result<std::size_t> byte_count = (*stream)->read_records(chunk, kChunkBytes);
      if (!byte_count.ok() || *byte_count == 0 || !admit_bytes(chunk.size())) {
        return earliest_start;
      }
      yield_if_due();
    }
    earliest_start = end = start;
  }
  return earliest_start;
}

Result<wire::AttachReply> describe_log(txn::Account* account, const changelog::Head& base) {
  wire::AttachReply attach_reply;
  CopyState state = CopyState::kMissing;
  if (account != nullptr && account->get_quarantine_reason()) {
    state = CopyState::kDamaged;
  } else if (account != nullptr) {
    state = account->is_awaiting_snapshot() ? CopyState::kAwaitingSnapshot : CopyState::kPresent;
    TDB_TRY(describe_records(*account, base, attach_reply));
  }
  attach_reply.set_state(to_number(state));
  return attach_reply;
}

Result<LogComparison> compare_logs(txn::Account& account, const wire::AttachReply& attach_reply) {
  const txn::Progress progress = account.get_progress();
  LogComparison comparison{.replica = {.state = static_cast<CopyState>(attach_reply.state()),
                                       .head = from_wire(attach_reply.head()),
                                       .committed = from_wire(attach_reply.committed()),
                                       .contains_base = attach_reply.contains_base(),
                                       .is_current = attach_reply.is_current(),
                                       .tail_epoch = Epoch{attach_reply.tail_epoch()}},
                           .owner_committed = progress.committed};
  const ReplicaLog& replica = comparison.replica;
  if (replica.state == CopyState::kMissing || replica.state == CopyState::kDamaged) {
    return comparison;
  }
  TDB_ASSIGN(comparison.owner_has_head, contains_head(account, replica.head));
  if (!comparison.owner_has_head) {
    TDB_ASSIGN(comparison.owner_has_committed, contains_head(account, replica.committed));
  }
  if (comparison.owner_has_committed && progress.sequenced != replica.committed) {
    TDB_ASSIGN(comparison.owner_epoch, read_epoch(account, progress.sequenced.sequence));
  }
  return comparison;
}

}  // namespace tenantdb::cluster
