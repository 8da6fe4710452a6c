#include "changelog/block_writer.h"

namespace tenantdb::changelog {

Result<void> write_blocks(File& file, LogOffset file_offset, std::span<const Block> blocks) {
  for (const Block& block : blocks) {
    TDB_TRY(file.write_at(block.offset - file_offset, *block.bytes));
  }
  const LogOffset end = blocks.back().offset + blocks.back().bytes->size();
  return file.write_back(blocks.front().offset - file_offset, end - blocks.front().offset);
}

Result<void> sync_log_directory(FileSystem& file_system, const std::string& directory) {
  TDB_TRY(file_system.sync_directory(directory));
  return file_system.sync_directory(get_parent_path(directory));
}

}  // namespace tenantdb::changelog
