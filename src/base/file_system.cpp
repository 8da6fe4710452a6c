#include "base/file_system.h"

#include <filesystem>

namespace tenantdb {

Result<std::string> read_file(FileSystem& file_system, const std::string& path) {
  TDB_ASSIGN(auto file, file_system.open_file(path, {}));
  TDB_ASSIGN(const std::uint64_t size, file->get_size());
  std::string contents(size, '\0');
  TDB_ASSIGN(const std::size_t byte_count, file->read_at(0, contents));
  contents.resize(byte_count);
  return contents;
}

Result<void> replace_file(FileSystem& file_system, const std::string& path,
                          std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  TDB_ASSIGN(auto file, file_system.open_file(temporary_path, {.mode = OpenMode::kTruncate}));
  TDB_TRY(file->write_at(0, contents));
  TDB_TRY(file->sync());
  TDB_TRY(file_system.rename_path(temporary_path, path));
  return file_system.sync_directory(get_parent_path(path));
}

Result<void> create_directories(FileSystem& file_system, const std::string& path) {
  const std::string parent_path = get_parent_path(path);
  if (file_system.get_status(parent_path).has_error(ErrorCode::kNotFound)) {
    TDB_TRY(create_directories(file_system, parent_path));
  }
  TDB_TRY(file_system.create_directory(path));
  return file_system.sync_directory(parent_path);
}

Result<void> remove_tree(FileSystem& file_system, const std::string& path) {
  Result<FileStatus> status = file_system.get_status(path);
  if (status.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  TDB_TRY(status);
  if (status->is_directory) {
    TDB_ASSIGN(const auto names, file_system.list_directory(path));
    for (const std::string& name : names) {
      TDB_TRY(remove_tree(file_system, path + "/" + name));
    }
  }
  return file_system.remove_path(path);
}

std::string get_parent_path(const std::string& path) {
  std::filesystem::path entry(path);
  if (!entry.has_filename()) {
    entry = entry.parent_path();  // Drops the trailing slash.
  }
  return entry.has_parent_path() ? entry.parent_path().string() : ".";
}

}  // namespace tenantdb
