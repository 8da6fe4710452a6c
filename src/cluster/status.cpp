#include "cluster/status.h"

#include <array>

namespace tenantdb::cluster {

std::string_view get_phase_name(MovePhase phase) {
  static constexpr std::array<std::string_view, 7> kNames = {
      "queued", "copying", "catching_up", "switching", "completed", "cancelled", "failed"};
  return kNames.at(to_number(phase));
}

std::string_view get_role_name(CopyRole role) {
  static constexpr std::array<std::string_view, 4> kNames = {"owner", "standby", "candidate",
                                                             "retired"};
  return kNames.at(to_number(role));
}

std::string describe_predecessor(const AccountRecord& record) {
  const CopyLocation* predecessor = find_predecessor(record);
  return predecessor == nullptr ? ""
                                : fmt::format(
                                      "; the copy on {} and the witness on {} together hold its "
                                      "commits, unless one of those disks was lost",
                                      predecessor->server, record.witness->location.server);
}

}  // namespace tenantdb::cluster
