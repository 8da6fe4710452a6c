// The FileSystem interface on a simulated Disk.

#include <absl/strings/str_split.h>

#include <algorithm>

#include "simulator/environment/disk.h"

namespace tenantdb::simulator {
namespace {

// RocksDB syncs while other callers may block on its own mutexes, which would stop the only thread.
// Its syncs therefore take no time; the run_blocking call around them does.
bool belongs_to_rocksdb(std::string_view name) {
  return name.starts_with("MANIFEST-") || name.ends_with(".sst") || name.ends_with(".dbtmp") ||
         name.ends_with(".staging");
}

bool is_aligned(std::uint64_t offset, std::string_view buffer) {
  return (offset | buffer.size() | reinterpret_cast<std::uintptr_t>(buffer.data())) % kBlockBytes ==
         0;
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(Disk& disk, std::shared_ptr<Inode> inode, std::string path, OpenOptions options)
      : disk_(disk), inode_(std::move(inode)), path_(std::move(path)), options_(options) {
    disk_.open_file(inode_);
  }

  ~SimulatedFile() override {
    inode_->is_locked &= !holds_lock_;
    disk_.close_file(inode_);
  }

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, {buffer.data(), buffer.size()});
    TDB_TRY(disk_.begin_read(path_));
    if (options_.direct) {
      disk_.drop_stale_cache(*inode_);
    }
    const std::string& contents = inode_->contents;
    return contents.copy(buffer.data(), buffer.size(), std::min(offset, contents.size()));
  }

  Result<void> write_at(std::uint64_t offset, std::string_view data) override {
    check_alignment(offset, data);
    check_writable();
    return disk_.write(*inode_, offset, data, path_);
  }

  Result<void> sync() override {
    return disk_.sync_file(*inode_, !belongs_to_rocksdb(path_.substr(path_.rfind('/') + 1)), path_);
  }

  Result<void> write_back(std::uint64_t, std::uint64_t) override { return {}; }

  Result<void> truncate(std::uint64_t size) override {
    check_writable();
    return disk_.resize(*inode_, size, path_);
  }

  Result<void> allocate(std::uint64_t size) override {
    return truncate(std::max(size, inode_->contents.size()));
  }

  Result<std::uint64_t> get_size() override { return inode_->contents.size(); }

  Result<void> try_lock() override {
    if (!holds_lock_ && std::exchange(inode_->is_locked, true)) {
      return make_error(ErrorCode::kAlreadyExists, "file is locked: path={}", path_);
    }
    holds_lock_ = true;
    return {};
  }

 private:
  void check_alignment(std::uint64_t offset, std::string_view buffer) const {
    TDB_CHECK(!options_.direct || is_aligned(offset, buffer),
              "misaligned direct I/O: path={} offset={} size={}", path_, offset, buffer.size());
  }
  void check_writable() const {
    TDB_CHECK(options_.mode != OpenMode::kRead, "file is open for reading: path={}", path_);
  }

  Disk& disk_;
  const std::shared_ptr<Inode> inode_;
  const std::string path_;
  const OpenOptions options_;
  bool holds_lock_ = false;
};

class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(Disk& disk) : disk_(disk) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    TDB_ASSIGN(Entry entry, find_entry(path));
    if (entry.target == nullptr) {
      if (options.mode == OpenMode::kRead || options.mode == OpenMode::kWrite) {
        return make_not_found_error(path);
      }
      TDB_TRY(disk_.begin_change(path));
      entry.target = std::make_shared<Inode>();
      disk_.change_entries({entry});
    } else if (options.mode == OpenMode::kTruncate) {
      TDB_TRY(disk_.resize(*entry.target, 0, path));
    }
    return std::make_unique<SimulatedFile>(disk_, entry.target, path, options);
  }

  Result<FileStatus> get_status(const std::string& path) override {
    TDB_ASSIGN(const Entry entry, find_existing_entry(path));
    return FileStatus{entry.target->contents.size(), entry.target->link_count,
                      entry.target->is_directory};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    TDB_ASSIGN(const Entry entry, find_existing_entry(path));
    std::vector<std::string> names;
    for (const auto& [name, child] : entry.target->entries) {
      names.push_back(name);
    }
    return names;
  }

  Result<void> create_directory(const std::string& path) override {
    TDB_ASSIGN(Entry entry, find_entry(path));
    if (entry.target == nullptr) {
      TDB_TRY(disk_.begin_change(path));
      entry.target = std::make_shared<Inode>();
      entry.target->is_directory = true;
      disk_.change_entries({entry});
    }
    return {};
  }

  Result<void> sync_directory(const std::string& path) override {
    TDB_ASSIGN(const Entry entry, find_existing_entry(path));
    const bool may_suspend = std::ranges::none_of(
        entry.target->entries, [](const auto& child) { return belongs_to_rocksdb(child.first); });
    return disk_.sync_directory(*entry.target, may_suspend, path);
  }

  Result<void> rename_path(const std::string& old_path, const std::string& new_path) override {
    TDB_ASSIGN(Entry source, find_existing_entry(old_path));
    TDB_ASSIGN(Entry destination, find_entry(new_path));
    TDB_TRY(check_no_entries(destination, new_path));
    TDB_TRY(disk_.begin_change(new_path));
    if (destination.target != source.target) {
      destination.target = std::exchange(source.target, nullptr);
      disk_.change_entries({destination, source});
    }
    return {};
  }

  Result<void> link_file(const std::string& old_path, const std::string& new_path) override {
    TDB_ASSIGN(const Entry source, find_existing_entry(old_path));
    TDB_ASSIGN(Entry destination, find_entry(new_path));
    if (destination.target != nullptr) {
      return make_error(ErrorCode::kAlreadyExists, "File exists: path={}", new_path);
    }
    TDB_TRY(disk_.begin_change(new_path));
    destination.target = source.target;
    disk_.change_entries({destination});
    return {};
  }

  Result<void> remove_path(const std::string& path) override {
    TDB_ASSIGN(Entry entry, find_existing_entry(path));
    TDB_TRY(check_no_entries(entry, path));
    TDB_TRY(disk_.begin_change(path));
    entry.target = nullptr;
    disk_.change_entries({entry});
    return {};
  }

  Result<DiskSpace> get_disk_space(const std::string&) override { return disk_.get_space(); }

 private:
  using Entry = Disk::EntryChange;

  static Error make_not_found_error(const std::string& path) {
    return make_error(ErrorCode::kNotFound, "No such file or directory: path={}", path);
  }

  static Result<void> check_no_entries(const Entry& entry, const std::string& path) {
    if (entry.target != nullptr && !entry.target->entries.empty()) {
      return make_error(ErrorCode::kIoError, "Directory not empty: path={}", path);
    }
    return {};
  }

  // The result's target is null if only the last component is missing.
  Result<Entry> find_entry(const std::string& path) const {
    Entry entry{.target = disk_.get_root()};
    for (const absl::string_view name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
      if (entry.target == nullptr || !entry.target->is_directory) {
        return make_not_found_error(path);
      }
      entry.directory = entry.target;
      entry.name = std::string(name);
      const auto child = entry.directory->entries.find(entry.name);
      entry.target = child == entry.directory->entries.end() ? nullptr : child->second;
    }
    return entry;
  }

  Result<Entry> find_existing_entry(const std::string& path) const {
    TDB_ASSIGN(Entry entry, find_entry(path));
    return entry.target != nullptr ? Result<Entry>(entry) : make_not_found_error(path);
  }

  Disk& disk_;
};

}  // namespace

std::unique_ptr<FileSystem> make_file_system(Disk& disk) {
  return std::make_unique<SimulatedFileSystem>(disk);
}

}  // namespace tenantdb::simulator
