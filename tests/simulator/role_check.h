#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tenantdb::simulator {

// Detects the reactions to a failure, in any simulated process, since its construction. Without
// faults, no load and no move may cause one.
class RoleCheck {
 public:
  RoleCheck();

  // Returns the reactions with their counts; empty if there was none.
  std::string describe_changes() const;
  void require_no_changes() const;

 private:
  const std::map<std::string, std::uint64_t> initial_counts_;
};

}  // namespace tenantdb::simulator
