#include "txn/store/checkpoint_file.h"

#include <map>

#include "base/coding.h"
#include "base/hash.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {
namespace {

// It also stands for the formats of all other files, so that an older program refuses the whole
// directory before it reads or changes any of them. Version 1 has no age marks, and version 2 no
// shared files.
constexpr std::uint32_t kCheckpointVersion = 3;

std::string get_checkpoint_path(const std::string& directory) {
  return directory + "/checkpoint";
}

void append_index(std::string& output, RecordIndex index) {
  append_fixed(output, index.sequence);
  append_fixed(output, index.part);
}

RecordIndex read_index(ByteReader& reader) {
  return {reader.read_fixed<Sequence>(), reader.read_fixed<std::uint32_t>()};
}

void append_copy(std::string& output, const CopyImage& copy) {
  append_fixed(output, copy.key);
  append_fixed(output, copy.entry_number);
  append_length_prefixed(output, copy.metadata);
  append_fixed<std::uint8_t>(output, copy.is_awaiting_snapshot ? 1 : 0);
  append_fixed(output, copy.end.head);
  append_fixed(output, copy.end.part_count);
  append_fixed(output, copy.end.hash);
  append_fixed(output, copy.end.time);
  append_fixed(output, copy.decided);
  append_fixed(output, copy.storage);
  append_varint(output, copy.age_marks.size());
  for (const HistoryAge::Mark& mark : copy.age_marks) {
    append_fixed(output, mark);
  }
  append_varint(output, copy.chunks.size());
  for (const Chunk& chunk : copy.chunks) {
    append_index(output, chunk.first);
    append_index(output, chunk.end);
    append_fixed(output, chunk.file_offset);
    append_fixed(output, chunk.size);
    append_length_prefixed(output,
                           std::string_view(*chunk.path).substr(chunk.path->rfind('/') + 1));
    append_fixed<std::uint8_t>(output, chunk.is_shared() ? 1 : 0);
    if (chunk.is_shared()) {
      append_fixed(output, *chunk.part_hash);
    }
  }
}

StorageSummary read_summary(ByteReader& reader, std::uint32_t version) {
  const auto read_count = [&reader] { return reader.read_fixed<std::uint64_t>(); };
  return {.flushed = reader.read_fixed<Head>(),
          .data_bytes = read_count(),
          .engine_bytes = read_count(),
          .log_bytes = read_count(),
          .largest_log_bytes = read_count(),
          .oldest_log_time = reader.read_fixed<WallTime>(),
          .schedule_key_count = version > 2 ? read_count() : 0};
}

using PathFinder = absl::FunctionRef<ScratchSpace::Path(std::string_view name, bool is_shared)>;

CopyImage read_copy(ByteReader& reader, std::uint32_t version, PathFinder find_path) {
  CopyImage copy{.key = reader.read_fixed<CopyKey>(),
                 .entry_number = reader.read_fixed<std::uint64_t>(),
                 .metadata = std::string(reader.read_length_prefixed()),
                 .is_awaiting_snapshot = reader.read_fixed<std::uint8_t>() != 0,
                 .end = {reader.read_fixed<Head>(), reader.read_fixed<std::uint32_t>(),
                         reader.read_fixed<std::uint64_t>(), reader.read_fixed<WallTime>()},
                 .decided = reader.read_fixed<Sequence>(),
                 .storage = read_summary(reader, version)};
  for (std::uint64_t count = version > 1 ? reader.read_varint() : 0; count > 0 && reader.ok();
       --count) {
    copy.age_marks.push_back(reader.read_fixed<HistoryAge::Mark>());
  }
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
    Chunk chunk{.first = read_index(reader), .end = read_index(reader)};
    chunk.file_offset = reader.read_fixed<std::uint64_t>();
    chunk.size = reader.read_fixed<std::uint64_t>();
    const std::string_view name = reader.read_length_prefixed();
    if (version > 2 && reader.read_fixed<std::uint8_t>() != 0) {
      chunk.part_hash = reader.read_fixed<std::uint64_t>();
    }
    chunk.path = find_path(name, chunk.is_shared());
    copy.chunks.push_back(std::move(chunk));
  }
  return copy;
}

}  // namespace

Result<std::optional<Checkpoint>> read_checkpoint(FileSystem& file_system,
                                                  const StoreOptions& options,
                                                  ScratchSpace& scratch) {
  const std::string path = get_checkpoint_path(options.directory);
  const Result<std::string> contents = read_file(file_system, path);
  if (contents.has_error(ErrorCode::kNotFound)) {
    return std::nullopt;
  }
  TDB_TRY(contents);
  ByteReader reader(*contents);
  const auto checksum = reader.read_fixed<std::uint64_t>();
  if (checksum != compute_hash64(reader.get_remaining())) {
    return make_error(ErrorCode::kCorruption, "the checkpoint file is damaged: path={}", path);
  }
  const auto version = reader.read_fixed<std::uint32_t>();
  if (version == 0 || version > kCheckpointVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "unknown storage format: path={} version={} max_version={}", path, version,
                      kCheckpointVersion);
  }
  Checkpoint checkpoint{reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>(),
                        reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>(),
                        reader.read_fixed<Lsn>()};
  // A file has one Path, whose destruction removes it.
  std::map<std::pair<std::string_view, bool>, ScratchSpace::Path> paths;
  const auto find_path = [&](std::string_view name, bool is_shared) {
    ScratchSpace::Path& file_path = paths[{name, is_shared}];
    if (file_path == nullptr) {
      file_path = scratch.adopt_path(fmt::format(
          "{}/{}", is_shared ? get_shared_directory(options) : scratch.get_directory(), name));
    }
    return file_path;
  };
  while (!reader.empty()) {
    checkpoint.copies.push_back(read_copy(reader, version, find_path));
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "the checkpoint file is malformed: path={}", path);
  }
  return checkpoint;
}

Result<void> write_checkpoint(FileSystem& file_system, const std::string& directory,
                              const Checkpoint& checkpoint) {
  std::string contents(sizeof(std::uint64_t), '\0');
  append_fixed(contents, kCheckpointVersion);
  append_fixed(contents, checkpoint.store_id);
  append_fixed(contents, checkpoint.incarnation);
  append_fixed(contents, checkpoint.wal_checksum_seed);
  append_fixed(contents, checkpoint.wal_segment_bytes);
  append_fixed(contents, checkpoint.lsn);
  for (const CopyImage& copy : checkpoint.copies) {
    append_copy(contents, copy);
  }
  store_fixed(contents.data(),
              compute_hash64(std::string_view(contents).substr(sizeof(std::uint64_t))));
  return replace_file(file_system, get_checkpoint_path(directory), contents);
}

}  // namespace tenantdb::txn
