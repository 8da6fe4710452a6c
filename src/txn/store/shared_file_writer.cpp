#include "txn/store/shared_file_writer.h"

#include <algorithm>

#include "base/hash.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{256} << 10;

}  // namespace

Result<void> SharedFileWriter::add_tail(AccountLog::Capture& capture,
                                        absl::FunctionRef<bool(const Chunk&)> is_kept) {
  const std::vector<Chunk>& chunks = capture.image.chunks;
  const std::size_t old_size = buffer_.size();
  std::vector<Chunk> output;
  for (auto run = chunks.begin(); run != chunks.end();) {
    if (is_kept(*run)) {
      output.push_back(*run++);
      continue;
    }
    const auto run_end = std::find_if(run, chunks.end(), is_kept);
    Result<Chunk> part = append_part(
        {run, run_end}, std::max(run->first, RecordIndex::get_first_after(capture.start)));
    if (!part.ok()) {
      buffer_.resize(old_size);
      return part.error();
    }
    output.push_back(std::move(*part));
    run = run_end;
  }
  capture.image.chunks = std::move(output);
  return {};
}

Result<Chunk> SharedFileWriter::append_part(std::span<const Chunk> chunks, RecordIndex first) {
  const std::size_t start = buffer_.size();
  for (Chunk chunk : chunks) {
    if (chunk.bytes == nullptr) {
      TDB_ASSIGN(chunk.bytes, read_backlog_chunk(context_.file_system, chunk));
    }
    chunk.first = std::max(chunk.first, first);
    buffer_.append(get_live_records(chunk));
  }
  const std::string_view records = std::string_view(buffer_).substr(start);
  return Chunk{.first = first,
               .end = chunks.back().end,
               .size = records.size(),
               .path = path_,
               .file_offset = written_bytes_ + start,
               .part_hash = compute_hash64(records)};
}

Result<void> SharedFileWriter::write_if_full() {
  return buffer_.size() >= kBufferBytes ? write_buffer() : Result<void>();
}

Result<void> SharedFileWriter::write_buffer() {
  if (file_ == nullptr) {
    TDB_ASSIGN(file_, context_.file_system.open_file(
                          *path_, {.mode = OpenMode::kTruncate, .priority = IoPriority::kFlush}));
  }
  TDB_TRY(file_->write_at(written_bytes_, buffer_));
  written_bytes_ += buffer_.size();
  buffer_.clear();
  return {};
}

Result<void> SharedFileWriter::finish() {
  if (get_size() == 0) {
    return {};
  }
  TDB_TRY(write_buffer());
  TDB_TRY(file_->sync());
  return context_.file_system.sync_directory(get_parent_path(*path_));
}

}  // namespace tenantdb::txn
