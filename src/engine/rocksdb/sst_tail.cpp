#include "engine/rocksdb/sst_tail.h"

#include <string>

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::engine {
namespace {

// The layout of format version 5 with XXH3 checksums, which instance.cpp pins. The footer starts
// with the checksum type and the handles of the metaindex and index blocks. A trailer with the
// compression type and the checksum follows each block.
constexpr std::uint64_t kFooterBytes = 53;
constexpr std::uint64_t kTrailerBytes = 5;
constexpr std::string_view kPropertiesKey = "rocksdb.properties";

struct BlockHandle {
  std::uint64_t offset;
  std::uint64_t size;
};

class TailReader {
 public:
  TailReader(File& file, std::string_view path, std::uint64_t file_size)
      : file_(file), path_(path), file_size_(file_size) {}

  Result<void> check_blocks() {
    TDB_ASSIGN(const std::string footer, read_bytes({file_size_ - kFooterBytes, kFooterBytes}));
    ByteReader handles(std::string_view(footer).substr(1));
    TDB_ASSIGN(const BlockHandle metaindex_handle, parse_handle(handles));
    TDB_TRY(parse_handle(handles));
    TDB_ASSIGN(const std::string metaindex, read_block(metaindex_handle));
    // The metaindex stores whole keys, each followed by its handle.
    const std::size_t key_offset = metaindex.find(kPropertiesKey);
    if (key_offset == std::string::npos) {
      return make_damage_error();
    }
    ByteReader value(std::string_view(metaindex).substr(key_offset + kPropertiesKey.size()));
    TDB_ASSIGN(const BlockHandle properties_handle, parse_handle(value));
    TDB_TRY(read_block(properties_handle));
    return {};
  }

 private:
  Error make_damage_error() const {
    return make_error(ErrorCode::kCorruption, "the end of an SST file is damaged: path={} size={}",
                      path_, file_size_);
  }

  bool is_in_file(BlockHandle handle) const {
    return handle.offset <= file_size_ && handle.size <= file_size_ - handle.offset;
  }

  Result<BlockHandle> parse_handle(ByteReader& reader) const {
    const BlockHandle handle{reader.read_varint(), reader.read_varint()};
    if (!reader.ok() || !is_in_file(handle)) {
      return make_damage_error();
    }
    return handle;
  }

  Result<std::string> read_bytes(BlockHandle handle) {
    if (!is_in_file(handle)) {
      return make_damage_error();
    }
    std::string bytes(handle.size, '\0');
    TDB_TRY(file_.read_at(handle.offset, bytes));
    return bytes;
  }

  // Requires: the block is not compressed.
  Result<std::string> read_block(BlockHandle handle) {
    TDB_ASSIGN(std::string block, read_bytes({handle.offset, handle.size + kTrailerBytes}));
    const auto expected_checksum = load_fixed<std::uint32_t>(&block[handle.size + 1]);
    block.resize(handle.size);
    if (static_cast<std::uint32_t>(compute_hash64(block, /*seed=*/0)) != expected_checksum) {
      return make_damage_error();
    }
    return block;
  }

  File& file_;
  const std::string_view path_;
  const std::uint64_t file_size_;
};

}  // namespace

Result<void> check_sst_tail(File& file, std::string_view path) {
  TDB_ASSIGN(const std::uint64_t file_size, file.get_size());
  return TailReader(file, path, file_size).check_blocks();
}

}  // namespace tenantdb::engine
