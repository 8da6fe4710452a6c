#pragma once

#include <mutex>
#include <set>
#include <span>
#include <string>

#include "base/time.h"
#include "importer/binlog/position.h"
#include "importer/source/account.h"

// Three means stop an account's writes at the source, and none affects another account:
//
//   Means            Stops                  Takes                Lasts
//   A table lock     every session          one statement        while its holder makes progress
//   Locked logins    the account's logins   one statement        across restarts
//   A seal           every session          three for a table    across restarts
namespace tenantdb::importer {

// Exclusive locks on all tables of an account. The source releases them by itself one second after
// the last renewal, so a command or destination that hangs cannot stall the account for longer.
class TableLock {
 public:
  explicit TableLock(std::span<const std::string> databases) : databases_(databases) {}

  Result<void> connect(const Endpoint& source);
  // Waits briefly for open transactions, and then fails with kLockTimeout.
  Result<void> acquire(const Schema& schema);
  // Only this connection can read the locked tables. No other method may run meanwhile.
  Connection& get_connection() { return connection_; }
  // Thread-safe, and cheap enough to call after each statement.
  Result<void> renew_if_due();
  // Success proves that the locks have been held without a gap.
  Result<void> renew();
  // Returns at once. The source keeps the locks until it has sealed every table, even if this
  // process ends.
  Result<void> start_sealing();
  // Fails if the sealing has failed by now, or has found the locks released.
  Result<void> check_sealing() { return connection_.poll_reply(); }

 private:
  Connection connection_;
  const std::span<const std::string> databases_;
  std::mutex renewal_mutex_;
  TimePoint renewal_time_{};
};

// `logins` are quoted.
Result<void> set_logins_locked(Connection& source, std::span<const std::string> logins,
                               bool is_locked);

enum class SessionSelection : std::uint8_t { kLongRunning, kAll };

Result<void> close_sessions(Connection& source, const std::set<std::string>& login_names,
                            SessionSelection selection);
// Closes each session that may belong to the account, including its running events, or may
// have kept revoked privileges on it, and waits until all have ended. Requires: its logins are
// locked and its events disabled.
Result<void> close_all_sessions(Connection& source, const SourceAccount& account, TableLock& lock);
// Names the oldest sessions of the whole server that may keep a table from being locked.
Result<std::string> describe_long_running_sessions(Connection& source);

// A sealed table has triggers that refuse writes. These functions may be repeated, and the last two
// first wait for a sealing that runs in the background.
Result<void> seal_databases(Connection& source, std::span<const std::string> databases);
Result<bool> are_databases_sealed(Connection& source, std::span<const std::string> databases);
Result<void> unseal_databases(Connection& source, std::span<const std::string> databases);

// Whether there is a part of a seal in `databases`, or one of the quoted `logins` is locked.
Result<bool> has_fence(Connection& source, std::span<const std::string> databases,
                       std::span<const std::string> logins);

// Names what has been written in `databases` between `start` and the end of the binlog. Unless
// `start_time` is 0, the file of `start` existed at that time.
Result<std::set<std::string>> find_late_writes(const Endpoint& endpoint, Connection& source,
                                               std::span<const std::string> databases,
                                               const BinlogPosition& start,
                                               std::int64_t start_time);

}  // namespace tenantdb::importer
