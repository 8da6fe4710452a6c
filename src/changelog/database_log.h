#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/ids.h"
#include "base/time.h"
#include "changelog/record.h"

namespace tenantdb::changelog {

// A byte offset in a database's change log, counted from its first record ever.
using LogOffset = std::uint64_t;

// One file of records. A commit's records for the database are never split between segments.
struct Segment {
  LogOffset offset = 0;
  std::uint64_t size = 0;
  LogPosition first_position{};
  Sequence first_sequence{};
  Sequence last_sequence{};
  WallTime first_time;
  WallTime last_time;

  LogOffset get_end() const { return offset + size; }
};

struct SegmentFile {
  std::string name;
  std::uint64_t size = 0;
};

struct SegmentLimits {
  std::uint64_t max_bytes = 0;
  Duration max_age{};  // Between its first and last record, so that slow logs can expire too.
  Sequence sealed_through{};  // A segment that ends by this commit is not extended.
};

// Whether a record may follow `previous` in one database's log.
bool follows_in_log(const RecordHeader& header, const RecordHeader& previous);

// Whole records of one segment that are not yet synced.
struct Block {
  LogOffset offset = 0;
  std::shared_ptr<const std::string> bytes;
};

// The segment list and unsynced tail of one database's change log. It performs no I/O. Everything
// before get_synced_end() is durable in segment files; the rest is only in memory.
class DatabaseLog {
 public:
  DatabaseLog() = default;
  // A log that has no segments.
  DatabaseLog(RecordIndex last_index, LogPosition last_position)
      : last_index_(last_index), last_position_(last_position) {}

  // Requires: `record` follows the last one.
  void append(const Record& record, const SegmentLimits& limits);

  RecordIndex get_last_index() const { return last_index_; }
  LogPosition get_last_position() const { return last_position_; }
  LogPosition get_oldest_position() const;
  LogOffset get_start() const { return segments_.empty() ? end_ : segments_.front().offset; }
  LogOffset get_synced_end() const;
  LogOffset get_end() const { return end_; }
  const std::vector<Segment>& get_segments() const { return segments_; }
  // Requires: get_start() <= offset < get_end().
  const Segment& find_segment(LogOffset offset) const;

  // Both return the offset of a record at or before the first one that is at or after the target.
  LogOffset seek_position(LogPosition position) const;
  LogOffset seek_sequence(Sequence sequence) const;
  // The unsynced bytes from `offset` to the end of their block.
  // Requires: get_synced_end() <= offset < get_end().
  std::string_view get_unsynced_bytes(LogOffset offset) const;

  // Returns all unsynced records. They stay readable until mark_synced().
  const std::vector<Block>& freeze_blocks();
  void mark_synced(LogOffset end);
  void remove_first_segment();
  // Keeps the last `size` bytes of the first segment, which begin with the commit of `first`.
  // Requires: nothing has been appended since decode().
  void cut_first_segment(const RecordHeader& first, std::uint64_t size);

  // Everything except the records. Decoding assumes that all of them have been synced.
  void encode(std::string& output) const;
  static DatabaseLog decode(ByteReader& reader);

 private:
  // A sparse index of what has been appended since the log was opened.
  struct Mark {
    LogOffset offset;
    LogPosition position;
    Sequence sequence;  // The lowest that is above those of all earlier records.
  };

  void freeze_tail();
  template <typename Key>
  LogOffset seek(Key target, Key Segment::*first_key, Key Mark::*mark_key) const;

  std::vector<Segment> segments_;
  std::vector<Mark> marks_;
  std::vector<Block> blocks_;
  std::string tail_;  // Follows `blocks_`.
  LogOffset end_ = 0;
  RecordIndex last_index_;
  LogPosition last_position_{};
};

}  // namespace tenantdb::changelog
