#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/batcher.h"
#include "cluster/directory/directory.h"
#include "cluster/directory/records.h"

namespace tenantdb::cluster {

// Sees each version of an account's record before the server can act on it.
class RecordObserver {
 public:
  // Never suspends.
  virtual void observe_record(const AccountRecord& record) = 0;
  // Runs before the write is sent. An error prevents the write.
  virtual Result<void> prepare_write(const AccountRecord& before, const AccountRecord& after) = 0;
  virtual void observe_drop(AccountId id, Generation generation) = 0;

 protected:
  ~RecordObserver() = default;
};

// A server's access to the directory. Every write is conditional on the server's incarnation key,
// so no request of an earlier process applies after a later one has registered. Concurrent requests
// for account records share transactions. Thread-safe.
class DirectoryWriter {
 public:
  struct AccountOutcome {
    bool applied = false;
    std::optional<AccountRecord> record;  // As the directory now holds it.
  };

  struct WriteOptions {
    // The write includes it, and fails with kAborted if only a condition of it does not hold.
    const DirectoryTransaction* name_claim = nullptr;
    bool is_in_use = true;  // Otherwise no client waits for the write.
    // It may wait briefly for others to share its transaction, unless commits may wait for it.
    bool is_deferrable = false;
    std::optional<TermCondition> term_condition;
    // The write fails with kOutcomeUnknown if only this does not hold. It must compare a value.
    std::optional<DirectoryTransaction::Condition> peer_condition;
  };

  DirectoryWriter(Runtime& runtime, Directory& directory, std::string server, Duration timeout,
                  RecordObserver* observer = nullptr);

  // Replaces `entry`, which is the incarnation key's. Call it before any write.
  Result<void> acquire_name(const DirectoryEntry& entry);
  // Fails with kFailedPrecondition, for good, once an `entry` of the incarnation key has shown that
  // another process has taken the server's name or that an operator has removed it.
  Result<void> check_replacement(const DirectoryEntry& entry);
  bool is_replaced() const { return is_replaced_; }
  // Constant from the first acquire_name() on.
  Incarnation get_incarnation() const { return incarnation_; }
  // When the last request began whose answer showed that this process has the name.
  TimePoint get_verification_time() const { return verification_time_; }
  // When the directory last answered a read or a write; TimePoint::min() if one has failed since.
  TimePoint get_answer_time() const { return answer_time_; }
  // Of kHeadReportVersionKey, at a recent read_entry().
  Revision get_head_report_revision() const { return head_report_revision_; }
  // Until the next acquire_name(), no write is sent and no account's record is returned, not even
  // by a request that is already running. It also happens when the incarnation key has been
  // replaced.
  void suspend_requests();
  bool is_registered() const { return key_revision_ != kAbsent; }
  // Of the incarnation key; kAbsent unless is_registered(). No earlier process has written since.
  Revision get_key_revision() const { return key_revision_; }
  // As get_key_revision(), but it stays after suspend_requests().
  Revision get_latest_key_revision() const { return latest_key_revision_; }

  // For one request that starts now.
  TimePoint make_deadline() const { return runtime_.now() + directory_.get_timeout(timeout_); }

  // The errors of these are those of Directory.
  Result<DirectoryOutcome> commit(DirectoryTransaction transaction);
  Result<DirectoryEntry> read_entry(const std::string& key);
  // From one point in time. Requires: fewer than kMaxDirectoryOperations - 1 `keys`.
  Result<std::vector<DirectoryEntry>> read_keys(std::vector<std::string> keys,
                                                Priority priority = Priority::kNormal);
  // As in Registry.
  Result<std::optional<AccountRecord>> find_renamed_account(AccountId id);
  // Returns whether the account was dropped.
  Result<bool> read_tombstone(AccountId id);

  // In the results of these, no record means that the account was dropped. An account that is
  // undecided, or is missing without a tombstone, fails as if the directory were down.
  Result<std::optional<AccountRecord>> read_account(const std::string& name, AccountId id);
  // Replaces `before` if it is still at its revision. `after` == nullptr deletes it.
  Result<AccountOutcome> write_account(const AccountRecord& before, const AccountRecord* after,
                                       const WriteOptions& options);

 private:
  struct AccountWrite {
    const AccountRecord& before;
    const AccountRecord* after;
    std::vector<DirectoryTransaction::Write> key_writes;
    const WriteOptions& options;
    std::optional<Result<AccountOutcome>> outcome;
  };

  // `record` is what the directory holds under the account's name, read while `key_revision_` was
  // `key_revision`.
  Result<std::optional<AccountRecord>> accept_record(std::optional<AccountRecord> record,
                                                     AccountId id, Revision key_revision);
  template <typename Value>
  Result<Value> record_answer(Result<Value> answer) {
    answer_time_ = answer.ok() ? runtime_.now() : TimePoint::min();
    return answer;
  }
  Error make_unregistered_error(ErrorCode code) const;
  Result<void> read_entries(const std::vector<DirectoryEntry*>& entries);
  Result<void> write_accounts(Priority priority, const std::vector<AccountWrite*>& writes);
  Result<void> write_in_transaction(AccountWrite& write, DirectoryTransaction transaction);
  Result<void> write_recovery(AccountWrite& write);
  // Sets the outcome of at least one of `writes`, unless it fails or a condition of `transaction`
  // does not hold.
  Result<void> attempt_writes(Priority priority, const std::vector<AccountWrite*>& writes,
                              DirectoryTransaction transaction = {});

  Runtime& runtime_;
  Directory& directory_;
  const std::string server_;
  const Duration timeout_;
  RecordObserver* const observer_;
  ThreadMutex
      incarnation_mutex_;  // Held to change `key_revision_`, and to show `observer_` a record.
  std::atomic<Revision> key_revision_ = kAbsent;         // Of the incarnation key.
  std::atomic<Revision> latest_key_revision_ = kAbsent;  // Stays after suspend_requests().
  std::atomic<Revision> head_report_revision_ = kAbsent;
  std::atomic<Incarnation> incarnation_{};
  std::atomic<TimePoint> verification_time_ = TimePoint::min();
  std::atomic<TimePoint> answer_time_ = TimePoint::min();
  std::atomic<bool> is_replaced_ = false;
  Batcher<DirectoryEntry> reads_;
  Batcher<AccountWrite> normal_writes_;
  Batcher<AccountWrite> urgent_writes_;
};

}  // namespace tenantdb::cluster
