#include "txn/store/record_queue.h"

#include <algorithm>

#include "base/coding.h"
#include "base/probe.h"

namespace tenantdb::txn {
namespace {

// A chunk is read back as a whole.
constexpr std::size_t kBacklogChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxCopiedChunks = 64;

std::string_view get_live_records(const Chunk& chunk) {
  std::string_view rest = *chunk.bytes;
  for (std::string_view next = rest;
       !next.empty() && changelog::take_record(next).header.get_index() < chunk.end;) {
    rest = next;
  }
  return std::string_view(*chunk.bytes).substr(0, chunk.bytes->size() - rest.size());
}

}  // namespace

Chunk Chunk::from_records(std::string records, RecordIndex end) {
  return {.first = load_fixed<changelog::RecordHeader>(records.data()).get_index(),
          .end = end,
          .size = records.size(),
          .bytes = std::make_shared<const std::string>(std::move(records))};
}

Result<std::vector<Chunk>> write_backlog_file(FileSystem& file_system, ScratchSpace& scratch,
                                              std::span<const Chunk> chunks) {
  TDB_PROBE("store.backlog_written");
  const ScratchSpace::Path path = scratch.allocate_path();
  TDB_ASSIGN(auto file, file_system.open_file(
                            *path, {.mode = OpenMode::kTruncate, .priority = IoPriority::kFlush}));
  std::vector<Chunk> backlog;
  std::string buffer;
  std::uint64_t offset = 0;
  for (const Chunk& chunk : chunks) {
    if (buffer.empty()) {
      backlog.push_back({.first = chunk.first, .path = path, .file_offset = offset});
    }
    buffer.append(get_live_records(chunk));
    if (buffer.size() >= kBacklogChunkBytes || &chunk == &chunks.back()) {
      TDB_TRY(file->write_at(offset, buffer));
      backlog.back().end = chunk.end;
      backlog.back().size = buffer.size();
      offset += buffer.size();
      buffer.clear();
    }
  }
  TDB_TRY(file->sync());
  TDB_TRY(file_system.sync_directory(scratch.get_directory()));
  return backlog;
}

Result<std::shared_ptr<const std::string>> read_backlog_chunk(FileSystem& file_system,
                                                              const Chunk& chunk) {
  std::string bytes(chunk.size, '\0');
  const Result<std::unique_ptr<File>> file = file_system.open_file(*chunk.path, {});
  if (file.has_error(ErrorCode::kNotFound)) {
    return Error{ErrorCode::kCorruption, "a backlog file is missing: path=" + *chunk.path};
  }
  TDB_TRY(file);
  TDB_TRY((*file)->read_at(chunk.file_offset, bytes));
  for (std::string_view rest = bytes; !rest.empty();) {
    if (const auto record = changelog::parse_record(rest); !record.ok()) {
      return make_error(record.error().code, "a backlog file is unreadable: path={} offset={}: {}",
                        *chunk.path, chunk.file_offset + bytes.size() - rest.size(),
                        record.error().message);
    }
  }
  return std::make_shared<const std::string>(std::move(bytes));
}

void RecordQueue::add_unapplied(const Chunk& chunk) {
  unapplied_bytes_ += chunk.size;
  unapplied_memory_bytes_ += chunk.bytes != nullptr ? chunk.size : 0;
}

void RecordQueue::subtract_unapplied(const Chunk& chunk) {
  unapplied_bytes_ -= chunk.size;
  unapplied_memory_bytes_ -= chunk.bytes != nullptr ? chunk.size : 0;
}

void RecordQueue::push(Chunk chunk) {
  add_unapplied(chunk);
  chunks_.push_back(std::move(chunk));
}

void RecordQueue::truncate(RecordIndex end) {
  while (chunks_.size() > applied_count_ && chunks_.back().first >= end) {
    subtract_unapplied(chunks_.back());
    chunks_.pop_back();
  }
  if (!chunks_.empty()) {
    chunks_.back().end = std::min(chunks_.back().end, end);
  }
}

void RecordQueue::mark_applied(RecordIndex end) {
  for (; applied_count_ < chunks_.size() && chunks_[applied_count_].end <= end; ++applied_count_) {
    subtract_unapplied(chunks_[applied_count_]);
    applied_bytes_ += chunks_[applied_count_].size;
  }
}

void RecordQueue::trim(RecordIndex first_needed, std::uint64_t max_bytes) {
  while (applied_count_ > 0 &&
         (chunks_.front().end <= first_needed || applied_bytes_ > max_bytes)) {
    applied_bytes_ -= chunks_.front().size;
    chunks_.pop_front();
    --applied_count_;
  }
}

void RecordQueue::replace_with_backlog(std::span<const Chunk> backlog) {
  for (const Chunk& replacement : backlog) {
    const auto unapplied = chunks_.begin() + static_cast<std::ptrdiff_t>(applied_count_);
    const auto first =
        std::ranges::upper_bound(unapplied, chunks_.end(), replacement.first, {}, &Chunk::end);
    const auto last =
        std::ranges::upper_bound(first, chunks_.end(), replacement.end, {}, &Chunk::end);
    if (first != last) {
      std::for_each(first, last, [this](const Chunk& chunk) { subtract_unapplied(chunk); });
      const RecordIndex first_index = first->first;
      *first = replacement;
      first->first = first_index;
      add_unapplied(*first);
      chunks_.erase(first + 1, last);
    }
  }
}

bool RecordQueue::copy_chunks(RecordIndex first, RecordIndex end, ChunkList& output) const {
  auto chunk = std::ranges::upper_bound(chunks_, first, {}, &Chunk::end);
  if (chunk == chunks_.end() || chunk->first > first) {
    return false;
  }
  for (; chunk != chunks_.end() && chunk->first < end && output.size() < kMaxCopiedChunks;
       ++chunk) {
    output.push_back(*chunk);
    output.back().end = std::min(chunk->end, end);
  }
  return true;
}

std::vector<Chunk> RecordQueue::get_unapplied_chunks() const {
  return {chunks_.begin() + static_cast<std::ptrdiff_t>(applied_count_), chunks_.end()};
}

}  // namespace tenantdb::txn
