#include "cluster/routing/route_entry.h"

#include <algorithm>

#include "base/probe.h"
#include "base/wake_batch.h"
#include "cluster/routing/route_lookup.h"
#include "cluster/routing/route_watcher.h"
#include "net/rpc_relay.h"

namespace tenantdb::cluster {
namespace {

// After a move, the source's notification arrives within this time of its kNotOwner.
constexpr Duration kNotificationDelay = 2ms;
// The account's servers get this long to answer before the directory is read as well.
constexpr Duration kQueryDelay = 10ms;
// The least time between two lookups for one account, and between two attempts of a caller.
constexpr Duration kRefreshInterval = 40ms;
// Below the time for which a server regards an account as in use after a query.
constexpr Duration kWaitReportInterval = 1s;
// Above the time that a new owner normally takes to begin serving.
constexpr Duration kLocalRefreshInterval = 300ms;
// A source redirects sessions as it sends the hand-over, so they may reach the destination first.
constexpr Duration kHandoverWaitTimeout = 100ms;

// The servers that own the account or may do so next.
std::vector<std::string> list_possible_owners(const AccountRecord& record) {
  std::vector<std::string> servers{record.owner.server};
  for (const CopyLocation& standby : record.standbys) {
    servers.push_back(standby.server);
  }
  if (record.move && std::ranges::count(servers, record.move->destination) == 0) {
    servers.push_back(record.move->destination);
  }
  return servers;
}

}  // namespace

Result<std::string> RoutingContext::resolve_address(const std::string& server,
                                                    const std::string& relay,
                                                    TimePoint deadline) const {
  TDB_ASSIGN(std::string address, lookup.resolve_address(server, deadline));
  if (relay.empty()) {
    return address;
  }
  TDB_ASSIGN(const std::string relay_address, lookup.resolve_address(relay, deadline));
  return net::make_relayed_address(address, relay_address);
}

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
      is_dropped_(record.drop.has_value()),
      record_(record) {
  if (record.is_undecided) {
    record_.revision = kAbsent;  // It is only a guess, which any running server's record replaces.
  }
}

Result<std::shared_ptr<const Route>> RouteEntry::get_route(TimePoint deadline) {
  Lock lock(lock_);
  while (!route_) {
    TDB_TRY(wait_for_local_service(lock, deadline));
    Route route{.version = version_, .server = get_owner(), .epoch = record_.epoch};
    if (route.server == context_.local_server) {
      route.local_account = local_.account;
    }
    const std::string relay = relay_;
    lock.unlock();
    TDB_ASSIGN(route.peer_address, context_.resolve_address(route.server, relay, deadline));
    auto shared_route = std::make_shared<const Route>(std::move(route));
    lock.lock();
    if (shared_route->version == version_) {
      route_ = std::move(shared_route);
    }
  }
  std::shared_ptr<const Route> route = route_;
  if (!route->local_account) {
    use_time_ = context_.runtime.now();
    if (watched_owner_ != route->server) {
      update_watches(lock);
      report_demand();  // As the query of another router would.
    }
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
  report_demand();
  if (wait_for_change(kNotificationDelay)) {
    return get_route(deadline);
  }
  if (take_lookup_turn(next_query_time_, kRefreshInterval)) {
    for (const std::string& server : list_possible_owners(get_record())) {
      if (server != context_.local_server) {
        context_.lookup.ask_server(server, shared_from_this());
      }
    }
    Lock lock(lock_);
    const std::string owner = get_owner();
    const std::string relay = relay_;
    lock.unlock();
    if (!relay.empty()) {
      context_.lookup.ask_server(owner, shared_from_this(), relay);
    }
  }
  if (!wait_for_change(kQueryDelay) && take_lookup_turn(next_read_time_, kRefreshInterval)) {
    context_.lookup.read_directory(shared_from_this());
  }
  if (!wait_for_change(kRefreshInterval - kQueryDelay) && context_.runtime.now() >= deadline) {
    return make_error(ErrorCode::kUnavailable, "the owner does not serve: account={} server={}",
                      name_, failed_route.server);
  }
  return get_route(deadline);
}

void RouteEntry::report_wait() {
  if (!take_lookup_turn(next_wait_report_time_, kWaitReportInterval)) {
    return;
  }
  report_demand();
  for (const CopyLocation& standby : get_record().standbys) {
    if (standby.server != context_.local_server) {
      context_.lookup.ask_server(standby.server, shared_from_this());
    }
  }
}

bool RouteEntry::take_lookup_turn(std::atomic<TimePoint>& next_time, Duration interval) {
  const TimePoint now = context_.runtime.now();
  TimePoint due_time = next_time;
  return now >= due_time && next_time.compare_exchange_strong(due_time, now + interval);
}

std::unique_ptr<RouteSubscription> RouteEntry::subscribe(std::function<void()> callback) {
  return std::make_unique<Subscription>(shared_from_this(), std::move(callback));
}

Result<std::shared_ptr<txn::Account>> RouteEntry::get_local_account(TimePoint deadline) {
  Lock lock(lock_);
  const auto is_settled = [&]() TDB_REQUIRES(lock_) {
    return !allows_handover(record_) || record_.move->destination != context_.local_server ||
           close_reason_;
  };
  if (!is_settled()) {
    changed_.wait_until(lock, std::min(deadline, context_.runtime.now() + kHandoverWaitTimeout),
                        is_settled);
  }
  TDB_TRY(wait_for_local_service(lock, deadline));
  if (const std::string owner = get_owner(); owner != context_.local_server) {
    lock.unlock();
    report_demand();
    return make_error(ErrorCode::kNotOwner, "not the owner: account={} owner={}", name_, owner);
  }
  return local_.account;
}

void RouteEntry::raise_watermark(CommitWatermark watermark) {
  const Lock lock(lock_);
  watermark_ = std::max(watermark_, watermark);
}

CommitWatermark RouteEntry::get_watermark() const {
  const Lock lock(lock_);
  return watermark_;
}

Result<void> RouteEntry::check_watermark(CommitWatermark watermark) {
  Lock lock(lock_);
  if (local_.account &&
      watermark.owner_epoch > std::max(local_.inherited.owner_epoch, reported_owner_epoch_)) {
    reported_owner_epoch_ = watermark.owner_epoch;
    context_.report_later_owner(record_);
  }
  if (local_.account && !lacks_commits(local_.inherited, watermark)) {
    return {};
  }
  if (local_.account) {
    const AccountRecord record = record_;
    lock.unlock();
    context_.report_missing_commits(record, watermark);
  }
  return make_error(ErrorCode::kNotOwner, "the account has stopped serving: account={}", name_);
}

Result<void> RouteEntry::wait_for_local_service(Lock& lock, TimePoint deadline) {
  const auto is_decided = [&]() TDB_REQUIRES(lock_) {
    return close_reason_ || get_owner() != context_.local_server || local_.account || local_.error;
  };
  if (!is_decided()) {
    lock.unlock();
    report_demand();
    lock.lock();
  }
  // Without a role here, as for an undecided account, only a lookup brings a newer record.
  while (!is_decided() &&
         !changed_.wait_until(lock,
                              std::min(deadline, context_.runtime.now() + kLocalRefreshInterval),
                              is_decided) &&
         context_.runtime.now() < deadline) {
    lock.unlock();
    report_demand();
    if (take_lookup_turn(next_read_time_, kRefreshInterval)) {
      context_.lookup.read_directory(shared_from_this());
    }
    lock.lock();
  }
  if (close_reason_) {
    return *close_reason_;
  }
  if (!is_decided()) {
    return make_error(ErrorCode::kUnavailable, "the owner does not serve yet: account={} server={}",
                      name_, get_owner());
  }
  if (get_owner() == context_.local_server && local_.error) {
    return *local_.error;
  }
  return {};
}

void RouteEntry::observe_record(const std::optional<AccountRecord>& record) {
  if (!record || record->id != id_) {
    close(make_error(ErrorCode::kNotFound, "the account was dropped: account={}", name_));
    return;
  }
  if (record->name != name_ && is_newer(*record, get_record())) {
    is_renamed_ = true;
    return observe_record(std::nullopt);
  }
  if (Lock lock(lock_); apply_record(*record)) {
    raise_version(lock);
  }
  if (Lock lock(lock_); !watched_owner_.empty()) {
    update_watches(lock);
  }
}

void RouteEntry::observe_lookup(const std::optional<AccountRecord>& record) {
  if (record && record->id == id_) {
    observe_record(record);
  } else if (const auto renamed =
                 context_.registry.find_renamed_account(id_, context_.get_read_deadline());
             !renamed.ok()) {
    return;
  } else if (*renamed) {
    observe_record(*renamed);
  } else if (const Result<bool> is_dropped =
                 context_.registry.has_tombstone(id_, context_.get_read_deadline());
             is_dropped.ok() && *is_dropped) {
    observe_record(std::nullopt);
  } else if (record && record->revision > get_record().revision) {
    displace();
  }
}

void RouteEntry::set_local_service(const AccountRecord& record, LocalService service) {
  const std::vector<std::string> servers = list_possible_owners(record);
  Lock lock(lock_);
  const bool has_new_servers = std::exchange(published_servers_, servers) != servers;
  std::swap(local_, service);
  if (apply_record(record) || local_.account != service.account ||
      local_.error.has_value() != service.error.has_value()) {
    raise_version(lock);
  } else {
    lock.unlock();
  }
  if (has_new_servers) {
    context_.publish_record(record);
    observe_record(record);
  }
}

bool RouteEntry::apply_record(const AccountRecord& record) {
  if (record.is_undecided || record.name != name_ || !is_newer(record, record_)) {
    return false;
  }
  const bool has_new_owner = record.owner.server != get_owner();
  if (has_new_owner) {
    former_owner_ = get_owner();
    is_owner_unreachable_ = false;
    relay_.clear();
  }
  record_ = record;
  return has_new_owner;
}

std::vector<std::string> RouteEntry::list_remote_servers() const {
  std::vector<std::string> servers = list_possible_owners(record_);
  std::erase(servers, context_.local_server);
  return servers;
}

void RouteEntry::update_watches(Lock& lock) {
  std::vector<std::string> servers = list_remote_servers();
  const std::vector<std::string> previous_servers = std::exchange(watched_servers_, servers);
  const bool has_new_owner = std::exchange(watched_owner_, get_owner()) != get_owner();
  std::erase_if(servers, [&](const std::string& server) TDB_REQUIRES(lock_) {
    return std::ranges::count(previous_servers, server) != 0 &&
           !(has_new_owner && server == watched_owner_);
  });
  lock.unlock();
  for (const std::string& server : servers) {
    context_.watcher.watch_server(server, shared_from_this());
  }
}

void RouteEntry::close(Error error) {
  Lock lock(lock_);
  const LocalService previous_service = std::exchange(local_, {});
  if (!close_reason_) {
    close_reason_ = std::move(error);
    raise_version(lock);
  }
}

void RouteEntry::displace() {
  is_displaced_ = true;
  close(make_error(ErrorCode::kNotFound, "another account has the name: account={}", name_));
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

bool RouteEntry::renew_watch(const std::string& server, bool has_sessions) {
  const Lock lock(lock_);
  if (std::ranges::count(watched_servers_, server) == 0) {
    return false;
  }
  if (!close_reason_ && get_owner() != context_.local_server &&
      (has_sessions || context_.runtime.now() - use_time_ < kRouteIdleTimeout)) {
    return true;
  }
  watched_servers_.clear();
  watched_owner_.clear();
  return false;
}

void RouteEntry::check_address() {
  Lock lock(lock_);
  const std::shared_ptr<const Route> route = relay_.empty() ? route_ : nullptr;
  lock.unlock();
  if (route && context_.addresses.find_address(route->server) != route->peer_address) {
    lock.lock();
    raise_version(lock);
  }
}

std::vector<std::string> RouteEntry::list_possible_relays() const {
  const Lock lock(lock_);
  std::vector<std::string> servers = list_remote_servers();
  if (!former_owner_.empty() && former_owner_ != context_.local_server) {
    servers.push_back(former_owner_);
  }
  if (!relay_.empty()) {
    servers.push_back(relay_);
  }
  std::erase(servers, get_owner());
  return servers;
}

void RouteEntry::set_unreachable(const std::string& owner, bool is_unreachable) {
  Lock lock(lock_);
  if (owner == get_owner()) {
    is_owner_unreachable_ = is_unreachable;
    if (!is_unreachable && !std::exchange(relay_, "").empty()) {
      raise_version(lock);
    }
  }
}

bool RouteEntry::needs_relay(const std::string& owner) const {
  const Lock lock(lock_);
  return owner == get_owner() && is_owner_unreachable_ && relay_.empty();
}

bool RouteEntry::observe_relay(const std::string& owner, const std::string& relay,
                               bool has_delivered) {
  Lock lock(lock_);
  if (owner == get_owner() && is_owner_unreachable_ &&
      (has_delivered ? relay_.empty() : relay_ == relay)) {
    TDB_PROBE("cluster.route_relayed");
    relay_ = has_delivered ? relay : "";
    raise_version(lock);
    return !has_delivered;
  }
  return false;
}

AccountRecord RouteEntry::get_record() const {
  const Lock lock(lock_);
  return record_;
}

bool RouteEntry::is_owned_by(const std::string& server) const {
  const Lock lock(lock_);
  return get_owner() == server && !close_reason_;
}

}  // namespace tenantdb::cluster
