#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {

// A file or a directory.
struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // A write, or a change of size to `offset` if there are no bytes.
  struct Change {
    std::uint64_t number;
    std::uint64_t offset;
    std::optional<std::string> bytes;
  };

  bool is_directory = false;
  std::uint64_t link_count = 0;
  std::uint64_t open_count = 0;
  bool is_locked = false;

  std::string contents;  // What reads see.
  std::string durable_contents;
  std::vector<Change> unsynced_changes;
  // A sync has failed, so `contents` holds bytes that no later sync will write.
  bool has_stale_cache = false;

  Entries entries;
  Entries durable_entries;
};

struct DiskOptions {
  std::uint64_t capacity_bytes = std::uint64_t{1} << 30;
  Duration min_sync_time = 100us;
  Duration max_sync_time = 1ms;
};

// A disk and its page cache, which outlive processes. It guarantees only what POSIX does: at a
// power loss, each unsynced 512-byte sector and each unsynced directory change survives or not,
// independently.
class Disk {
 public:
  // One change of a directory entry; a null `target` removes it.
  struct EntryChange {
    std::shared_ptr<Inode> directory;
    std::string name;
    std::shared_ptr<Inode> target;
  };

  Disk(Scheduler& scheduler, const DiskOptions& options);

  // Faults. Those that replace state require that no live process uses the disk.

  void lose_power();
  // Releases a killed process's descriptors and locks. Keeps the page cache.
  void close_all_files();
  // Returns a separate disk with what a power loss at this instant could leave.
  std::unique_ptr<Disk> take_image();
  // The probability that an operation fails with kIoError.
  void set_error_probability(double probability) { error_probability_ = probability; }
  // Lets other files take all but `byte_count` of the free space; nullopt removes them.
  void limit_free_bytes(std::optional<std::uint64_t> byte_count);
  void set_sync_time_factor(int factor) { sync_time_factor_ = factor; }
  // Lengthens each sync outside the WAL's directory, as a slow separate data disk does.
  void set_data_sync_delay(Duration delay) { data_sync_delay_ = delay; }
  // Whether one of the four faults above is in effect.
  bool has_fault() const {
    return error_probability_ > 0 || foreign_bytes_ > 0 || sync_time_factor_ > 1 ||
           data_sync_delay_ > Duration::zero();
  }
  // Flips one bit in the first half of a file whose name ends in `suffix`. Returns false if there
  // is no such file.
  bool flip_bit(std::string_view suffix);
  // Makes every access fail to the files whose path contains `directory` and ends with `suffix`.
  void break_files(std::string directory, std::string suffix) {
    broken_files_.emplace(std::move(directory), std::move(suffix));
  }
  // Runs before each operation that changes the disk. It may kill the calling process.
  std::function<void()> on_change;

  // For the file system.

  const std::shared_ptr<Inode>& get_root() const { return root_; }
  DiskSpace get_space() const;
  Result<void> begin_read(std::string_view path);
  Result<void> begin_change(std::string_view path);
  Result<void> write(Inode& file, std::uint64_t offset, std::string_view bytes,
                     std::string_view path);
  Result<void> resize(Inode& file, std::uint64_t size, std::string_view path);
  void drop_stale_cache(Inode& file);
  // Both cover only the changes made before the call.
  Result<void> sync_file(Inode& file, bool may_suspend, std::string_view path);
  Result<void> sync_directory(Inode& directory, bool may_suspend, std::string_view path);
  // The changes are atomic together.
  void change_entries(std::vector<EntryChange> changes);
  void open_file(const std::shared_ptr<Inode>& file);
  void close_file(const std::shared_ptr<Inode>& file);

 private:
  struct DirectoryOperation {
    std::uint64_t number;
    std::vector<EntryChange> changes;
  };
  using InodeCopies = std::map<const Inode*, std::shared_ptr<Inode>>;

  Result<void> reserve_growth(const Inode& file, std::uint64_t size, std::string_view path);
  void release_if_unused(const Inode& inode);
  void wait_for_sync(std::string_view path);
  // Applies a random part of `changes` to `contents`.
  void apply_torn_changes(std::span<const Inode::Change> changes, std::string& contents);
  std::shared_ptr<Inode> copy_after_power_loss(const Inode& inode,
                                               const std::vector<EntryChange>& surviving_changes,
                                               InodeCopies& copies, std::uint64_t& byte_count);

  Scheduler& scheduler_;
  const DiskOptions options_;
  std::shared_ptr<Inode> root_;
  std::vector<DirectoryOperation> unsynced_operations_;
  std::vector<std::shared_ptr<Inode>> open_files_;
  std::uint64_t last_change_number_ = 0;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t foreign_bytes_ = 0;
  std::optional<std::pair<std::string, std::string>> broken_files_;
  double error_probability_ = 0;
  int sync_time_factor_ = 1;
  Duration data_sync_delay_{};
};

// Returns the FileSystem of one process.
std::unique_ptr<FileSystem> make_file_system(Disk& disk);

}  // namespace tenantdb::simulator
