#include "changelog/record.h"

#include "base/coding.h"
#include "base/hash.h"
#include "changelog/fragment.h"

namespace tenantdb::changelog {
namespace {

// Version 2 adds receipts, fragments and staged commits to the same layout.
constexpr std::uint16_t kRecordVersion = 2;

// A mutation starts with one byte: its kind, and for a write, which images follow.
constexpr std::uint8_t kKindMask = 0x3f;
constexpr std::uint8_t kHasBefore = 0x40;
constexpr std::uint8_t kHasAfter = 0x80;

std::uint64_t compute_record_hash(RecordHeader header, std::uint64_t body_hash) {
  if (header.is_fragment()) {
    header.size = kFragmentStubBytes;
  }
  const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof header);
  return compute_hash64(bytes.substr(sizeof RecordHeader::hash), body_hash);
}

bool has_valid_hash(const RecordHeader& header, std::string_view bytes) {
  if (header.is_fragment() && bytes.size() != kFragmentStubBytes) {
    if (bytes.size() < kFragmentStubBytes || get_fragment_header(bytes).payload_hash !=
                                                 compute_hash64(bytes.substr(kFragmentStubBytes))) {
      return false;
    }
    bytes = bytes.substr(0, kFragmentStubBytes);
  }
  return header.hash == compute_record_hash(header, hash_record_body(bytes));
}

template <typename Visitor>
void read_databases(ByteReader& reader, Visitor visitor) {
  for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
    visitor(static_cast<DatabaseId>(reader.read_varint()));
  }
}

Mutation read_mutation(ByteReader& reader) {
  const auto tag = reader.read_fixed<std::uint8_t>();
  Mutation mutation{.kind = static_cast<Mutation::Kind>(tag & kKindMask)};
  switch (mutation.kind) {
    case Mutation::Kind::kWrite:
      mutation.space = static_cast<SpaceId>(reader.read_varint());
      mutation.key = reader.read_length_prefixed();
      if ((tag & kHasBefore) != 0) {
        mutation.before = reader.read_length_prefixed();
      }
      if ((tag & kHasAfter) != 0) {
        mutation.after = reader.read_length_prefixed();
      }
      break;
    case Mutation::Kind::kDropSpace:
      mutation.space = static_cast<SpaceId>(reader.read_varint());
      break;
    case Mutation::Kind::kDropDatabase:
      break;
    case Mutation::Kind::kRaiseCounter:
      mutation.space = static_cast<SpaceId>(reader.read_varint());
      mutation.counter = reader.read_varint();
      break;
    case Mutation::Kind::kAnnotation:
    case Mutation::Kind::kReceipt:
    case Mutation::Kind::kStagedWrites:
      mutation.annotation = reader.read_length_prefixed();
      break;
    default:
      reader.mark_failed();
  }
  return mutation;
}

}  // namespace

std::vector<DatabaseId> Record::get_databases() const {
  std::vector<DatabaseId> databases;
  ByteReader reader(bytes.substr(kRecordHeaderBytes));
  read_databases(reader, [&](DatabaseId database) { databases.push_back(database); });
  return databases;
}

Result<void> Record::visit_mutations(
    absl::FunctionRef<Result<void>(const Mutation&)> visitor) const {
  if (header.is_fragment()) {
    return {};
  }
  ByteReader reader(bytes.substr(kRecordHeaderBytes));
  read_databases(reader, [](DatabaseId) {});
  while (!reader.empty()) {
    const Mutation mutation = read_mutation(reader);
    if (reader.ok()) {
      TDB_TRY(visitor(mutation));
    }
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed change record: database_id={} position={}",
                      to_number(header.database), to_number(header.position));
  }
  return {};
}

Result<void> check_records(std::string_view records) {
  while (!records.empty()) {
    TDB_TRY(parse_record(records));
  }
  return {};
}

Result<Record> parse_record(std::string_view& input) {
  const auto header = ByteReader(input).read_fixed<RecordHeader>();
  if (header.size < kRecordHeaderBytes || header.size > std::min(input.size(), kMaxRecordBytes)) {
    return make_error(ErrorCode::kCorruption,
                      "invalid change record size: size={} available_bytes={}", header.size,
                      input.size());
  }
  const std::string_view bytes = input.substr(0, header.size);
  if (!has_valid_hash(header, bytes)) {
    return make_error(ErrorCode::kCorruption, "change record hash mismatch: sequence={} size={}",
                      to_number(header.sequence), header.size);
  }
  TDB_TRY(check_record_version(header));
  return take_record(input);
}

Result<void> check_record_version(const RecordHeader& header) {
  if (header.version == 0 || header.version > kRecordVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "unknown change record format: sequence={} version={} max_version={}",
                      to_number(header.sequence), header.version, kRecordVersion);
  }
  return {};
}

Record take_record(std::string_view& input) {
  const auto header = load_fixed<RecordHeader>(input.data());
  const Record record{header, input.substr(0, header.size)};
  input.remove_prefix(header.size);
  return record;
}

void begin_record(std::string& output, std::span<const DatabaseId> databases) {
  output.append(kRecordHeaderBytes, '\0');
  append_varint(output, databases.size());
  for (const DatabaseId database : databases) {
    append_varint(output, to_number(database));
  }
}

void append_mutation(std::string& output, const Mutation& mutation) {
  output.push_back(static_cast<char>(to_number(mutation.kind) | (mutation.before ? kHasBefore : 0) |
                                     (mutation.after ? kHasAfter : 0)));
  switch (mutation.kind) {
    case Mutation::Kind::kWrite:
      append_varint(output, to_number(mutation.space));
      append_length_prefixed(output, mutation.key);
      if (mutation.before) {
        append_length_prefixed(output, *mutation.before);
      }
      if (mutation.after) {
        append_length_prefixed(output, *mutation.after);
      }
      break;
    case Mutation::Kind::kDropSpace:
      append_varint(output, to_number(mutation.space));
      break;
    case Mutation::Kind::kDropDatabase:
      break;
    case Mutation::Kind::kRaiseCounter:
      append_varint(output, to_number(mutation.space));
      append_varint(output, mutation.counter);
      break;
    case Mutation::Kind::kAnnotation:
    case Mutation::Kind::kReceipt:
    case Mutation::Kind::kStagedWrites:
      append_length_prefixed(output, mutation.annotation);
      break;
  }
}

std::uint64_t hash_record_body(std::string_view record) {
  return compute_hash64(record.substr(kRecordHeaderBytes));
}

void seal_record(std::span<char> record, RecordHeader& header, std::uint64_t body_hash) {
  header.size = record.size();
  header.version = kRecordVersion;
  header.hash = compute_record_hash(header, body_hash);
  store_fixed(record.data(), header);
}

}  // namespace tenantdb::changelog
