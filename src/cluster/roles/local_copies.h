#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/ownership.h"
#include "cluster/replication/damage_review.h"
#include "cluster/replication/retired_copies.h"

namespace tenantdb::cluster {

// This server's copies of one account: the one that its record names, and retired ones. Runs on the
// account's actor.
class LocalCopies {
 public:
  LocalCopies(ReplicationContext& context, std::vector<std::shared_ptr<txn::Account>> copies);

  // nullptr if the record names no copy here, or if that copy is missing.
  const std::shared_ptr<txn::Account>& get_named_copy() const { return named_copy_; }
  CopyHealth get_health() const;
  bool is_empty() const { return !named_copy_ && retired_copies_.list_copies().empty(); }
  // See DamageReview.
  const std::optional<Error>& get_replacement_reason() const {
    return damage_review_.get_replacement_reason();
  }
  std::string describe_copies(CopyRole role) const;
  bool supplies_history() const { return retired_copies_.supplies_history(); }
  bool has_diverged_copy() const { return retired_copies_.has_diverged_copy(); }
  Result<void> delete_diverged_copies() { return retired_copies_.delete_diverged_copies(); }
  // The copy that an operator's recovery would serve from.
  std::optional<CopyId> choose_recovery_copy(const AccountRecord& record, CopyRole role) const;

  // Does nothing if it has `copy` already.
  void add_retired_copy(const std::shared_ptr<txn::Account>& copy);
  // Makes `id` the named copy, and retires the previous one.
  void select_copy(std::optional<CopyId> id);
  // Requires: there is no named copy.
  Result<void> create_copy(const AccountRecord& record,
                           std::optional<changelog::Head> snapshot_head);
  // Keeps every copy until the named one has applied its whole log, or until `deadline`.
  void retain_until_applied(TimePoint deadline);
  // Each returns when to call it again.
  TimePoint review_damage(Actor& actor, const AccountRecord& record);
  TimePoint delete_retired_copies(Actor& actor, const AccountRecord& record, bool is_dropped);
  // Leaves the copies on the disk.
  void release_copies(Actor& actor, const AccountRecord& record);

 private:
  struct Retention {
    std::weak_ptr<txn::Account> copy;
    Sequence sequence{};
    TimePoint deadline;
  };

  ReplicationContext& context_;
  std::shared_ptr<txn::Account> named_copy_;
  RetiredCopies retired_copies_;
  DamageReview damage_review_;
  Retention retention_;
};

}  // namespace tenantdb::cluster
