#include "cluster/routing/route_entry.h"

#include <algorithm>

#include "base/wake_batch.h"

namespace tenantdb::cluster {
namespace {

// After a move, the source's notification arrives within this time of its kNotOwner.
constexpr Duration kNotificationDelay = 2ms;
// The least time between two directory reads for one account, and between two attempts of a caller.
constexpr Duration kRefreshInterval = 40ms;
// A source redirects sessions as it sends the hand-over, so they may reach the destination first.
constexpr Duration kHandoverWaitTimeout = 100ms;

}  // namespace

class RouteEntry::Subscription final : public RouteSubscription {
 public:
  Subscription(std::shared_ptr<RouteEntry> entry, std::function<void()> callback)
      : entry_(std::move(entry)) {
    const std::lock_guard guard(entry_->callbacks_mutex_);
    position_ = entry_->callbacks_.insert(entry_->callbacks_.end(), std::move(callback));
  }

  ~Subscription() override {
    const std::lock_guard guard(entry_->callbacks_mutex_);
    entry_->callbacks_.erase(position_);
  }

 private:
  const std::shared_ptr<RouteEntry> entry_;
  std::list<std::function<void()>>::iterator position_;
};

RouteEntry::RouteEntry(RoutingContext& context, const AccountRecord& record)
    : context_(context),
      name_(record.name),
      id_(record.id),
      record_order_(record.is_undecided ? kAbsent : record.revision, record.epoch),
      owner_(record.owner.server) {}

Result<std::shared_ptr<const Route>> RouteEntry::get_route(TimePoint deadline) {
  Lock lock(lock_);
  was_used_ = true;
  while (!route_) {
    TDB_TRY(wait_for_local_service(lock, deadline));
    Route route{.version = version_, .server = owner_};
    if (owner_ == context_.local_server) {
      route.local_account = local_.account;
    }
    lock.unlock();
    TDB_ASSIGN(route.peer_address, context_.addresses.resolve_address(
                                       route.server, context_.get_read_deadline(deadline)));
    auto shared_route = std::make_shared<const Route>(std::move(route));
    lock.lock();
    if (shared_route->version == version_) {
      route_ = std::move(shared_route);
    }
  }
  std::shared_ptr<const Route> route = route_;
  if (!route->local_account && watched_server_ != route->server) {
    watched_server_ = route->server;
    lock.unlock();
    context_.watch_owner(route->server, shared_from_this());
  }
  return route;
}

Result<std::shared_ptr<const Route>> RouteEntry::get_next_route(const Route& failed_route,
                                                                TimePoint deadline) {
  const auto wait_for_change = [&](Duration timeout) {
    Lock lock(lock_);
    return changed_.wait_until(lock, std::min(deadline, context_.runtime.now() + timeout),
                               [&] { return version_ != failed_route.version; });
  };
  if (!wait_for_change(kNotificationDelay)) {
    refresh_route(failed_route, deadline);
    if (!wait_for_change(kRefreshInterval) && context_.runtime.now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "the owner does not serve: account={} server={}",
                        name_, failed_route.server);
    }
  }
  return get_route(deadline);
}

void RouteEntry::refresh_route(const Route& failed_route, TimePoint deadline) {
  Lock lock(lock_);
  if (context_.runtime.now() < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = kNoDeadline;
  lock.unlock();
  const TimePoint read_deadline = context_.get_read_deadline(deadline);
  bool has_new_address = false;
  if (const auto records = context_.registry.get_accounts({name_}, read_deadline); records.ok()) {
    observe_lookup(records->front());
  }
  if (get_version() == failed_route.version && !failed_route.local_account) {
    const auto address = context_.addresses.refresh_address(failed_route.server, read_deadline);
    has_new_address = address.ok() && *address != failed_route.peer_address;
  }
  lock.lock();
  next_refresh_time_ = context_.runtime.now() + kRefreshInterval;
  if (has_new_address) {
    raise_version(lock);
  }
}

std::unique_ptr<RouteSubscription> RouteEntry::subscribe(std::function<void()> callback) {
  return std::make_unique<Subscription>(shared_from_this(), std::move(callback));
}

Result<std::shared_ptr<txn::Account>> RouteEntry::get_local_account(TimePoint deadline) {
  Lock lock(lock_);
  if (expects_handover_) {
    changed_.wait_until(lock, std::min(deadline, context_.runtime.now() + kHandoverWaitTimeout),
                        [&] { return !expects_handover_ || close_reason_; });
  }
  TDB_TRY(wait_for_local_service(lock, deadline));
  if (owner_ != context_.local_server) {
    return make_error(ErrorCode::kNotOwner, "not the owner: account={} owner={}", name_, owner_);
  }
  return local_.account;
}

Result<void> RouteEntry::wait_for_local_service(Lock& lock, TimePoint deadline) {
  const bool is_decided = changed_.wait_until(lock, deadline, [&] {
    return close_reason_ || owner_ != context_.local_server || local_.account || local_.error;
  });
  if (close_reason_) {
    return *close_reason_;
  }
  if (!is_decided) {
    return make_error(ErrorCode::kUnavailable, "the owner does not serve yet: account={} server={}",
                      name_, owner_);
  }
  if (owner_ == context_.local_server && local_.error) {
    return *local_.error;
  }
  return {};
}

void RouteEntry::observe_record(const std::optional<AccountRecord>& record) {
  if (!record || record->id != id_) {
    close(make_error(ErrorCode::kNotFound, "the account was dropped: account={}", name_));
    return;
  }
  Lock lock(lock_);
  if (apply_record(*record)) {
    raise_version(lock);
  }
}

void RouteEntry::observe_lookup(const std::optional<AccountRecord>& record) {
  if (record && record->id == id_) {
    observe_record(record);
  } else if (const Result<bool> is_dropped =
                 context_.registry.has_tombstone(id_, context_.get_read_deadline());
             is_dropped.ok() && *is_dropped) {
    observe_record(std::nullopt);
  }
}

void RouteEntry::set_local_service(const AccountRecord& record, LocalService service) {
  Lock lock(lock_);
  std::swap(local_, service);
  if (apply_record(record) || local_.account != service.account ||
      local_.error.has_value() != service.error.has_value()) {
    raise_version(lock);
  }
}

bool RouteEntry::apply_record(const AccountRecord& record) {
  const std::pair order(record.revision, record.epoch);
  if (record.is_undecided || order <= record_order_) {
    return false;
  }
  record_order_ = order;
  expects_handover_ = allows_handover(record) && record.standby->server == context_.local_server;
  return std::exchange(owner_, record.owner.server) != record.owner.server;
}

void RouteEntry::close(Error error) {
  Lock lock(lock_);
  const LocalService previous_service = std::exchange(local_, {});
  if (!close_reason_) {
    close_reason_ = std::move(error);
    raise_version(lock);
  }
}

bool RouteEntry::is_closed() const {
  const Lock lock(lock_);
  return close_reason_.has_value();
}

void RouteEntry::raise_version(Lock& lock) {
  const std::shared_ptr<const Route> previous_route = std::exchange(route_, nullptr);
  ++version_;
  lock.unlock();
  const WakeBatch wake_batch;
  changed_.notify_all();
  const std::lock_guard guard(callbacks_mutex_);
  for (const auto& callback : callbacks_) {
    callback();
  }
}

bool RouteEntry::renew_watch(const std::string& server) {
  // The route table and the watcher hold one reference each.
  const bool has_sessions = weak_from_this().use_count() > 2;
  const Lock lock(lock_);
  if (watched_server_ != server) {
    return false;
  }
  if (owner_ == server && !close_reason_ && (std::exchange(was_used_, false) || has_sessions)) {
    return true;
  }
  watched_server_.clear();
  return false;
}

bool RouteEntry::is_owned_by(const std::string& server) const {
  const Lock lock(lock_);
  return owner_ == server && !close_reason_;
}

}  // namespace tenantdb::cluster
