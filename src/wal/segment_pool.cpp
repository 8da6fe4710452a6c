#include "wal/segment_pool.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"
#include "wal/end_mark.h"
#include "wal/group.h"

namespace tenantdb::wal {
namespace {

constexpr std::string_view kSegmentSuffix = ".wal";
// Small enough that a group queued behind one such write is not delayed noticeably.
constexpr std::uint64_t kZeroWriteBytes = std::uint64_t{256} << 10;
constexpr Duration kRetryInterval = 200ms;
constexpr std::string_view kTemporarySuffix = ".tmp";

std::string get_temporary_path(const WalOptions& options, std::uint64_t index) {
  return fmt::format("{}/{:012}{}", options.directory, index, kTemporarySuffix);
}

}  // namespace

std::string get_segment_path(const WalOptions& options, std::uint64_t index) {
  return fmt::format("{}/{:012}{}", options.directory, index, kSegmentSuffix);
}

bool is_wal_file_name(std::string_view name) {
  return name.ends_with(kSegmentSuffix) || name.ends_with(kTemporarySuffix) || name == kEndMarkName;
}

Result<std::vector<std::uint64_t>> list_segments(FileSystem& file_system,
                                                 const WalOptions& options) {
  TDB_ASSIGN(const auto names, file_system.list_directory(options.directory));
  std::vector<std::uint64_t> indexes;
  for (const std::string& name : names) {
    std::uint64_t index = 0;
    const auto parsed = std::from_chars(name.data(), name.data() + name.size(), index);
    if (parsed.ec == std::errc{} && parsed.ptr == kSegmentSuffix) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

Result<std::unique_ptr<File>> open_segment_file(FileSystem& file_system, const std::string& path,
                                                OpenMode mode) {
  return file_system.open_file(path, {.mode = mode, .direct = true});
}

Result<std::unique_ptr<SegmentPool>> SegmentPool::open(Runtime& runtime, FileSystem& file_system,
                                                       WalOptions options,
                                                       std::uint64_t first_index) {
  TDB_ASSIGN(const auto indexes, list_segments(file_system, options));
  std::uint64_t end_index = first_index;
  for (const std::uint64_t index : indexes) {
    if (index == end_index) {
      ++end_index;
    } else {
      TDB_TRY(file_system.remove_path(get_segment_path(options, index)));
    }
  }
  TDB_ASSIGN(const auto names, file_system.list_directory(options.directory));
  for (const std::string& name : names) {
    if (name.ends_with(kTemporarySuffix)) {
      TDB_TRY(file_system.remove_path(options.directory + "/" + name));
    }
  }
  // The previous process may have ended between a rename and its sync.
  TDB_TRY(file_system.sync_directory(options.directory));
  return std::make_unique<SegmentPool>(runtime, file_system, std::move(options), first_index,
                                       end_index);
}

SegmentPool::SegmentPool(Runtime& runtime, FileSystem& file_system, WalOptions options,
                         std::uint64_t first_index, std::uint64_t end_index)
    : runtime_(runtime),
      file_system_(file_system),
      options_(std::move(options)),
      allocated_end_index_(end_index),
      first_index_(first_index),
      end_index_(end_index),
      released_index_(first_index),
      active_index_(first_index),
      tasks_(runtime) {
  tasks_.spawn_thread("wal-segments", [this] { run_maintenance(); });
}

auto SegmentPool::run_with_descriptor(auto operation) {
  while (true) {
    auto result = operation();
    if (!result.has_error(ErrorCode::kResourceExhausted)) {
      return result;
    }
    log_warning("the WAL waits for a file descriptor: {}", result.error().message);
    std::unique_lock lock(mutex_);
    if (changed_.wait_until(lock, runtime_.now() + kRetryInterval,
                            [&]() TDB_REQUIRES(mutex_) { return is_stopped_; })) {
      return result;
    }
  }
}

Result<std::unique_ptr<File>> SegmentPool::acquire_segment(std::uint64_t index, bool is_unused) {
  {
    std::unique_lock lock(mutex_);
    TDB_CHECK(index >= active_index_ && index >= released_index_,
              "the WAL returns to an earlier segment: index={} active_index={} released_index={}",
              index, active_index_, released_index_);
    active_index_ = index;
    changed_.notify_all();
    changed_.wait(lock, [&]() TDB_REQUIRES(mutex_) { return is_stopped_ || index < end_index_; });
    if (index >= end_index_) {
      return make_error(ErrorCode::kCancelled, "the WAL has stopped: segment_index={}", index);
    }
  }
  return run_with_descriptor([&]() -> Result<std::unique_ptr<File>> {
    if (is_unused) {
      TDB_TRY(restore_segment(index));
    }
    return open_segment_file(file_system_, get_segment_path(options_, index), OpenMode::kWrite);
  });
}

bool SegmentPool::request_segment(std::uint64_t index) {
  if (index < end_index_) {
    return true;
  }
  // On a disk that is only slow, the writer does the waiting.
  if (!lacks_space() && runtime_.run_blocking([&] {
        const Result<DiskSpace> space = file_system_.get_disk_space(options_.directory);
        return space.ok() &&
               index + 1 < end_index_ + space->available_bytes / options_.segment_bytes &&
               allocate_segments(index).ok();
      })) {
    return true;
  }
  const std::lock_guard guard(mutex_);
  requested_end_index_ = std::max(requested_end_index_, index + 1);
  changed_.notify_all();
  return false;
}

void SegmentPool::release_before(std::uint64_t index) {
  const std::lock_guard guard(mutex_);
  released_index_ = std::max(released_index_, index);
  changed_.notify_all();
}

void SegmentPool::stop() {
  {
    const std::lock_guard guard(mutex_);
    is_stopped_ = true;
    changed_.notify_all();
  }
  tasks_.join();
}

bool SegmentPool::should_wait_for_release() const {
  const bool is_only_spare_missing =
      end_index_ >= std::max(active_index_ + 1, requested_end_index_);
  return is_only_spare_missing && first_index_ < active_index_ && options_.is_disk_short &&
         options_.is_disk_short();
}

void SegmentPool::run_maintenance() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    const bool has_released = first_index_ < released_index_;
    const bool needs_segment = end_index_ < std::max(active_index_ + 2, requested_end_index_);
    if (!has_released && (!needs_segment || should_wait_for_release())) {
      lacks_space_ = false;
      changed_.wait(lock);
      continue;
    }
    const std::uint64_t spare_limit = options_.max_spare_bytes / options_.segment_bytes;
    const bool adds_segment = needs_segment || end_index_ <= active_index_ + spare_limit;
    const std::string first_path = get_segment_path(options_, first_index_);
    const std::uint64_t new_index = end_index_;
    lock.unlock();

    Result<void> result;
    if (!has_released) {
      result = allocate_segments(new_index);
      result = result.ok() ? create_segment(new_index) : result;
    } else if (adds_segment) {
      TDB_PROBE("wal.segment_recycled");
      result = recycle_segment(first_path, new_index);
    } else {
      result = file_system_.remove_path(first_path);
    }
    if (result.ok() && adds_segment) {
      if (const auto synced =
              run_with_descriptor([&] { return file_system_.sync_directory(options_.directory); });
          !synced.ok()) {
        runtime_.fail_process(synced.error().message);
        return;
      }
    }

    lacks_space_ = needs_segment && result.has_error(ErrorCode::kNoSpace);
    lock.lock();
    if (result.ok()) {
      first_index_ += has_released ? 1 : 0;
      end_index_ += adds_segment ? 1 : 0;
      changed_.notify_all();
    } else if (has_released && !result.has_error(ErrorCode::kNoSpace)) {
      // The next start removes the file, if it exists.
      log_warning("cannot reuse a WAL segment: {}", result.error().message);
      ++first_index_;
    } else {
      log_warning("cannot prepare a WAL segment, will retry: {}", result.error().message);
      requested_end_index_ = 0;
      changed_.wait_until(lock, runtime_.now() + kRetryInterval,
                          [&]() TDB_REQUIRES(mutex_) { return is_stopped_; });
    }
  }
}

Result<void> SegmentPool::restore_segment(std::uint64_t index) {
  const std::string path = get_segment_path(options_, index);
  const Result<FileStatus> status = file_system_.get_status(path);
  if (status.ok() ? status->size >= options_.segment_bytes
                  : !status.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  log_warning("replacing a spare WAL segment that is missing or truncated: path={}", path);
  return create_segment(index);
}

Result<void> SegmentPool::allocate_segments(std::uint64_t index) {
  const std::lock_guard guard(allocation_mutex_);
  for (; allocated_end_index_ <= index; ++allocated_end_index_) {
    const std::string path = get_temporary_path(options_, allocated_end_index_);
    TDB_ASSIGN(const auto file, open_segment_file(file_system_, path, OpenMode::kTruncate));
    if (Result<void> allocated = file->allocate(options_.segment_bytes); !allocated.ok()) {
      TDB_TRY(file_system_.remove_path(path));
      return allocated;
    }
  }
  return {};
}

Result<void> SegmentPool::recycle_segment(const std::string& path, std::uint64_t index) {
  const std::lock_guard guard(allocation_mutex_);
  TDB_TRY(file_system_.rename_path(path, get_segment_path(options_, index)));
  if (index < allocated_end_index_) {
    // The next start removes a file that remains.
    std::ignore = file_system_.remove_path(get_temporary_path(options_, index));
  }
  allocated_end_index_ = std::max(allocated_end_index_, index + 1);
  return {};
}

Result<void> SegmentPool::create_segment(std::uint64_t index) {
  const std::string temporary_path = get_temporary_path(options_, index);
  if (Result<void> written = write_zeros(temporary_path); !written.ok()) {
    TDB_TRY(remove_tree(file_system_, temporary_path));
    return written;
  }
  return file_system_.rename_path(temporary_path, get_segment_path(options_, index));
}

Result<void> SegmentPool::write_zeros(const std::string& path) {
  TDB_ASSIGN(auto file, open_segment_file(file_system_, path, OpenMode::kOpenOrCreate));
  TDB_TRY(file->allocate(options_.segment_bytes));
  BlockBuffer buffer(kZeroWriteBytes);
  std::ranges::fill(buffer.get_span(), '\0');
  for (std::uint64_t offset = 0; offset < options_.segment_bytes; offset += kZeroWriteBytes) {
    const std::size_t byte_count = std::min(kZeroWriteBytes, options_.segment_bytes - offset);
    TDB_TRY(file->write_at(offset, {buffer.get_span().data(), byte_count}));
  }
  return file->sync();
}

}  // namespace tenantdb::wal
