#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "cluster/replication/context.h"
#include "cluster/replication/feed_streams.h"
#include "cluster/replication/log_comparison.h"
#include "cluster/replication/snapshot_transfer.h"
#include "txn/account.h"

namespace tenantdb::cluster {

enum class FeedPhase : std::uint8_t {
  kAttaching,
  kQueued,  // For a transfer slot or the pinned-bytes budget; nothing new is pinned.
  kCopying,
  kCatchingUp,  // The replica's log is a prefix of the owner's.
  kFollowing,   // Records travel on the link as they are sequenced.
  kFailed,
};

// The owner's progress in filling one replica's copy. It outlives a feed, so the next one resumes.
struct CopyProgress {
  explicit CopyProgress(TransferScheduler& scheduler) : snapshot_bytes(scheduler) {}

  // Among equally exposed accounts, the smallest first minimizes their total time at risk.
  RankedSlots::Rank get_rank(std::uint64_t byte_count) const {
    return {to_number(exposure.load()), byte_count};
  }

  Mutex mutex;                                    // Held by the feed that is catching up.
  TransferScheduler::PinnedBytes snapshot_bytes;  // Outlives `transfer`.
  std::optional<SnapshotTransfer> transfer;       // Guarded by `mutex`. Until it is installed.
  txn::SequenceRange omitted;                     // Guarded by `mutex`. By that snapshot.
  // The owner's Progress::sequenced_bytes when the copy began to pin its commits.
  std::atomic<std::uint64_t> initial_sequenced_bytes = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;
  std::atomic<std::uint64_t> total_bytes = 0;
  std::atomic<TransferPurpose> purpose = TransferPurpose::kPlacement;
  std::atomic<Exposure> exposure = Exposure::kWithStandby;  // It orders repairs.
  // False once a copy has failed, perhaps because the start of the history is no longer retained.
  std::atomic<bool> may_replay_history = true;
};

// Brings a replica close to the end of the owner's log, on bulk streams, so that the link carries
// only what commits wait for.
class CatchUp {
 public:
  class Observer {
   public:
    virtual void report_phase(FeedPhase phase, std::string detail) = 0;
    virtual void report_replica(Sequence durable, Sequence applied,
                                std::uint64_t unapplied_bytes) = 0;

   protected:
    ~Observer() = default;
  };

  // Requires: `progress.mutex` is held while this object exists.
  CatchUp(ReplicationContext& context, txn::Account& account, const AccountRecord& record,
          const CopyLocation& replica, FeedStreams& streams, CopyProgress& progress,
          Observer& observer);

  // Carries out `action`, after which the replica's log ends at `start` unless it is created.
  // Returns the stream of the records that the replica still lacks.
  Result<std::unique_ptr<txn::CommitStream>> run(AttachAction action, Sequence start);

 private:
  struct Chunk {
    TimePoint send_time;
    std::size_t byte_count = 0;
    std::size_t max_byte_count = 0;
  };

  Result<void> create_copy();
  // Sets CopyProgress::omitted, and returns the size of the files that the snapshot then lacks.
  std::uint64_t choose_omitted_history();
  // Waits for a slot on this server, and for disk space and a slot on the replica's.
  Result<TransferScheduler::Slot> admit_transfer(std::uint64_t byte_count);
  // Sends the files, and meanwhile the records that follow them.
  Result<void> finish_transfer();
  Result<void> run_transfer();
  Result<void> warm_replica(Duration transfer_duration);
  Result<void> start_records(Sequence after);
  // Sends one chunk, and returns whether it reached the end of the log. If not, its reply is left
  // for the next call, so that the link is in use while the replica appends it.
  Result<bool> send_records();
  // Receives the reply for `unanswered_chunk_`, if there is one, and sizes the next chunks.
  Result<void> receive_chunk_reply();
  Result<void> send_request(wire::CatchUpRequest& request, TimePoint deadline);
  Result<void> call_replica(wire::CatchUpRequest& request, Duration timeout);

  ReplicationContext& context_;
  txn::Account& account_;
  const AccountRecord& record_;
  const CopyLocation& replica_;
  FeedStreams& streams_;
  CopyProgress& progress_;
  Observer& observer_;
  std::shared_ptr<net::RpcStream> control_stream_;  // Opened on demand.
  std::unique_ptr<txn::CommitStream> records_;
  std::optional<Chunk> unanswered_chunk_;
  std::size_t chunk_bytes_;
  std::uint64_t record_bytes_ = 0;
  Duration min_latency_ = Duration::max();  // Of a chunk.
  TimePoint admission_time_;
};

}  // namespace tenantdb::cluster
