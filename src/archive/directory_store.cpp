#include "archive/directory_store.h"

#include <algorithm>

namespace tenantdb::archive {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(Runtime& runtime, FileSystem& file_system, std::string root)
      : runtime_(runtime), file_system_(file_system), root_(std::move(root)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    // Garbage collection finds a crashed writer's file under this prefix, and its age in the name.
    const std::string temporary_path = get_path(fmt::format(
        "incomplete/{:016x}-{:016x}", runtime_.get_wall_time().time_since_epoch().count(),
        runtime_.generate_random()));
    return runtime_.run_blocking([&] {
      Result<void> result = write_and_rename(temporary_path, get_path(key), bytes);
      if (!result.ok()) {
        std::ignore = file_system_.remove_path(temporary_path);
      }
      return result;
    });
  }

  Result<std::string> get_object(const std::string& key, ByteRange range) override {
    return runtime_.run_blocking([&]() -> Result<std::string> {
      TDB_TRY(check_root());
      TDB_ASSIGN(const auto file, file_system_.open_file(get_path(key), {}));
      TDB_ASSIGN(const std::uint64_t size, file->get_size());
      std::string bytes(std::min(range.size, size - std::min(size, range.offset)), '\0');
      TDB_ASSIGN(const std::size_t byte_count,
                 file_system_.read_in_background(*file, range.offset, bytes));
      bytes.resize(byte_count);
      return bytes;
    });
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix,
                                               const std::string& start_after) override {
    std::vector<ObjectInfo> objects;
    TDB_TRY(runtime_.run_blocking([&]() -> Result<void> {
      TDB_TRY(check_root());
      return collect_objects(prefix, start_after, objects);
    }));
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  Result<void> delete_object(const std::string& key) override {
    return runtime_.run_blocking([&]() -> Result<void> {
      TDB_TRY(check_root());
      const Result<void> removed = file_system_.remove_path(get_path(key));
      if (removed.has_error(ErrorCode::kNotFound)) {
        return {};
      }
      TDB_TRY(removed);
      return file_system_.sync_directory(get_parent_path(get_path(key)));
    });
  }

 private:
  std::string get_path(const std::string& key) const { return root_ + "/" + key; }

  Result<void> check_root() {
    const Result<FileStatus> status = file_system_.get_status(root_);
    if (status.has_error(ErrorCode::kNotFound)) {
      return make_error(ErrorCode::kUnavailable, "the archive's directory does not exist: path={}",
                        root_);
    }
    TDB_TRY(status);
    return {};
  }

  Result<void> create_parent(const std::string& path) {
    const std::string parent_path = get_parent_path(path);
    return file_system_.get_status(parent_path).ok()
               ? Result<void>()
               : create_directories(file_system_, parent_path);
  }

  Result<void> write_and_rename(const std::string& temporary_path, const std::string& path,
                                std::string_view bytes) {
    TDB_TRY(check_root());
    TDB_TRY(create_parent(temporary_path));
    TDB_TRY(create_parent(path));
    TDB_ASSIGN(const auto file,
               file_system_.open_file(
                   temporary_path, {.mode = OpenMode::kTruncate, .priority = IoPriority::kBulk}));
    TDB_TRY(file->write_at(0, bytes));
    TDB_TRY(file->sync());
    TDB_TRY(file_system_.rename_path(temporary_path, path));
    return file_system_.sync_directory(get_parent_path(path));
  }

  Result<void> collect_objects(const std::string& prefix, const std::string& start_after,
                               std::vector<ObjectInfo>& objects) {
    const auto names = file_system_.list_directory(get_path(prefix.substr(0, prefix.size() - 1)));
    if (names.has_error(ErrorCode::kNotFound)) {
      return {};
    }
    TDB_TRY(names);
    for (const std::string& name : *names) {
      std::string key = prefix + name;
      // The keys in a directory are all less than its own key with the character after '/'.
      if (name.starts_with('.') || key + '0' <= start_after) {
        continue;
      }
      const Result<FileStatus> status = file_system_.get_status(get_path(key));
      if (status.has_error(ErrorCode::kNotFound)) {
        continue;
      }
      TDB_TRY(status);
      if (status->is_directory) {
        TDB_TRY(collect_objects(key + "/", start_after, objects));
      } else if (key > start_after) {
        objects.push_back({std::move(key), status->size});
      }
    }
    return {};
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string root_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_directory_store(Runtime& runtime, FileSystem& file_system,
                                                  std::string root) {
  return std::make_unique<DirectoryStore>(runtime, file_system, std::move(root));
}

}  // namespace tenantdb::archive
