#pragma once

#include "base/time.h"

namespace tenantdb::txn {

// Tells an owner whether another copy may have replaced it. Thread-safe. All functions return
// false after `timeout`, or once the ownership is known to have ended.
class OwnershipConfirmer {
 public:
  virtual ~OwnershipConfirmer() = default;

  // Waits while the owner is disconnected from a copy that could take over. Costs no message, and
  // proves nothing.
  virtual bool wait_until_connected(Duration timeout) = 0;
  // Proves that no other copy was the owner when the call began, without relying on any clock.
  virtual bool confirm_ownership(Duration timeout) = 0;
  // Waits while this process lacks its server's lease, and so may have been replaced
  // by a clone. Costs no message.
  virtual bool wait_for_lease(Duration timeout) = 0;
};

}  // namespace tenantdb::txn
