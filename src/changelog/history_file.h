#pragma once

#include <optional>
#include <string>

#include "changelog/database_log.h"
#include "changelog/fragment.h"

namespace tenantdb::changelog {

// Bytes of one database's log, or of one staged transaction's fragments. They are the same in every
// copy of the account, although the copies may divide their logs into different segments.
struct HistoryRange {
  DatabaseId database{};
  std::optional<StagingId> staging;  // If set, `database` is unused.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// A segment, or the fragment file of a committed transaction.
struct HistoryFile {
  std::string name;
  HistoryRange range;
  LogPosition first_position{};  // Of a segment.
  Sequence last_sequence{};      // Of its last commit.
};

// Checks the contents of a file as they arrive, in pieces of any size. Damage is kCorruption.
class HistoryFileChecker {
 public:
  explicit HistoryFileChecker(const HistoryFile& file) : file_(file) {}

  Result<void> check_bytes(std::string_view bytes);
  Result<void> check_end() const;

 private:
  bool is_next_record(const Record& record) const;
  Error make_damage_error(std::string_view reason) const;

  const HistoryFile& file_;
  std::string unchecked_bytes_;
  std::uint64_t checked_size_ = 0;
  std::optional<RecordHeader> previous_;
};

}  // namespace tenantdb::changelog
