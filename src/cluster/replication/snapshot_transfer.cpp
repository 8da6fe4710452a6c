#include "cluster/replication/snapshot_transfer.h"

#include <algorithm>

#include "base/task_group.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/chunk_codec.h"

namespace tenantdb::cluster {
namespace {

// The unit of resumption.
constexpr std::uint64_t kRangeBytes = std::uint64_t{16} << 20;
// A stream syncs its ranges together, so that small files share a round trip and a journal commit.
// It does so at kRangeBytes, at this many ranges, or after this time.
constexpr std::size_t kMaxUnsyncedRanges = 32;
constexpr Duration kSyncInterval = 1s;
constexpr std::size_t kMaxStreamCount = 8;
constexpr std::uint64_t kBytesPerStream = std::uint64_t{4} << 20;
constexpr Duration kChunkTimeout = 60s;

// Blocks.
Result<void> receive_range(ReplicationContext& context, net::RpcStream& stream, File& file,
                           const wire::FileRange& range,
                           absl::FunctionRef<void(std::uint64_t)> on_written) {
  Runtime& runtime = context.runtime;
  for (std::uint64_t received_bytes = 0; received_bytes < range.size();) {
    TDB_ASSIGN(std::string message, stream.receive(runtime.now() + kChunkTimeout));
    TDB_ASSIGN(const std::string chunk, decode_chunk(std::move(message)));
    if (chunk.size() > range.size() - received_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "oversized file range: name={} size={}",
                        range.name(), range.size());
    }
    context.transfers.pace_transfer(chunk.size());
    TDB_TRY(file.write_at(range.offset() + received_bytes, chunk));
    received_bytes += chunk.size();
    on_written(chunk.size());
  }
  return file.write_back(range.offset(), range.size());
}

Result<void> sync_files(Runtime& runtime, const std::vector<std::unique_ptr<File>>& files) {
  return runtime.run_blocking([&]() -> Result<void> {
    for (const auto& file : files) {
      TDB_TRY(file->sync());
    }
    return {};
  });
}

// An error that remains is taken for a bad sector.
Result<std::size_t> read_with_retries(ReplicationContext& context, File& file, std::uint64_t offset,
                                      std::span<char> buffer) {
  constexpr Duration kMaxRetryDelay = 200ms;
  Result<std::size_t> result = context.file_system.read_in_background(file, offset, buffer);
  for (Duration delay = 1ms; result.has_error(ErrorCode::kIoError) && delay < kMaxRetryDelay;
       delay *= 2) {
    context.runtime.sleep_for(delay);
    result = context.file_system.read_in_background(file, offset, buffer);
  }
  return result;
}

// The replica's error, if it has sent one, says more than that of a failed send.
Result<void> send_to_replica(net::RpcStream& stream, std::string_view message, TimePoint deadline) {
  const Result<void> result = stream.send(message, deadline);
  while (!result.ok()) {
    TDB_TRY(stream.receive(deadline));
  }
  return result;
}

}  // namespace

SnapshotTransfer::SnapshotTransfer(ReplicationContext& context,
                                   std::unique_ptr<txn::FileSnapshot> snapshot,
                                   const std::atomic<TransferPurpose>& purpose)
    : context_(context), snapshot_(std::move(snapshot)), purpose_(purpose) {
  for (const txn::SnapshotFile& file : snapshot_->get_files()) {
    total_bytes_ += file.size;
    files_.push_back({file});
  }
  // Largest first, so that the streams finish together.
  std::ranges::stable_sort(files_, std::greater(),
                           [](const FileProgress& progress) { return progress.file.size; });
}

std::uint64_t SnapshotTransfer::get_missing_bytes() const {
  std::uint64_t byte_count = total_bytes_;
  for (const FileProgress& progress : files_) {
    byte_count -= progress.durable_bytes;
  }
  return byte_count;
}

Result<void> SnapshotTransfer::send_files(FeedStreams& streams,
                                          std::atomic<std::uint64_t>& copied_bytes) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<Result<void>> results(
      std::min({kMaxStreamCount, files_.size(), 1 + total_bytes_ / kBytesPerStream}));
  run_in_parallel(
      context_.runtime, results.size(), results.size(),
      [&](std::size_t index) {
        results[index] = context_.runtime.run_blocking(
            [&] { return send_stream(streams, next_index, copied_bytes); });
        if (!results[index].ok()) {
          next_index = files_.size();
        }
      },
      Placement::kBulkLoop);
  for (const Result<void>& result : results) {
    TDB_TRY(result);
  }
  return {};
}

Result<void> SnapshotTransfer::send_stream(FeedStreams& streams,
                                           std::atomic<std::size_t>& next_index,
                                           std::atomic<std::uint64_t>& copied_bytes) {
  Runtime& runtime = context_.runtime;
  TDB_ASSIGN(const auto stream, streams.open_stream(kFileMethod));
  using RangeEnds = std::vector<std::pair<FileProgress*, std::uint64_t>>;
  RangeEnds unsynced_ends;
  RangeEnds syncing_ends;  // Their sync and its round trip overlap with the next ranges.
  std::uint64_t unsynced_bytes = 0;
  TimePoint sync_time = runtime.now() + kSyncInterval;
  const auto advance_syncs = [&](bool is_last) -> Result<void> {
    const TimePoint deadline = runtime.now() + kChunkTimeout;
    if (!syncing_ends.empty()) {
      TDB_TRY(stream->receive(deadline));
    }
    for (const auto& [progress, end] : syncing_ends) {
      progress->durable_bytes = end;
      progress->is_durable = end == progress->file.size;
    }
    syncing_ends = std::exchange(unsynced_ends, {});
    unsynced_bytes = 0;
    sync_time = runtime.now() + kSyncInterval;
    wire::FileRange request;
    request.set_is_last_sync(is_last);
    return syncing_ends.empty() ? Result<void>()
                                : send_to_replica(*stream, request.SerializeAsString(), deadline);
  };
  for (std::size_t index = next_index++; index < files_.size(); index = next_index++) {
    FileProgress& progress = files_[index];
    wire::FileRange range;
    range.set_name(progress.file.name);
    range.set_offset(progress.durable_bytes);
    while (!progress.is_durable && !range.completes_file()) {
      range.set_offset(range.offset() + range.size());
      range.set_size(std::min(kRangeBytes, progress.file.size - range.offset()));
      range.set_completes_file(range.offset() + range.size() == progress.file.size);
      TDB_TRY(send_range(*stream, range, progress.file.offset, copied_bytes));
      unsynced_ends.emplace_back(&progress, range.offset() + range.size());
      unsynced_bytes += range.size();
      if (unsynced_bytes >= kRangeBytes || unsynced_ends.size() >= kMaxUnsyncedRanges ||
          runtime.now() >= sync_time) {
        TDB_TRY(advance_syncs(/*is_last=*/false));
      }
    }
  }
  // The last ranges do not count as durable, so a transfer that resumes sends them again.
  TDB_TRY(advance_syncs(/*is_last=*/true));
  if (!syncing_ends.empty()) {
    TDB_TRY(stream->receive(runtime.now() + kChunkTimeout));
  }
  return {};
}

Result<void> SnapshotTransfer::send_range(net::RpcStream& stream, const wire::FileRange& range,
                                          std::uint64_t file_offset,
                                          std::atomic<std::uint64_t>& copied_bytes) {
  Runtime& runtime = context_.runtime;
  const std::string path = fmt::format("{}/{}", snapshot_->get_directory(), range.name());
  TDB_ASSIGN(const auto file, context_.file_system.open_file(path, {.reads_ahead = false}));
  TDB_TRY(send_to_replica(stream, range.SerializeAsString(), runtime.now() + kChunkTimeout));
  ChunkEncoder encoder;
  std::string chunk;
  for (std::uint64_t sent_bytes = 0; sent_bytes < range.size();) {
    chunk.resize(std::min(kChunkBytes, range.size() - sent_bytes));
    context_.transfers.pace_transfer(chunk.size());
    Result<std::size_t> read =
        read_with_retries(context_, *file, file_offset + range.offset() + sent_bytes, chunk);
    // The installation finds the zeros, and decides whether the copy is of use without those bytes.
    if (read.has_error(ErrorCode::kIoError) && range.name().starts_with("log/")) {
      std::ranges::fill(chunk, '\0');
      read = chunk.size();
    }
    TDB_ASSIGN(const std::size_t read_bytes, std::move(read));
    if (read_bytes != chunk.size()) {
      return make_error(ErrorCode::kCorruption, "truncated file: path={} size={} expected={}", path,
                        range.offset() + sent_bytes + read_bytes, range.offset() + range.size());
    }
    encoder.encode_chunk(chunk, stream.get_link_bytes_per_second());
    if (purpose_ == TransferPurpose::kPlacement) {
      context_.transfers.yield_to_commits(chunk.size());
    }
    TDB_TRY(send_to_replica(stream, chunk, runtime.now() + kChunkTimeout));
    sent_bytes += read_bytes;
    copied_bytes += read_bytes;
    context_.sent_bytes += read_bytes;
  }
  return {};
}

Result<void> receive_snapshot_files(ReplicationContext& context, net::RpcStream& stream,
                                    txn::Account& account,
                                    absl::FunctionRef<void(std::uint64_t)> on_written) {
  std::vector<std::unique_ptr<File>> unsynced_files;
  TaskGroup verification(context.runtime);
  for (;;) {
    wire::FileRange range;
    TDB_TRY(receive_message(stream, range, context.runtime.now() + kChunkTimeout));
    if (range.name().empty()) {
      TDB_TRY(sync_files(context.runtime, std::exchange(unsynced_files, {})));
      if (range.is_last_sync()) {
        verification.join();  // The installation would otherwise check the file again.
      } else {
        TDB_TRY(account.sync_snapshot_directories());
      }
      TDB_TRY(stream.send({}));
    } else {
      TDB_ASSIGN(unsynced_files.emplace_back(), account.open_snapshot_file(range.name()));
      TDB_TRY(context.runtime.run_blocking([&] {
        return receive_range(context, stream, *unsynced_files.back(), range, on_written);
      }));
      if (range.completes_file()) {
        verification.join();
        verification.spawn(
            "verify-file", [&account, name = range.name()] { account.verify_snapshot_file(name); },
            Placement::kBulkLoop);
      }
    }
  }
}

}  // namespace tenantdb::cluster
