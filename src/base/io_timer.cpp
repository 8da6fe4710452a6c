#include "base/io_timer.h"

#include <algorithm>
#include <mutex>

#include "base/page_cache_reader.h"
#include "base/resources/allocation_sampler.h"

namespace tenantdb {
namespace {

constexpr Duration kTransferTimePerByte = 50ns;

class TimedFile final : public File, public PageCacheReader {
 public:
  TimedFile(IoTimer& timer, std::unique_ptr<File> file)
      : timer_(timer),
        file_(std::move(file)),
        page_cache_(dynamic_cast<PageCacheReader*>(file_.get())) {}

  bool try_read_at(std::uint64_t offset, std::span<char> buffer) override {
    return page_cache_ != nullptr && page_cache_->try_read_at(offset, buffer);
  }
  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    return timer_.run_operation(buffer.size(), [&] { return file_->read_at(offset, buffer); });
  }
  Result<void> write_at(std::uint64_t offset, std::string_view data) override {
    unsynced_bytes_ += data.size();
    return timer_.run_operation(data.size(), [&] { return file_->write_at(offset, data); });
  }
  Result<void> sync() override {
    return timer_.run_operation(unsynced_bytes_.exchange(0), [&] { return file_->sync(); });
  }
  Result<void> write_back(std::uint64_t offset, std::uint64_t byte_count) override {
    return timer_.run_operation(unsynced_bytes_.exchange(0),
                                [&] { return file_->write_back(offset, byte_count); });
  }
  Result<void> truncate(std::uint64_t size) override {
    return timer_.run_operation(0, [&] { return file_->truncate(size); });
  }
  Result<void> allocate(std::uint64_t size) override {
    return timer_.run_operation(size, [&] { return file_->allocate(size); });
  }
  Result<std::uint64_t> get_size() override {
    return timer_.run_operation(0, [&] { return file_->get_size(); });
  }
  Result<void> try_lock() override { return file_->try_lock(); }
  bool is_last_reference() override { return file_->is_last_reference(); }

 private:
  IoTimer& timer_;
  const std::unique_ptr<File> file_;
  PageCacheReader* const page_cache_;  // May be null.
  std::atomic<std::uint64_t> unsynced_bytes_ = 0;
};

class TimedFileSystem final : public FileSystem {
 public:
  TimedFileSystem(FileSystem& base, IoTimer& timer) : base_(base), timer_(timer) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    TDB_ASSIGN(auto file, timer_.run_operation(0, [&] { return base_.open_file(path, options); }));
    return std::make_unique<TimedFile>(timer_, std::move(file));
  }
  Result<FileStatus> get_status(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.get_status(path); });
  }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.list_directory(path); });
  }
  Result<void> create_directory(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.create_directory(path); });
  }
  Result<void> sync_directory(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.sync_directory(path); });
  }
  Result<void> remove_path(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.remove_path(path); });
  }
  Result<std::string> resolve_path(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.resolve_path(path); });
  }
  Result<std::uint64_t> get_birth_time(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.get_birth_time(path); });
  }
  Result<DiskSpace> get_disk_space(const std::string& path) override {
    return timer_.run_operation(0, [&] { return base_.get_disk_space(path); });
  }
  Result<void> rename_path(const std::string& old_path, const std::string& new_path) override {
    return timer_.run_operation(0, [&] { return base_.rename_path(old_path, new_path); });
  }
  Result<void> link_file(const std::string& old_path, const std::string& new_path) override {
    return timer_.run_operation(0, [&] { return base_.link_file(old_path, new_path); });
  }
  double measure_descriptor_reserve() override { return base_.measure_descriptor_reserve(); }

 private:
  FileSystem& base_;
  IoTimer& timer_;
};

}  // namespace

Duration IoTimer::get_delay() const {
  const TimePoint now = runtime_.now();
  return now - std::min(now, first_start_time_.load());
}

IoTimer::StartTimes::iterator IoTimer::begin_operation(std::uint64_t byte_count) {
  const TimePoint start_time =
      runtime_.now() + kTransferTimePerByte * static_cast<Duration::rep>(byte_count);
  const UnchargedScope uncharged;
  const std::lock_guard guard(mutex_);
  const auto entry = start_times_.insert(start_time);
  first_start_time_ = *start_times_.begin();
  return entry;
}

void IoTimer::end_operation(StartTimes::iterator entry) {
  const std::lock_guard guard(mutex_);
  start_times_.erase(entry);
  first_start_time_ = start_times_.empty() ? kNoDeadline : *start_times_.begin();
}

std::unique_ptr<FileSystem> make_timed_file_system(FileSystem& base, IoTimer& timer) {
  return std::make_unique<TimedFileSystem>(base, timer);
}

}  // namespace tenantdb
