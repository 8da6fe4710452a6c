#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/actor_scheduler.h"
#include "cluster/directory/copy_inventory.h"
#include "cluster/directory/registration.h"

namespace tenantdb::cluster {

// The takeovers that wait for the WritePacer, in the file `takeover_intents`, so that the next
// process can complete them. An intent states that a standby is current, and acknowledges nothing
// more under that revision of its record. journal/takeover-intents.md has the invariant.
// Thread-safe.
class TakeoverIntents {
 public:
  // The accounts of `owner` that are not in use, and at least as urgent as `urgency`.
  struct Scope {
    std::string owner;
    Urgency urgency = Urgency::kIdle;

    auto operator<=>(const Scope&) const = default;
  };

  // `collect_intents` runs on the role loop, and calls add_intent() for the accounts of a scope.
  TakeoverIntents(Runtime& runtime, FileSystem& file_system, const Directory& directory,
                  const DirectoryWriter& writer, TaskGroup& tasks,
                  const std::string& data_directory,
                  std::function<void(const Scope&)> collect_intents);

  // Keeps and saves the intents of `previous` that hold for the records and copies of
  // `assignments`. A file that cannot be read counts as empty.
  void inherit_intents(const Registration::PreviousProcess& previous,
                       const std::vector<CopyInventory::Assignment>& assignments);
  // Has `collect_intents` called, unless that was done recently. Never suspends.
  void request_collection(const Scope& scope);
  // It is saved in the background, unless the disk fails that. Never suspends.
  void add_intent(const AccountRecord& record, const txn::Account& copy);
  // Never suspends.
  bool has_intent(const AccountRecord& record) const;
  // Returns once the earlier intents and collections have had their write, or after a timeout.
  void wait_until_saved();

 private:
  struct Intent {
    Revision revision = kAbsent;
    CopyId copy_id{};
    Sequence durable{};
    std::uint64_t term = 0;  // The directory's.
  };

  Intent make_intent(const AccountRecord& record, const txn::Account& copy) const;
  void record_change() TDB_REQUIRES(mutex_);
  void run_writes();
  void save_intents(const std::map<AccountId, Intent>& intents);
  Result<void> write_file(const std::map<AccountId, Intent>& intents);

  Runtime& runtime_;
  FileSystem& file_system_;
  const Directory& directory_;
  const DirectoryWriter& writer_;
  TaskGroup& tasks_;
  const std::string path_;
  const std::function<void(const Scope&)> collect_intents_;
  mutable ThreadMutex mutex_;
  ConditionVariable saved_;
  std::map<AccountId, Intent> intents_ TDB_GUARDED_BY(mutex_);  // The latest of each account.
  bool has_unsaved_intents_ TDB_GUARDED_BY(mutex_) = false;
  std::map<Scope, TimePoint> collection_times_ TDB_GUARDED_BY(mutex_);
  std::vector<Scope> pending_scopes_ TDB_GUARDED_BY(mutex_);
  // Of the new intents and scopes. run_writes() runs while these differ.
  std::uint64_t change_count_ TDB_GUARDED_BY(mutex_) = 0;
  std::uint64_t saved_count_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::cluster
