#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "base/sync.h"
#include "changelog/record.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/local_records.h"
#include "cluster/directory/number_files.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// The last commit of an account without a standby, on a disk whose server name has passed to
// another process. See journal/server-identity.md.
struct HeadReport {
  std::string key;
  AccountId account_id{};
  Epoch epoch{};  // Of the reporter's record.
  changelog::Head head;
  // The commit may be later than the last WAL watermark in the reporter's registration.
  bool is_recent = false;
  std::string server;
  std::string data_directory;
};

// Tells an operator where the missing commits are.
std::string describe_report(const HeadReport& report);

// Writes this disk's reports to the directory, and caches those of all disks. Thread-safe.
class HeadReports {
 public:
  HeadReports(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
              DirectoryWriter& writer, const LocalRecords& local_records, txn::Store& store,
              const ServerIdentity& identity);

  // For a process that has lost its name. Requires: it no longer commits.
  Result<void> report_replaced_process(absl::FunctionRef<bool(AccountId)> is_recent);
  // For a start from a disk of which another image has started since `last_start`. Does nothing if
  // the disk has reported to this generation of the directory.
  Result<void> report_superseded_disk(Incarnation last_start);

  // Reads the directory only if a report has been written or deleted since the last call.
  Result<std::vector<HeadReport>> list_reports();
  Result<void> delete_reports(const std::vector<HeadReport>& reports);
  // The cached reports that the account's last recovery does not cover, each after "; ".
  std::string describe_reports(const AccountRecord& record) const;

  // The reports for this server's accounts that predate their retained history, by account name.
  // They stay until an operator dismisses them.
  using IncomparableReports = std::multimap<std::string, HeadReport>;
  IncomparableReports get_incomparable_reports() const;
  void set_incomparable_reports(IncomparableReports reports);
  // Fails with kNotFound if the account has none.
  Result<void> dismiss_reports(const std::string& account_name);

 private:
  // `is_restarted`: the store may have forgotten that its last commits were committed.
  Result<void> report_heads(bool is_restarted, absl::FunctionRef<bool(AccountId)> is_recent);
  Result<void> write_entries(const std::vector<DirectoryTransaction::Write>& writes);

  const NumberFiles files_;
  CheckedDirectory& directory_;
  DirectoryWriter& writer_;
  const LocalRecords& local_records_;
  txn::Store& store_;
  const ServerIdentity identity_;
  mutable ThreadMutex mutex_;
  std::multimap<AccountId, HeadReport> reports_ TDB_GUARDED_BY(mutex_);
  IncomparableReports incomparable_reports_ TDB_GUARDED_BY(mutex_);
  Revision cached_revision_ TDB_GUARDED_BY(mutex_) = kAbsent;  // Of kHeadReportVersionKey.
};

}  // namespace tenantdb::cluster
