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

}  // namespace tenantdb::cluster
