#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/actor.h"
#include "cluster/replication/copy_check.h"

namespace tenantdb::cluster {

// Decides whether a copy with tolerated damage may be given up for a new one. That takes a full
// read of it, which confirms the damage, and one of the copy that would remain, which finds none.
// Until then the copy keeps its role. Runs on the account's actor, and never suspends.
class DamageReview {
 public:
  explicit DamageReview(ReplicationContext& context) : context_(context) {}

  // `copy` is the one that `record` names on this server, or nullptr. Returns when to call again.
  TimePoint step(Actor& actor, const AccountRecord& record,
                 const std::shared_ptr<txn::Account>& copy);

  // Set once the copy may be given up. An owner then moves the account to its standby, and a
  // replica rejects its feed with this error.
  const std::optional<Error>& get_replacement_reason() const { return replacement_reason_; }
  // Empty without damage.
  const std::string& get_description() const { return description_; }

 private:
  ReplicationContext& context_;
  // The members below describe the review of this pair of copies.
  std::optional<CopyId> damaged_copy_id_;
  std::optional<CopyLocation> other_copy_;
  std::optional<CopyCheck> check_;
  TimePoint check_time_;
  Duration retry_delay_{};
  std::optional<Error> replacement_reason_;
  std::string description_;
};

}  // namespace tenantdb::cluster
