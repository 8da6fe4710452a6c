#include "cluster/replication/damage_review.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// Each attempt reads both copies. Retention ends damage to the change logs sooner or later.
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 6h;

}  // namespace

TimePoint DamageReview::step(Actor& actor, const AccountRecord& record,
                             const std::shared_ptr<txn::Account>& copy) {
  const TimePoint now = context_.runtime.now();
  const std::optional<txn::ToleratedDamage> damage =
      copy && !copy->get_quarantine_reason() ? copy->get_tolerated_damage() : std::nullopt;
  const auto damaged_copy_id = damage ? std::optional(copy->get_key().copy) : std::nullopt;
  const std::optional<CopyLocation> other_copy =
      record.owner.server == context_.identity.name ? record.get_first_standby() : record.owner;
  if (damaged_copy_id != damaged_copy_id_ || other_copy != other_copy_) {
    damaged_copy_id_ = damaged_copy_id;
    other_copy_ = other_copy;
    check_.reset();
    check_time_ = now;
    retry_delay_ = kMinRetryDelay;
    replacement_reason_.reset();
    description_ = damage ? "the copy is damaged: " + damage->error.message : "";
  }
  if (!damage || replacement_reason_) {
    return kNoDeadline;
  }
  if (!check_) {
    if (now < check_time_) {
      return check_time_;
    }
    check_.emplace(context_, CopyCheck::Request{record.id, other_copy, Duration::zero(), copy},
                   actor.make_waker());
  }
  const Result<CopyCondition>* condition = check_->get_result();
  if (condition == nullptr) {
    return kNoDeadline;
  }
  // Intact tables outweigh an intact change log.
  if (condition->ok() && (**condition == CopyCondition::kIntact ||
                          (**condition == CopyCondition::kLogDamaged && damage->affects_tables))) {
    TDB_PROBE("cluster.damaged_copy_given_up");
    replacement_reason_ = Error{ErrorCode::kCorruption, damage->error.message};
    return kNoDeadline;
  }
  TDB_PROBE("cluster.damaged_copy_kept");
  check_.reset();
  check_time_ = now + retry_delay_;
  retry_delay_ = std::min(kMaxRetryDelay, 2 * retry_delay_);
  return check_time_;
}

}  // namespace tenantdb::cluster
