#include "txn/store/record_queue.h"

#include <algorithm>

#include "base/coding.h"
#include "base/hash.h"
#include "base/probe.h"
#include "txn/space.h"

namespace tenantdb::txn {
namespace {

// A chunk is read back as a whole.
constexpr std::size_t kBacklogChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxCopiedChunks = 64;

}  // namespace

Chunk Chunk::from_records(std::string records, RecordIndex end) {
  return {.first = load_fixed<changelog::RecordHeader>(records.data()).get_index(),
          .end = end,
          .size = records.size(),
          .bytes = std::make_shared<const std::string>(std::move(records))};
}

std::string_view get_live_records(const Chunk& chunk) {
  const auto skip_records_before = [](std::string_view records, RecordIndex index) {
    for (std::string_view next = records;
         !next.empty() && changelog::take_record(next).header.get_index() < index;) {
      records = next;
    }
    return records;
  };
  const std::string_view records = skip_records_before(*chunk.bytes, chunk.first);
  return records.substr(0, records.size() - skip_records_before(records, chunk.end).size());
}

std::uint64_t count_chunk_bytes(std::span<const Chunk> chunks) {
  std::uint64_t byte_count = 0;
  for (const Chunk& chunk : chunks) {
    byte_count += chunk.size;
  }
  return byte_count;
}

bool is_deferrable(const Chunk& chunk) {
  if (chunk.bytes == nullptr) {
    return chunk.is_shared();
  }
  for (std::string_view rest = *chunk.bytes; !rest.empty();) {
    const changelog::Record record = changelog::take_record(rest);
    bool needs_open_copy = false;
    const auto check_mutation = [&](const changelog::Mutation& mutation) {
      // StorageSummary::schedule_key_count must not lag.
      needs_open_copy |=
          mutation.is_drop() ||
          (mutation.kind == changelog::Mutation::Kind::kWrite && mutation.space == kScheduleSpace &&
           record.header.database != kSystemDatabase);
      return Result<void>();
    };
    if (record.header.is_fragment() || record.header.is_staged() || record.header.is_bulk() ||
        !record.visit_mutations(check_mutation).ok() || needs_open_copy) {
      return false;
    }
  }
  return true;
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

Result<Chunk> copy_to_backlog_file(FileSystem& file_system, ScratchSpace& scratch,
                                   const Chunk& chunk) {
  std::string bytes(chunk.size, '\0');
  TDB_ASSIGN(const auto input, file_system.open_file(*chunk.path, {}));
  TDB_TRY(input->read_at(chunk.file_offset, bytes));
  // A backlog file has no hash of its own, so misplaced but intact records would pass as valid.
  if (chunk.is_shared() && compute_hash64(bytes) != chunk.part_hash &&
      changelog::check_records(bytes).ok()) {
    return make_error(ErrorCode::kCorruption, "a part has foreign records: path={}", *chunk.path);
  }
  const ScratchSpace::Path path = scratch.allocate_path();
  TDB_ASSIGN(const auto output, file_system.open_file(*path, {.mode = OpenMode::kTruncate,
                                                              .priority = IoPriority::kFlush}));
  TDB_TRY(output->write_at(0, bytes));
  TDB_TRY(output->sync());
  TDB_TRY(file_system.sync_directory(scratch.get_directory()));
  return Chunk{.first = chunk.first, .end = chunk.end, .size = chunk.size, .path = path};
}

Result<std::shared_ptr<const std::string>> read_backlog_chunk(FileSystem& file_system,
                                                              const Chunk& chunk) {
  std::string bytes(chunk.size, '\0');
  const Result<std::unique_ptr<File>> file = file_system.open_file(*chunk.path, {});
  if (file.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kCorruption, "a {} file is missing: path={}",
                      chunk.is_shared() ? "shared" : "backlog", *chunk.path);
  }
  TDB_TRY(file);
  TDB_TRY((*file)->read_at(chunk.file_offset, bytes));
  if (chunk.is_shared() && compute_hash64(bytes) != chunk.part_hash) {
    return make_error(ErrorCode::kCorruption,
                      "a part of a shared file is damaged: path={} offset={} size={}", *chunk.path,
                      chunk.file_offset, chunk.size);
  }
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

void RecordQueue::trim(RecordIndex first_needed, std::uint64_t max_bytes, RecordIndex first_kept) {
  while (applied_count_ > 0 && chunks_.front().end <= first_kept &&
         (chunks_.front().end <= first_needed || applied_bytes_ > max_bytes)) {
    applied_bytes_ -= chunks_.front().size;
    chunks_.pop_front();
    --applied_count_;
  }
}

void RecordQueue::replace_chunks(const Chunk& replacement, RecordIndex first_kept) {
  auto first = std::ranges::upper_bound(chunks_, replacement.first, {}, &Chunk::end);
  if (first != chunks_.end() && first->first < replacement.first &&
      (replacement.first > first_kept || first != chunks_.begin())) {
    ++first;
  }
  const auto last =
      std::ranges::upper_bound(first, chunks_.end(), replacement.end, {}, &Chunk::end);
  if (first == last) {
    return;
  }
  const auto first_unapplied = chunks_.begin() + static_cast<std::ptrdiff_t>(applied_count_);
  for (auto chunk = first; chunk != last; ++chunk) {
    if (chunk < first_unapplied) {
      applied_bytes_ -= chunk->size;
      --applied_count_;
    } else {
      subtract_unapplied(*chunk);
    }
  }
  Chunk clipped = replacement;
  clipped.first = std::max(first->first, replacement.first);
  clipped.end = std::prev(last)->end;
  if (last <= first_unapplied) {
    applied_bytes_ += clipped.size;
    ++applied_count_;
  } else {
    add_unapplied(clipped);
  }
  *first = std::move(clipped);
  chunks_.erase(first + 1, last);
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

std::vector<Chunk> RecordQueue::get_chunks(RecordIndex first) const {
  return {std::ranges::upper_bound(chunks_, first, {}, &Chunk::end), chunks_.end()};
}

bool RecordQueue::contains(RecordIndex index) const {
  return !chunks_.empty() && chunks_.front().first <= index && index < chunks_.back().end;
}

bool RecordQueue::can_defer_unapplied() const {
  return std::all_of(chunks_.begin() + static_cast<std::ptrdiff_t>(applied_count_), chunks_.end(),
                     is_deferrable);
}

std::optional<std::uint64_t> RecordQueue::find_previous_hash(RecordIndex index) const {
  const auto chunk = std::ranges::upper_bound(chunks_, index, {}, &Chunk::end);
  if (chunk == chunks_.end() || chunk->bytes == nullptr) {
    return std::nullopt;
  }
  for (std::string_view rest = *chunk->bytes; !rest.empty();) {
    if (const changelog::Record record = changelog::take_record(rest);
        record.header.get_index() == index) {
      return record.header.previous_hash;
    }
  }
  return std::nullopt;
}

}  // namespace tenantdb::txn
