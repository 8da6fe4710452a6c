#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/directory/copy_inventory.h"
#include "cluster/directory/survey.h"
#include "cluster/options.h"

namespace tenantdb::cluster {

// Ties one server and its disk to the directory: when it starts, and again whenever the directory
// has been rebuilt. Thread-safe.
class Membership {
 public:
  // The part of the server that gives copies their roles.
  class Host : public CopyInventory::Host {
   public:
    // Gives the copies a role, or shows their record to the one that they have.
    virtual void assign_copies(std::vector<CopyInventory::Assignment> assignments,
                               const ServerRecord& registration) = 0;
    virtual bool has_role(const std::string& name, AccountId id) const = 0;
    // The current records of the copies whose role this process has confirmed.
    virtual std::vector<AccountRecord> list_confirmed_records() const = 0;
    // As WitnessService::find_current_record().
    virtual std::optional<AccountRecord> find_current_witness_record(txn::CopyKey key) const = 0;
    // These concern the retired copies that have commits which the owner lacks.
    virtual std::vector<std::string> list_diverged_accounts() const = 0;
    virtual Result<void> delete_diverged_copies(const std::string& name) = 0;

   protected:
    ~Host() = default;
  };

  Membership(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
             net::RpcNode& rpc, txn::Store& store, const ServerIdentity& identity,
             const ClusterOptions& options, Host& host);

  DirectoryWriter& get_writer() { return writer_; }
  HeadReports& get_head_reports() { return head_reports_; }
  Registration& get_registration() { return registration_; }
  LocalRecords& get_local_records() { return local_records_; }
  const CopyInventory& get_inventory() const { return inventory_; }
  // Those of the inventory, and the diverged ones. Never suspends.
  std::vector<UnexplainedCopy> list_unexplained_copies() const;

  // Registers the server and assigns its copies, as far as either is due. The errors are those of
  // Registration::register_server().
  Result<void> join_cluster();
  // Fails unless the directory is as new as this server's disk and its latest writes. That is
  // unknown before the first join_cluster().
  Result<void> verify_directory();
  // The same, in one request with the read of `keys`.
  Result<std::vector<DirectoryEntry>> read_verified_entries(std::vector<std::string> keys);
  // Fails, and requests a rebuild, if the directory lacks this version of an account's record.
  Result<void> verify_record(const AccountRecord& record);
  // As Registry::is_initialized(), but a true result holds until this server registers again.
  Result<bool> is_directory_initialized(TimePoint deadline);
  bool has_joined() const { return has_joined_; }
  // Call it about once a second after the first join_cluster().
  void run_maintenance();
  // From here until the end of the rebuild, the server changes no record.
  Result<ServerSurvey> survey_disk();

  // Keeps the copy of an account that is being created, until end_creation().
  void begin_creation(AccountId id);
  void end_creation(AccountId id);

  // As in CopyInventory. adopt_copy() also assigns the copy.
  Result<void> adopt_copy(const std::string& name);
  Result<void> discard_copies(const std::string& name);

 private:
  Result<void> load_local_records() TDB_REQUIRES(join_mutex_);
  // Detects a backup that has the latest registration, and whose revision was raised at the
  // restore.
  Result<void> verify_newest_record();
  // `entry` has the record's key, and was read after `record` was known.
  Result<void> compare_record(const AccountRecord& record, const DirectoryEntry& entry);
  bool is_in_use(const std::string& name, AccountId id) const;
  // Returns the accounts of Host::list_confirmed_records().
  std::set<AccountId> observe_confirmed_records();

  Runtime& runtime_;
  const Registry registry_;
  txn::Store& store_;
  const std::string server_;
  const int copy_count_;
  Host& host_;
  LocalRecords local_records_;
  DirectoryWriter writer_;
  HeadReports head_reports_;
  Registration registration_;
  CopyInventory inventory_;
  Mutex join_mutex_;  // Held while copies are matched, adopted or discarded.
  bool has_local_records_ TDB_GUARDED_BY(join_mutex_) = false;
  bool needs_assignment_ TDB_GUARDED_BY(join_mutex_) = false;
  std::atomic<bool> has_joined_ = false;
  // A directory that lacks a record up to this revision has an outdated registration too.
  std::atomic<Revision> verified_revision_ = kAbsent;
  // DirectoryWriter::get_key_revision(), when the directory was last found initialized.
  std::atomic<Revision> initialized_key_revision_ = kAbsent;
  std::string logged_join_error_;  // Used only by run_maintenance().
  mutable ThreadMutex creations_mutex_;
  std::set<AccountId> creations_ TDB_GUARDED_BY(creations_mutex_);
};

}  // namespace tenantdb::cluster
