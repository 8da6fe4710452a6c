#include "cluster/replication/catch_up.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/history_archive.h"

namespace tenantdb::cluster {
namespace {

// A history up to this size is replayed from its start, which takes fewer syncs than a snapshot.
constexpr std::uint64_t kMaxReplayedBytes = std::uint64_t{1} << 20;
// A chunk of records is sized to take about kChunkTime beyond the round trip. On a slow link the
// throttle then gets frequent reports, and a replica that reaches the end is close to current.
constexpr std::size_t kMinChunkBytes = std::size_t{16} << 10;
constexpr std::size_t kMaxChunkBytes = std::size_t{2} << 20;
// A short backlog does not yield to commits. Many small accounts would otherwise share less than
// they write, and none would catch up.
constexpr std::uint64_t kMaxUnyieldingBytes = std::uint64_t{1} << 20;
constexpr Duration kChunkTime = 50ms;
constexpr Duration kQueuePollInterval = 50ms;
constexpr Duration kTailInterval = 20ms;
// A dead replica is detected sooner, by its link.
constexpr Duration kRequestTimeout = 60s;
constexpr Duration kInstallTimeout = 2h;
// After a longer wait in the queue, the archive is likely to hold more of the history.
constexpr Duration kMaxOmissionAge = 5s;
// Warming a destination's caches adds at most this fraction to the transfer.
constexpr int kWarmUpTimeDivisor = 10;

// The caller runs on the loop of a replication link, and the snapshot's flush computes for long.
Result<std::unique_ptr<txn::FileSnapshot>> create_snapshot(Runtime& runtime, txn::Account& account,
                                                           txn::SequenceRange omitted) {
  Result<std::unique_ptr<txn::FileSnapshot>> snapshot = std::unique_ptr<txn::FileSnapshot>();
  TaskGroup(runtime).spawn(
      "snapshot",
      [&] { snapshot = account.create_snapshot(txn::SnapshotScope::kForCatchUp, omitted); },
      Placement::kBulkLoop);
  return snapshot;
}

}  // namespace

CatchUp::CatchUp(ReplicationContext& context, txn::Account& account, const AccountRecord& record,
                 const CopyLocation& replica, FeedStreams& streams, CopyProgress& progress,
                 Observer& observer)
    : context_(context),
      account_(account),
      record_(record),
      replica_(replica),
      streams_(streams),
      progress_(progress),
      observer_(observer),
      chunk_bytes_(kMinChunkBytes) {}

Result<std::unique_ptr<txn::CommitStream>> CatchUp::run(AttachAction action, Sequence start) {
  if (action != AttachAction::kResumeSnapshot) {
    progress_.initial_sequenced_bytes = account_.get_progress().sequenced_bytes;
    progress_.transfer.reset();
    progress_.snapshot_bytes.set_size(0);
  }
  if (action == AttachAction::kCreateCopy) {
    TDB_TRY(create_copy());
  } else {
    TDB_TRY(start_records(start));
  }
  if (action == AttachAction::kResumeSnapshot) {
    TDB_PROBE("cluster.snapshot_resumed");
    TDB_ASSIGN(const auto slot, admit_transfer(progress_.transfer->get_missing_bytes()));
    TDB_TRY(finish_transfer());
  } else if (action == AttachAction::kDiscardAfterBase ||
             action == AttachAction::kDiscardAfterCommitted) {
    TDB_PROBE("cluster.tail_discarded");
    wire::CatchUpRequest request;
    request.set_discard_after(to_number(start));
    TDB_TRY(call_replica(request, kRequestTimeout));
  }
  observer_.report_phase(FeedPhase::kCatchingUp, "");
  for (bool is_at_end = records_->get_sequence() == account_.get_progress().sequenced.sequence;
       !is_at_end;) {
    TDB_ASSIGN(is_at_end, send_records());
  }
  return std::move(records_);
}

Result<void> CatchUp::create_copy() {
  const txn::AccountStatistics statistics = account_.get_statistics();
  std::uint64_t size_estimate =
      statistics.engine_bytes + statistics.unflushed_bytes + statistics.log_bytes;
  wire::CatchUpRequest request;
  if (progress_.may_replay_history && !account_.get_tolerated_damage() &&
      size_estimate <= kMaxReplayedBytes && start_records(Sequence{}).ok()) {
    request.set_create_empty_copy(true);
    return call_replica(request, kRequestTimeout);
  }
  progress_.omitted = {};
  size_estimate -= std::min(statistics.log_bytes, choose_omitted_history());
  progress_.total_bytes = size_estimate;
  const TimePoint queue_time = context_.runtime.now();
  Result<TransferScheduler::Slot> slot = admit_transfer(size_estimate);
  if (slot.ok() && context_.runtime.now() - queue_time > kMaxOmissionAge) {
    choose_omitted_history();
  }
  Result<std::unique_ptr<txn::FileSnapshot>> snapshot =
      slot.ok() ? create_snapshot(context_.runtime, account_, progress_.omitted) : slot.error();
  if (!snapshot.ok()) {
    progress_.snapshot_bytes.set_size(0);
    return snapshot.error();
  }
  request.set_file_count((*snapshot)->get_files().size());
  const SnapshotTransfer& transfer =
      progress_.transfer.emplace(context_, std::move(*snapshot), progress_.purpose);
  TDB_TRY(start_records(transfer.get_head().sequence));
  *request.mutable_create_snapshot_copy() = to_wire(transfer.get_head());
  TDB_TRY(call_replica(request, kRequestTimeout));
  return finish_transfer();
}

std::uint64_t CatchUp::choose_omitted_history() {
  HistoryArchive* const archive = context_.options.history_archive;
  const std::optional<std::string> address = context_.addresses.find_address(replica_.server);
  if (archive == nullptr || !address) {
    return 0;
  }
  const txn::SequenceRange range = archive->find_omittable_range(
      account_.get_key(), *address, [this] { return !streams_.sleep_for(Duration::zero()).ok(); });
  if (range.is_empty()) {
    return 0;
  }
  progress_.omitted = range;
  const Result<std::uint64_t> byte_count = account_.count_archived_bytes(range);
  return byte_count.ok() ? *byte_count : 0;
}

Result<TransferScheduler::Slot> CatchUp::admit_transfer(std::uint64_t byte_count) {
  TransferScheduler& scheduler = context_.transfers;
  for (const TimePoint queue_time = context_.runtime.now();;) {
    const TransferPurpose purpose = progress_.purpose;
    const RankedSlots::Rank rank =
        purpose == TransferPurpose::kRepair
            ? progress_.get_rank(byte_count)
            : RankedSlots::Rank(0, queue_time.time_since_epoch().count());
    auto slot =
        scheduler.acquire_send_slot(purpose, rank, context_.runtime.now() + kQueuePollInterval);
    if (!slot.ok()) {
      observer_.report_phase(FeedPhase::kQueued, slot.error().message);
      TDB_TRY(streams_.sleep_for(Duration::zero()));
      continue;
    }
    if (!progress_.transfer) {
      progress_.initial_sequenced_bytes = account_.get_progress().sequenced_bytes;
    }
    const Result<void> admission =
        progress_.transfer
            ? Result<void>()
            : scheduler.admit_snapshot(purpose, byte_count, progress_.snapshot_bytes);
    if (admission.ok()) {
      wire::CatchUpRequest request;
      request.set_reserve_bytes(byte_count);
      request.set_is_repair(purpose == TransferPurpose::kRepair);
      TDB_TRY(call_replica(request, kRequestTimeout));
      observer_.report_phase(FeedPhase::kCopying, "");
      admission_time_ = context_.runtime.now();
      return slot;
    }
    TDB_PROBE("cluster.transfer_queued_for_budget");
    slot->reset();
    observer_.report_phase(FeedPhase::kQueued, admission.error().message);
    TDB_TRY(streams_.sleep_for(kQueuePollInterval));
  }
}

// The link's loop serves clients, and would wait for the locks of low-priority threads.
Result<void> CatchUp::finish_transfer() {
  Result<void> result;
  TaskGroup(context_.runtime)
      .spawn(
          "transfer", [&] { result = run_transfer(); }, Placement::kBulkLoop);
  return result;
}

Result<void> CatchUp::run_transfer() {
  SnapshotTransfer& transfer = *progress_.transfer;
  progress_.total_bytes = transfer.get_total_bytes();
  progress_.copied_bytes = transfer.get_total_bytes() - transfer.get_missing_bytes();
  const TimePoint start_time = context_.runtime.now();
  const bool warms_replica = is_destination(record_, replica_.server);
  if (warms_replica) {
    account_.start_recording_reads();
  }
  const absl::Cleanup stop_recording = [&] {
    if (warms_replica) {
      account_.stop_recording_reads();
    }
  };
  Result<void> file_result;
  Result<bool> tail_result = false;
  Event files_done;
  TaskGroup tasks(context_.runtime);
  tasks.spawn(
      "snapshot sender",
      [&] {
        file_result = transfer.send_files(streams_, progress_.copied_bytes);
        files_done.set();
      },
      Placement::kBulkLoop);
  while (tail_result.ok() &&
         !files_done.wait_until(context_.runtime.now() +
                                (*tail_result ? kTailInterval : Duration::zero()))) {
    tail_result = send_records();
  }
  if (!tail_result.ok()) {
    streams_.cancel();
  }
  tasks.join();
  TDB_TRY(tail_result);

  const TimePoint sent_time = context_.runtime.now();
  wire::CatchUpRequest request;
  request.set_install_snapshot(true);
  request.set_omitted_after(to_number(progress_.omitted.after));
  request.set_omitted_through(to_number(progress_.omitted.through));
  const std::optional<txn::ToleratedDamage> damage = account_.get_tolerated_damage();
  request.set_tolerates_log_damage(damage && !damage->affects_tables);
  const Result<void> result =
      file_result.ok() ? call_replica(request, kInstallTimeout) : file_result;
  if (result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kIoError)) {
    // If the damage is here and not in transit, this records it for the next attempt.
    TDB_PROBE("cluster.snapshot_damaged");
    log_error("a snapshot arrived damaged: source_is_intact={}: {}",
              account_.verify_contents().ok(), result.error().message);
  }
  TDB_TRY(result);
  log_info(
      "copied a snapshot: account={} bytes={} snapshot_ms={:.0f} send_ms={:.0f} install_ms={:.0f}",
      get_account_name(account_), transfer.get_total_bytes(),
      to_milliseconds(start_time - admission_time_), to_milliseconds(sent_time - start_time),
      to_milliseconds(context_.runtime.now() - sent_time));
  progress_.transfer.reset();
  progress_.snapshot_bytes.set_size(0);
  return warms_replica ? warm_replica(sent_time - start_time) : Result<void>();
}

Result<void> CatchUp::warm_replica(Duration transfer_duration) {
  wire::CatchUpRequest request;
  request.set_repeat_reads(account_.stop_recording_reads());
  request.set_read_timeout_ns(
      std::min(transfer_duration / kWarmUpTimeDivisor, kRequestTimeout / 2).count());
  return request.repeat_reads().empty() ? Result<void>() : call_replica(request, kRequestTimeout);
}

Result<void> CatchUp::start_records(Sequence after) {
  TDB_ASSIGN(records_, account_.open_stream(after, txn::StreamEnd::kSequenced));
  return {};
}

Result<bool> CatchUp::send_records() {
  wire::CatchUpRequest request;
  TDB_ASSIGN(const std::size_t byte_count,
             records_->read_records(*request.mutable_records(), chunk_bytes_));
  if (byte_count == 0) {
    TDB_TRY(receive_chunk_reply());
    return true;
  }
  record_bytes_ += byte_count;
  if (progress_.purpose == TransferPurpose::kPlacement && !is_standby(record_, replica_) &&
      record_bytes_ > kMaxUnyieldingBytes) {
    context_.transfers.yield_to_commits(byte_count);
  }
  const Chunk chunk{context_.runtime.now(), byte_count, chunk_bytes_};
  TDB_TRY(send_request(request, chunk.send_time + kRequestTimeout));
  TDB_TRY(receive_chunk_reply());
  unanswered_chunk_ = chunk;
  const bool is_at_end = chunk.byte_count < chunk.max_byte_count;
  if (is_at_end) {
    TDB_TRY(receive_chunk_reply());
  }
  return is_at_end;
}

Result<void> CatchUp::receive_chunk_reply() {
  const std::optional<Chunk> chunk = std::exchange(unanswered_chunk_, std::nullopt);
  if (!chunk) {
    return {};
  }
  wire::CatchUpReply reply;
  TDB_TRY(receive_message(*control_stream_, reply, context_.runtime.now() + kRequestTimeout));
  observer_.report_replica(Sequence{reply.durable()}, Sequence{reply.applied()},
                           reply.unapplied_bytes());
  progress_.total_bytes += chunk->byte_count;
  progress_.copied_bytes += chunk->byte_count;
  context_.sent_bytes += chunk->byte_count;

  const Duration latency = context_.runtime.now() - chunk->send_time;
  // The smallest chunk's latency is that of the round trip and the replica's sync, which may rise.
  min_latency_ =
      chunk->max_byte_count == kMinChunkBytes ? latency : std::min(min_latency_, latency);
  // Slow syncs vary by more than kChunkTime, whatever the chunk's size.
  if (latency > min_latency_ + std::max(kChunkTime, 2 * min_latency_)) {
    chunk_bytes_ = std::max(kMinChunkBytes, chunk->max_byte_count / 2);
  } else if (chunk->byte_count >= chunk->max_byte_count) {
    chunk_bytes_ = std::min(kMaxChunkBytes, 2 * chunk->max_byte_count);
  }
  return {};
}

Result<void> CatchUp::send_request(wire::CatchUpRequest& request, TimePoint deadline) {
  if (!control_stream_) {
    TDB_ASSIGN(control_stream_, streams_.open_stream(kCatchUpMethod));
  }
  request.set_committed(to_number(account_.get_progress().committed));
  return send_message(*control_stream_, request, deadline);
}

Result<void> CatchUp::call_replica(wire::CatchUpRequest& request, Duration timeout) {
  TDB_TRY(receive_chunk_reply());
  const TimePoint deadline = context_.runtime.now() + timeout;
  TDB_TRY(send_request(request, deadline));
  wire::CatchUpReply reply;
  return receive_message(*control_stream_, reply, deadline);
}

}  // namespace tenantdb::cluster
