#include "wal/scanner.h"

#include <algorithm>
#include <array>
#include <string>

#include "base/coding.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "wal/group.h"
#include "wal/segment_pool.h"

namespace tenantdb::wal {
namespace {

// Reads the start of a segment on a thread of its own.
class SegmentReader {
 public:
  SegmentReader(Runtime& runtime, FileSystem& file_system, const WalOptions& options)
      : file_system_(file_system),
        options_(options),
        buffer_(options.segment_bytes),
        task_(runtime) {}

  // Invalidates the previous contents.
  void start(std::uint64_t index, std::size_t byte_count) {
    task_.join();
    task_.spawn_thread("wal-scan", [=, this] { contents_ = read_segment(index, byte_count); });
  }

  Result<std::string_view> wait_for_contents() {
    task_.join();
    return contents_;
  }

 private:
  // The sync comes first because a killed process may have left a group that is readable but not
  // durable, and recovery is about to commit it.
  Result<std::string_view> read_segment(std::uint64_t index, std::size_t byte_count) {
    const std::string path = get_segment_path(options_, index);
    TDB_ASSIGN(auto file, open_segment_file(file_system_, path, OpenMode::kWrite));
    TDB_TRY(file->sync());
    const std::span<char> output = buffer_.get_span().first(byte_count);
    TDB_ASSIGN(const std::size_t read_bytes, file->read_at(0, output));
    if (read_bytes < byte_count) {
      return make_error(ErrorCode::kCorruption, "a WAL segment is truncated: path={} size={}", path,
                        read_bytes);
    }
    return std::string_view(output.data(), output.size());
  }

  FileSystem& file_system_;
  const WalOptions& options_;
  BlockBuffer buffer_;
  Result<std::string_view> contents_ = std::string_view();
  TaskGroup task_;
};

class Scanner {
 public:
  Scanner(Runtime& runtime, FileSystem& file_system, const WalOptions& options, Lsn start,
          EntryVisitor visitor, std::optional<Lsn> end)
      : file_system_(file_system),
        options_(options),
        visitor_(visitor),
        end_(end),
        readers_{{{runtime, file_system, options}, {runtime, file_system, options}}},
        index_(to_number(start) / options.segment_bytes),
        offset_(to_number(start) % options.segment_bytes) {}

  Result<Lsn> run() {
    TDB_ASSIGN(const auto indexes, list_segments(file_system_, options_));
    if (offset_ > 0 && !std::ranges::binary_search(indexes, index_)) {
      return make_damage_error("the segment is missing");
    }
    get_reader(index_).start(index_, options_.segment_bytes);
    while (std::ranges::binary_search(indexes, index_)) {
      get_reader(index_ + 1).start(index_ + 1, options_.segment_bytes);
      TDB_ASSIGN(const std::string_view segment, get_reader(index_).wait_for_contents());
      TDB_TRY(visit_groups(segment));
      if (get_lsn(index_, offset_) == end_) {
        return *end_;
      }
      if (offset_ < segment.size()) {
        TDB_TRY(check_remaining_blocks(segment));
        break;
      }
      ++index_;
      offset_ = 0;
    }
    // Segments become durable in the order of their indexes.
    if (!indexes.empty() && indexes.back() > index_ &&
        !std::ranges::binary_search(indexes, index_)) {
      return make_damage_error("the segment is missing");
    }
    for (const std::uint64_t index : indexes) {
      if (index > index_) {
        TDB_TRY(check_segment_is_unused(index));
      }
    }
    if (!partial_entries_.empty()) {
      TDB_PROBE("wal.incomplete_entry_dropped");
    }
    return get_lsn(index_, offset_);
  }

 private:
  Lsn get_lsn(std::uint64_t index, std::uint64_t offset) const {
    return Lsn{index * options_.segment_bytes + offset};
  }

  Error make_damage_error(std::string_view reason) const {
    return make_error(ErrorCode::kCorruption, "the WAL is damaged: path={} offset={}: {}",
                      get_segment_path(options_, index_), offset_, reason);
  }

  SegmentReader& get_reader(std::uint64_t index) { return readers_[index % readers_.size()]; }

  std::optional<Group> parse_group_at(std::string_view segment, std::uint64_t offset) const {
    return parse_group(segment.substr(offset), get_lsn(index_, offset), options_.checksum_seed);
  }

  Result<void> visit_groups(std::string_view segment) {
    while (const std::optional<Group> group = parse_group_at(segment, offset_)) {
      if (get_lsn(index_, offset_) == end_) {
        break;
      }
      if (group->header.version != GroupHeader::kVersion) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "unknown WAL format: path={} offset={} version={} expected_version={}",
                          get_segment_path(options_, index_), offset_, group->header.version,
                          GroupHeader::kVersion);
      }
      if (group->header.incarnation >= options_.incarnation) {
        return make_damage_error("the group is newer than the checkpoint file");
      }
      if (group->header.is_continuation == 0) {
        partial_entries_.clear();  // Left by an incarnation that ended inside an entry.
      }
      TDB_TRY(visit_payload(group->payload));
      offset_ += get_group_bytes(group->payload.size());
    }
    return {};
  }

  Result<void> visit_payload(std::string_view payload) {
    const bool is_buffered = !partial_entries_.empty();
    if (is_buffered) {
      payload = partial_entries_.append(payload);
    }
    for (ByteReader reader(payload); !reader.empty();) {
      const std::string_view entry = reader.read_bytes(reader.read_fixed<EntrySize>());
      if (reader.ok()) {
        TDB_TRY(visitor_(entry));
        payload = reader.get_remaining();
      }
    }
    if (is_buffered) {
      partial_entries_.erase(0, partial_entries_.size() - payload.size());
    } else {
      partial_entries_ = payload;
    }
    return {};
  }

  // A group is written only after its predecessor's sync, so none can follow a torn one.
  Result<void> check_remaining_blocks(std::string_view segment) const {
    for (std::uint64_t offset = offset_; offset < segment.size(); offset += kBlockBytes) {
      if (parse_group_at(segment, offset).has_value()) {
        return make_damage_error(fmt::format("a valid group follows at offset {}", offset));
      }
    }
    if (load_fixed<GroupHeader>(&segment[offset_]).lsn == get_lsn(index_, offset_)) {
      TDB_PROBE("wal.torn_group_discarded");
    }
    return {};
  }

  Result<void> check_segment_is_unused(std::uint64_t index) {
    get_reader(index).start(index, kBlockBytes);
    TDB_ASSIGN(const std::string_view block, get_reader(index).wait_for_contents());
    if (load_fixed<GroupHeader>(block.data()).lsn == get_lsn(index, 0)) {
      return make_damage_error("the log continues in " + get_segment_path(options_, index));
    }
    return {};
  }

  FileSystem& file_system_;
  const WalOptions& options_;
  const EntryVisitor visitor_;
  const std::optional<Lsn> end_;
  std::array<SegmentReader, 2> readers_;  // One reads ahead while the other's segment is parsed.
  std::uint64_t index_;
  std::uint64_t offset_;
  std::string partial_entries_;
};

}  // namespace

Result<Lsn> scan_entries(Runtime& runtime, FileSystem& file_system, const WalOptions& options,
                         Lsn start, EntryVisitor visitor, std::optional<Lsn> end) {
  return Scanner(runtime, file_system, options, start, visitor, end).run();
}

}  // namespace tenantdb::wal
