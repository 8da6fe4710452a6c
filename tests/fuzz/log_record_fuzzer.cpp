// Decodes the input as a change record and as a WAL group, and again with valid checksums, which a
// fuzzer cannot guess.

#include <vector>

#include "base/coding.h"
#include "base/hash.h"
#include "changelog/record.h"
#include "fuzz/fuzz_target.h"
#include "sql/error.h"
#include "sql/types/encoding.h"
#include "wal/group.h"

namespace tenantdb {
namespace {

void decode_row_image(std::string_view image) {
  sql::Arena arena;
  std::string_view type_image = image;
  try {
    while (!image.empty()) {
      std::string_view skipped = image;
      sql::read_value(image, arena);
      sql::skip_values(skipped, 1);
      TDB_CHECK(skipped.size() == image.size(), "skip_values and read_value disagree");
    }
    sql::read_type(type_image);
  } catch (const sql::SqlError&) {
  }
}

void decode_records(std::string_view input) {
  while (const auto record = changelog::parse_record(input)) {
    record->get_databases();
    static_cast<void>(record->visit_mutations([](const changelog::Mutation& mutation) {
      decode_row_image(mutation.after.value_or(""));
      return Result<void>();
    }));
  }
}

void decode_sealed_record(std::string_view body) {
  std::string record(changelog::kRecordHeaderBytes, '\0');
  record.append(body);
  changelog::RecordHeader header;
  changelog::seal_record(record, header, changelog::hash_record_body(record));
  decode_records(record);

  record[compute_hash64(body) % record.size()] ^= 1;
  std::string_view damaged = record;
  TDB_CHECK(!changelog::parse_record(damaged), "a damaged record was accepted");
}

void decode_groups(std::string_view input) {
  constexpr std::uint64_t kSeed = 1;
  wal::parse_group(input, ByteReader(input).read_fixed<wal::GroupHeader>().lsn, kSeed);

  std::vector<char> buffer(wal::get_group_bytes(input.size()));
  const std::string_view encoded = wal::encode_group({}, input, kSeed, buffer);
  const auto group = wal::parse_group(encoded, Lsn{}, kSeed);
  TDB_CHECK(group && group->payload == input, "a group did not survive encoding");
  buffer[compute_hash64(input) % (sizeof(wal::GroupHeader) + input.size())] ^= 1;
  TDB_CHECK(!wal::parse_group(encoded, Lsn{}, kSeed), "a damaged group was accepted");
}

}  // namespace
}  // namespace tenantdb

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  tenantdb::decode_records(input);
  tenantdb::decode_sealed_record(input);
  tenantdb::decode_groups(input);
  return 0;
}
