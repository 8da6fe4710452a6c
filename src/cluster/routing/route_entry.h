#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/sync.h"
#include "cluster/directory/address_book.h"
#include "cluster/directory/records.h"
#include "cluster/directory/registry.h"
#include "cluster/router.h"

namespace tenantdb::cluster {

class RouteEntry;

// What the entries of one router share.
struct RoutingContext {
  Runtime& runtime;
  Registry registry;
  AddressBook& addresses;
  std::string local_server;  // Empty in a gateway.
  // Starts following the entry's remote owner. Never suspends.
  std::function<void(const std::string& server, std::shared_ptr<RouteEntry>)> watch_owner;

  // The deadline of a directory read for a caller with `deadline`.
  TimePoint get_read_deadline(TimePoint deadline = kNoDeadline) const {
    return std::min<TimePoint>(deadline, runtime.now() + registry.get_timeout(500ms));
  }
};

// The state of an account on the server that the record names as its owner. With neither member
// set, the server is about to serve.
struct LocalService {
  std::shared_ptr<txn::Account> account;
  std::optional<Error> error;  // Why it will not serve without an operator.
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
  std::uint64_t get_version() const override { return version_.load(std::memory_order_acquire); }
  std::unique_ptr<RouteSubscription> subscribe(std::function<void()> callback) override;

  // As Router::get_local_account().
  Result<std::shared_ptr<txn::Account>> get_local_account(TimePoint deadline);

  // Ignores an older record. nullopt, or another account of the same name, means a drop.
  void observe_record(const std::optional<AccountRecord>& record);
  // Takes what the directory holds under the account's name. Reads the tombstone if that is not
  // this account's record.
  void observe_lookup(const std::optional<AccountRecord>& record);
  void set_local_service(const AccountRecord& record, LocalService service);
  // Makes waiting and later calls fail with `error`.
  void close(Error error);
  bool is_closed() const;

  // For the watcher of `server`. Returns false, and ends the watch, if the account has another
  // owner or has not been in use since the previous call.
  bool renew_watch(const std::string& server);
  bool is_owned_by(const std::string& server) const;

 private:
  class Subscription;
  using Lock = std::unique_lock<SpinLock>;

  // Returns whether the owner has changed. Requires: `lock_` is held.
  bool apply_record(const AccountRecord& record);
  // Discards the route and tells waiters and subscribers. Releases `lock`.
  void raise_version(Lock& lock);
  Result<void> wait_for_local_service(Lock& lock, TimePoint deadline);
  void refresh_route(const Route& failed_route, TimePoint deadline);

  RoutingContext& context_;
  const std::string name_;
  const AccountId id_;
  std::atomic<std::uint64_t> version_ = 1;  // Written under `lock_`.

  mutable SpinLock lock_;  // Guards the members below, except `callbacks_`.
  ConditionVariable changed_;
  std::pair<Revision, Epoch> record_order_;  // As in is_newer().
  bool expects_handover_ = false;            // This server may become the owner at any moment.
  std::string owner_;
  LocalService local_;
  std::optional<Error> close_reason_;
  std::shared_ptr<const Route> route_;  // Built on demand.
  std::string watched_server_;
  bool was_used_ = false;
  TimePoint next_refresh_time_ = TimePoint::min();

  std::mutex callbacks_mutex_;  // Held while the callbacks run.
  std::list<std::function<void()>> callbacks_;
};

}  // namespace tenantdb::cluster
