#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/roles/account_controller.h"

namespace tenantdb::cluster {

// Counts down the grace periods of the dropped accounts that this server owns, and purges those
// that have expired. It reads only the monotonic clock; see journal/account-drop.md.
class DropExpiry {
 public:
  explicit DropExpiry(Runtime& runtime) : runtime_(runtime) {}

  static Duration get_check_interval(const ClusterOptions& options);
  void advance_grace_periods(const std::vector<std::shared_ptr<AccountController>>& controllers);

 private:
  struct Countdown {
    DropState drop;
    TimePoint start_time;  // `drop` was in the directory by then.
  };

  Runtime& runtime_;
  std::map<AccountId, Countdown> countdowns_;
};

}  // namespace tenantdb::cluster
