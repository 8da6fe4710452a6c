#include "txn/store/account_state.h"

#include "base/coding.h"
#include "base/task.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;

// Version 2 adds the fragment files to the change logs' manifest.
constexpr std::uint64_t kMetadataVersion = 2;
constexpr std::uint64_t kKeysPerYield = 256;

Result<absl::btree_map<Space, SpaceTotals>> scan_totals(const engine::Snapshot& snapshot,
                                                        std::string_view key_prefix) {
  absl::btree_map<Space, SpaceTotals> totals;
  const std::string end_key = engine::get_prefix_end(key_prefix);
  const std::unique_ptr<engine::Cursor> cursor =
      snapshot.open_cursor({key_prefix, end_key}, Direction::kForward, engine::ScanKind::kBulk);
  for (std::uint64_t key_count = 1;; ++key_count) {
    TDB_ASSIGN(const bool has_key, cursor->next());
    if (!has_key) {
      return totals;
    }
    if (cursor->key().size() < kSpacePrefixBytes) {
      return make_error(ErrorCode::kCorruption, "a key belongs to no space: key_bytes={}",
                        cursor->key().size());
    }
    const Space space = get_key_space(cursor->key());
    totals[space].apply_write(space.id, cursor->key().substr(kSpacePrefixBytes), std::nullopt,
                              cursor->value());
    if (key_count % kKeysPerYield == 0) {
      yield_if_due();
    }
  }
}

// The system database tells whether the account is suspended.
bool may_change_schedule(DatabaseId database, const Mutation& mutation) {
  return mutation.kind == Mutation::Kind::kDropDatabase ||
         (mutation.kind == Mutation::Kind::kWrite &&
          (database == kSystemDatabase ? mutation.space < kReplacementSpace
                                       : mutation.space == kScheduleSpace));
}

}  // namespace

Result<void> LogEnd::advance(const changelog::RecordHeader& header, ErrorCode code) {
  if (header.get_index() != get_next_index() || header.previous_hash != hash) {
    return make_error(code,
                      "the record does not continue the log: sequence={} part={} "
                      "previous_hash={:x} expected_sequence={} expected_part={} expected_hash={:x}",
                      to_number(header.sequence), header.part, header.previous_hash,
                      to_number(head.sequence) + 1, part_count, hash);
  }
  hash = header.hash;
  time = header.time;
  ++part_count;
  if (header.is_last_part()) {
    rewind_to({header.sequence, header.hash});
  }
  return {};
}

Result<void> AccountState::apply_record(const changelog::Record& record) {
  const changelog::RecordHeader& header = record.header;
  const bool continues_database = end_.part_count > 0 && header.database == last_database_;
  if (end_.part_count > 0 && header.database < last_database_) {
    return make_error(ErrorCode::kCorruption, "a commit's parts are out of order: sequence={}",
                      to_number(header.sequence));
  }
  TDB_TRY(end_.advance(header, ErrorCode::kCorruption));
  last_database_ = header.database;
  if (header.is_fragment()) {
    return {};
  }

  DatabaseState& database = databases_[header.database];
  if (!continues_database) {
    database.position = get_successor(database.position);
  }
  TDB_TRY(record.visit_mutations([&](const Mutation& mutation) {
    apply_mutation(database, mutation, header.sequence);
    schedule_version_ += may_change_schedule(header.database, mutation) ? 1 : 0;
    return Result<void>();
  }));
  if (header.is_staged()) {
    TDB_ASSIGN(const changelog::StagedWrites writes, changelog::decode_staged_writes(record));
    apply_staged_writes(database, writes, header.sequence);
    ++schedule_version_;
  }
  if (header.position != database.position || header.checksum != database.checksum) {
    return make_error(ErrorCode::kCorruption,
                      "replay differs from the record: database_id={} position={} checksum={} "
                      "record_position={} record_checksum={}",
                      to_number(header.database), to_number(database.position),
                      database.checksum.to_string(), to_number(header.position),
                      header.checksum.to_string());
  }
  return {};
}

void AccountState::apply_mutation(DatabaseState& database, const Mutation& mutation,
                                  Sequence sequence) {
  switch (mutation.kind) {
    case Mutation::Kind::kWrite: {
      SpaceState& space = database.spaces[mutation.space];
      if (mutation.before.has_value() != mutation.after.has_value()) {
        space.key_count_sequence = sequence;
      }
      SpaceTotals& totals = space.totals;
      database.checksum -= totals.checksum;
      data_bytes_ -= totals.byte_count;
      totals.apply_write(mutation.space, mutation.key, mutation.before, mutation.after);
      database.checksum += totals.checksum;
      data_bytes_ += totals.byte_count;
      break;
    }
    case Mutation::Kind::kDropSpace:
      drop_space(database, mutation.space);
      break;
    case Mutation::Kind::kDropDatabase:
      while (!database.spaces.empty()) {
        drop_space(database, database.spaces.begin()->first);
      }
      database.is_dropped = true;
      break;
    case Mutation::Kind::kRaiseCounter: {
      std::uint64_t& counter = database.spaces[mutation.space].counter;
      counter = std::max(counter, mutation.counter);
      break;
    }
    case Mutation::Kind::kAnnotation:
    case Mutation::Kind::kReceipt:
    case Mutation::Kind::kStagedWrites:
      break;
  }
}

void AccountState::apply_staged_writes(DatabaseState& database,
                                       const changelog::StagedWrites& writes, Sequence sequence) {
  for (const changelog::SpaceChange& change : writes.spaces) {
    SpaceState& space = database.spaces[change.space];
    space.key_count_sequence = sequence;
    SpaceTotals& totals = space.totals;
    totals.checksum += change.totals.checksum;
    totals.key_count += change.totals.key_count;
    totals.byte_count += change.totals.byte_count;
    database.checksum += change.totals.checksum;
    data_bytes_ += change.totals.byte_count;
  }
}

void AccountState::drop_space(DatabaseState& database, SpaceId space) {
  if (const auto entry = database.spaces.find(space); entry != database.spaces.end()) {
    database.checksum -= entry->second.totals.checksum;
    data_bytes_ -= entry->second.totals.byte_count;
    database.spaces.erase(entry);
  }
}

std::uint64_t AccountState::count_schedule_keys() const {
  std::uint64_t key_count = 0;
  for (const auto& [id, database] : databases_) {
    key_count += get_space({id, kScheduleSpace}).totals.key_count * (id != kSystemDatabase ? 1 : 0);
  }
  return key_count;
}

const DatabaseState& AccountState::get_database(DatabaseId database) const {
  static const DatabaseState empty_state;
  const auto entry = databases_.find(database);
  return entry == databases_.end() ? empty_state : entry->second;
}

SpaceState AccountState::get_space(Space space) const {
  const auto& spaces = get_database(space.database).spaces;
  const auto entry = spaces.find(space.id);
  return entry == spaces.end() ? SpaceState{} : entry->second;
}

std::uint64_t AccountState::count_engine_entry_bytes() const {
  std::uint64_t byte_count = data_bytes_;
  for (const auto& [database_id, database] : databases_) {
    for (const auto& [space_id, space] : database.spaces) {
      byte_count += kSpacePrefixBytes * space.totals.key_count;
    }
  }
  return byte_count;
}

AccountContents AccountState::get_contents() const {
  AccountContents contents{.head = end_.head, .time = end_.time};
  for (const auto& [id, database] : databases_) {
    DatabaseStatus status{.id = id,
                          .position = database.position,
                          .checksum = database.checksum,
                          .is_dropped = database.is_dropped};
    for (const auto& [space_id, space] : database.spaces) {
      status.data_bytes += space.totals.byte_count;
    }
    contents.databases.push_back(status);
  }
  return contents;
}

Result<void> AccountState::check_against(const engine::Snapshot& snapshot,
                                         std::string_view key_prefix) const {
  TDB_ASSIGN(auto scanned_totals, scan_totals(snapshot, key_prefix));
  for (const auto& [database_id, database] : databases_) {
    for (const auto& [space_id, space] : database.spaces) {
      std::string space_prefix;
      append_engine_key(space_prefix, {database_id, space_id});
      if (space_prefix.starts_with(key_prefix)) {
        scanned_totals.try_emplace({database_id, space_id});
      }
    }
  }
  for (const auto& [space, scanned] : scanned_totals) {
    if (const SpaceTotals expected = get_space(space).totals; scanned != expected) {
      return make_error(ErrorCode::kCorruption,
                        "the data differs from its checksum: database_id={} space_id={} "
                        "checksum={} key_count={} expected_checksum={} expected_key_count={}",
                        to_number(space.database), to_number(space.id),
                        scanned.checksum.to_string(), scanned.key_count,
                        expected.checksum.to_string(), expected.key_count);
    }
  }
  return {};
}

std::string AccountState::encode_metadata(std::string_view log_manifest) const {
  std::string output;
  append_varint(output, kMetadataVersion);
  append_fixed(output, end_.head);
  append_fixed(output, end_.time);
  append_length_prefixed(output, log_manifest);
  for (const auto& [database_id, database] : databases_) {
    append_varint(output, to_number(database_id));
    append_varint(output, to_number(database.position));
    append_varint(output, database.is_dropped ? 1 : 0);
    append_varint(output, database.spaces.size());
    for (const auto& [space_id, space] : database.spaces) {
      append_varint(output, to_number(space_id));
      append_fixed(output, space.totals.checksum);
      append_varint(output, space.totals.key_count);
      append_varint(output, space.totals.byte_count);
      append_varint(output, space.counter);
    }
  }
  return output;
}

Result<AccountState> AccountState::decode_metadata(std::string_view metadata,
                                                   std::string_view& log_manifest) {
  AccountState state;
  if (metadata.empty()) {
    return state;
  }
  ByteReader reader(metadata);
  if (const std::uint64_t version = reader.read_varint();
      version == 0 || version > kMetadataVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "unknown account metadata format: version={} max_version={}", version,
                      kMetadataVersion);
  }
  state.end_.rewind_to(reader.read_fixed<Head>());
  state.end_.time = reader.read_fixed<WallTime>();
  log_manifest = reader.read_length_prefixed();
  while (!reader.empty()) {
    DatabaseState& database = state.databases_[static_cast<DatabaseId>(reader.read_varint())];
    database.position = LogPosition{reader.read_varint()};
    database.is_dropped = reader.read_varint() != 0;
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      SpaceState& space = database.spaces[static_cast<SpaceId>(reader.read_varint())];
      space = {{reader.read_fixed<Checksum>(), reader.read_varint(), reader.read_varint()},
               reader.read_varint(),
               state.end_.head.sequence};
      database.checksum += space.totals.checksum;
      state.data_bytes_ += space.totals.byte_count;
    }
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed account metadata: size={}",
                      metadata.size());
  }
  return state;
}

Result<void> write_to_engine(const changelog::Record& record, engine::Writer& writer) {
  std::string key;
  return record.visit_mutations([&](const Mutation& mutation) {
    if (mutation.kind == Mutation::Kind::kWrite) {
      key.clear();
      append_engine_key(key, {record.header.database, mutation.space}, mutation.key);
      writer.write(key, mutation.after);
    } else if (mutation.is_drop()) {
      const std::string prefix = get_dropped_prefix(record.header.database, mutation);
      writer.erase_range({prefix, engine::get_prefix_end(prefix)});
    }
    return Result<void>();
  });
}

std::string get_dropped_prefix(DatabaseId database, const Mutation& mutation) {
  std::string prefix;
  append_engine_key(prefix, {database, mutation.space});
  if (mutation.kind == Mutation::Kind::kDropDatabase) {
    prefix.resize(sizeof database);
  }
  return prefix;
}

}  // namespace tenantdb::txn
