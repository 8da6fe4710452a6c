#include "changelog/fragment.h"

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::changelog {

std::string build_fragment(FragmentHeader header, std::string_view payload) {
  header.payload_bytes = payload.size();
  header.payload_hash = compute_hash64(payload);
  std::string record;
  record.reserve(kFragmentStubBytes + payload.size());
  record.resize(kRecordHeaderBytes);
  append_fixed(record, header);
  record.append(payload);
  return record;
}

std::string build_abandonment(StagingId staging) {
  return build_fragment({.staging = staging, .kind = FragmentHeader::Kind::kAbandonment}, {});
}

void set_staging_id(std::span<char> fragment, StagingId staging) {
  store_fixed(&fragment[kRecordHeaderBytes + offsetof(FragmentHeader, staging)], staging);
}

FragmentHeader get_fragment_header(std::string_view fragment) {
  return load_fixed<FragmentHeader>(&fragment[kRecordHeaderBytes]);
}

std::string make_fragment_stub(const Record& fragment) {
  std::string stub(fragment.bytes.substr(0, kFragmentStubBytes));
  store_fixed<std::uint32_t>(&stub[offsetof(RecordHeader, size)], kFragmentStubBytes);
  return stub;
}

std::uint64_t StagedWrites::count_fragment_bytes() const {
  std::uint64_t byte_count = 0;
  for (const FragmentRange& range : ranges) {
    byte_count += range.end_offset - range.begin_offset;
  }
  return byte_count;
}

Checksum StagedWrites::sum_checksums() const {
  Checksum sum;
  for (const SpaceChange& change : spaces) {
    sum += change.totals.checksum;
  }
  return sum;
}

std::string encode_staged_writes(const StagedWrites& writes) {
  std::string output;
  append_varint(output, to_number(writes.staging));
  append_varint(output, writes.ranges.size());
  for (const FragmentRange& range : writes.ranges) {
    append_varint(output, range.begin_offset);
    append_varint(output, range.end_offset);
  }
  for (const SpaceChange& change : writes.spaces) {
    append_fixed(output, change.totals);
    append_fixed(output, change.space);
  }
  return output;
}

StagedWrites read_staged_writes(ByteReader& reader) {
  StagedWrites writes{StagingId{reader.read_varint()}};
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
    writes.ranges.push_back({reader.read_varint(), reader.read_varint()});
  }
  while (!reader.empty()) {
    writes.spaces.push_back({reader.read_fixed<SpaceTotals>(), reader.read_fixed<SpaceId>()});
  }
  return writes;
}

Result<StagedWrites> decode_staged_writes(const Record& record) {
  std::string_view bytes;
  TDB_TRY(record.visit_mutations([&](const Mutation& mutation) {
    if (mutation.kind == Mutation::Kind::kStagedWrites) {
      bytes = mutation.annotation;
    }
    return Result<void>();
  }));
  ByteReader reader(bytes);
  StagedWrites writes = read_staged_writes(reader);
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed staged commit: database_id={} position={}",
                      to_number(record.header.database), to_number(record.header.position));
  }
  return writes;
}

}  // namespace tenantdb::changelog
