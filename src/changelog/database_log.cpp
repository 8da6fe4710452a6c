#include "changelog/database_log.h"

#include <algorithm>

namespace tenantdb::changelog {
namespace {

constexpr std::size_t kBlockTargetBytes = std::size_t{128} << 10;

}  // namespace

bool follows_in_log(const RecordHeader& header, const RecordHeader& previous) {
  const bool is_same_commit = header.sequence == previous.sequence;
  return header.get_index() > previous.get_index() &&
         header.position == (is_same_commit ? previous.position : get_successor(previous.position));
}

void DatabaseLog::append(const Record& record, const SegmentLimits& limits) {
  const RecordHeader& header = record.header;
  const bool starts_commit = header.sequence != last_index_.sequence;
  TDB_CHECK(header.position == (starts_commit ? get_successor(last_position_) : last_position_),
            "database_id={} last_position={} position={}", to_number(header.database),
            to_number(last_position_), to_number(header.position));

  // A staged commit's fragments count towards its segment, so each one starts a new segment.
  if (segments_.empty() ||
      (starts_commit &&
       (header.is_staged() || segments_.back().last_sequence <= limits.sealed_through ||
        segments_.back().size >= limits.max_bytes ||
        header.time - segments_.back().first_time >= limits.max_age))) {
    freeze_tail();
    segments_.push_back({.offset = end_,
                         .first_position = header.position,
                         .first_sequence = header.sequence,
                         .first_time = header.time});
  }
  if (tail_.size() + record.bytes.size() > kBlockTargetBytes) {
    freeze_tail();
    tail_.reserve(kBlockTargetBytes);
  }
  if (tail_.empty() && starts_commit) {
    marks_.push_back({end_, header.position, get_successor(last_index_.sequence)});
  }
  tail_.append(record.bytes);

  Segment& segment = segments_.back();
  segment.size += record.bytes.size();
  segment.last_sequence = header.sequence;
  segment.last_time = std::max(segment.last_time, header.time);
  end_ = segment.get_end();
  last_index_ = header.get_index();
  last_position_ = header.position;
}

LogPosition DatabaseLog::get_oldest_position() const {
  return segments_.empty() ? get_successor(last_position_) : segments_.front().first_position;
}

LogOffset DatabaseLog::get_synced_end() const {
  return blocks_.empty() ? end_ - tail_.size() : blocks_.front().offset;
}

const Segment& DatabaseLog::find_segment(LogOffset offset) const {
  TDB_CHECK(!segments_.empty() && offset >= get_start(),
            "no segment contains the offset: offset={} start={} segment_count={}", offset,
            get_start(), segments_.size());
  return *std::prev(std::ranges::upper_bound(segments_, offset, {}, &Segment::offset));
}

template <typename Key>
LogOffset DatabaseLog::seek(Key target, Key Segment::*first_key, Key Mark::*mark_key) const {
  const auto segment = std::ranges::upper_bound(segments_, target, {}, first_key);
  const auto mark = std::ranges::upper_bound(marks_, target, {}, mark_key);
  return std::max(segment == segments_.begin() ? get_start() : std::prev(segment)->offset,
                  mark == marks_.begin() ? 0 : std::prev(mark)->offset);
}

LogOffset DatabaseLog::seek_position(LogPosition position) const {
  return position > last_position_ ? end_
                                   : seek(position, &Segment::first_position, &Mark::position);
}

LogOffset DatabaseLog::seek_sequence(Sequence sequence) const {
  return sequence > last_index_.sequence
             ? end_
             : seek(sequence, &Segment::first_sequence, &Mark::sequence);
}

std::string_view DatabaseLog::get_unsynced_bytes(LogOffset offset) const {
  TDB_CHECK(offset >= get_synced_end() && offset <= end_,
            "the offset is not in memory: offset={} synced_end={} end={}", offset, get_synced_end(),
            end_);
  if (const LogOffset tail_offset = end_ - tail_.size(); offset >= tail_offset) {
    return std::string_view(tail_).substr(offset - tail_offset);
  }
  const Block& block = *std::prev(std::ranges::upper_bound(blocks_, offset, {}, &Block::offset));
  return std::string_view(*block.bytes).substr(offset - block.offset);
}

const std::vector<Block>& DatabaseLog::freeze_blocks() {
  freeze_tail();
  return blocks_;
}

void DatabaseLog::freeze_tail() {
  if (!tail_.empty()) {
    const LogOffset offset = end_ - tail_.size();
    blocks_.push_back({offset, std::make_shared<const std::string>(std::move(tail_))});
    tail_.clear();
  }
}

void DatabaseLog::mark_synced(LogOffset end) {
  blocks_.erase(blocks_.begin(), std::ranges::lower_bound(blocks_, end, {}, &Block::offset));
}

void DatabaseLog::remove_first_segment() {
  const LogOffset end = segments_.front().get_end();
  freeze_tail();
  mark_synced(end);
  marks_.erase(marks_.begin(), std::ranges::lower_bound(marks_, end, {}, &Mark::offset));
  segments_.erase(segments_.begin());
}

void DatabaseLog::cut_first_segment(const RecordHeader& first, std::uint64_t size) {
  Segment& segment = segments_.front();
  segment.offset = segment.get_end() - size;
  segment.size = size;
  segment.first_position = first.position;
  segment.first_sequence = first.sequence;
  segment.first_time = first.time;
}

void DatabaseLog::encode(std::string& output) const {
  append_varint(output, to_number(last_index_.sequence));
  append_varint(output, last_index_.part);
  append_varint(output, to_number(last_position_));
  append_varint(output, get_start());
  append_varint(output, segments_.size());
  for (const Segment& segment : segments_) {
    append_varint(output, segment.size);
    append_varint(output, to_number(segment.first_position));
    append_varint(output, to_number(segment.first_sequence));
    append_varint(output, to_number(segment.last_sequence));
    append_fixed(output, segment.first_time);
    append_fixed(output, segment.last_time);
  }
}

DatabaseLog DatabaseLog::decode(ByteReader& reader) {
  DatabaseLog log;
  log.last_index_ = {Sequence{reader.read_varint()},
                     static_cast<std::uint32_t>(reader.read_varint())};
  log.last_position_ = LogPosition{reader.read_varint()};
  log.end_ = reader.read_varint();
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
    log.segments_.push_back({.offset = log.end_,
                             .size = reader.read_varint(),
                             .first_position = LogPosition{reader.read_varint()},
                             .first_sequence = Sequence{reader.read_varint()},
                             .last_sequence = Sequence{reader.read_varint()},
                             .first_time = reader.read_fixed<WallTime>(),
                             .last_time = reader.read_fixed<WallTime>()});
    log.end_ = log.segments_.back().get_end();
  }
  return log;
}

}  // namespace tenantdb::changelog
