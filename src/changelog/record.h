#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "changelog/checksum.h"

// A commit is a run of change records, its parts, which share a sequence: one for each database
// that it wrote, or several where the changes are large. The same bytes are stored in the WAL and
// the change logs, and sent to replicas. docs/storage.md has the layout.
namespace tenantdb::changelog {

inline constexpr std::size_t kRecordHeaderBytes = 88;
// A part ends with the mutation that takes it past this size.
inline constexpr std::size_t kPartBytes = std::size_t{256} << 10;
inline constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

// Orders an account's records.
struct RecordIndex {
  Sequence sequence{};
  std::uint32_t part = 0;

  static RecordIndex get_first_after(Sequence sequence) { return {get_successor(sequence), 0}; }
  auto operator<=>(const RecordIndex&) const = default;
};

// Identifies a history: copies with equal heads hold the same commits. The default is the empty
// one.
struct Head {
  Sequence sequence{};
  std::uint64_t hash = 0;  // Of the commit's last record.

  bool operator==(const Head&) const = default;
};

// The commits in (`after`, `through`].
struct SequenceRange {
  Sequence after{};
  Sequence through{};

  bool is_empty() const { return after >= through; }
};

// The stored form, little-endian.
struct RecordHeader {
  enum Flag : std::uint8_t {
    kLastPart = 1,
    kBulk = 2,      // The commit may not fit in memory. Only version 1 has such commits.
    kFragment = 4,  // See fragment.h. It has neither databases nor mutations.
    kStaged = 8,    // The commit's writes are in fragments. It has one record for each database.
  };

  std::uint64_t hash = 0;  // Of all other bytes of the record, and so of the account's history.
  std::uint32_t size = 0;  // Including the header.
  std::uint16_t version = 0;
  std::uint16_t flags = 0;
  std::uint64_t previous_hash = 0;
  Sequence sequence{};
  std::uint32_t part = 0;
  DatabaseId database{};
  LogPosition position{};  // The same in all of a commit's parts for one database.
  Epoch epoch{};
  WallTime time;  // The owner's wall clock, so it can decrease.
  TransactionId transaction_id{};
  Checksum checksum;  // The database's, after this record.

  bool is_last_part() const { return (flags & kLastPart) != 0; }
  bool is_bulk() const { return (flags & kBulk) != 0; }
  bool is_fragment() const { return (flags & kFragment) != 0; }
  bool is_staged() const { return (flags & kStaged) != 0; }
  bool ends_commit() const { return is_last_part() && !is_fragment(); }
  RecordIndex get_index() const { return {sequence, part}; }
  RecordIndex get_next_index() const {
    return is_last_part() ? RecordIndex::get_first_after(sequence)
                          : RecordIndex{sequence, part + 1};
  }
};
static_assert(sizeof(RecordHeader) == kRecordHeaderBytes);

struct Mutation {
  enum class Kind : std::uint8_t {
    kWrite,         // Uses space, key, before and after; nullopt means absent.
    kDropSpace,     // Uses space.
    kDropDatabase,  // Drops every space.
    kRaiseCounter,  // Uses space and counter.
    kAnnotation,    // Uses annotation.
    kReceipt,       // Uses annotation. It describes the whole commit, not this database.
    kStagedWrites,  // Uses annotation, which holds encoded StagedWrites.
  };

  Kind kind = Kind::kWrite;
  SpaceId space{};
  std::string_view key;
  std::optional<std::string_view> before;
  std::optional<std::string_view> after;
  std::uint64_t counter = 0;
  std::string_view annotation;

  bool is_drop() const { return kind == Kind::kDropSpace || kind == Kind::kDropDatabase; }
  bool operator==(const Mutation&) const = default;
};

// A view of one encoded record.
struct Record {
  RecordHeader header;
  std::string_view bytes;  // Including the header.

  // All databases that the commit wrote, ascending.
  std::vector<DatabaseId> get_databases() const;
  // Stops at the visitor's first error. A malformed mutation is kCorruption.
  Result<void> visit_mutations(absl::FunctionRef<Result<void>(const Mutation&)> visitor) const;
};

using RecordVisitor = absl::FunctionRef<Result<void>(const Record&)>;

// Removes the first record from untrusted `input`, checking its size, version and hash.
Result<Record> parse_record(std::string_view& input);
// Checks each of `records` in the same way.
Result<void> check_records(std::string_view records);
// An unknown version is kFailedPrecondition. It is not damage, so nothing may repair or remove it.
Result<void> check_record_version(const RecordHeader& header);
// As parse_record(), for bytes that have been checked before.
Record take_record(std::string_view& input);

// Building a record: begin_record(), append_mutation() for each, then seal_record().

// Appends room for the header, and the commit's databases.
void begin_record(std::string& output, std::span<const DatabaseId> databases);
void append_mutation(std::string& output, const Mutation& mutation);
// Hashes what follows the header. It is separate so that it can run outside the sequencer.
std::uint64_t hash_record_body(std::string_view record);
// Sets the size, version and hash of `header`, and stores it at the start of `record`.
void seal_record(std::span<char> record, RecordHeader& header, std::uint64_t body_hash);

}  // namespace tenantdb::changelog
