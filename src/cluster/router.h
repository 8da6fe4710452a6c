#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/commit_watermark.h"
#include "cluster/directory/directory.h"
#include "net/rpc.h"

namespace tenantdb::txn {
class Account;
}

namespace tenantdb::cluster {

struct ConfirmationTicket;

// Where an account's statements run. It may be out of date, in which case they fail with kNotOwner
// or the connection to `peer_address` fails.
struct Route {
  // Rises whenever the account's route is replaced; meaningful only within one AccountRoute.
  std::uint64_t version = 0;
  std::string server;
  Epoch epoch{};             // One in which `server` was the owner.
  std::string peer_address;  // A relayed one while this process cannot reach `server` itself.
  // Set if and only if `server` is this process.
  std::shared_ptr<txn::Account> local_account;
};

// Destroying it ends the subscription, and waits for a running callback.
class RouteSubscription {
 public:
  virtual ~RouteSubscription() = default;
};

// The routing state of one account, shared by its sessions in this process. Thread-safe. It must
// not outlive its Router.
class AccountRoute {
 public:
  virtual ~AccountRoute() = default;

  virtual const std::string& get_account_name() const = 0;
  virtual AccountId get_account_id() const = 0;

  // Returns the current route, normally without suspending. Waits while this process is about to
  // become the owner, or while no owner is known. Fails with kNotFound once the account has been
  // dropped, and with kUnavailable at `deadline`.
  virtual Result<std::shared_ptr<const Route>> get_route(TimePoint deadline) = 0;
  // Call this after `failed_route` answered kNotOwner or was unreachable. Returns as soon as there
  // is a newer route. Otherwise it asks the account's servers and the directory, and after a short
  // back-off returns the same owner for another attempt. Errors are those of get_route().
  virtual Result<std::shared_ptr<const Route>> get_next_route(const Route& failed_route,
                                                              TimePoint deadline) = 0;
  // Call this repeatedly while a request waits for the owner. It tells the standbys that the
  // account is in use, since they take over an idle one later.
  virtual void report_wait() = 0;
  // The version of the current route. One atomic load.
  virtual std::uint64_t get_version() const = 0;

  // The latest commit that a session of this process has seen. Neither suspends.
  virtual void raise_watermark(CommitWatermark watermark) = 0;
  virtual CommitWatermark get_watermark() const = 0;

  // Calls `callback` after each rise of get_version(): a move, a failover (also from a paused or
  // unreachable owner) or a drop. It runs on another task, must not suspend, and must not call this
  // object. Use it to interrupt a session's blocking read.
  virtual std::unique_ptr<RouteSubscription> subscribe(std::function<void()> callback) = 0;

  // The last one that an owner has sent, or null. An outdated one only costs a round trip.
  std::shared_ptr<const ConfirmationTicket> get_ticket() const {
    const std::lock_guard guard(ticket_lock_);
    return ticket_;
  }
  void set_ticket(std::shared_ptr<const ConfirmationTicket> ticket) {
    const std::lock_guard guard(ticket_lock_);
    ticket_.swap(ticket);
  }

 private:
  mutable SpinLock ticket_lock_;
  std::shared_ptr<const ConfirmationTicket> ticket_ TDB_GUARDED_BY(ticket_lock_);
};

enum class LoginLookup : std::uint8_t {
  kCached,
  // Use after an authentication failure, since the login may now belong to another account. Falls
  // back to the cache while the directory is unavailable.
  kRefreshed,
};

// Maps logins to accounts and accounts to owners. Lookups are cached, so known logins cost no
// directory read and work while the directory is down. The router follows the servers of the
// accounts in use: they push moves and failovers, and it opens Lane::kSession connections to the
// destination before the fence. Thread-safe.
class Router {
 public:
  virtual ~Router() = default;

  // Fails with kNotFound for an unknown login, with kFailedPrecondition instead unless
  // Registry::has_all_accounts(), or with kUnavailable. A login that is not cached waits up to 5 s
  // for the directory, which covers an election.
  virtual Result<std::shared_ptr<AccountRoute>> resolve_login(const std::string& login,
                                                              LoginLookup lookup,
                                                              TimePoint deadline) = 0;
  // For the serving end of a forwarded session. Waits while this process is about to become the
  // owner, and fails with kNotOwner if it is not. Never reads the directory.
  virtual Result<std::shared_ptr<txn::Account>> get_local_account(AccountId account_id,
                                                                  TimePoint deadline) = 0;
  // For the same end, with the gateway's AccountRoute::get_watermark(). If this owner lacks those
  // commits, it fails with kNotOwner, and the account stops serving here. Never suspends.
  virtual Result<void> check_watermark(AccountId account_id, CommitWatermark watermark) = 0;
  // `fallback` finds a login's account while the directory is unavailable, and may suspend. Call
  // this before the first lookup.
  using LoginFallback = std::function<std::optional<AccountId>(const std::string& login)>;
  virtual void set_login_fallback(LoginFallback fallback) = 0;
  // Fails waiting and later calls, and joins the router's tasks.
  virtual void stop() = 0;
};

// The router of a process that holds no data. A server uses Node::get_router() instead.
std::unique_ptr<Router> make_gateway_router(Runtime& runtime, Directory& directory,
                                            net::RpcNode& rpc);

}  // namespace tenantdb::cluster
