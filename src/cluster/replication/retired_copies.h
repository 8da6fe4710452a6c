#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/actor.h"
#include "cluster/replication/copy_check.h"

namespace tenantdb::cluster {

// This server's copies of one account that its record does not name. Each is deleted once the
// account has its full number of copies without it, and the owner has confirmed that its own copy
// is no worse. A copy whose history the owner or the standby is fetching stays until that has
// arrived. One with commits that the owner lacks has diverged, and only an operator deletes it.
// Runs on the account's actor.
class RetiredCopies {
 public:
  explicit RetiredCopies(ReplicationContext& context) : context_(context) {}

  const std::vector<std::shared_ptr<txn::Account>>& list_copies() const { return copies_; }
  void add_copy(std::shared_ptr<txn::Account> copy);
  // Returns nullptr if there is no such copy.
  std::shared_ptr<txn::Account> take_copy(CopyId id);
  // Resets CopyLabel::has_diverged of the result of take_copy(), which must not wait for the disk.
  void clear_taken_copy_flag();
  // Leaves the copies on the disk.
  std::vector<std::shared_ptr<txn::Account>> take_copies();
  // Deletes the copies unconditionally.
  Result<void> delete_copies();
  bool has_diverged_copy() const;
  Result<void> delete_diverged_copies();

  // Deletes the copies that are no longer needed. Returns when to call it again, unless only a
  // newer record can change that.
  TimePoint step(Actor& actor, const AccountRecord& record);
  // Whether the owner or the standby may still need their change logs.
  bool supplies_history() const { return !copies_.empty() && is_history_needed_.value_or(true); }
  // Why the copies are kept.
  const std::string& get_description() const { return description_; }

 private:
  void update_history_pins();
  bool has_diverged(const txn::Account& copy) const {
    return divergence_epochs_.contains(copy.get_key().copy);
  }
  // Returns nullptr if all copies have diverged in `epoch`. An earlier owner may have been an old
  // image.
  std::shared_ptr<txn::Account> find_deletable_copy(Epoch epoch) const;
  // Whether a recovery may lie between the time of `copy` as a member and `record`.
  bool may_have_diverged(txn::Account& copy, const AccountRecord& record);
  bool has_enough_copies(const AccountRecord& record) const;
  Result<void> delete_copies_if(absl::FunctionRef<bool(const txn::Account&)> predicate);

  ReplicationContext& context_;
  std::vector<std::shared_ptr<txn::Account>> copies_;
  std::weak_ptr<txn::Account> taken_diverged_copy_;
  std::vector<std::unique_ptr<txn::RetentionPin>> history_pins_;  // While supplies_history().
  std::optional<CopyCheck> check_;
  CopyId checked_id_{};
  // Of the diverged copies: when they were last compared, or 0 if an earlier process did that.
  std::map<CopyId, Epoch> divergence_epochs_;
  std::map<CopyId, Epoch> member_epochs_;  // The last known in which each was owner or standby.
  Epoch check_epoch_{};
  bool had_enough_copies_ = false;         // When the check began.
  std::optional<bool> is_history_needed_;  // Unknown until a check has ended.
  TimePoint check_time_ = TimePoint::min();
  std::string description_;
};

}  // namespace tenantdb::cluster
