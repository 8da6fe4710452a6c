#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace tenantdb::txn {

// Names one term's set of copies that could take over, with their feeds. Random; 0 names none.
enum class TicketId : std::uint64_t {};

// Tells an owner whether another copy may have replaced it, for one term. Thread-safe. The waits
// return false after `timeout`, or once the ownership is known to have ended.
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
  // Proves the same for every earlier time at which the account was not fenced. It also succeeds
  // after the term, if that has ended with an accepted hand-over.
  virtual bool confirm_term(Duration timeout) { return confirm_ownership(timeout); }

  // A ticket tells a gateway whom to ask in place of the owner. Neither function suspends.
  virtual TicketId get_ticket_id() const { return {}; }
  // Empty if there is none.
  virtual std::string export_ticket() { return {}; }
};

}  // namespace tenantdb::txn
