#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "changelog/record.h"

// A large transaction is staged: its writes travel ahead of its commit as fragments, which are
// records with sequences of their own and without any effect. Its commit then only refers to them.
// The writes form batches. Keys ascend within a batch, and a later batch may change a key again.
// docs/storage.md has the protocol and the layouts.
namespace tenantdb::changelog {

// The sequence of a staged transaction's first fragment.
enum class StagingId : std::uint64_t {};

// The log under this identifier keeps the fragments' stubs, so that the account's chain of hashes
// has no gap. It belongs to no database.
inline constexpr DatabaseId kFragmentStubLog{0xffffffff};

// The stored form. It follows a fragment's record header, and the payload follows it.
struct FragmentHeader {
  enum class Kind : std::uint16_t {
    kPartial,
    kLast,
    kAbandonment,  // The transaction will not commit. It has no payload.
  };

  // Which batch the fragment starts.
  enum class BatchStart : std::uint16_t {
    kNone,
    kIntermediate,
    kFinal,
    kUnspilled,  // The only batch of a transaction that fits in a memtable.
  };

  StagingId staging{};
  std::uint64_t offset = 0;  // The total size of the transaction's earlier fragments.
  Kind kind = Kind::kPartial;
  BatchStart batch_start = BatchStart::kNone;
  std::uint32_t payload_bytes = 0;
  std::uint64_t payload_hash = 0;
};
static_assert(sizeof(FragmentHeader) == 32);

// A stub is a fragment without its payload. Both have the same record hash.
inline constexpr std::size_t kFragmentStubBytes = kRecordHeaderBytes + sizeof(FragmentHeader);

// Returns a record for seal_record(), whose body hash must be that of the stub. The payload's size
// and hash in `header` are ignored.
std::string build_fragment(FragmentHeader header, std::string_view payload);
std::string build_abandonment(StagingId staging);
// For the first fragment, whose sequence is known only when it is sealed.
void set_staging_id(std::span<char> fragment, StagingId staging);

// These require a fragment or a stub.
FragmentHeader get_fragment_header(std::string_view fragment);
std::string make_fragment_stub(const Record& fragment);

// What a staged transaction's writes add to one space's totals. The counts wrap around.
struct SpaceChange {
  SpaceTotals totals;
  SpaceId space{};
};

// Offsets in a fragment file. The payloads between them form parts: a record header with only the
// size and the database, and then writes.
struct FragmentRange {
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
};

// Stands for a staged commit's writes in one database.
struct StagedWrites {
  std::uint64_t count_fragment_bytes() const;
  Checksum sum_checksums() const;

  StagingId staging{};
  std::vector<FragmentRange> ranges;  // One for each batch that writes the database.
  std::vector<SpaceChange> spaces;    // Ascending.
};

std::string encode_staged_writes(const StagedWrites& writes);
// Consumes all of `reader`, which fails if its bytes are malformed.
StagedWrites read_staged_writes(ByteReader& reader);
// Requires: `record.header.is_staged()`.
Result<StagedWrites> decode_staged_writes(const Record& record);

}  // namespace tenantdb::changelog
