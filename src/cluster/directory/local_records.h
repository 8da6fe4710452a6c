#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/records.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// Keeps on this server's disk what a rebuild of the directory needs: each copy's label, and the
// file `dropped_accounts`. A label may lag behind the record, except that it names a new standby
// before the directory does. So the labels always lead to every server that may have become the
// owner. Thread-safe.
class LocalRecords final : public RecordObserver {
 public:
  LocalRecords(Runtime& runtime, FileSystem& file_system, txn::Store& store,
               const std::string& data_directory);

  // Call it first. Fails with kCorruption for an unknown format.
  Result<void> load_records();
  // The part of load_records() that get_newest_record() needs. It may be called at any time.
  Result<void> read_labels();

  // Call it again when the account gains or loses a copy.
  void observe_record(const AccountRecord& record) override;
  Result<void> prepare_write(const AccountRecord& before, const AccountRecord& after) override;
  void observe_drop(AccountId id, Generation generation) override;

  // Makes what has been observed durable, for all accounts or for one.
  Result<void> save_records();
  Result<void> save_label(txn::Account& copy) { return write_label(copy, nullptr, nullptr); }

  // The newest version that this process has observed, if it holds a copy.
  std::optional<AccountRecord> find_record(AccountId id) const;
  // Affects only get_newest_record(). It is for the records of witnesses.
  void raise_newest_record(const AccountRecord& record);
  // The observed or stored record with the highest revision, or one with the revision kAbsent.
  AccountRecord get_newest_record() const;
  DroppedAccounts get_dropped_accounts() const;

 private:
  struct Entry {
    AccountRecord record;  // Guarded by `mutex_`.
    // The copies whose labels are known to have the revision of `record`. Guarded by `mutex_`.
    absl::InlinedVector<CopyId, 1> saved_copies;
    Mutex label_mutex;  // Held while a label of the account is rewritten.
  };

  // `standby` is about to be published in place of the record `before`. It may be nullptr.
  Result<void> write_label(txn::Account& copy, const AccountRecord* before,
                           const CopyLocation* standby);
  Result<void> save_dropped_accounts();

  Runtime& runtime_;
  FileSystem& file_system_;
  txn::Store& store_;
  const std::string dropped_path_;
  Mutex dropped_file_mutex_;
  std::size_t saved_drop_count_ TDB_GUARDED_BY(dropped_file_mutex_) = 0;
  mutable ThreadMutex mutex_;
  std::map<AccountId, std::shared_ptr<Entry>> entries_ TDB_GUARDED_BY(mutex_);
  // The accounts whose labels save_records() has yet to compare.
  std::set<AccountId> observed_ids_ TDB_GUARDED_BY(mutex_);
  AccountRecord newest_record_ TDB_GUARDED_BY(mutex_);
  DroppedAccounts dropped_accounts_ TDB_GUARDED_BY(mutex_);
  // The changes of `dropped_accounts_` by this process.
  std::size_t drop_count_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::cluster
