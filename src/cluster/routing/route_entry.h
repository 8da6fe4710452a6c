#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/sync.h"
#include "cluster/directory/address_book.h"
#include "cluster/directory/records.h"
#include "cluster/directory/registry.h"
#include "cluster/router.h"

namespace tenantdb::cluster {

class RouteEntry;
class RouteLookup;
class RouteWatcher;

// A router stops following an account that has had no session for this long.
inline constexpr Duration kRouteIdleTimeout = 30s;

// What the entries of one router share.
struct RoutingContext {
  Runtime& runtime;
  Registry registry;
  AddressBook& addresses;
  std::string local_server;  // Empty in a gateway.
  RouteWatcher& watcher;
  RouteLookup& lookup;
  // In a server, receives each new placement of a local copy's account. It must not suspend.
  std::function<void(const AccountRecord&)> publish_record;
  // In a server, receives the name of an owner that some router cannot reach. It must not suspend.
  std::function<void(const std::string&)> report_silence = [](const std::string&) {};
  // In a server, receives an account that a client waits for or is about to use. It must not
  // suspend. Only a client's call or a query leads to it, since it locks the ControllerTable.
  std::function<void(const RouteEntry&)> report_demand = [](const RouteEntry&) {};
  // In a server, receives the proof that an owner lacks commits. It must not suspend.
  std::function<void(const AccountRecord&, CommitWatermark)> report_missing_commits;
  // In a server, receives an account that it serves although a gateway has seen a later owner. It
  // runs under a spin lock.
  std::function<void(const AccountRecord&)> report_later_owner = [](const AccountRecord&) {};

  // The deadline of a directory read for a caller with `deadline`.
  TimePoint get_read_deadline(TimePoint deadline = kNoDeadline) const {
    return std::min<TimePoint>(deadline, runtime.now() + registry.get_timeout(500ms));
  }
  // The address of `server` by way of the server `relay`, or directly if that is empty.
  Result<std::string> resolve_address(const std::string& server, const std::string& relay,
                                      TimePoint deadline = kNoDeadline) const;
};

// The state of an account on the server that the record names as its owner. With neither member
// set, the server is about to serve.
struct LocalService {
  std::shared_ptr<txn::Account> account;
  std::optional<Error> error;  // Why it will not serve without an operator.
  CommitWatermark inherited;   // The log with which `account` began to serve.
};

// One account's route. Thread-safe.
class RouteEntry final : public AccountRoute, public std::enable_shared_from_this<RouteEntry> {
 public:
  RouteEntry(RoutingContext& context, const AccountRecord& record);

  const std::string& get_account_name() const override { return name_; }
  AccountId get_account_id() const override { return id_; }
  Result<std::shared_ptr<const Route>> get_route(TimePoint deadline) override;
  Result<std::shared_ptr<const Route>> get_next_route(const Route& failed_route,
                                                      TimePoint deadline) override;
  void report_wait() override;
  std::uint64_t get_version() const override { return version_.load(std::memory_order_acquire); }
  std::unique_ptr<RouteSubscription> subscribe(std::function<void()> callback) override;
  void raise_watermark(CommitWatermark watermark) override;
  CommitWatermark get_watermark() const override;

  // As in Router.
  Result<std::shared_ptr<txn::Account>> get_local_account(TimePoint deadline);
  Result<void> check_watermark(CommitWatermark watermark);

  void report_demand() const { context_.report_demand(*this); }

  // Ignores an older record. nullopt, or another account of the same name, means a drop.
  void observe_record(const std::optional<AccountRecord>& record);
  // Takes what the directory holds under the account's name. Reads the tombstone if that is not
  // this account's record.
  void observe_lookup(const std::optional<AccountRecord>& record);
  void set_local_service(const AccountRecord& record, LocalService service);
  // Makes waiting and later calls fail with `error`.
  void close(Error error);
  bool is_closed() const;
  // Closes the entry since another account has its name. Unlike a drop, that can be undone, and a
  // new entry then replaces this one.
  void displace();
  bool is_displaced() const { return is_displaced_; }
  // An entry closes when its account gets another name, and a new entry replaces it.
  bool is_renamed() const { return is_renamed_; }
  // The account is in its grace period. Servers exchange its record, but no session may reach it.
  bool is_dropped() const { return is_dropped_; }

  AccountRecord get_record() const;
  bool is_owned_by(const std::string& server) const;
  // For the watcher of `server`. Returns false, and ends the watch, if that server cannot become
  // the owner or the account is not in use.
  bool renew_watch(const std::string& server, bool has_sessions);
  // Replaces the route if its owner's cached address has changed.
  void check_address();

  // The other servers of the account, and its former owner.
  std::vector<std::string> list_possible_relays() const;
  // Says whether `owner` is silent towards this process. Only then does its route use a relay.
  void set_unreachable(const std::string& owner, bool is_unreachable);
  // Whether `owner` is unreachable, and the route has no relay.
  bool needs_relay(const std::string& owner) const;
  // Returns true if the route has lost its relay.
  bool observe_relay(const std::string& owner, const std::string& relay, bool has_delivered);

 private:
  class Subscription;
  using Lock = std::unique_lock<SpinLock>;

  const std::string& get_owner() const TDB_REQUIRES(lock_) { return record_.owner.server; }
  // The owner, the standby and the move's destination, except for this process.
  std::vector<std::string> list_remote_servers() const TDB_REQUIRES(lock_);
  // Returns whether the owner has changed.
  bool apply_record(const AccountRecord& record) TDB_REQUIRES(lock_);

  // Starts the watches that a used route lacks. Releases `lock`.
  void update_watches(Lock& lock) TDB_REQUIRES(lock_) TDB_NO_LOCK_ANALYSIS;
  // Discards the route and tells waiters and subscribers. Releases `lock`.
  void raise_version(Lock& lock) TDB_REQUIRES(lock_) TDB_NO_LOCK_ANALYSIS;
  Result<void> wait_for_local_service(Lock& lock, TimePoint deadline)
      TDB_REQUIRES(lock_) TDB_NO_LOCK_ANALYSIS;
  // Returns whether `next_time` has come, and then advances it.
  bool take_lookup_turn(std::atomic<TimePoint>& next_time, Duration interval);

  RoutingContext& context_;
  const std::string name_;
  const AccountId id_;
  const bool is_dropped_;
  std::atomic<std::uint64_t> version_ = 1;  // Written under `lock_`.
  std::atomic<bool> is_displaced_ = false;
  std::atomic<bool> is_renamed_ = false;

  mutable SpinLock lock_;
  ConditionVariable changed_;
  AccountRecord record_ TDB_GUARDED_BY(lock_);
  CommitWatermark watermark_ TDB_GUARDED_BY(lock_);
  Epoch reported_owner_epoch_ TDB_GUARDED_BY(lock_){};  // See RoutingContext::report_later_owner.
  std::string former_owner_ TDB_GUARDED_BY(lock_);
  bool is_owner_unreachable_ TDB_GUARDED_BY(lock_) = false;
  std::string relay_ TDB_GUARDED_BY(lock_);
  std::vector<std::string> published_servers_ TDB_GUARDED_BY(lock_);
  LocalService local_ TDB_GUARDED_BY(lock_);
  std::optional<Error> close_reason_ TDB_GUARDED_BY(lock_);
  std::shared_ptr<const Route> route_ TDB_GUARDED_BY(lock_);  // Built on demand.
  std::vector<std::string> watched_servers_ TDB_GUARDED_BY(lock_);
  std::string watched_owner_ TDB_GUARDED_BY(lock_);
  TimePoint use_time_ TDB_GUARDED_BY(lock_);
  std::atomic<TimePoint> next_query_time_ = TimePoint::min();
  std::atomic<TimePoint> next_read_time_ = TimePoint::min();
  std::atomic<TimePoint> next_wait_report_time_ = TimePoint::min();

  ThreadMutex callbacks_mutex_;  // Held while the callbacks run.
  std::list<std::function<void()>> callbacks_;
};

}  // namespace tenantdb::cluster
