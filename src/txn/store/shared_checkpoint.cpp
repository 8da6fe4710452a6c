#include "txn/store/shared_checkpoint.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "base/probe.h"
#include "base/thread_setup.h"
#include "txn/store/shared_file_writer.h"

namespace tenantdb::txn {
namespace {

// A new file absorbs the one before it if that uses at most this many times its own bytes.
constexpr std::uint64_t kMergeRatio = 2;
// The parts of flushed and deleted copies leave the disk after this time.
constexpr Duration kMaxUnusedPartAge = std::chrono::minutes(10);

}  // namespace

SharedCheckpoint::SharedCheckpoint(StoreContext& context, const Checkpoint& checkpoint)
    : context_(context), incarnation_(checkpoint.incarnation) {
  std::map<std::string_view, ScratchSpace::Path> paths;  // Names sort by age.
  for (const CopyImage& image : checkpoint.copies) {
    for (const Chunk& chunk : image.chunks) {
      if (chunk.is_shared()) {
        paths.try_emplace(*chunk.path, chunk.path);
      }
    }
  }
  for (const auto& [name, path] : paths) {
    // Reading a part reports a missing file.
    const Result<FileStatus> status = context_.file_system.get_status(*path);
    files_.push_back({path, status.ok() ? status->size : 0, context_.runtime.now()});
  }
  record_checkpoint(checkpoint.copies);
}

bool SharedCheckpoint::has_work() const {
  return std::ranges::any_of(files_, [this](const auto& file) { return is_due_for_rewrite(file); });
}

bool SharedCheckpoint::is_due_for_rewrite(const SharedFile& file) const {
  return file.used_bytes < file.size &&
         (file.used_bytes < file.size / 2 ||
          context_.runtime.now() - file.write_time >= kMaxUnusedPartAge);
}

void SharedCheckpoint::count_used_bytes(const CopyImage& image) {
  for (const Chunk& chunk : image.chunks) {
    if (const auto file = std::ranges::find(files_, chunk.path, &SharedFile::path);
        file != files_.end()) {
      file->used_bytes += chunk.size;
    }
  }
}

void SharedCheckpoint::record_checkpoint(std::span<const CopyImage> images) {
  std::ranges::for_each(files_, [](SharedFile& file) { file.used_bytes = 0; });
  for (const CopyImage& image : images) {
    count_used_bytes(image);
  }
  std::erase_if(files_, [](const SharedFile& file) { return file.used_bytes == 0; });
  std::uint64_t used_bytes = 0;
  for (const SharedFile& file : files_) {
    used_bytes += file.used_bytes;
  }
  used_bytes_ = used_bytes;
  context_.disk_budget.set_shared_bytes(used_bytes);
}

std::vector<SharedCheckpoint::Tail> SharedCheckpoint::capture_tails(
    const CopyTable::Copies& copies, CopyTable::Copies& others, Reservations& reservations) const {
  std::vector<Tail> tails;
  tails.reserve(copies.size());
  std::uint64_t total_bytes = 0;
  for (const std::shared_ptr<AccountCopy>& copy : copies) {
    yield_thread_if_due();
    if (copy->get_log().is_deleted()) {
      continue;
    }
    CopyCheckpointer& checkpointer = copy->get_checkpointer();
    std::optional<AccountLog::Capture> capture = checkpointer.capture_small_tail();
    if (auto reservation = capture ? checkpointer.reserve_for_expired_tail(*capture) : nullptr;
        reservation != nullptr && reservations.size() < kMaxOptionalFlushCount) {
      reservations.push_back(std::move(reservation));
      capture.reset();
    }
    if (capture) {
      const std::uint64_t byte_count = count_chunk_bytes(capture->image.chunks);
      tails.push_back({copy, std::move(*capture), byte_count});
      total_bytes += byte_count;
    } else {
      others.push_back(copy);
    }
  }
  if (const std::uint64_t budget = context_.get_checkpoint_wal_bytes(); total_bytes > budget) {
    TDB_PROBE("checkpoint.shared_budget_exceeded");
    std::ranges::stable_sort(tails, {}, &Tail::byte_count);
    for (; total_bytes > budget; tails.pop_back()) {
      total_bytes -= tails.back().byte_count;
      others.push_back(tails.back().copy);
    }
  }
  return tails;
}

std::size_t SharedCheckpoint::choose_kept_file_count(std::span<const Tail> tails) {
  std::ranges::for_each(files_, [](SharedFile& file) { file.used_bytes = 0; });
  std::uint64_t output_bytes = 0;
  for (const Tail& tail : tails) {
    count_used_bytes(tail.capture.image);
    output_bytes += tail.byte_count;
  }
  std::erase_if(files_, [](const SharedFile& file) { return file.used_bytes == 0; });
  if (!context_.disk_budget.check_write(0, /*frees_space=*/true).ok()) {
    return files_.size();
  }
  for (const SharedFile& file : files_) {
    output_bytes -= file.used_bytes;
  }
  const auto first_due =
      std::ranges::find_if(files_, [this](const auto& file) { return is_due_for_rewrite(file); });
  auto kept_end = files_.end();
  while (kept_end != files_.begin() &&
         (kept_end > first_due || std::prev(kept_end)->used_bytes <= kMergeRatio * output_bytes)) {
    TDB_PROBE("checkpoint.shared_file_merged");
    output_bytes += (--kept_end)->used_bytes;
  }
  return kept_end - files_.begin();
}

Result<CopyTable::Copies> SharedCheckpoint::write_tails(const CopyTable::Copies& copies,
                                                        std::vector<CopyImage>& images,
                                                        Reservations& reservations) {
  const std::string directory = get_shared_directory(context_.options);
  TDB_ASSIGN(const bool was_missing, recreate_missing_directory(context_.file_system, directory));
  if (was_missing) {
    files_.clear();  // No part is kept, so the copies whose parts are lost find that out.
  }
  CopyTable::Copies others;
  std::vector<Tail> tails = capture_tails(copies, others, reservations);
  const std::size_t kept_count = choose_kept_file_count(tails);
  const auto is_kept = [&](const Chunk& chunk) {
    const auto kept_files = std::span(files_).first(kept_count);
    return std::ranges::find(kept_files, chunk.path, &SharedFile::path) != kept_files.end();
  };

  SharedFileWriter writer(
      context_, fmt::format("{}/{:08x}-{:08x}.parts", directory, incarnation_, ++file_number_));
  for (Tail& tail : tails) {
    yield_thread_if_due();
    if (context_.is_stopping) {
      return Error{ErrorCode::kCancelled, "stopping"};
    }
    // The copy's own checkpoint flushes it from memory, or finds the damage when it opens it.
    if (const Result<void> added = writer.add_tail(tail.capture, is_kept); !added.ok()) {
      TDB_PROBE("checkpoint.shared_part_unreadable");
      // One that awaits a snapshot, as a witness's log does, is never opened.
      if (added.has_error(ErrorCode::kCorruption) && tail.capture.image.is_awaiting_snapshot) {
        tail.copy->quarantine(added.error());
      } else if (tail.copy->get_log().check_health().ok()) {
        log_error("{}: copy={}", added.error().message, get_copy_name(tail.copy->get_key()));
      }
      others.push_back(std::exchange(tail.copy, nullptr));
    }
    TDB_TRY(writer.write_if_full());
  }
  TDB_TRY(writer.finish());

  files_.resize(kept_count);
  if (writer.get_size() > 0) {
    TDB_PROBE("checkpoint.shared_file_written");
    files_.push_back({writer.get_path(), writer.get_size(), context_.runtime.now()});
  }
  for (Tail& tail : tails) {
    if (tail.copy != nullptr) {
      tail.copy->get_checkpointer().adopt_parts(tail.capture, writer.get_path());
      images.push_back(std::move(tail.capture.image));
    }
  }
  return others;
}

}  // namespace tenantdb::txn
