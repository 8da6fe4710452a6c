#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/sync.h"
#include "cluster/directory/address_book.h"
#include "cluster/router.h"
#include "cluster/routing/route_entry.h"
#include "cluster/routing/route_watcher.h"

namespace tenantdb::cluster {

// The Router of a server or a gateway.
class RouteTable final : public Router {
 public:
  // The last two parameters are those of RoutingContext.
  RouteTable(Runtime& runtime, Directory& directory, net::RpcNode& rpc, std::string local_server,
             std::function<void(const AccountRecord&)> publish_record = nullptr);
  ~RouteTable() override { stop(); }

  Result<std::shared_ptr<AccountRoute>> resolve_login(const std::string& login, LoginLookup lookup,
                                                      TimePoint deadline) override;
  Result<std::shared_ptr<txn::Account>> get_local_account(AccountId account_id,
                                                          TimePoint deadline) override;
  Result<void> check_watermark(AccountId account_id, CommitWatermark watermark) override;
  void set_login_fallback(LoginFallback fallback) override {
    login_fallback_ = std::move(fallback);
  }
  void stop() override;

  // Returns the account's entry, after showing it `record`. Never suspends.
  std::shared_ptr<RouteEntry> observe_record(const AccountRecord& record);
  // nullptr if the account is unknown or was dropped. Never suspends.
  std::shared_ptr<RouteEntry> find_entry(AccountId account_id) const;
  // See RoutingContext::report_silence. Set it before the first lookup.
  void set_silence_handler(std::function<void(const std::string&)> handler) {
    context_.report_silence = std::move(handler);
  }
  // See RoutingContext::report_demand. Set it before the first lookup.
  void set_demand_handler(std::function<void(const RouteEntry&)> handler) {
    context_.report_demand = std::move(handler);
  }
  // See RoutingContext::report_missing_commits. Set it before the first session.
  void set_missing_commits_handler(
      std::function<void(const AccountRecord&, CommitWatermark)> handler) {
    context_.report_missing_commits = std::move(handler);
  }
  // See RoutingContext::report_later_owner. Set it before the first session.
  void set_later_owner_handler(std::function<void(const AccountRecord&)> handler) {
    context_.report_later_owner = std::move(handler);
  }
  // Lets this server relay to `server`, which another router cannot reach.
  void prepare_relay(const std::string& server);
  AddressBook& get_addresses() { return addresses_; }

 private:
  using NameIndex = absl::flat_hash_map<std::string, AccountId>;

  // nullptr unless `name` leads to an account that is not known to be dropped.
  std::shared_ptr<RouteEntry> find_entry(NameIndex RouteTable::*index,
                                         const std::string& name) const;
  Result<std::shared_ptr<AccountRoute>> try_resolve_login(const std::string& login,
                                                          LoginLookup lookup, TimePoint deadline);
  Result<std::shared_ptr<RouteEntry>> read_login(const std::string& login, LoginLookup lookup,
                                                 TimePoint deadline);
  // For a login that a read has not found. `has_permit` refers to `recheck_permits_`.
  Result<LoginHolder> recheck_login(const std::string& login, bool has_permit, TimePoint deadline);
  // Without the directory. nullptr if the login is unknown.
  std::shared_ptr<RouteEntry> find_login_locally(const std::string& login);
  void evict_unused_entries() TDB_REQUIRES(mutex_);

  AddressBook addresses_;
  RoutingContext context_;
  RouteLookup lookup_;
  RouteWatcher watcher_;
  LoginFallback login_fallback_;
  // After a failed read, logins that are known locally do not wait for the directory until then.
  std::atomic<TimePoint> directory_retry_time_ = TimePoint::min();
  Semaphore read_permits_;
  Semaphore recheck_permits_;
  mutable ThreadMutex mutex_;
  std::map<AccountId, std::shared_ptr<RouteEntry>> entries_ TDB_GUARDED_BY(mutex_);
  NameIndex accounts_by_name_ TDB_GUARDED_BY(mutex_);
  NameIndex accounts_by_login_ TDB_GUARDED_BY(mutex_);
  std::size_t eviction_size_ TDB_GUARDED_BY(mutex_);
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace tenantdb::cluster
