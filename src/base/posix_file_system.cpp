#include <fcntl.h>
#include <linux/fs.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <system_error>

#include "base/descriptor.h"
#include "base/file_system.h"
#include "base/page_cache_reader.h"
#include "base/resources/session_meter.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

// A kernel without preemption can hold a CPU for the whole of a copy to or from the page cache. One
// large write kept an event loop from its CPU for 17 ms.
constexpr std::size_t kMaxCachedCallBytes = std::size_t{256} << 10;

Error make_io_error(const char* operation, const std::string& path, int error_number = errno) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) {
    code = ErrorCode::kNotFound;
  } else if (error_number == EEXIST || error_number == EWOULDBLOCK) {
    code = ErrorCode::kAlreadyExists;
  } else if (error_number == ENOSPC || error_number == EDQUOT) {
    code = ErrorCode::kNoSpace;
  } else if (error_number == EMFILE || error_number == ENFILE) {
    code = ErrorCode::kResourceExhausted;
  }
  return make_error(code, "{} failed: path={}: {}", operation, path,
                    std::generic_category().message(error_number));
}

Result<void> check_return_value(long value, const char* operation, const std::string& path) {
  if (value < 0) {
    return make_io_error(operation, path);
  }
  return {};
}

void count_read_bytes(std::size_t byte_count) {
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->count_read_bytes(byte_count);
  }
}

class PosixFile final : public File, public PageCacheReader {
 public:
  PosixFile(Descriptor descriptor, std::string path, std::size_t max_call_bytes)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        max_call_bytes_(max_call_bytes) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    std::size_t total = 0;
    while (total < buffer.size()) {
      yield_thread_if_due();
      const std::size_t call_bytes = std::min(max_call_bytes_, buffer.size() - total);
      const ssize_t count = TEMP_FAILURE_RETRY(
          pread(descriptor_.get(), buffer.data() + total, call_bytes, offset + total));
      TDB_TRY(check_return_value(count, "read", path_));
      if (count == 0) {
        break;
      }
      total += count;
    }
    count_read_bytes(total);
    return total;
  }

  bool try_read_at(std::uint64_t offset, std::span<char> buffer) override {
    const iovec vector{buffer.data(), buffer.size()};
    const bool is_read =
        preadv2(descriptor_.get(), &vector, 1, offset, RWF_NOWAIT) == std::ssize(buffer);
    count_read_bytes(is_read ? buffer.size() : 0);
    return is_read;
  }

  Result<void> write_at(std::uint64_t offset, std::string_view data) override {
    count_request_writes(data.size());
    while (!data.empty()) {
      yield_thread_if_due();
      const std::size_t call_bytes = std::min(max_call_bytes_, data.size());
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), data.data(), call_bytes, offset));
      TDB_TRY(check_return_value(count, "write", path_));
      data.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Result<void> sync() override {
    return check_return_value(fdatasync(descriptor_.get()), "fdatasync", path_);
  }

  Result<void> write_back(std::uint64_t offset, std::uint64_t byte_count) override {
    return check_return_value(
        sync_file_range(descriptor_.get(), offset, byte_count, SYNC_FILE_RANGE_WRITE_AND_WAIT),
        "sync_file_range", path_);
  }

  Result<void> truncate(std::uint64_t size) override {
    return check_return_value(ftruncate(descriptor_.get(), size), "truncate", path_);
  }

  Result<void> allocate(std::uint64_t size) override {
    // With copy-on-write, as on btrfs, an overwrite needs new blocks despite the reservation. File
    // systems that overwrite in place refuse the flag.
    if (int flags = 0; ioctl(descriptor_.get(), FS_IOC_GETFLAGS, &flags) == 0) {
      flags |= FS_NOCOW_FL;
      ioctl(descriptor_.get(), FS_IOC_SETFLAGS, &flags);
    }
    if (const int error_number = posix_fallocate(descriptor_.get(), 0, size); error_number != 0) {
      return make_io_error("fallocate", path_, error_number);
    }
    return {};
  }

  Result<std::uint64_t> get_size() override {
    struct stat status {};
    TDB_TRY(check_return_value(fstat(descriptor_.get(), &status), "stat", path_));
    return status.st_size;
  }

  Result<void> try_lock() override {
    return check_return_value(flock(descriptor_.get(), LOCK_EX | LOCK_NB), "lock", path_);
  }

  // The kernel grants a write lease only if no other descriptor exists. A lease break raises a
  // signal, so this chooses one that is ignored by default.
  bool is_last_reference() override {
    const int descriptor = descriptor_.get();
    struct stat status {};
    return fstat(descriptor, &status) == 0 && status.st_nlink == 0 &&
           fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
           fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
           fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
  }

 private:
  const Descriptor descriptor_;
  const std::string path_;
  const std::size_t max_call_bytes_;
};

int get_open_flags(OpenOptions options) {
  const int flags = O_CLOEXEC | (options.direct ? O_DIRECT : 0);
  switch (options.mode) {
    case OpenMode::kRead:
      return flags | O_RDONLY;
    case OpenMode::kWrite:
      return flags | O_RDWR;
    case OpenMode::kOpenOrCreate:
      return flags | O_RDWR | O_CREAT;
    case OpenMode::kTruncate:
      break;
  }
  return flags | O_RDWR | O_CREAT | O_TRUNC;
}

// Customers' code may run on the same machine, so files and directories are private to the owner.
class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    Descriptor descriptor(open(path.c_str(), get_open_flags(options), 0600));
    if (descriptor.get() < 0 && errno == EINVAL && options.direct) {
      return open_file(path, {.mode = options.mode});
    }
    TDB_TRY(check_return_value(descriptor.get(), "open", path));
    if (!options.reads_ahead) {
      posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
    }
    return std::make_unique<PosixFile>(std::move(descriptor), path,
                                       options.direct ? SIZE_MAX : kMaxCachedCallBytes);
  }

  Result<FileStatus> get_status(const std::string& path) override {
    struct stat status {};
    TDB_TRY(check_return_value(stat(path.c_str(), &status), "stat", path));
    return FileStatus{.size = static_cast<std::uint64_t>(status.st_size),
                      .link_count = status.st_nlink,
                      .is_directory = S_ISDIR(status.st_mode)};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      return make_io_error("list", path, error.value());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<void> create_directory(const std::string& path) override {
    if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
      return make_io_error("mkdir", path);
    }
    return {};
  }

  Result<void> sync_directory(const std::string& path) override {
    const Descriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    TDB_TRY(check_return_value(descriptor.get(), "open", path));
    return check_return_value(fsync(descriptor.get()), "fsync", path);
  }

  Result<void> rename_path(const std::string& old_path, const std::string& new_path) override {
    return check_return_value(std::rename(old_path.c_str(), new_path.c_str()), "rename", old_path);
  }

  Result<void> link_file(const std::string& old_path, const std::string& new_path) override {
    return check_return_value(link(old_path.c_str(), new_path.c_str()), "link", old_path);
  }

  Result<void> remove_path(const std::string& path) override {
    return check_return_value(std::remove(path.c_str()), "remove", path);
  }

  Result<std::string> resolve_path(const std::string& path) override {
    std::error_code error;
    std::string resolved_path = std::filesystem::canonical(path, error);
    if (error) {
      return make_io_error("realpath", path, error.value());
    }
    return resolved_path;
  }

  Result<std::uint64_t> get_birth_time(const std::string& path) override {
    struct statx status {};
    TDB_TRY(
        check_return_value(statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status), "statx", path));
    return (status.stx_mask & STATX_BTIME) == 0
               ? 0
               : status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  }

  // The kernel assigns the lowest free number, and sockets leave this range to files.
  double measure_descriptor_reserve() override {
    constexpr rlim_t kMaxReserveCount = 512;
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    std::vector<pollfd> entries(std::min(limit.rlim_cur / 8, kMaxReserveCount));
    for (pollfd& entry : entries) {
      entry.fd = static_cast<int>(--limit.rlim_cur);
    }
    poll(entries.data(), entries.size(), /*timeout=*/0);
    return static_cast<double>(std::ranges::count(entries, POLLNVAL, &pollfd::revents)) /
           static_cast<double>(entries.size());
  }

  Result<DiskSpace> get_disk_space(const std::string& path) override {
    struct statvfs status {};
    TDB_TRY(check_return_value(statvfs(path.c_str(), &status), "statvfs", path));
    return DiskSpace{.total_bytes = status.f_blocks * status.f_frsize,
                     .available_bytes = status.f_bavail * status.f_frsize,
                     .total_inodes = status.f_files,
                     .available_inodes = status.f_favail};
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace tenantdb
