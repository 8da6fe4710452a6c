#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/file_system.h"

namespace tenantdb {

// The POSIX file system, with failing reads and syncs and a chosen amount of free space. The
// simulator has the model of power loss.
class FaultyFileSystem final : public FileSystem {
 public:
  // Syncs of files whose path contains `path_part` fail, and lose what was written since the file
  // was opened. An empty `path_part` ends the fault.
  void fail_syncs(std::string path_part, ErrorCode code = ErrorCode::kIoError) {
    const std::lock_guard guard(mutex_);
    failing_path_part_ = std::move(path_part);
    failure_code_ = code;
  }
  // `hook` runs before each read and each get_status(), and may block or fail it.
  using ReadHook = std::function<Result<void>(const std::string& path)>;
  void set_read_hook(ReadHook hook) {
    const std::lock_guard guard(mutex_);
    read_hook_ = std::move(hook);
  }
  void set_disk_space(std::optional<DiskSpace> space) {
    const std::lock_guard guard(mutex_);
    disk_space_ = space;
  }
  // As if another writer took the free space after each get_disk_space().
  void set_allocations_failing(bool are_failing) { are_allocations_failing_ = are_failing; }
  void set_descriptor_reserve(double fraction) { descriptor_reserve_ = fraction; }
  std::uint64_t get_sync_count() const { return sync_count_; }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    TDB_ASSIGN(auto file, base_.open_file(path, options));
    return std::make_unique<FaultyFile>(*this, std::move(file), path);
  }
  Result<FileStatus> get_status(const std::string& path) override {
    TDB_TRY(run_read_hook(path));
    return base_.get_status(path);
  }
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
  Result<void> remove_path(const std::string& path) override { return base_.remove_path(path); }
  Result<std::string> resolve_path(const std::string& path) override {
    return base_.resolve_path(path);
  }
  Result<std::uint64_t> get_birth_time(const std::string& path) override {
    return base_.get_birth_time(path);
  }
  double measure_descriptor_reserve() override { return descriptor_reserve_; }
  Result<DiskSpace> get_disk_space(const std::string& path) override {
    const std::lock_guard guard(mutex_);
    return disk_space_.has_value() ? *disk_space_ : base_.get_disk_space(path);
  }

 private:
  class FaultyFile final : public File {
   public:
    FaultyFile(FaultyFileSystem& owner, std::unique_ptr<File> file, std::string path)
        : owner_(owner),
          file_(std::move(file)),
          path_(std::move(path)),
          opened_size_(file_->get_size().value()) {}

    Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
      TDB_TRY(owner_.run_read_hook(path_));
      return file_->read_at(offset, buffer);
    }
    Result<void> write_at(std::uint64_t offset, std::string_view data) override {
      return file_->write_at(offset, data);
    }
    Result<void> sync() override {
      ++owner_.sync_count_;
      if (Result<void> fault = owner_.check_sync_fault(path_); !fault.ok()) {
        TDB_TRY(file_->truncate(opened_size_));
        return fault;
      }
      return file_->sync();
    }
    Result<void> write_back(std::uint64_t offset, std::uint64_t byte_count) override {
      return file_->write_back(offset, byte_count);
    }
    Result<void> truncate(std::uint64_t size) override { return file_->truncate(size); }
    Result<void> allocate(std::uint64_t size) override {
      if (owner_.are_allocations_failing_) {
        return make_error(ErrorCode::kNoSpace, "injected allocation failure: path={}", path_);
      }
      return file_->allocate(size);
    }
    Result<std::uint64_t> get_size() override { return file_->get_size(); }
    Result<void> try_lock() override { return file_->try_lock(); }

   private:
    FaultyFileSystem& owner_;
    const std::unique_ptr<File> file_;
    const std::string path_;
    const std::uint64_t opened_size_;
  };

  Result<void> run_read_hook(const std::string& path) {
    std::unique_lock lock(mutex_);
    const ReadHook hook = read_hook_;
    lock.unlock();
    return hook ? hook(path) : Result<void>();
  }

  Result<void> check_sync_fault(const std::string& path) {
    const std::lock_guard guard(mutex_);
    if (!failing_path_part_.empty() && path.find(failing_path_part_) != std::string::npos) {
      return make_error(failure_code_, "injected sync failure: path={}", path);
    }
    return {};
  }

  FileSystem& base_ = get_posix_file_system();
  std::atomic<std::uint64_t> sync_count_ = 0;
  std::atomic<bool> are_allocations_failing_ = false;
  std::atomic<double> descriptor_reserve_ = 1;
  std::mutex mutex_;
  std::string failing_path_part_;
  ErrorCode failure_code_ = ErrorCode::kIoError;
  std::optional<DiskSpace> disk_space_;
  ReadHook read_hook_;
};

}  // namespace tenantdb
