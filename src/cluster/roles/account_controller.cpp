#include "cluster/roles/account_controller.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

// How often a retired copy asks whether the account has all its copies again.
constexpr Duration kCleanupInterval = 2s;
constexpr Duration kCommitPollInterval = 1ms;

}  // namespace

AccountController::AccountController(NodeContext& context, const AccountRecord& record,
                                     std::vector<std::shared_ptr<txn::Account>> copies,
                                     std::optional<CopyHealth> restart_health)
    : Actor(context.replication.runtime, context.replication.tasks),
      context_(context),
      name_(record.name),
      route_(context.routes.observe_record(record)),
      record_(context, record),
      retired_copies_(context.replication),
      damage_review_(context.replication),
      unconfirmed_health_(restart_health),
      state_{.status = {.record = record, .role = get_role()}},
      tick_time_(context.now()) {
  for (auto& copy : copies) {
    retired_copies_.add_copy(std::move(copy));
  }
  select_named_copy();
}

AccountController::State AccountController::get_state() const {
  std::unique_lock lock(state_lock_);
  State state = state_;
  const std::shared_ptr<txn::Account> account = published_account_;
  lock.unlock();
  if (account) {
    state.status.applied_sequence = account->get_progress().applied;
  }
  return state;
}

AccountController::State AccountController::wait_for_state(
    absl::FunctionRef<bool(const State&)> predicate, TimePoint deadline) const {
  std::unique_lock lock(state_lock_);
  state_changed_.wait_until(lock, deadline,
                            [&] { return state_.is_finished || predicate(state_); });
  return state_;
}

void AccountController::handle_timer(TimePoint now) {
  std::unique_lock lock(state_lock_);
  const std::shared_ptr<txn::Account> account = published_account_;
  lock.unlock();
  const std::uint64_t commit_count = account ? account->get_statistics().commit_count : 0;
  lock.lock();
  if (now > tick_time_) {
    const std::uint64_t new_count = commit_count - std::min(commit_count, tick_commit_count_);
    // A new account's first tick may follow within microseconds, which would inflate its rate.
    const Duration elapsed = std::max<Duration>(now - tick_time_, Actor::kTickInterval);
    const double rate = static_cast<double>(new_count) / to_seconds(elapsed);
    std::uint64_t& average = state_.status.commits_per_second;
    average = static_cast<std::uint64_t>((static_cast<double>(average) + rate) / 2);
    tick_commit_count_ = commit_count;
    tick_time_ = now;
  }
  lock.unlock();
  wake_if_due(now);
}

void AccountController::observe_record(AccountRecord record) {
  post([this, record = std::move(record)] { record_.observe(record); });
}

void AccountController::handle_damage() {
  post([this] {
    if (account_ && account_->get_quarantine_reason()) {
      TDB_PROBE("cluster.copy_damaged");
      unconfirmed_health_ =
          std::max(CopyHealth::kDamaged, unconfirmed_health_.value_or(CopyHealth::kDamaged));
      // An idle feed would go on looking healthy, and the owner would publish this copy again.
      if (replica_) {
        replica_->reject_feed(*account_->get_quarantine_reason());
      }
    }
  });
}

TimePoint AccountController::step() {
  if (is_finished_) {
    return kNoDeadline;
  }
  TimePoint next_time = kNoDeadline;
  if (context_.stopped.is_set()) {
    owner_.reset();
    replica_.reset();
    account_.reset();
    retired_copies_.take_copies();
    damage_review_.step(*this, *record_, nullptr);
    is_finished_ = true;
  } else {
    // The roles go on without the directory, so a failure here only delays their writes.
    std::ignore = record_.resolve_uncertainty();
    next_time = reconcile();
    if (record_.is_uncertain()) {
      next_time = std::min(next_time, context_.now() + kRetryInterval);
    }
  }
  publish_state();
  return next_time;
}

TimePoint AccountController::reconcile() {
  if (owner_ && get_role() != CopyRole::kOwner && owner_->is_finishing_commits()) {
    TDB_PROBE("cluster.switch_learned_early");
    return context_.now() + kCommitPollInterval;
  }
  release_roles();
  if (!owner_) {
    select_named_copy();
  }
  const TimePoint review_time = damage_review_.step(*this, *record_, account_);
  const CopyRole role = get_role();
  if (role == CopyRole::kRetired) {
    unconfirmed_health_.reset();
    return clean_up();
  }
  if (unconfirmed_health_) {
    const Result<void> result = confirm_copy();
    const bool has_progressed = result.ok() || result.has_error(ErrorCode::kAborted);
    return context_.now() + (has_progressed ? Duration::zero() : kRetryInterval);
  }
  const TimePoint next_time = std::min(review_time, retired_copies_.step(*this, *record_));
  if (role == CopyRole::kOwner) {
    return std::min(next_time, run_owner());
  }
  prepare_replica();
  return std::min(next_time, replica_->step(damage_review_.get_replacement_reason()));
}

CopyRole AccountController::get_role() const {
  return record_.is_dropped() ? CopyRole::kRetired
                              : cluster::get_role(*record_, context_.get_server());
}

bool AccountController::has_named_copy() const {
  return account_ && find_copy_id(*record_, context_.get_server()) == account_->get_key().copy;
}

void AccountController::select_named_copy() {
  if (has_named_copy() && !record_.is_dropped()) {
    return;
  }
  if (account_) {
    if (replica_) {
      replica_->close_feed();
    }
    retired_copies_.add_copy(std::exchange(account_, nullptr));
  }
  if (const auto id = find_copy_id(*record_, context_.get_server()); id && !record_.is_dropped()) {
    account_ = retired_copies_.take_copy(*id);
  }
}

void AccountController::release_roles() {
  const CopyRole role = get_role();
  if (owner_ && owner_->must_yield()) {
    TDB_PROBE("cluster.owner_yielded");
    unconfirmed_health_ = CopyHealth::kOutdated;
  }
  if (owner_ && (role != CopyRole::kOwner || unconfirmed_health_)) {
    inheritance_ = {.is_current = owner_->is_current()};
    owner_.reset();
    if (!record_.is_dropped()) {
      context_.route_publisher.publish_owner(*record_);
      route_->set_local_service(*record_, {});
    }
  }
  if (replica_ && role == CopyRole::kOwner) {
    // A record that was merely read grants nothing: this process must write it itself.
    if (!replica_->has_claimed_ownership() && !unconfirmed_health_) {
      TDB_PROBE("cluster.ownership_learned");
      unconfirmed_health_ = CopyHealth::kIntact;
    }
    inheritance_ = replica_->take_inheritance();
    replica_.reset();
  }
  if (role == CopyRole::kRetired) {
    replica_.reset();
  }
}

Result<void> AccountController::confirm_copy() {
  CopyHealth health = *unconfirmed_health_;
  if (!has_named_copy()) {
    health = CopyHealth::kMissing;
  } else if (account_->is_awaiting_snapshot()) {
    // An image of the disk may date from the time when the copy was being filled.
    health = CopyHealth::kOutdated;
  } else if (health == CopyHealth::kIntact && account_->get_quarantine_reason()) {
    health = CopyHealth::kDamaged;
  }
  const CopyRole role = get_role();
  TDB_TRY(record_.update(confirm_record(*record_, context_.get_server(), health)));
  unconfirmed_health_.reset();
  if (health != CopyHealth::kIntact && role != CopyRole::kCandidate) {
    inheritance_ = {};
    log_error("the copy is {}: account={} previous_role={} owner={} needs_recovery={}",
              health == CopyHealth::kDamaged ? "damaged" : "missing or outdated", name_,
              get_role_name(role), record_->owner.server, record_->needs_recovery);
  }
  return {};
}

std::optional<Error> AccountController::find_owner_error() const {
  if (record_->needs_recovery || !has_named_copy()) {
    return make_error(ErrorCode::kUnavailable,
                      "the only copy is missing or outdated, and needs an operator: account={} "
                      "server={}",
                      name_, context_.get_server());
  }
  if (const std::optional<Error> reason = account_->get_quarantine_reason()) {
    return make_error(ErrorCode::kUnavailable, "the account is quarantined: account={}: {}", name_,
                      reason->message);
  }
  return std::nullopt;
}

TimePoint AccountController::run_owner() {
  if (!owner_) {
    if (find_owner_error()) {
      return kNoDeadline;
    }
    owner_.emplace(context_, record_, account_, std::exchange(inheritance_, {}), make_waker());
  }
  const TimePoint next_time = owner_->step(damage_review_.get_replacement_reason().has_value());
  return owner_->must_yield() || get_role() != CopyRole::kOwner ? context_.now() : next_time;
}

void AccountController::prepare_replica() {
  select_named_copy();
  if (!replica_) {
    replica_.emplace(context_, record_, account_, std::exchange(inheritance_, {}).is_current);
  }
}

TimePoint AccountController::clean_up() {
  TimePoint next_time = kNoDeadline;
  if (record_.is_dropped()) {
    std::ignore = retired_copies_.delete_copies();
  } else {
    next_time = retired_copies_.step(*this, *record_);
  }
  if (retired_copies_.list_copies().empty()) {
    is_finished_ = true;
    return kNoDeadline;
  }
  // No feed brings newer records. The first poll is skipped, since this record has just arrived.
  if (context_.now() >= next_cleanup_time_) {
    const bool is_first = next_cleanup_time_ == TimePoint::min();
    next_cleanup_time_ = context_.now() + kCleanupInterval;
    if (!is_first && record_.refresh().ok()) {
      return context_.now();
    }
  }
  return std::min(next_time, next_cleanup_time_);
}

void AccountController::handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                                      AccountRecord record, wire::Attach attach) {
  auto feed = std::make_shared<IncomingFeed>(
      context_.replication, link, feed_id, name_,
      std::static_pointer_cast<AccountController>(shared_from_this()));
  // On a failed link, the controller still learns the record.
  if (!link->get_link().add_endpoint(feed).ok()) {
    feed->close();
  }
  post([this, feed = std::move(feed), record = std::move(record), attach = std::move(attach)] {
    if (const Result<void> result = accept_attach(record, attach); result.ok()) {
      replica_->attach_feed(feed, attach);
    } else {
      feed->reject(result.error());
    }
  });
}

Result<void> AccountController::accept_attach(const AccountRecord& record,
                                              const wire::Attach& attach) {
  if (is_finished_ || context_.stopped.is_set()) {
    return make_error(ErrorCode::kAborted, "the copy is being removed: account={}", name_);
  }
  record_.observe(record);
  // This server may have taken over, moved the account away and forgotten it. A welcome would then
  // confirm the reads of an owner that has been replaced.
  if (!has_named_copy()) {
    TDB_TRY(record_.refresh());
  }
  if (record.epoch != record_->epoch || record_.is_dropped() ||
      find_copy_id(*record_, context_.get_server()) != CopyId{attach.copy_id()} ||
      get_role() == CopyRole::kOwner) {
    TDB_PROBE("cluster.stale_attach");
    record_.send_hint(record.owner.server);
    return make_error(ErrorCode::kStaleEpoch, "stale record: account={} epoch={} current_epoch={}",
                      name_, to_number(record.epoch), to_number(record_->epoch));
  }
  if (owner_) {
    owner_->acknowledge_switch(record.owner.server, Sequence{attach.durable()});
  }
  release_roles();
  // A write of this server, or of its previous process, may yet make it the owner.
  if (unconfirmed_health_ || record_.is_uncertain()) {
    return make_error(ErrorCode::kAborted, "the record is not confirmed: account={} server={}",
                      name_, context_.get_server());
  }
  prepare_replica();
  return {};
}

Result<std::shared_ptr<txn::Account>> AccountController::create_copy(
    const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) {
  std::shared_ptr<txn::Account> account;
  TDB_TRY(call([&]() -> Result<void> {
    // A replaced owner may name a copy that this server has deleted, whose key must not return.
    const std::optional<CopyId> copy_id = find_copy_id(*record_, context_.get_server());
    TDB_TRY(record_.refresh());
    if (!replica_ || !replica_->has_feed(feed) || account_ || get_role() != CopyRole::kCandidate ||
        find_copy_id(*record_, context_.get_server()) != copy_id) {
      return make_error(ErrorCode::kAborted, "the copy is no longer expected: account={}", name_);
    }
    TDB_ASSIGN(account_,
               context_.replication.store.create_copy(
                   {record_->id, *copy_id}, {.metadata = name_, .snapshot_head = snapshot_head}));
    account = account_;
    return {};
  }));
  return account;
}

void AccountController::handle_fence(std::shared_ptr<IncomingFeed> feed, wire::Fence fence) {
  post([this, feed = std::move(feed), fence = std::move(fence)]() mutable {
    const Result<void> result = replica_ && replica_->has_feed(*feed) && !unconfirmed_health_
                                    ? replica_->accept_fence(std::move(fence))
                                    : Error{ErrorCode::kAborted, "the feed has ended"};
    if (!result.ok()) {
      feed->refuse_fence(result.error());
    }
  });
}

Result<void> AccountController::run_owner_command(absl::FunctionRef<Result<void>()> command) {
  return call([&]() -> Result<void> {
    for (;;) {
      TDB_TRY(is_finished_ ? Result<void>() : record_.resolve_uncertainty());
      if (is_finished_ || get_role() != CopyRole::kOwner) {
        return make_error(ErrorCode::kNotOwner, "not the owner: account={} server={} owner={}",
                          name_, context_.get_server(), record_->owner.server);
      }
      if (Result<void> result = command(); !result.has_error(ErrorCode::kAborted)) {
        return result;
      }
    }
  });
}

Result<void> AccountController::start_move(const std::string& destination) {
  return run_owner_command([&]() -> Result<void> {
    if (!owner_) {
      return find_owner_error().value_or(
          make_error(ErrorCode::kUnavailable, "the owner does not serve yet: account={}", name_));
    }
    return owner_->start_move(destination);
  });
}

Result<void> AccountController::cancel_move() {
  return run_owner_command([&]() -> Result<void> {
    if (!record_->move) {
      return make_error(ErrorCode::kNotFound, "the account is not moving: account={}", name_);
    }
    return record_.update(cluster::cancel_move(*record_));
  });
}

Result<void> AccountController::drop_account() {
  return run_owner_command([&]() -> Result<void> {
    const Result<void> result = record_.remove();
    if (!record_.is_dropped()) {
      return result;
    }
    release_roles();
    route_->observe_record(std::nullopt);
    return {};
  });
}

Result<void> AccountController::recover_account() {
  return call([&] { return force_ownership(); });
}

std::shared_ptr<txn::Account> AccountController::choose_recovery_copy() const {
  const auto is_usable = [](const std::shared_ptr<txn::Account>& copy) {
    return copy && !copy->is_awaiting_snapshot() && !copy->get_quarantine_reason();
  };
  std::shared_ptr<txn::Account> best = is_usable(account_) ? account_ : nullptr;
  // A candidate may not have reached the copy that it replaces.
  if (!best || get_role() == CopyRole::kCandidate) {
    for (const auto& copy : retired_copies_.list_copies()) {
      if (is_usable(copy) &&
          (!best || copy->get_progress().durable > best->get_progress().durable)) {
        best = copy;
      }
    }
  }
  return best;
}

Result<void> AccountController::force_ownership() {
  TDB_TRY(record_.resolve_uncertainty());
  TDB_TRY(record_.refresh());
  const std::shared_ptr<txn::Account> copy = choose_recovery_copy();
  if (is_finished_ || !copy || record_.is_dropped()) {
    return make_error(ErrorCode::kFailedPrecondition, "no usable copy: account={} server={}", name_,
                      context_.get_server());
  }
  if (owner_ && owner_->is_serving() && get_role() == CopyRole::kOwner) {
    return {};
  }
  if (replica_ && replica_->is_attached()) {
    return make_error(ErrorCode::kFailedPrecondition, "the owner is running: account={} owner={}",
                      name_, record_->owner.server);
  }
  owner_.reset();
  if (replica_) {
    replica_->close_feed();
  }
  // If the outcome is unknown, the usual path takes the role from the resulting record.
  unconfirmed_health_ = unconfirmed_health_.value_or(CopyHealth::kIntact);
  TDB_TRY(record_.update(force_owner(*record_, {context_.get_server(), copy->get_key().copy})));
  unconfirmed_health_.reset();
  replica_.reset();
  log_warning("recovered by an operator: account={} epoch={}", name_, to_number(record_->epoch));
  return {};
}

void AccountController::publish_state() {
  const bool is_owner = get_role() == CopyRole::kOwner && !is_finished_;
  const bool is_serving = is_owner && owner_ && owner_->is_serving();
  const std::optional<Error> error =
      is_owner && !owner_ && !replica_ && !unconfirmed_health_ ? find_owner_error() : std::nullopt;
  if (record_.is_dropped()) {
    route_->observe_record(std::nullopt);
  } else {
    route_->set_local_service(*record_, {is_serving ? account_ : nullptr, error});
  }

  State state{.status = {.record = *record_, .role = get_role(), .serving = is_serving},
              .is_confirmed = !unconfirmed_health_,
              .is_placement_settled = owner_ && owner_->is_placement_settled(),
              .is_finished = is_finished_};
  if (error) {
    state.status.detail = error->message;
  } else if (unconfirmed_health_) {
    state.status.detail = "confirming the record in the directory";
  } else if (owner_) {
    state.status.detail = owner_->describe_delay();
  } else if (replica_) {
    state.status.detail = replica_->describe_delay();
  } else if (!is_finished_) {
    state.status.detail = retired_copies_.get_description();
  }
  state.status.is_damaged = !damage_review_.get_description().empty();
  if (state.status.is_damaged && (is_serving || state.status.detail.empty())) {
    state.status.detail = damage_review_.get_description();
  }
  std::shared_ptr<txn::Account> account = account_;
  const std::lock_guard guard(state_lock_);
  state.status.commits_per_second = state_.status.commits_per_second;
  std::swap(state_, state);
  published_account_.swap(account);
  state_changed_.notify_all();
}

}  // namespace tenantdb::cluster
