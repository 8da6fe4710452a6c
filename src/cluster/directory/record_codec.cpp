#include "cluster/directory/record_codec.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <set>

#include "cluster/directory/directory.pb.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

std::string get_unknown_fields(const google::protobuf::Message& message) {
  std::string bytes;
  message.GetReflection()->GetUnknownFields(message).SerializeToString(&bytes);
  return bytes;
}

template <typename Message>
Message make_message(const std::string& unknown_fields) {
  Message message;
  message.set_format_version(kFormatVersion);
  message.MergeFromString(unknown_fields);
  return message;
}

template <typename Message>
Result<Message> parse_entry(const DirectoryEntry& entry) {
  if (entry.revision == kAbsent) {
    return make_error(ErrorCode::kNotFound, "no directory record: key={}", entry.key);
  }
  Message message;
  if (!message.ParseFromString(entry.value) || message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorruption,
                      "unreadable directory record: key={} format_version={} expected={}",
                      entry.key, message.format_version(), kFormatVersion);
  }
  return message;
}

std::set<std::string> get_index_keys(const AccountRecord* record) {
  std::set<std::string> keys;
  if (record != nullptr) {
    for (const std::string& server : get_copy_servers(*record)) {
      keys.insert(make_copy_index_prefix(server) + record->name);
    }
  }
  return keys;
}

std::uint64_t get_forced_epoch(Epoch epoch) {
  return to_number(epoch) - split_epoch(epoch).change_count;
}

void encode_members(const AccountRecord& record, wire::Account& message) {
  for (const CopyLocation& standby : record.standbys) {
    encode_location(standby, message.has_standby()
                                 ? *message.mutable_members()->add_further_standbys()
                                 : *message.mutable_standby());
  }
  if (record.witness) {
    wire::Members& members = *message.mutable_members();
    encode_location(record.witness->location, *members.mutable_witness());
    members.set_witness_start(to_number(record.witness->start));
    members.set_is_owner_incomplete(record.is_owner_incomplete);
    if (const std::optional<ReplacedMember>& member = record.witness->replaced_member) {
      encode_location(member->location, *members.mutable_replaced_member());
      members.set_replaced_member_revision(to_number(member->revision));
    }
  }
  if (const std::optional<Predecessor>& predecessor = record.predecessor) {
    wire::Members& members = *message.mutable_members();
    encode_location(predecessor->location, *members.mutable_predecessor());
    members.set_predecessor_sequence(to_number(predecessor->sequence));
    if (record.witness && predecessor->sequence >= record.witness->start) {
      members.set_witness_predecessor(to_number(predecessor->location.copy_id));
    }
  }
  for (const Witness& witness : record.former_witnesses) {
    wire::FormerWitness& entry = *message.mutable_members()->add_former_witnesses();
    encode_location(witness.location, *entry.mutable_location());
    entry.set_start(to_number(witness.start));
  }
  if (record.commits_alone) {
    message.mutable_members()->set_commits_alone(true);
  }
  if (record.min_owner_sequence != Sequence{}) {
    message.mutable_members()->set_min_owner_sequence(to_number(record.min_owner_sequence));
  }
  if (message.has_members()) {
    message.mutable_members()->set_forced_epoch(get_forced_epoch(record.epoch));
  }
}

void decode_members(const wire::Account& message, AccountRecord& record) {
  if (message.has_standby()) {
    record.standbys.push_back(decode_location(message.standby()));
  }
  const wire::Members& members = message.members();
  if (members.forced_epoch() != get_forced_epoch(record.epoch)) {
    return;
  }
  for (const wire::CopyLocation& standby : members.further_standbys()) {
    record.standbys.push_back(decode_location(standby));
  }
  if (members.has_witness()) {
    record.witness = {decode_location(members.witness()), Sequence{members.witness_start()}};
    record.is_owner_incomplete = members.is_owner_incomplete();
    if (members.has_replaced_member()) {
      record.witness->replaced_member = {decode_location(members.replaced_member()),
                                         Revision{members.replaced_member_revision()}};
    }
  }
  if (members.has_predecessor()) {
    record.predecessor = {decode_location(members.predecessor()),
                          Sequence{members.predecessor_sequence()}};
  } else if (members.has_witness()) {
    for (const wire::CopyLocation& candidate : message.candidates()) {
      if (candidate.copy_id() == members.witness_predecessor()) {
        record.predecessor = {decode_location(candidate), record.witness->start};
      }
    }
  }
  for (const wire::FormerWitness& entry : members.former_witnesses()) {
    record.former_witnesses.push_back({decode_location(entry.location()), Sequence{entry.start()}});
  }
  record.min_owner_sequence = Sequence{members.min_owner_sequence()};
  // Release 0.3.0 does not reset it when it publishes a standby.
  record.commits_alone = members.commits_alone() && record.standbys.empty();
}

}  // namespace

std::string make_account_key(std::string_view name) {
  return fmt::format("{}{}", kAccountPrefix, name);
}

std::string make_login_key(std::string_view login) {
  return fmt::format("{}{}", kLoginPrefix, login);
}

std::string make_name_key(AccountId id) {
  return fmt::format("{}{:016x}", kNamePrefix, to_number(id));
}

std::string make_server_key(std::string_view name) {
  return fmt::format("{}{:08x}/{}", kServerPrefix, XXH32(name.data(), name.size(), 0), name);
}

std::string make_incarnation_key(std::string_view server) {
  return fmt::format("incarnations/{}", server);
}

std::string make_creation_key(std::string_view name) {
  return fmt::format("{}{:03x}", kCreationPrefix, XXH32(name.data(), name.size(), 0) % 4096);
}

std::string make_copy_index_prefix(std::string_view server) {
  return fmt::format("{}{}/", kCopyIndexPrefix, server);
}

std::string make_erasure_key(AccountId id) {
  return fmt::format("{}{:016x}", kErasurePrefix, to_number(id));
}

std::string make_tombstone_key(AccountId id) {
  return fmt::format("{}{:016x}", kTombstonePrefix, to_number(id));
}

Result<AccountId> decode_tombstone(const DirectoryEntry& entry) {
  std::uint64_t id = 0;
  if (!absl::SimpleHexAtoi(entry.key.substr(kTombstonePrefix.size()), &id)) {
    return make_error(ErrorCode::kCorruption, "unreadable directory key: key={}", entry.key);
  }
  return AccountId{id};
}

std::string encode_incarnation(Incarnation incarnation) {
  return std::to_string(to_number(incarnation));
}

Incarnation decode_incarnation(const DirectoryEntry& entry) {
  std::int64_t number = 0;
  return absl::SimpleAtoi(entry.value, &number) ? Incarnation{number} : Incarnation{};
}

std::string make_log_index_key(Generation generation) {
  return fmt::format("log_indexes/{}", to_number(generation));
}

std::string make_rebuild_request_key(std::string_view server, std::uint64_t store_id) {
  return fmt::format("{}{}/{:016x}", kRebuildRequestPrefix, server, store_id);
}

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return end;
}

void encode_location(const CopyLocation& location, wire::CopyLocation& message) {
  message.set_server(location.server);
  message.set_copy_id(to_number(location.copy_id));
  message.MergeFromString(location.unknown_fields);
}

CopyLocation decode_location(const wire::CopyLocation& message) {
  return {message.server(), CopyId{message.copy_id()}, get_unknown_fields(message)};
}

std::string encode_record(const AccountRecord& record) {
  auto message = make_message<wire::Account>(record.unknown_fields);
  message.set_name(record.name);
  message.set_id(to_number(record.id));
  message.set_epoch(to_number(record.epoch));
  encode_location(record.owner, *message.mutable_owner());
  if (record.owner.incarnation != Incarnation{}) {
    message.set_owner_incarnation(to_number(record.owner.incarnation));
    message.set_owner_incarnation_epoch(message.epoch());
  }
  encode_members(record, message);
  message.set_copy_count(record.copy_count);
  for (const CopyLocation& candidate : record.candidates) {
    encode_location(candidate, *message.add_candidates());
  }
  if (record.move) {
    message.set_move_id(to_number(record.move->id));
    message.set_move_destination(record.move->destination);
  }
  message.set_needs_recovery(record.needs_recovery);
  message.set_is_undecided(record.is_undecided);
  message.set_was_renamed(record.was_renamed);
  for (const Recovery& recovery : record.recoveries) {
    wire::Recovery& entry = *message.add_recoveries();
    entry.set_number(recovery.number);
    entry.set_kept_epoch(to_number(recovery.kept_end.epoch));
    entry.set_kept_sequence(to_number(recovery.kept_end.sequence));
    if (recovery.actual_end) {
      entry.set_has_actual_end(true);
      entry.set_actual_epoch(to_number(recovery.actual_end->epoch));
      entry.set_actual_sequence(to_number(recovery.actual_end->sequence));
    }
  }
  if (record.drop) {
    wire::DropState& drop = *message.mutable_drop();
    drop.set_revision(to_number(record.drop->revision));
    drop.set_time_us(record.drop->time.time_since_epoch().count());
    drop.set_remaining_ms(record.drop->remaining_time.count());
  }
  return message.SerializeAsString();
}

Result<AccountRecord> decode_account(const DirectoryEntry& entry) {
  TDB_ASSIGN(const auto message, parse_entry<wire::Account>(entry));
  AccountRecord record{.name = message.name(),
                       .id = AccountId{message.id()},
                       .epoch = Epoch{message.epoch()},
                       .owner = decode_location(message.owner()),
                       .needs_recovery = message.needs_recovery(),
                       .is_undecided = message.is_undecided(),
                       .was_renamed = message.was_renamed(),
                       .unknown_fields = get_unknown_fields(message),
                       .revision = entry.revision};
  if (message.owner_incarnation_epoch() == message.epoch()) {
    record.owner.incarnation = Incarnation{message.owner_incarnation()};
  }
  if (message.has_drop()) {
    const wire::DropState& drop = message.drop();
    record.drop = {Revision{drop.revision()}, WallTime(std::chrono::microseconds(drop.time_us())),
                   std::chrono::milliseconds(drop.remaining_ms())};
  }
  decode_members(message, record);
  for (const wire::Recovery& recovery : message.recoveries()) {
    record.recoveries.push_back(
        {recovery.number(), {Epoch{recovery.kept_epoch()}, Sequence{recovery.kept_sequence()}}});
    if (recovery.has_actual_end()) {
      record.recoveries.back().actual_end = {Epoch{recovery.actual_epoch()},
                                             Sequence{recovery.actual_sequence()}};
    }
  }
  record.copy_count = static_cast<int>(message.copy_count());
  for (const wire::CopyLocation& candidate : message.candidates()) {
    record.candidates.push_back(decode_location(candidate));
  }
  if (!message.move_destination().empty()) {
    record.move = MoveRequest{MoveId{message.move_id()}, message.move_destination()};
  }
  return record;
}

Result<std::optional<AccountRecord>> decode_optional_account(const DirectoryEntry& entry) {
  if (entry.revision == kAbsent) {
    return std::nullopt;
  }
  TDB_ASSIGN(AccountRecord record, decode_account(entry));
  return record;
}

std::string encode_record(const LoginRecord& record) {
  auto message = make_message<wire::Login>(record.unknown_fields);
  message.set_account_name(record.account_name);
  message.set_account_id(to_number(record.account_id));
  return message.SerializeAsString();
}

Result<LoginRecord> decode_login(const DirectoryEntry& entry) {
  TDB_ASSIGN(const auto message, parse_entry<wire::Login>(entry));
  return LoginRecord{message.account_name(), AccountId{message.account_id()},
                     get_unknown_fields(message)};
}

std::string encode_record(const ServerRecord& record) {
  auto message = make_message<wire::Server>(record.unknown_fields);
  message.set_name(record.identity.name);
  message.set_zone(record.identity.zone);
  message.set_sql_address(record.identity.sql_address);
  message.set_peer_address(record.identity.peer_address);
  message.set_admin_address(record.identity.admin_address);
  message.set_data_directory(record.identity.data_directory);
  message.set_pid(record.identity.pid);
  message.set_machine_id(record.identity.machine_id);
  message.set_peer_listen_address(record.identity.peer_listen_address);
  message.mutable_hardware_addresses()->Assign(record.identity.hardware_addresses.begin(),
                                               record.identity.hardware_addresses.end());
  message.set_lock_id(record.identity.lock_id);
  message.set_account_lock_id(record.identity.account_lock_id);
  message.set_awaits_account_lease(record.awaits_account_lease);
  message.set_supports_session_tracking(true);
  message.set_supports_undrop(record.identity.supports_undrop);
  message.set_total_disk_bytes(record.load.total_disk_bytes);
  message.set_available_disk_bytes(record.load.available_disk_bytes);
  message.set_owner_count(record.load.owner_count);
  message.set_standby_count(record.load.standby_count);
  message.set_commits_per_second(record.load.commits_per_second);
  message.set_draining(record.draining);
  message.set_supports_member_lists(record.supports_member_lists);
  message.set_update_time_us(record.update_time.time_since_epoch().count());
  message.set_directory_term(record.directory_term);
  message.set_store_id(record.disk.store_id);
  message.set_wal_watermark(to_number(record.disk.wal_watermark));
  message.set_disk_rolled_back(record.disk.is_rolled_back);
  message.set_disk_incarnation(to_number(record.disk.incarnation));
  message.set_disk_confirmation_time_us(record.disk.confirmation_time.time_since_epoch().count());
  message.set_disk_first_incarnation(to_number(record.disk.first_incarnation));
  for (const DiskRecord& disk : record.former_disks) {
    wire::Disk& element = *message.add_former_disks();
    element.set_store_id(disk.store_id);
    element.set_wal_watermark(to_number(disk.wal_watermark));
    element.set_is_rolled_back(disk.is_rolled_back);
    element.set_incarnation(to_number(disk.incarnation));
    element.set_confirmation_time_us(disk.confirmation_time.time_since_epoch().count());
    element.set_first_incarnation(to_number(disk.first_incarnation));
    element.MergeFromString(disk.unknown_fields);
  }
  return message.SerializeAsString();
}

Result<ServerRecord> decode_server(const DirectoryEntry& entry) {
  TDB_ASSIGN(const auto message, parse_entry<wire::Server>(entry));
  std::vector<DiskRecord> former_disks;
  for (const wire::Disk& disk : message.former_disks()) {
    former_disks.push_back({disk.store_id(), Lsn{disk.wal_watermark()}, disk.is_rolled_back(),
                            Incarnation{disk.incarnation()},
                            WallTime(std::chrono::microseconds(disk.confirmation_time_us())),
                            Incarnation{disk.first_incarnation()}, get_unknown_fields(disk)});
  }
  return ServerRecord{
      .identity = {.name = message.name(),
                   .zone = message.zone(),
                   .sql_address = message.sql_address(),
                   .peer_address = message.peer_address(),
                   .admin_address = message.admin_address(),
                   .data_directory = message.data_directory(),
                   .pid = message.pid(),
                   .machine_id = message.machine_id(),
                   .peer_listen_address = message.peer_listen_address(),
                   .hardware_addresses = {message.hardware_addresses().begin(),
                                          message.hardware_addresses().end()},
                   .supports_undrop = message.supports_undrop(),
                   .lock_id = message.lock_id(),
                   .account_lock_id = message.account_lock_id()},
      .load = {.total_disk_bytes = message.total_disk_bytes(),
               .available_disk_bytes = message.available_disk_bytes(),
               .owner_count = message.owner_count(),
               .standby_count = message.standby_count(),
               .commits_per_second = message.commits_per_second()},
      .draining = message.draining(),
      .supports_member_lists = message.supports_member_lists(),
      .awaits_account_lease = message.awaits_account_lease(),
      .update_time = WallTime(std::chrono::microseconds(message.update_time_us())),
      .directory_term = message.directory_term(),
      .disk = {message.store_id(), Lsn{message.wal_watermark()}, message.disk_rolled_back(),
               Incarnation{message.disk_incarnation()},
               WallTime(std::chrono::microseconds(message.disk_confirmation_time_us())),
               Incarnation{message.disk_first_incarnation()}},
      .former_disks = std::move(former_disks),
      .unknown_fields = get_unknown_fields(message)};
}

std::string encode_record(const GenerationRecord& record) {
  auto message = make_message<wire::Generation>(record.unknown_fields);
  message.set_generation(to_number(record.generation));
  message.set_needs_rebuild(record.needs_rebuild);
  message.set_rebuild_id(record.rebuild_id);
  message.set_may_lack_accounts(record.may_lack_accounts);
  return message.SerializeAsString();
}

Result<GenerationRecord> decode_generation(const DirectoryEntry& entry) {
  if (entry.revision == kAbsent) {
    return GenerationRecord{};
  }
  TDB_ASSIGN(const auto message, parse_entry<wire::Generation>(entry));
  return GenerationRecord{Generation{message.generation()}, message.needs_rebuild(),
                          message.rebuild_id(), message.may_lack_accounts(),
                          get_unknown_fields(message)};
}

std::vector<DirectoryTransaction::Write> make_account_writes(const AccountRecord* before,
                                                             const AccountRecord* after) {
  std::vector<DirectoryTransaction::Write> writes;
  if (after != nullptr) {
    writes.push_back({make_account_key(after->name), encode_record(*after)});
  } else {
    writes.push_back({make_account_key(before->name), std::nullopt});
    writes.push_back({make_tombstone_key(before->id), std::string()});
    writes.push_back({make_erasure_key(before->id), std::string()});
  }
  const bool is_rename = before != nullptr && after != nullptr && before->name != after->name;
  if (is_rename) {
    writes.push_back({make_account_key(before->name), std::nullopt});
  }
  if (is_rename || (before == nullptr && after->was_renamed)) {
    writes.push_back({make_name_key(after->id), after->name});
  } else if (after == nullptr && before->was_renamed) {
    writes.push_back({make_name_key(before->id), std::nullopt});
  }
  std::set<std::string> obsolete_keys = get_index_keys(before);
  for (const std::string& key : get_index_keys(after)) {
    if (obsolete_keys.erase(key) == 0) {
      writes.push_back({key, std::string()});
    }
  }
  for (const std::string& key : obsolete_keys) {
    writes.push_back({key, std::nullopt});
  }
  return writes;
}

}  // namespace tenantdb::cluster
