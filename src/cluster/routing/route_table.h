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
#include "cluster/routing/owner_watcher.h"
#include "cluster/routing/route_entry.h"

namespace tenantdb::cluster {

// The Router of a server or a gateway.
class RouteTable final : public Router {
 public:
  // `local_server` is empty in a gateway.
  RouteTable(Runtime& runtime, Directory& directory, net::RpcNode& rpc, std::string local_server);
  ~RouteTable() override { stop(); }

  Result<std::shared_ptr<AccountRoute>> resolve_login(const std::string& login, LoginLookup lookup,
                                                      TimePoint deadline) override;
  Result<std::shared_ptr<AccountRoute>> resolve_account(const std::string& account_name,
                                                        TimePoint deadline) override;
  Result<std::shared_ptr<txn::Account>> get_local_account(AccountId account_id,
                                                          TimePoint deadline) override;
  void stop() override;

  // Returns the account's entry, after showing it `record`. Never suspends.
  std::shared_ptr<RouteEntry> observe_record(const AccountRecord& record);
  AddressBook& get_addresses() { return addresses_; }

 private:
  using NameIndex = absl::flat_hash_map<std::string, AccountId>;

  // nullptr unless `name` leads to an account that is not known to be dropped.
  std::shared_ptr<RouteEntry> find_entry(const NameIndex& index, const std::string& name) const;
  Result<std::shared_ptr<AccountRoute>> try_resolve_login(const std::string& login,
                                                          LoginLookup lookup, TimePoint deadline);
  Result<std::shared_ptr<RouteEntry>> read_login(const std::string& login, LoginLookup lookup,
                                                 TimePoint deadline);
  // Requires: `mutex_` is held.
  void evict_unused_entries();

  AddressBook addresses_;
  RoutingContext context_;
  OwnerWatcher watcher_;
  Semaphore read_permits_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::map<AccountId, std::shared_ptr<RouteEntry>> entries_;
  NameIndex accounts_by_name_;
  NameIndex accounts_by_login_;
  std::size_t eviction_size_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace tenantdb::cluster
