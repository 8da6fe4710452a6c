#include "cluster/directory/records.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tenantdb::cluster {

bool is_newer(const AccountRecord& record, const AccountRecord& other) {
  return std::pair(record.revision, record.epoch) > std::pair(other.revision, other.epoch);
}

bool allows_handover(const AccountRecord& record) {
  return record.move && record.standby && record.move->destination == record.standby->server;
}

std::vector<std::string> get_copy_servers(const AccountRecord& record) {
  std::vector<std::string> servers{record.owner.server};
  if (record.standby) {
    servers.push_back(record.standby->server);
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
