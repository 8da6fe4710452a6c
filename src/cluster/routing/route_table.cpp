#include "cluster/routing/route_table.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace tenantdb::cluster {
namespace {

// Enough to fill the directory's urgent requests, at two keys for each lookup.
constexpr std::size_t kMaxConcurrentReads = 256;
// Bounds the directory load that a storm of unknown logins or wrong passwords can cause.
constexpr std::size_t kMaxConcurrentRechecks = 8;
// From this many accounts and logins on, those that nothing uses are forgotten.
constexpr std::size_t kMinEvictionSize = 250'000;
// An unknown login outlasts several etcd elections. In a longer outage, its connection must not
// stay open and displace those of known logins.
constexpr Duration kLoginLookupTimeout = 5s;
constexpr Duration kLoginRetryInterval = 50ms;
constexpr Duration kDirectoryRetryInterval = 1s;

Error make_stop_error() {
  return {ErrorCode::kUnavailable, "the router has stopped"};
}

Error make_not_owner_error(AccountId account_id) {
  return make_error(ErrorCode::kNotOwner, "not the owner: account_id={:016x}",
                    to_number(account_id));
}

Result<void> acquire_permit(Semaphore& permits, TimePoint deadline) {
  if (!permits.acquire_until(deadline)) {
    return Error{ErrorCode::kTimeout, "too many concurrent lookups of logins"};
  }
  return {};
}

Error make_unavailable(const Error& error) {
  if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kFailedPrecondition) {
    return error;
  }
  return make_error(ErrorCode::kUnavailable, "the directory is unavailable: {}", error.message);
}

}  // namespace

RouteTable::RouteTable(Runtime& runtime, Directory& directory, net::RpcNode& rpc,
                       std::string local_server,
                       std::function<void(const AccountRecord&)> publish_record)
    : addresses_(directory),
      context_{.runtime = runtime,
               .registry = Registry(directory),
               .addresses = addresses_,
               .local_server = std::move(local_server),
               .watcher = watcher_,
               .lookup = lookup_,
               .publish_record = std::move(publish_record)},
      lookup_(context_, rpc),
      watcher_(context_, rpc, lookup_),
      read_permits_(kMaxConcurrentReads),
      recheck_permits_(kMaxConcurrentRechecks),
      eviction_size_(kMinEvictionSize) {}

Result<std::shared_ptr<AccountRoute>> RouteTable::resolve_login(const std::string& login,
                                                                LoginLookup lookup,
                                                                TimePoint deadline) {
  Runtime& runtime = context_.runtime;
  deadline = std::min<TimePoint>(deadline, runtime.now() + kLoginLookupTimeout);
  for (;; runtime.sleep_for(kLoginRetryInterval)) {
    auto route = try_resolve_login(login, lookup, deadline);
    if (!route.has_error(ErrorCode::kUnavailable) || is_stopped_ ||
        runtime.now() + kLoginRetryInterval >= deadline) {
      return route;
    }
  }
}

Result<std::shared_ptr<AccountRoute>> RouteTable::try_resolve_login(const std::string& login,
                                                                    LoginLookup lookup,
                                                                    TimePoint deadline) {
  std::shared_ptr<RouteEntry> cached = find_entry(&RouteTable::accounts_by_login_, login);
  if (cached && lookup == LoginLookup::kCached) {
    return cached;
  }
  if (context_.runtime.now() < directory_retry_time_.load()) {
    if (std::shared_ptr<RouteEntry> local = find_login_locally(login)) {
      return local;
    }
  }
  auto entry = read_login(login, lookup, deadline);
  if (entry.ok()) {
    return std::move(*entry);
  }
  if (entry.has_error(ErrorCode::kNotFound)) {
    const std::lock_guard guard(mutex_);
    accounts_by_login_.erase(login);
    return entry.error();
  }
  directory_retry_time_ = context_.runtime.now() + kDirectoryRetryInterval;
  if (std::shared_ptr<RouteEntry> local = find_login_locally(login)) {
    return local;
  }
  return make_unavailable(entry.error());
}

std::shared_ptr<RouteEntry> RouteTable::find_login_locally(const std::string& login) {
  // An account's main login has its name.
  std::shared_ptr<RouteEntry> entry = find_entry(&RouteTable::accounts_by_name_, login);
  if (!entry && login_fallback_) {
    if (const std::optional<AccountId> account_id = login_fallback_(login)) {
      entry = find_entry(*account_id);
    }
  }
  if (!entry || entry->is_dropped()) {
    return find_entry(&RouteTable::accounts_by_login_, login);
  }
  const std::lock_guard guard(mutex_);
  accounts_by_login_[login] = entry->get_account_id();
  return entry;
}

Result<std::shared_ptr<RouteEntry>> RouteTable::read_login(const std::string& login,
                                                           LoginLookup lookup, TimePoint deadline) {
  // A refresh follows a refused password.
  Semaphore& permits = lookup == LoginLookup::kCached ? read_permits_ : recheck_permits_;
  TDB_TRY(acquire_permit(permits, context_.get_read_deadline(deadline)));
  const absl::Cleanup release_permit = [&] { permits.release(); };
  if (auto entry = find_entry(&RouteTable::accounts_by_login_, login);
      entry && lookup == LoginLookup::kCached) {
    return entry;
  }
  Result<LoginHolder> result =
      context_.registry.get_login_holder(login, context_.get_read_deadline(deadline));
  if (result.has_error(ErrorCode::kNotFound)) {
    result = recheck_login(login, /*has_permit=*/&permits == &recheck_permits_, deadline);
  }
  TDB_ASSIGN(LoginHolder holder, std::move(result));
  const std::string& account_name = holder.login.account_name;
  const AccountId account_id = holder.login.account_id;
  std::shared_ptr<RouteEntry> entry = find_entry(&RouteTable::accounts_by_name_, account_name);
  if (!entry || entry->get_account_id() != account_id) {
    if (!holder.account) {
      TDB_ASSIGN(holder.account,
                 context_.registry.get_account(account_name, context_.get_read_deadline(deadline),
                                               Priority::kUrgent));
    }
    entry = observe_record(*holder.account);
  }
  if (entry->get_account_id() != account_id) {
    return make_error(ErrorCode::kNotFound, "no such login: name={}", login);
  }
  const std::lock_guard guard(mutex_);
  accounts_by_login_[login] = account_id;
  return entry;
}

Result<LoginHolder> RouteTable::recheck_login(const std::string& login, bool has_permit,
                                              TimePoint deadline) {
  if (!has_permit) {
    TDB_TRY(acquire_permit(recheck_permits_, context_.get_read_deadline(deadline)));
  }
  const absl::Cleanup release_permit = [&] {
    if (!has_permit) {
      recheck_permits_.release();
    }
  };
  TDB_ASSIGN(const bool has_all_accounts,
             context_.registry.has_all_accounts(context_.get_read_deadline(deadline)));
  if (!has_all_accounts) {
    return Error{ErrorCode::kFailedPrecondition, "the directory may lack accounts"};
  }
  // A rebuild may have ended between the two reads.
  return context_.registry.get_login_holder(login, context_.get_read_deadline(deadline));
}

Result<std::shared_ptr<txn::Account>> RouteTable::get_local_account(AccountId account_id,
                                                                    TimePoint deadline) {
  const std::shared_ptr<RouteEntry> entry = find_entry(account_id);
  return entry && !entry->is_dropped() ? entry->get_local_account(deadline)
                                       : make_not_owner_error(account_id);
}

Result<void> RouteTable::check_watermark(AccountId account_id, CommitWatermark watermark) {
  const std::shared_ptr<RouteEntry> entry = find_entry(account_id);
  return entry ? entry->check_watermark(watermark) : make_not_owner_error(account_id);
}

std::shared_ptr<RouteEntry> RouteTable::find_entry(AccountId account_id) const {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_.find(account_id);
  return entry == entries_.end() || entry->second->is_closed() ? nullptr : entry->second;
}

void RouteTable::prepare_relay(const std::string& server) {
  if (addresses_.resolve_address(server, context_.get_read_deadline()).ok()) {
    context_.report_silence(server);
  }
}

void RouteTable::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const auto entries = std::exchange(entries_, {});
  lock.unlock();
  for (const auto& [account_id, entry] : entries) {
    entry->close(make_stop_error());
  }
  watcher_.stop();
  lookup_.stop();
}

std::shared_ptr<RouteEntry> RouteTable::observe_record(const AccountRecord& record) {
  std::unique_lock lock(mutex_);
  if (entries_.size() + accounts_by_login_.size() >= eviction_size_) {
    evict_unused_entries();
  }
  std::shared_ptr<RouteEntry>& slot = entries_[record.id];
  std::shared_ptr<RouteEntry> replaced_entry;
  if (!slot || slot->is_displaced() || slot->is_renamed() ||
      (slot->get_account_name() != record.name && !slot->is_closed() &&
       is_newer(record, slot->get_record()))) {
    replaced_entry = std::exchange(slot, std::make_shared<RouteEntry>(context_, record));
  }
  std::shared_ptr<RouteEntry> entry = slot;
  if (is_stopped_) {
    entry->close(make_stop_error());
  } else if (!entry->is_closed() && !record.drop) {
    accounts_by_name_[record.name] = record.id;
  }
  lock.unlock();
  if (replaced_entry) {
    replaced_entry->observe_record(record);
  }
  entry->observe_record(record);
  return entry;
}

std::shared_ptr<RouteEntry> RouteTable::find_entry(NameIndex RouteTable::*index,
                                                   const std::string& name) const {
  const std::lock_guard guard(mutex_);
  const auto account_id = (this->*index).find(name);
  if (account_id == (this->*index).end()) {
    return nullptr;
  }
  const auto entry = entries_.find(account_id->second);
  if (entry == entries_.end() || entry->second->is_closed() || entry->second->is_dropped() ||
      (index == &RouteTable::accounts_by_name_ && entry->second->get_account_name() != name)) {
    return nullptr;
  }
  return entry->second;
}

void RouteTable::evict_unused_entries() {
  std::erase_if(entries_, [](const auto& entry) { return entry.second.use_count() == 1; });
  const auto is_evicted = [&](const auto& entry)
                              TDB_REQUIRES(mutex_) { return !entries_.contains(entry.second); };
  absl::erase_if(accounts_by_name_, is_evicted);
  absl::erase_if(accounts_by_login_, is_evicted);
  eviction_size_ = std::max(kMinEvictionSize, 2 * (entries_.size() + accounts_by_login_.size()));
}

std::unique_ptr<Router> make_gateway_router(Runtime& runtime, Directory& directory,
                                            net::RpcNode& rpc) {
  return std::make_unique<RouteTable>(runtime, directory, rpc, "");
}

}  // namespace tenantdb::cluster
