#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "base/runtime.h"
#include "changelog/record.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/directory/records.h"
#include "cluster/options.h"
#include "cluster/replication/parallel_confirmer.h"
#include "cluster/router.h"
#include "cluster/status.h"
#include "net/rpc.h"

namespace tenantdb::txn {
class Account;
class Store;
}  // namespace tenantdb::txn

namespace tenantdb::cluster {

class Membership;

// The history with which a new account begins. The default is the empty one.
struct AccountSeed {
  std::optional<changelog::Head> snapshot_head;  // As in txn::CopyOptions.
  // Runs while the new copy is a replica, to install the snapshot and append records.
  std::function<Result<void>(txn::Account&)> fill;
  // If set, the account begins a grace period under its name, which has the form NAME~ID.
  std::optional<WallTime> drop_time;
  int copy_count = 0;  // As in AccountRecord.
};

// One server's part in the cluster: it gives each copy in the Store the role that the directory
// assigns, replicates, fails over and moves accounts. Thread-safe.
//
// Start: open the Store, construct the Node, RpcNode::listen(), start().
// Stop: optionally hand_over_accounts(), then stop(), RpcNode::stop(), destroy, stop the Store.
//
// Calls that name an account fail with kNotOwner unless this server owns it; Registry finds the
// owner.
class Node {
 public:
  // Registers the RPC handlers. The references must outlive the node.
  Node(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory, net::RpcNode& rpc,
       txn::Store& store, ServerIdentity identity, ClusterOptions options);
  ~Node();

  // `handler` runs when the node has given up all roles for good, because the server was removed or
  // another process has its name. Call this before start().
  void set_replacement_handler(std::function<void()> handler);
  // Registers the server and confirms the records that name it. Retries while the directory is
  // unavailable or outdated, until `deadline` or stop(). An account with a standby starts serving
  // slightly later, once the two logs have been compared. A server with hundreds of copies returns
  // before it has confirmed them.
  Result<void> start(TimePoint deadline);
  // Stops serving and joins all tasks. Idempotent.
  void stop();

  Router& get_router();
  ParallelConfirmer::LocalFeedFinder get_local_feed_finder();
  // Usable while start() waits for a rebuild of the directory.
  Membership& get_membership();

  // Fills a new account before it becomes visible, by committing transactions to it.
  using AccountInitializer = std::function<Result<void>(const std::shared_ptr<txn::Account>&)>;
  // Creates the account on this server and claims the login `name`. Waits for its standby if it can
  // have one. Fails with kAlreadyExists if the account or the login exists.
  Result<AccountRecord> create_account(const std::string& name,
                                       const AccountInitializer& initialize, TimePoint deadline,
                                       const AccountSeed& seed = {});
  // Fails with kFailedPrecondition while a server of an earlier release is registered.
  Result<void> require_upgraded_servers(TimePoint deadline);
  // Frees the account's name and logins, and starts its grace period. Idempotent.
  Result<void> drop_account(AccountId id, TimePoint deadline);
  // Ends the grace period, and claims the account name and the login `name`. Idempotent. Fails with
  // kAlreadyExists if either exists.
  Result<void> undrop_account(AccountId id, const std::string& name, TimePoint deadline);
  // Deletes a live or dropped account with all its copies.
  Result<void> purge_account(const std::string& name, TimePoint deadline);

  // Reserves a fleet-wide login name; call it before committing CREATE USER. Succeeds if the
  // account holds the name already, and fails with kAlreadyExists if another one does.
  Result<void> claim_login(AccountId account_id, const std::string& login, TimePoint deadline,
                           LoginOrigin origin = LoginOrigin::kCreated);
  // Call it after committing DROP USER. Succeeds if the account does not hold the name. Each
  // attempt calls `confirm`, which must prove that no newer owner exists, since that could have
  // claimed it again.
  Result<void> release_login(AccountId account_id, const std::string& login, TimePoint deadline,
                             const std::function<Result<void>()>& confirm = {});

  // Records a move in the directory, or attaches to the account's move to the same destination.
  // The move then runs by itself, also after a restart. A move to this server is complete at once.
  Result<MoveStatus> start_move(const std::string& account_name, const std::string& destination,
                                TimePoint deadline);
  // Returns the status of the account's current or latest move from this server, once it has ended
  // or at `deadline`. Works after the ownership has changed. Fails with kNotFound if this process
  // knows of no such move.
  Result<MoveStatus> wait_for_move(const std::string& account_name, TimePoint deadline);
  // Returns the final status, which is kCompleted if the hand-over came first.
  Result<MoveStatus> cancel_move(const std::string& account_name, TimePoint deadline);
  // The moves from this server that have not ended, in account name order.
  std::vector<MoveStatus> list_moves() const;
  // Starts a copy to `destination`, which replaces the standby once it has caught up.
  Result<void> move_standby(const std::string& account_name, const std::string& destination,
                            TimePoint deadline);
  // Records AccountRecord::copy_count. The owner then adds or retires standbys by itself.
  Result<void> set_copy_count(const std::string& account_name, int copy_count, TimePoint deadline);
  // The servers on which this one places standbys.
  Result<std::vector<ServerRecord>> list_peers();
  // The cached address of `server`. Never suspends.
  std::optional<std::string> find_peer_address(const std::string& server) const;

  // A draining server receives no copies, moves its accounts away and has its standbys replaced, by
  // itself and across restarts. It is drained when list_copies() is empty.
  Result<void> set_draining(bool draining, TimePoint deadline);
  // Replaces ClusterOptions::certificate_expiry.
  void set_certificate_expiry(WallTime time);
  // Before a planned stop: hands each account that has a standby over to it, and refuses
  // further accounts. Fails with kTimeout if some remain.
  Result<void> hand_over_accounts(TimePoint deadline);

  // Makes this server's copy the only one and its server the owner, whatever its role. For an
  // account whose other copy is gone for good: commits that this copy lacks are lost. It also
  // accepts a copy that is set aside.
  Result<AccountRecord> recover_account(const std::string& name, TimePoint deadline);

  // In account name order.
  std::vector<CopyStatus> list_copies() const;
  // For any role; fails with kNotFound if this server has no copy.
  Result<CopyStatus> get_copy_status(const std::string& account_name) const;
  // As a client's arrival: the copy's role changes precede those of idle accounts. For any role.
  void report_demand(AccountId id);
  // The logs of witnesses on this server that a record may still name.
  std::size_t count_needed_witness_logs() const;
  NodeStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tenantdb::cluster
