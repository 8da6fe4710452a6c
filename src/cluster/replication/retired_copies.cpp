#include "cluster/replication/retired_copies.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/log_epoch.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr Duration kHistoryCheckInterval = 100ms;
// The check at a move's installation is enough for the source's deletion within this time.
constexpr Duration kMaxVerificationAge = 10min;

// A rebuild without the recovered copy's server can undo a recovery.
bool may_have_lost_commits(Epoch copy_epoch, Epoch current_epoch) {
  const bool is_rebuilt =
      current_epoch < copy_epoch || is_rebuilt_between(copy_epoch, current_epoch);
  return is_recovered_between(copy_epoch, current_epoch) ||
         (is_rebuilt && is_recovered_between(Epoch{}, copy_epoch));
}

}  // namespace

void RetiredCopies::add_copy(std::shared_ptr<txn::Account> copy) {
  const CopyLabel label = get_label(*copy);
  const CopyLocation location{context_.identity.name, copy->get_key().copy};
  if (label.has_diverged) {
    divergence_epochs_[location.copy_id] = Epoch{};
  }
  if (label.record && (label.record->owner == location || is_standby(*label.record, location))) {
    member_epochs_[location.copy_id] = label.record->epoch;
  }
  copies_.push_back(std::move(copy));
  check_.reset();
  check_time_ = TimePoint::min();
  is_history_needed_.reset();
  update_history_pins();
}

void RetiredCopies::update_history_pins() {
  const auto previous_pins = std::exchange(history_pins_, {});
  if (supplies_history()) {
    for (const auto& copy : copies_) {
      history_pins_.push_back(copy->pin_history(Sequence{}));
    }
  }
}

std::shared_ptr<txn::Account> RetiredCopies::take_copy(CopyId id) {
  const auto entry =
      std::ranges::find(copies_, id, [](const auto& copy) { return copy->get_key().copy; });
  if (entry == copies_.end()) {
    return nullptr;
  }
  std::shared_ptr<txn::Account> copy = std::move(*entry);
  copies_.erase(entry);
  if (divergence_epochs_.erase(id) > 0) {
    taken_diverged_copy_ = copy;
  }
  update_history_pins();
  return copy;
}

void RetiredCopies::clear_taken_copy_flag() {
  if (const auto copy = std::exchange(taken_diverged_copy_, {}).lock();
      copy && !has_diverged(*copy)) {
    // After a failure, the copy is only kept for longer than it need be.
    std::ignore = set_label_flag(*copy, &CopyLabel::has_diverged, false);
  }
}

std::vector<std::shared_ptr<txn::Account>> RetiredCopies::take_copies() {
  check_.reset();
  history_pins_.clear();
  return std::exchange(copies_, {});
}

Result<void> RetiredCopies::delete_copies() {
  check_.reset();
  return delete_copies_if([](const txn::Account&) { return true; });
}

bool RetiredCopies::has_diverged_copy() const {
  return std::ranges::any_of(copies_, [this](const auto& copy) { return has_diverged(*copy); });
}

Result<void> RetiredCopies::delete_diverged_copies() {
  return delete_copies_if([this](const txn::Account& copy) { return has_diverged(copy); });
}

std::shared_ptr<txn::Account> RetiredCopies::find_deletable_copy(Epoch epoch) const {
  const auto entry = std::ranges::find_if(copies_, [&](const auto& copy) {
    return !has_diverged(*copy) || divergence_epochs_.at(copy->get_key().copy) != epoch;
  });
  return entry == copies_.end() ? nullptr : *entry;
}

Result<void> RetiredCopies::delete_copies_if(
    absl::FunctionRef<bool(const txn::Account&)> predicate) {
  for (auto copy = copies_.begin(); copy != copies_.end();) {
    if (predicate(**copy)) {
      TDB_TRY(context_.store.delete_copy((*copy)->get_key()));
      const std::shared_ptr<txn::Account> deleted_copy = *copy;  // Outlives its pin.
      copy = copies_.erase(copy);
      update_history_pins();
    } else {
      ++copy;
    }
  }
  return {};
}

bool RetiredCopies::may_have_diverged(txn::Account& copy, const AccountRecord& record) {
  if (!may_have_lost_commits(member_epochs_[copy.get_key().copy], record.epoch)) {
    return false;
  }
  const Result<Epoch> epoch = read_epoch(copy, copy.get_progress().committed);
  return !epoch.ok() || may_have_lost_commits(*epoch, record.epoch);
}

// A drain that leaves no server for a standby is the operator's decision for a single copy.
bool RetiredCopies::has_enough_copies(const AccountRecord& record) const {
  return !record.needs_recovery && (has_all_standbys(record, context_.options.copy_count) ||
                                    (context_.is_draining && get_copy_servers(record).size() == 1));
}

TimePoint RetiredCopies::step(Actor& actor, const AccountRecord& record) {
  const auto get_retry_time = [this] { return context_.runtime.now() + kCheckInterval; };
  if (!delete_copies_if([](const txn::Account& copy) {
         return copy.is_awaiting_snapshot();
       }).ok()) {
    return get_retry_time();
  }
  const std::shared_ptr<txn::Account> retired_copy = find_deletable_copy(record.epoch);
  if (!retired_copy) {
    check_.reset();
    is_history_needed_ = false;
    update_history_pins();
    description_ = "kept since it has commits that the owner lacks";
    return kNoDeadline;
  }
  if (!has_enough_copies(record) && !supplies_history()) {
    check_.reset();
    description_ = "kept until its replacement is complete";
    return kNoDeadline;
  }
  if (!check_ && context_.runtime.now() < check_time_) {
    return check_time_;
  }
  if (!check_ || check_epoch_ != record.epoch || checked_id_ != retired_copy->get_key().copy ||
      had_enough_copies_ != has_enough_copies(record)) {
    had_enough_copies_ = has_enough_copies(record);
    // A standby was checked when it was installed. Without one, the owner's copy is the only one.
    std::optional<Duration> max_age;
    if (record.standbys.empty() && had_enough_copies_) {
      max_age = get_copy_count(record, context_.options.copy_count) == 1 ? kMaxVerificationAge
                                                                         : Duration::zero();
    }
    CopyCheck::Request request{.account_id = record.id,
                               .location = record.owner,
                               .max_age = max_age,
                               .requires_history = true,
                               .standbys = record.standbys,
                               .retired_copy = retired_copy,
                               .may_have_diverged = has_diverged(*retired_copy) ||
                                                    may_have_diverged(*retired_copy, record),
                               .retirement_revision = record.revision};
    check_.emplace(context_, std::move(request), actor.make_waker());
    check_epoch_ = record.epoch;
    checked_id_ = retired_copy->get_key().copy;
  }
  if (check_->get_result() == nullptr) {
    return kNoDeadline;
  }
  const Result<CopyCondition> condition = *check_->get_result();
  check_.reset();
  // A server reports damage only after it has found its history complete.
  if (condition.ok() || condition.has_error(ErrorCode::kCorruption)) {
    is_history_needed_ = condition.ok() && *condition == CopyCondition::kNeedsHistory;
    update_history_pins();
  }
  if (condition.ok() && *condition == CopyCondition::kLacksCommits) {
    TDB_PROBE("cluster.retired_copy_diverged");
    log_error("a retired copy has commits that the owner lacks: account={}", record.name);
    divergence_epochs_[checked_id_] = record.epoch;
    // After a failure, the next process repeats the comparison.
    std::ignore = set_label_flag(*retired_copy, &CopyLabel::has_diverged, true);
    return context_.runtime.now();
  }
  if (condition.ok() && (*is_history_needed_ || !had_enough_copies_)) {
    TDB_PROBE("cluster.retired_copy_supplies_history");
    description_ = "kept until the owner and the standby have all change logs";
    return check_time_ = context_.runtime.now() + kHistoryCheckInterval;
  }
  const Result<void> result =
      !condition.ok() ? condition.error() : delete_copies_if([&](const txn::Account& copy) {
        const std::optional<txn::ToleratedDamage> damage = copy.get_tolerated_damage();
        return &copy == retired_copy.get() &&
               (*condition == CopyCondition::kIntact || (damage && !damage->affects_tables));
      });
  if (copies_.empty()) {
    return kNoDeadline;
  }
  // The next check is of another copy.
  std::rotate(copies_.begin(), copies_.begin() + 1, copies_.end());
  TDB_PROBE("cluster.retired_copy_kept");
  description_ = fmt::format("kept until the owner's copy is known to be intact: owner={}: {}",
                             record.owner.server,
                             result.ok() ? "its change log is damaged" : result.error().message);
  return check_time_ = get_retry_time();
}

}  // namespace tenantdb::cluster
