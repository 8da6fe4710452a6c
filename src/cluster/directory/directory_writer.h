#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "cluster/batcher.h"
#include "cluster/directory/directory.h"
#include "cluster/directory/records.h"

namespace tenantdb::cluster {

// A server's access to the directory. Every write is conditional on the server's incarnation key,
// so no request of an earlier process applies after a later one has registered. Concurrent requests
// for account records share transactions. Thread-safe.
class DirectoryWriter {
 public:
  struct AccountOutcome {
    bool applied = false;
    std::optional<AccountRecord> record;  // As the directory now holds it.
  };

  DirectoryWriter(Runtime& runtime, Directory& directory, std::string server, Duration timeout);

  // Replaces the incarnation key. Call it before any write.
  Result<void> begin_incarnation();

  // Call it with the revision of each write of the server's registration. Only this server writes
  // that key, so finding it at a lower revision means that the directory was restored from a
  // backup. Reads then fail with kUnavailable, since a record that is missing or old would delete a
  // copy.
  void set_registration_revision(Revision revision) { registration_revision_ = revision; }

  // For one request that starts now.
  TimePoint make_deadline() const { return runtime_.now() + directory_.get_timeout(timeout_); }

  // The errors of these are those of Directory. The process fails if a later one has registered.
  Result<DirectoryOutcome> commit(DirectoryTransaction transaction);
  Result<DirectoryEntry> read_entry(const std::string& key);
  Result<std::optional<AccountRecord>> read_account(const std::string& name);
  // Replaces `before` if it is still at its revision. `after` == nullptr deletes it.
  Result<AccountOutcome> write_account(const AccountRecord& before, const AccountRecord* after);

 private:
  struct AccountWrite {
    const AccountRecord& before;
    const AccountRecord* after;
    std::vector<DirectoryTransaction::Write> key_writes;
    std::optional<Result<AccountOutcome>> outcome;
  };

  Result<void> read_entries(const std::vector<DirectoryEntry*>& entries);
  Result<void> write_accounts(Priority priority, const std::vector<AccountWrite*>& writes);
  // Sets the outcome of at least one of `writes`, unless it fails.
  Result<void> attempt_writes(Priority priority, const std::vector<AccountWrite*>& writes);

  Runtime& runtime_;
  Directory& directory_;
  const std::string server_;
  const Duration timeout_;
  std::atomic<Revision> incarnation_ = kAbsent;
  std::atomic<Revision> registration_revision_ = kAbsent;
  Batcher<DirectoryEntry> reads_;
  Batcher<AccountWrite> normal_writes_;
  Batcher<AccountWrite> urgent_writes_;
};

}  // namespace tenantdb::cluster
