#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/actor.h"
#include "cluster/replication/copy_check.h"

namespace tenantdb::cluster {

// This server's copies of one account that its record does not name. Each is deleted once the
// account has its full number of copies without it, and the owner has confirmed that its own copy
// is no worse. Runs on the account's actor.
class RetiredCopies {
 public:
  explicit RetiredCopies(ReplicationContext& context) : context_(context) {}

  const std::vector<std::shared_ptr<txn::Account>>& list_copies() const { return copies_; }
  void add_copy(std::shared_ptr<txn::Account> copy);
  // Returns nullptr if there is no such copy.
  std::shared_ptr<txn::Account> take_copy(CopyId id);
  // Leaves the copies on the disk.
  std::vector<std::shared_ptr<txn::Account>> take_copies();
  // Deletes the copies unconditionally.
  Result<void> delete_copies();

  // Deletes the copies that are no longer needed. Returns when to call it again, unless only a
  // newer record can change that.
  TimePoint step(Actor& actor, const AccountRecord& record);
  // Why the copies are kept.
  const std::string& get_description() const { return description_; }

 private:
  bool has_enough_copies(const AccountRecord& record) const;
  Result<void> delete_copies_if(absl::FunctionRef<bool(const txn::Account&)> predicate);

  ReplicationContext& context_;
  std::vector<std::shared_ptr<txn::Account>> copies_;
  std::optional<CopyCheck> check_;
  Epoch check_epoch_{};
  TimePoint check_time_ = TimePoint::min();
  std::string description_;
};

}  // namespace tenantdb::cluster
