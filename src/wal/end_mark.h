#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/ids.h"

namespace tenantdb::wal {

inline constexpr std::string_view kEndMarkName = "durable-end";

// What the previous writer knew about the WAL. A missing or torn file gives the defaults.
struct EndMark {
  Lsn durable_lsn{};
  // The file is a copy, and the writer had not stopped, so the original WAL may be longer.
  bool is_copy_of_open_wal = false;
};

// All functions block.
Result<EndMark> read_end_mark(FileSystem& file_system, const std::string& directory);
// Durably gives the target the mark that read_end_mark() finds in the source.
Result<void> copy_end_mark(FileSystem& file_system, const std::string& source_directory,
                           const std::string& target_directory);

// Records each sync of the WAL after it has completed. Nothing else distinguishes a damaged last
// group from a torn one. Used by one task at a time.
class EndMarkWriter {
 public:
  // Leaves the previous mark as it is.
  static Result<EndMarkWriter> open(FileSystem& file_system, const std::string& directory);

  Result<void> write_mark(Lsn durable_lsn, bool has_stopped = false);
  bool has_written() const { return has_written_; }
  // Without it, the mark survives the end of the process, but not a power loss.
  Result<void> sync_mark() { return file_->sync(); }

 private:
  EndMarkWriter(std::unique_ptr<File> file, std::uint64_t birth_time)
      : file_(std::move(file)), birth_time_(birth_time) {}

  std::unique_ptr<File> file_;
  std::uint64_t birth_time_;
  bool has_written_ = false;
};

}  // namespace tenantdb::wal
