#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "changelog/record.h"

// A large transaction is staged: its writes travel ahead of its commit as fragments, which are
// records with sequences of their own and without any effect. Its commit then only refers to them.
// docs/storage.md has the protocol and the layouts.
namespace tenantdb::changelog {

// The sequence of a staged transaction's first fragment.
enum class StagingId : std::uint64_t {};

// The log under this identifier keeps the fragments' stubs, so that the account's chain of hashes
// has no gap. It belongs to no database.
inline constexpr DatabaseId kFragmentStubLog{0xffffffff};

// The stored form. It follows a fragment's record header, and the payload follows it.
struct FragmentHeader {
  enum class Kind : std::uint32_t {
    kPartial,
    kLast,
    kAbandonment,  // The transaction will not commit. It has no payload.
  };

  StagingId staging{};
  std::uint64_t offset = 0;  // The total size of the transaction's earlier fragments.
  Kind kind = Kind::kPartial;
  std::uint32_t payload_bytes = 0;
  std::uint64_t payload_hash = 0;
};
static_assert(sizeof(FragmentHeader) == 32);

// A stub is a fragment without its payload. Both have the same record hash.
inline constexpr std::size_t kFragmentStubBytes = kRecordHeaderBytes + sizeof(FragmentHeader);

// Returns a record for seal_record(), whose body hash must be that of the stub.
std::string build_fragment(StagingId staging, std::uint64_t offset, FragmentHeader::Kind kind,
                           std::string_view payload);
std::string build_abandonment(StagingId staging);
// For the first fragment, whose sequence is known only when it is sealed.
void set_staging_id(std::span<char> fragment, StagingId staging);

// These require a fragment or a stub.
FragmentHeader get_fragment_header(std::string_view fragment);
std::string make_fragment_stub(const Record& fragment);

// Supplies the fragments of staged transactions.
class FragmentSource {
 public:
  // Returns the checked fragment at `offset`. kNotFound if the source does not have it. Suspends.
  virtual Result<std::shared_ptr<const std::string>> read_fragment(StagingId staging,
                                                                   std::uint64_t offset) const = 0;

 protected:
  ~FragmentSource() = default;
};

// What a staged transaction's writes add to one space's totals. The counts wrap around.
struct SpaceChange {
  SpaceTotals totals;
  SpaceId space{};
};

// Stands for a staged commit's writes in one database: the payloads of the fragments in
// [`begin_offset`, `end_offset`), which together are a run of unsealed records.
struct StagedWrites {
  StagingId staging{};
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  std::vector<SpaceChange> spaces;
};

std::string encode_staged_writes(const StagedWrites& writes);
// Requires: `record.header.is_staged()`.
Result<StagedWrites> decode_staged_writes(const Record& record);

}  // namespace tenantdb::changelog
