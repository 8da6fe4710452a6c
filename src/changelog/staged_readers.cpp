#include "changelog/staged_readers.h"

#include "base/coding.h"
#include "base/task.h"

namespace tenantdb::changelog {
namespace {

class ExpandingReader final : public Reader {
 public:
  ExpandingReader(std::unique_ptr<Reader> stored, const FragmentSource& fragments)
      : stored_(std::move(stored)), fragments_(fragments) {}

  Result<std::optional<Record>> read_next() override {
    if (staged_) {
      if (Result<std::optional<Record>> part = staged_->read_next(); !part.ok() || *part) {
        return part;
      }
      staged_.reset();
    }
    TDB_ASSIGN(const std::optional<Record> record, stored_->read_next());
    if (!record || !record->header.is_staged()) {
      return record;
    }
    TDB_ASSIGN(const StagedWrites writes, decode_staged_writes(*record));
    return staged_.emplace(fragments_, *record, writes).read_next();
  }

 private:
  const std::unique_ptr<Reader> stored_;
  const FragmentSource& fragments_;
  std::optional<StagedCommitReader> staged_;
};

}  // namespace

Result<std::optional<Record>> StagedPartReader::read_part(std::uint64_t end_offset) {
  while (true) {
    std::string_view unread = std::string_view(payloads_).substr(consumed_bytes_);
    const std::size_t part_bytes = std::max<std::size_t>(
        kRecordHeaderBytes, ByteReader(unread).read_fixed<RecordHeader>().size);
    if (unread.size() >= part_bytes) {
      consumed_bytes_ += part_bytes;
      return take_record(unread);
    }
    if (offset_ >= end_offset) {
      return std::nullopt;
    }
    TDB_ASSIGN(const auto fragment, fragments_.read_fragment(staging_, offset_));
    offset_ += fragment->size();
    payloads_.erase(0, std::exchange(consumed_bytes_, 0));
    payloads_.reserve(part_bytes + kPartBytes);
    payloads_.append(*fragment, kFragmentStubBytes);
    yield_if_due();
  }
}

StagedCommitReader::StagedCommitReader(const FragmentSource& fragments, const Record& record,
                                       const StagedWrites& writes)
    : record_(record),
      end_offset_(writes.end_offset),
      parts_(fragments, writes.staging, writes.begin_offset),
      initial_checksum_(record.header.checksum) {
  for (const SpaceChange& change : writes.spaces) {
    initial_checksum_ -= change.totals.checksum;
  }
}

Result<std::optional<Record>> StagedCommitReader::read_next() {
  Record next = record_;
  next.header.checksum = initial_checksum_;
  if (last_header_) {
    TDB_ASSIGN(const std::optional<Record> part, parts_.read_part(end_offset_));
    if (!part && last_header_->checksum == record_.header.checksum) {
      return std::nullopt;
    }
    if (!part || part->header.database != record_.header.database) {
      return make_error(ErrorCode::kCorruption,
                        "a staged commit differs from its fragments: database_id={} position={}",
                        to_number(record_.header.database), to_number(record_.header.position));
    }
    next.bytes = part->bytes;
    next.header.checksum += part->header.checksum;
  }
  next.header.flags &= parts_.has_bytes_before(end_offset_) ? 0 : RecordHeader::kLastPart;
  last_header_ = next.header;
  return next;
}

std::unique_ptr<Reader> expand_staged_commits(std::unique_ptr<Reader> stored,
                                              const FragmentSource& fragments) {
  return std::make_unique<ExpandingReader>(std::move(stored), fragments);
}

Result<void> visit_expanded(const FragmentSource& fragments, const Record& record,
                            RecordVisitor visitor) {
  if (!record.header.is_staged()) {
    return visitor(record);
  }
  TDB_ASSIGN(const StagedWrites writes, decode_staged_writes(record));
  StagedCommitReader reader(fragments, record, writes);
  while (true) {
    TDB_ASSIGN(const std::optional<Record> part, reader.read_next());
    if (!part) {
      return {};
    }
    TDB_TRY(visitor(*part));
  }
}

}  // namespace tenantdb::changelog
