#include "changelog/block_writer.h"

namespace tenantdb::changelog {
namespace {

// Bounds the dirty pages that a WAL sync can find queued ahead of it on the device.
constexpr std::uint64_t kWriteBackBytes = std::uint64_t{1} << 20;

}  // namespace

Result<void> write_blocks(File& file, LogOffset file_offset, std::span<const Block> blocks) {
  std::uint64_t dirty_offset = blocks.front().offset - file_offset;
  for (const Block& block : blocks) {
    const std::uint64_t offset = block.offset - file_offset;
    const std::uint64_t end = offset + block.bytes->size();
    TDB_TRY(file.write_at(offset, *block.bytes));
    if (end - dirty_offset >= kWriteBackBytes || &block == &blocks.back()) {
      TDB_TRY(file.write_back(dirty_offset, end - dirty_offset));
      dirty_offset = end;
    }
  }
  return {};
}

Result<void> sync_log_directory(FileSystem& file_system, const std::string& directory) {
  TDB_TRY(file_system.sync_directory(directory));
  return file_system.sync_directory(get_parent_path(directory));
}

}  // namespace tenantdb::changelog
