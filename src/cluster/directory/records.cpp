#include "cluster/directory/records.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tenantdb::cluster {

bool is_newer(const AccountRecord& record, const AccountRecord& other) {
  return std::pair(record.revision, record.epoch) > std::pair(other.revision, other.epoch);
}

std::optional<CopyLocation> AccountRecord::get_first_standby() const {
  return standbys.empty() ? std::nullopt : std::optional(standbys.front());
}

bool allows_handover(const AccountRecord& record) {
  return record.move && !record.standbys.empty() &&
         record.move->destination == record.standbys.front().server;
}

bool is_standby(const AccountRecord& record, const CopyLocation& location) {
  return std::ranges::count(record.standbys, location) != 0;
}

bool is_witness(const AccountRecord& record, const CopyLocation& location) {
  return record.witness && record.witness->location == location;
}

bool is_synchronous(const AccountRecord& record, const CopyLocation& location) {
  return is_standby(record, location) || is_witness(record, location);
}

bool names_witness_log(const AccountRecord& record, const CopyLocation& location) {
  return is_witness(record, location) ||
         std::ranges::count(record.former_witnesses, location, &Witness::location) != 0;
}

bool is_complete_copy(const AccountRecord& record, const CopyLocation& location) {
  return !record.is_undecided &&
         (is_standby(record, location) ||
          (record.owner == location && !record.needs_recovery && !record.is_owner_incomplete));
}

const CopyLocation* find_predecessor(const AccountRecord& record) {
  return record.witness && record.standbys.empty() && record.predecessor &&
                 record.predecessor->sequence >= record.witness->start
             ? &record.predecessor->location
             : nullptr;
}

std::vector<CopyLocation> list_full_members(const AccountRecord& record) {
  std::vector<CopyLocation> members{record.owner};
  members.insert(members.end(), record.standbys.begin(), record.standbys.end());
  return members;
}

int get_copy_count(const AccountRecord& record, int default_count) {
  return record.copy_count > 0 ? record.copy_count : default_count;
}

bool has_all_standbys(const AccountRecord& record, int default_copy_count) {
  // An owner on an unconfirmed disk needs a standby also for an account that is set to one copy.
  const bool has_lost_standby =
      record.standbys.empty() && (record.witness || record.predecessor || record.commits_alone);
  return !has_lost_standby &&
         std::ssize(record.standbys) + 1 >= get_copy_count(record, default_copy_count);
}

Exposure get_exposure(const AccountRecord& record) {
  if (!record.standbys.empty()) {
    return Exposure::kWithStandby;
  }
  if (!record.witness) {
    return Exposure::kOneDisk;
  }
  return find_predecessor(record) != nullptr ? Exposure::kWithPredecessor : Exposure::kWitnessOnly;
}

std::vector<std::string> get_copy_servers(const AccountRecord& record) {
  std::vector<std::string> servers{record.owner.server};
  for (const CopyLocation& standby : record.standbys) {
    servers.push_back(standby.server);
  }
  for (const CopyLocation& candidate : record.candidates) {
    servers.push_back(candidate.server);
  }
  return servers;
}

std::string make_dropped_name(std::string_view name, AccountId id) {
  return fmt::format("{}{}{:016x}", name, kDroppedNameSeparator, to_number(id));
}

bool is_dropped(const AccountRecord& record, const DroppedAccounts& dropped_accounts) {
  const auto drop = dropped_accounts.find(record.id);
  return drop != dropped_accounts.end() && drop->second >= get_generation(record.revision);
}

const DiskRecord* find_disk(const ServerRecord& server, std::uint64_t store_id) {
  if (server.disk.store_id == store_id) {
    return &server.disk;
  }
  const auto disk = std::ranges::find(server.former_disks, store_id, &DiskRecord::store_id);
  return disk == server.former_disks.end() ? nullptr : &*disk;
}

Result<void> validate_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-' ||
           character == '.';
  };
  if (name.empty() || name.size() > kMaxNameBytes || !std::ranges::all_of(name, is_allowed) ||
      name.front() == '-' || name.front() == '.') {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name '{}': expected 1 to {} ASCII letters, digits, '_', '-' or "
                      "'.', not starting with '-' or '.'",
                      kind, escape_control_characters(name.substr(0, 2 * kMaxNameBytes)),
                      kMaxNameBytes);
  }
  return {};
}

}  // namespace tenantdb::cluster
