#include "txn/store/quarantine_file.h"

namespace tenantdb::txn {
namespace {

std::string get_quarantine_path(const std::string& copy_directory) {
  return copy_directory + "/quarantine";
}

}  // namespace

std::optional<Error> read_quarantine_file(FileSystem& file_system,
                                          const std::string& copy_directory) {
  Result<std::string> reason = read_file(file_system, get_quarantine_path(copy_directory));
  if (!reason.ok()) {
    return std::nullopt;
  }
  return Error{ErrorCode::kCorruption, std::move(*reason)};
}

Result<void> write_quarantine_file(FileSystem& file_system, const std::string& copy_directory,
                                   const Error& reason) {
  TDB_TRY(create_directories(file_system, copy_directory));
  return replace_file(file_system, get_quarantine_path(copy_directory), reason.message);
}

}  // namespace tenantdb::txn
