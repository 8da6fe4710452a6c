#pragma once

#include <optional>
#include <string>

#include "changelog/fragment.h"
#include "changelog/reader.h"

// Each of these readers is used by one task at a time, and suspends while it reads from disk.
namespace tenantdb::changelog {

// Reassembles a staged transaction's parts from its fragments. In a part's header, only the size,
// the database and the checksum are set; the checksum is the database's change so far.
class StagedPartReader {
 public:
  StagedPartReader(const FragmentSource& fragments, StagingId staging, std::uint64_t offset)
      : fragments_(fragments), staging_(staging), offset_(offset) {}

  // Returns the next part, valid until the next call, or nullopt if the fragments before
  // `end_offset` complete no further one.
  Result<std::optional<Record>> read_part(std::uint64_t end_offset);
  bool has_bytes_before(std::uint64_t end_offset) const {
    return offset_ < end_offset || consumed_bytes_ < payloads_.size();
  }

 private:
  const FragmentSource& fragments_;
  const StagingId staging_;
  std::uint64_t offset_;
  std::string payloads_;
  std::size_t consumed_bytes_ = 0;
};

// Turns one record of a staged commit into those of an ordinary commit: the record itself, and then
// parts with the writes. All have its header, with their own checksums and last-part flags.
class StagedCommitReader final : public Reader {
 public:
  // `record` must outlive this object.
  StagedCommitReader(const FragmentSource& fragments, const Record& record,
                     const StagedWrites& writes);

  Result<std::optional<Record>> read_next() override;

 private:
  const Record record_;
  const std::uint64_t end_offset_;
  StagedPartReader parts_;
  Checksum initial_checksum_;  // The database's, before the writes.
  std::optional<RecordHeader> last_header_;
};

// Adds the writes of staged commits to the records of `stored`, which keeps `fragments` alive.
std::unique_ptr<Reader> expand_staged_commits(std::unique_ptr<Reader> stored,
                                              const FragmentSource& fragments);
// Visits `record`, as a StagedCommitReader returns it if it belongs to a staged commit.
Result<void> visit_expanded(const FragmentSource& fragments, const Record& record,
                            RecordVisitor visitor);

}  // namespace tenantdb::changelog
