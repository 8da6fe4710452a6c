#include "cluster/roles/local_copies.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "cluster/copy_order.h"

namespace tenantdb::cluster {

LocalCopies::LocalCopies(ReplicationContext& context,
                         std::vector<std::shared_ptr<txn::Account>> copies)
    : context_(context), retired_copies_(context), damage_review_(context) {
  for (auto& copy : copies) {
    retired_copies_.add_copy(std::move(copy));
  }
}

CopyHealth LocalCopies::get_health() const {
  if (!named_copy_) {
    return CopyHealth::kMissing;
  }
  // An image of the disk may date from the time when the copy was being filled.
  if (named_copy_->is_awaiting_snapshot()) {
    return CopyHealth::kOutdated;
  }
  return named_copy_->get_quarantine_reason() ? CopyHealth::kDamaged : CopyHealth::kIntact;
}

std::string LocalCopies::describe_copies(CopyRole role) const {
  return role == CopyRole::kRetired && !is_empty() ? retired_copies_.get_description()
                                                   : damage_review_.get_description();
}

std::optional<CopyId> LocalCopies::choose_recovery_copy(const AccountRecord& record,
                                                        CopyRole role) const {
  const auto is_usable = [](const std::shared_ptr<txn::Account>& copy) {
    return copy && !copy->is_awaiting_snapshot() && !copy->get_quarantine_reason();
  };
  std::shared_ptr<txn::Account> best = is_usable(named_copy_) ? named_copy_ : nullptr;
  // A candidate may not have reached the copy that it replaces.
  if (!best || role == CopyRole::kCandidate) {
    for (const auto& copy : retired_copies_.list_copies()) {
      if (is_usable(copy) && (!best || is_later_copy(record, *copy, *best))) {
        best = copy;
      }
    }
  }
  return best ? std::optional(best->get_key().copy) : std::nullopt;
}

void LocalCopies::add_retired_copy(const std::shared_ptr<txn::Account>& copy) {
  if (std::ranges::count(retired_copies_.list_copies(), copy) == 0) {
    retired_copies_.add_copy(copy);
  }
}

void LocalCopies::select_copy(std::optional<CopyId> id) {
  if (named_copy_ && named_copy_->get_key().copy != id) {
    retired_copies_.add_copy(std::exchange(named_copy_, nullptr));
  }
  if (!named_copy_ && id) {
    named_copy_ = retired_copies_.take_copy(*id);
  }
}

Result<void> LocalCopies::create_copy(const AccountRecord& record,
                                      std::optional<changelog::Head> snapshot_head) {
  TDB_ASSIGN(named_copy_, context_.store.create_copy(
                              {record.id, find_copy_id(record, context_.identity.name).value()},
                              {.metadata = record.name, .snapshot_head = snapshot_head}));
  return {};
}

void LocalCopies::retain_until_applied(TimePoint deadline) {
  retention_ = {named_copy_, named_copy_->get_progress().sequenced.sequence, deadline};
}

TimePoint LocalCopies::review_damage(Actor& actor, const AccountRecord& record) {
  retired_copies_.clear_taken_copy_flag();
  return damage_review_.step(actor, record, named_copy_);
}

TimePoint LocalCopies::delete_retired_copies(Actor& actor, const AccountRecord& record,
                                             bool is_dropped) {
  const TimePoint now = context_.runtime.now();
  if (const auto copy = retention_.copy.lock();
      copy && now < retention_.deadline && copy->get_progress().applied < retention_.sequence) {
    TDB_PROBE("cluster.source_retired_early");
    return now + context_.options.retry_interval;
  }
  if (is_dropped) {
    return retired_copies_.delete_copies().ok() ? kNoDeadline
                                                : now + context_.options.placement_interval;
  }
  return retired_copies_.step(actor, record);
}

void LocalCopies::release_copies(Actor& actor, const AccountRecord& record) {
  named_copy_.reset();
  retired_copies_.take_copies();
  review_damage(actor, record);
}

}  // namespace tenantdb::cluster
