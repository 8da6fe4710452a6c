#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "cluster/directory/directory.h"
#include "cluster/directory/records.h"

namespace tenantdb::cluster {

struct AccountPage {
  std::vector<AccountRecord> accounts;  // In name order.
  // The `start_after` of the next page; empty on the last page.
  std::optional<std::string> next_start_after;
};

struct LoginHolder {
  LoginRecord login;
  std::optional<AccountRecord> account;  // Set if the login has the name of its account.
};

// Typed reads of the directory, for servers, gateways and the command line. Thread-safe. A result
// is a hint for routing and display, and never grants ownership.
class Registry {
 public:
  explicit Registry(Directory& directory) : directory_(directory) {}

  Duration get_timeout(Duration minimum) const { return directory_.get_timeout(minimum); }

  // These fail with kNotFound if there is no such record.
  Result<AccountRecord> get_account(const std::string& name, TimePoint deadline,
                                    Priority priority = Priority::kNormal) const;
  Result<LoginRecord> get_login(const std::string& login, TimePoint deadline) const;
  // Takes one urgent read.
  Result<LoginHolder> get_login_holder(const std::string& login, TimePoint deadline) const;
  Result<ServerRecord> get_server(const std::string& name, TimePoint deadline) const;

  // The record of an account that is missing under a name it once had, if it has been renamed.
  // Fails with kUnavailable if it is renamed during the call.
  Result<std::optional<AccountRecord>> find_renamed_account(AccountId id, TimePoint deadline) const;
  // The accounts in their grace period, the last dropped first. With `name`, only those dropped
  // under it.
  Result<std::vector<AccountRecord>> list_dropped_accounts(const std::optional<std::string>& name,
                                                           TimePoint deadline) const;
  // One element per name, empty for an account that does not exist.
  Result<std::vector<std::optional<AccountRecord>>> get_accounts(
      const std::vector<std::string>& names, TimePoint deadline) const;
  // `start_after` is "" for the first page. Requires: `limit` > 0.
  Result<AccountPage> list_accounts(const std::string& start_after, std::size_t limit,
                                    TimePoint deadline) const;
  // The accounts whose record places a copy on `server`, in any role.
  Result<std::vector<AccountRecord>> list_accounts_on_server(const std::string& server,
                                                             TimePoint deadline) const;
  // The whole fleet, in name order.
  Result<std::vector<ServerRecord>> list_servers(TimePoint deadline) const;
  // Includes the names of removed servers.
  Result<std::vector<std::string>> list_used_server_names(TimePoint deadline) const;
  // The first `limit` servers that follow `name` on a hash ring, excluding `name` itself, which
  // need not be a server.
  Result<std::vector<ServerRecord>> list_ring_successors(const std::string& name, std::size_t limit,
                                                         TimePoint deadline) const;

  // False if a rebuild has missed servers, or if the directory is not initialized: one that has
  // lost its data looks like a new one.
  Result<bool> has_all_accounts(TimePoint deadline) const;
  // Whether the directory is known to describe the cluster: initialize_directory(), a rebuild or
  // the creation of an account has written it.
  Result<bool> is_initialized(TimePoint deadline) const;
  // Declares that the cluster has no accounts but those in the directory. Idempotent.
  Result<void> initialize_directory(TimePoint deadline) const;
  // Whether the account is known to have been dropped. A record can be missing without that.
  Result<bool> has_tombstone(AccountId id, TimePoint deadline) const;
  // All entries whose keys start with `prefix`, in key order.
  Result<std::vector<DirectoryEntry>> list_entries(std::string_view prefix,
                                                   TimePoint deadline) const;

  // Drops an account that has no owner to do that.
  Result<void> remove_undecided_account(const AccountRecord& record, TimePoint deadline) const;
  // Deletes the registration of a stopped server. Unless `is_forced`, fails with
  // kFailedPrecondition while it is the owner or standby of an account.
  Result<void> remove_server(const std::string& name, TimePoint deadline,
                             bool is_forced = false) const;

 private:
  Directory& directory_;
};

}  // namespace tenantdb::cluster
