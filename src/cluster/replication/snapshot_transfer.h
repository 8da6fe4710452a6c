#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/peer.pb.h"
#include "cluster/replication/context.h"
#include "cluster/replication/feed_streams.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// The sending of one snapshot's files. It remembers which ranges the replica has synced, so it
// resumes after an interruption, also after the replica's restart. Used by one task at a time.
class SnapshotTransfer {
 public:
  // `purpose` may change, and must outlive this object.
  SnapshotTransfer(ReplicationContext& context, std::unique_ptr<txn::FileSnapshot> snapshot,
                   const std::atomic<TransferPurpose>& purpose);

  changelog::Head get_head() const { return snapshot_->get_contents().head; }
  std::uint64_t get_total_bytes() const { return total_bytes_; }
  std::uint64_t get_missing_bytes() const;

  // Sends the missing ranges on parallel streams, adding to `copied_bytes` as it goes. Returns once
  // all of them are durable on the replica.
  Result<void> send_files(FeedStreams& streams, std::atomic<std::uint64_t>& copied_bytes);

 private:
  // One stream sends all of a file in order, so the replica can verify it after its last range.
  struct FileProgress {
    txn::SnapshotFile file;
    std::uint64_t durable_bytes = 0;
    bool is_durable = false;
  };

  // Sends the files that it draws from `next_index`, on one stream. Blocks.
  Result<void> send_stream(FeedStreams& streams, std::atomic<std::size_t>& next_index,
                           std::atomic<std::uint64_t>& copied_bytes);
  // `range` counts from `file_offset`, which is SnapshotFile::offset.
  Result<void> send_range(net::RpcStream& stream, const wire::FileRange& range,
                          std::uint64_t file_offset, std::atomic<std::uint64_t>& copied_bytes);

  ReplicationContext& context_;
  const std::unique_ptr<txn::FileSnapshot> snapshot_;
  const std::atomic<TransferPurpose>& purpose_;
  std::vector<FileProgress> files_;
  std::uint64_t total_bytes_ = 0;
};

// The replica's end of one of those streams. `on_written` gets the size of each write.
Result<void> receive_snapshot_files(ReplicationContext& context, net::RpcStream& stream,
                                    txn::Account& account,
                                    absl::FunctionRef<void(std::uint64_t)> on_written);

}  // namespace tenantdb::cluster
