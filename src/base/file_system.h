#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// All calls block the calling thread, so fibers wrap syncs and slow work in run_blocking. Errors
// are kNotFound, kAlreadyExists, kNoSpace, kResourceExhausted (no free descriptor) or kIoError, and
// name the path.
namespace tenantdb {

// The alignment of offsets, sizes and buffers under OpenOptions::direct.
inline constexpr std::size_t kBlockBytes = 4096;

// An open file. Thread-safe. Writes are durable after sync(); the file's directory entry is durable
// after FileSystem::sync_directory().
class File {
 public:
  virtual ~File() = default;

  // Fills `buffer`, except at the end of the file. Returns the number of bytes read.
  virtual Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) = 0;
  // Writes all of `data`. After an error, any part of it may have been written.
  virtual Result<void> write_at(std::uint64_t offset, std::string_view data) = 0;
  // After an error, unsynced writes may be lost even though a later sync succeeds.
  virtual Result<void> sync() = 0;
  // Writes the range to the device without making it durable, so that a later sync is short.
  virtual Result<void> write_back(std::uint64_t offset, std::uint64_t byte_count) = 0;
  virtual Result<void> truncate(std::uint64_t size) = 0;
  // Reserves disk space and extends the file with zeros to at least `size`.
  virtual Result<void> allocate(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // Takes an exclusive lock until the file is closed; kAlreadyExists if another holder has it.
  virtual Result<void> try_lock() = 0;
  // Whether the file is known to have no name and no other descriptor.
  virtual bool is_last_reference() { return false; }
};

enum class OpenMode : std::uint8_t {
  kRead,
  kWrite,         // Read and write an existing file.
  kOpenOrCreate,  // As kWrite, but creates a missing file.
  kTruncate,      // As kOpenOrCreate, but empties an existing file.
};

// How an IoScheduler treats a file's writes and syncs.
enum class IoPriority : std::uint8_t {
  kImmediate,  // Not scheduled.
  kFlush,      // Commits wait if it falls far behind.
  kBulk,       // No commit waits for it.
};

struct OpenOptions {
  OpenMode mode = OpenMode::kRead;
  bool direct = false;  // Bypass the page cache, if the file system can.
  IoPriority priority =
      IoPriority::kImmediate;  // With any other, one task at a time uses the file.
  // The kernel's read-ahead can put megabytes into the device's queue, where commits wait for them.
  bool reads_ahead = true;
};

struct FileStatus {
  std::uint64_t size = 0;
  std::uint64_t link_count = 1;
  bool is_directory = false;
};

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
  std::uint64_t total_inodes = 0;  // 0 if the file system has no such limit.
  std::uint64_t available_inodes = 0;
};

// Thread-safe. Changes to a directory are durable after sync_directory() on it.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) = 0;
  virtual Result<FileStatus> get_status(const std::string& path) = 0;
  // Entry names, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Succeeds if the directory exists. Requires: its parent exists.
  virtual Result<void> create_directory(const std::string& path) = 0;
  virtual Result<void> sync_directory(const std::string& path) = 0;
  // Atomically replaces a file at `new_path`. Also renames directories.
  virtual Result<void> rename_path(const std::string& old_path, const std::string& new_path) = 0;
  virtual Result<void> link_file(const std::string& old_path, const std::string& new_path) = 0;
  // Removes a file or an empty directory.
  virtual Result<void> remove_path(const std::string& path) = 0;
  virtual Result<DiskSpace> get_disk_space(const std::string& path) = 0;
  // Returns the absolute path of an existing entry, without symbolic links, "." or "..".
  virtual Result<std::string> resolve_path(const std::string& path) { return path; }
  // In nanoseconds; 0 if the file system does not record it. No copy of a file keeps it.
  virtual Result<std::uint64_t> get_birth_time(const std::string& /*path*/) { return 0; }
  // The free fraction of the process's last descriptors, which are used only when all others are.
  virtual double measure_descriptor_reserve() { return 1; }
  // File::read_at() with IoPriority::kBulk, also for a file that clients read.
  virtual Result<std::size_t> read_in_background(File& file, std::uint64_t offset,
                                                 std::span<char> buffer) {
    return file.read_at(offset, buffer);
  }
};

FileSystem& get_posix_file_system();

Result<std::string> read_file(FileSystem& file_system, const std::string& path);
// Replaces the file atomically and durably, by way of `path` + ".tmp".
Result<void> replace_file(FileSystem& file_system, const std::string& path,
                          std::string_view contents);
// Creates `path` and its missing ancestors, durably.
Result<void> create_directories(FileSystem& file_system, const std::string& path);
// Removes `path` and all below it, without syncing. Succeeds if it does not exist.
Result<void> remove_tree(FileSystem& file_system, const std::string& path);
std::string get_parent_path(const std::string& path);

}  // namespace tenantdb
