#include <algorithm>

#include "base/io_scheduler.h"
#include "base/page_cache_reader.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

// journal/io-scheduler.md measures these.
constexpr std::uint64_t kWriteStepBytes = std::uint64_t{256} << 10;
constexpr std::uint64_t kSyncCostBytes = std::uint64_t{32} << 10;
constexpr std::uint64_t kDiscardStepBytes = std::uint64_t{2} << 20;
constexpr std::uint64_t kDiscardCostDivisor = 2;

// Writes its pages back as it goes, so that no sync finds more than one step of them.
class ScheduledFile final : public File {
 public:
  ScheduledFile(IoScheduler& scheduler, std::unique_ptr<File> file, OpenOptions options)
      : scheduler_(scheduler), file_(std::move(file)), options_(options) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    return file_->read_at(offset, buffer);
  }

  Result<void> write_at(std::uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const std::string_view step = data.substr(0, kWriteStepBytes - offset % kWriteStepBytes);
      TDB_TRY(options_.direct ? write_directly(offset, step) : write_to_cache(offset, step));
      offset += step.size();
      data.remove_prefix(step.size());
    }
    return {};
  }

  Result<void> sync() override {
    return scheduler_.run_operation(options_.priority,
                                    kSyncCostBytes + std::exchange(dirty_bytes_, 0),
                                    [&] { return file_->sync(); });
  }

  Result<void> write_back(std::uint64_t offset, std::uint64_t byte_count) override {
    return scheduler_.run_operation(options_.priority, std::exchange(dirty_bytes_, 0),
                                    [&] { return file_->write_back(offset, byte_count); });
  }

  Result<void> truncate(std::uint64_t size) override { return file_->truncate(size); }
  Result<void> allocate(std::uint64_t size) override { return file_->allocate(size); }
  Result<std::uint64_t> get_size() override { return file_->get_size(); }
  Result<void> try_lock() override { return file_->try_lock(); }

 private:
  Result<void> write_directly(std::uint64_t offset, std::string_view step) {
    return scheduler_.run_operation(options_.priority, step.size(),
                                    [&] { return file_->write_at(offset, step); });
  }

  Result<void> write_to_cache(std::uint64_t offset, std::string_view step) {
    TDB_TRY(file_->write_at(offset, step));
    dirty_bytes_ += step.size();
    const std::uint64_t end = offset + step.size();
    return end % kWriteStepBytes == 0 ? write_back(end - kWriteStepBytes, kWriteStepBytes)
                                      : Result<void>();
  }

  IoScheduler& scheduler_;
  const std::unique_ptr<File> file_;
  const OpenOptions options_;
  std::uint64_t dirty_bytes_ = 0;
};

class ScheduledFileSystem final : public FileSystem {
 public:
  ScheduledFileSystem(FileSystem& base, IoScheduler& scheduler)
      : base_(base), scheduler_(scheduler) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    TDB_ASSIGN(auto file, base_.open_file(path, options));
    if (options.priority == IoPriority::kImmediate) {
      return file;
    }
    return std::make_unique<ScheduledFile>(scheduler_, std::move(file), options);
  }

  Result<std::size_t> read_in_background(File& file, std::uint64_t offset,
                                         std::span<char> buffer) override {
    if (auto* const page_cache = dynamic_cast<PageCacheReader*>(&file);
        page_cache != nullptr && page_cache->try_read_at(offset, buffer)) {
      yield_thread_if_due();
      return buffer.size();
    }
    return scheduler_.run_operation(IoPriority::kBulk, buffer.size(),
                                    [&] { return file.read_at(offset, buffer); });
  }

  // Freeing a large file at once can occupy the device with discards for tens of milliseconds.
  Result<void> remove_path(const std::string& path) override {
    const Result<FileStatus> status = base_.get_status(path);
    if (!status.ok() || status->link_count > 1 || status->size <= kDiscardStepBytes / 2) {
      return base_.remove_path(path);
    }
    const Result<std::unique_ptr<File>> file = base_.open_file(path, {.mode = OpenMode::kWrite});
    TDB_TRY(base_.remove_path(path));
    if (file.ok() && (*file)->is_last_reference()) {
      std::ignore = release_blocks(**file, status->size);  // Closing the file releases the rest.
    }
    return {};
  }

  Result<FileStatus> get_status(const std::string& path) override { return base_.get_status(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return base_.list_directory(path);
  }
  Result<void> create_directory(const std::string& path) override {
    return base_.create_directory(path);
  }
  Result<void> sync_directory(const std::string& path) override {
    return base_.sync_directory(path);
  }
  Result<void> rename_path(const std::string& old_path, const std::string& new_path) override {
    return base_.rename_path(old_path, new_path);
  }
  Result<void> link_file(const std::string& old_path, const std::string& new_path) override {
    return base_.link_file(old_path, new_path);
  }
  Result<std::string> resolve_path(const std::string& path) override {
    return base_.resolve_path(path);
  }
  Result<std::uint64_t> get_birth_time(const std::string& path) override {
    return base_.get_birth_time(path);
  }
  double measure_descriptor_reserve() override { return base_.measure_descriptor_reserve(); }
  Result<DiskSpace> get_disk_space(const std::string& path) override {
    return base_.get_disk_space(path);
  }

 private:
  Result<void> release_blocks(File& file, std::uint64_t size) {
    while (size > 0) {
      const std::uint64_t step_bytes = std::min(size, kDiscardStepBytes);
      size -= step_bytes;
      TDB_TRY(scheduler_.run_discard(step_bytes / kDiscardCostDivisor, [&]() -> Result<void> {
        TDB_TRY(file.truncate(size));
        return file.sync();  // A journaling file system discards at its next commit.
      }));
    }
    return {};
  }

  FileSystem& base_;
  IoScheduler& scheduler_;
};

}  // namespace

std::unique_ptr<FileSystem> make_scheduled_file_system(FileSystem& base, IoScheduler& scheduler) {
  return std::make_unique<ScheduledFileSystem>(base, scheduler);
}

}  // namespace tenantdb
