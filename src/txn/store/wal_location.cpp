#include "txn/store/wal_location.h"

#include "base/log.h"
#include "wal/segment_pool.h"

namespace tenantdb::txn {
namespace {

Result<WalLocation> lock_location(FileSystem& file_system, const StoreOptions& options,
                                  const std::string& directory, OpenMode mode) {
  if (directory == get_default_wal_directory(options)) {
    return WalLocation{directory};
  }
  Result<std::unique_ptr<File>> file = file_system.open_file(directory + "/lock", {.mode = mode});
  if (file.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the WAL is missing; mount its file system: directory={}", directory);
  }
  TDB_TRY(file);
  if (const Result<void> locked = (*file)->try_lock(); !locked.ok()) {
    return make_error(locked.error().code, "another process uses the WAL: {}",
                      locked.error().message);
  }
  return WalLocation{directory, std::move(*file)};
}

Result<void> copy_segments(FileSystem& file_system, const wal::WalOptions& source,
                           const wal::WalOptions& target) {
  TDB_ASSIGN(const auto indexes, wal::list_segments(file_system, source));
  for (const std::uint64_t index : indexes) {
    TDB_ASSIGN(const std::string contents,
               read_file(file_system, wal::get_segment_path(source, index)));
    TDB_TRY(replace_file(file_system, wal::get_segment_path(target, index), contents));
  }
  return file_system.sync_directory(target.directory);
}

}  // namespace

std::string get_default_wal_directory(const StoreOptions& options) {
  return options.directory + "/wal";
}

Result<WalLocation> place_wal(FileSystem& file_system, const StoreOptions& options,
                              Runtime& runtime) {
  const std::string location_path = options.directory + "/wal-location";
  Result<std::string> recorded = read_file(file_system, location_path);
  if (recorded.has_error(ErrorCode::kNotFound)) {
    recorded = std::string();
  }
  TDB_TRY(recorded);
  const auto resolve_directory = [&](const std::string& entry) {
    return entry.empty() ? get_default_wal_directory(options) : entry;
  };
  TDB_ASSIGN(WalLocation current,
             lock_location(file_system, options, resolve_directory(*recorded), OpenMode::kWrite));
  if (recorded->substr(0, recorded->rfind('/')) == options.wal_directory) {
    return current;
  }

  // With a new name, the target can be neither the source nor another store's WAL.
  const std::string entry =
      options.wal_directory.empty()
          ? ""
          : fmt::format("{}/wal-{:016x}", options.wal_directory, runtime.generate_random());
  const std::string directory = resolve_directory(entry);
  TDB_TRY(remove_tree(file_system, directory));
  TDB_TRY(file_system.create_directory(directory));
  TDB_TRY(file_system.sync_directory(get_parent_path(directory)));
  TDB_ASSIGN(WalLocation target,
             lock_location(file_system, options, directory, OpenMode::kOpenOrCreate));
  if (const Result<void> copied = copy_segments(file_system, {current.directory}, {directory});
      !copied.ok()) {
    std::ignore = remove_tree(file_system, directory);
    return copied.error();
  }
  TDB_TRY(replace_file(file_system, location_path, entry));
  log_info("moved the WAL: previous_directory={} directory={}", current.directory, directory);
  TDB_TRY(remove_tree(file_system, current.directory));
  return target;
}

}  // namespace tenantdb::txn
