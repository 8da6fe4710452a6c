#pragma once

#include <cstddef>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/records.h"
#include "txn/store.h"

namespace tenantdb::cluster {

// This server's record in the directory. Thread-safe.
class Registration {
 public:
  Registration(Runtime& runtime, FileSystem& file_system, DirectoryWriter& directory,
               txn::Store& store, ServerIdentity identity);

  // Begins this process's incarnation and compares the disk with the previous registration. Fails
  // with kFailedPrecondition if the disk holds copies that this directory and name did not create,
  // or if the directory is older than the disk: such copies would look retired and be deleted.
  // Other errors may be retried.
  Result<ServerRecord> register_server();
  // Call it once every record that names this server reflects a rolled-back disk.
  Result<void> clear_rollback();
  Result<void> set_draining(bool draining);
  // Rewrites the record if that is due. `load` need not have its disk fields set.
  // `placement_revision` is the highest revision of the records of this server's accounts.
  Result<void> report_load(const ServerLoad& load, Revision placement_revision);

 private:
  // These require: `mutex_` is held.
  Result<void> check_directory_age(Revision current_revision);
  Result<void> write_record(ServerRecord record);
  Result<void> save_revision();

  Runtime& runtime_;
  FileSystem& file_system_;
  DirectoryWriter& directory_;
  txn::Store& store_;
  const std::string key_;
  const std::string revision_path_;  // A file with a past revision of `key_`, in decimal.
  Mutex mutex_;                      // Guards the members below. Held during a write.
  ServerRecord record_;
  Revision revision_ = kAbsent;
  Revision saved_revision_ = kAbsent;
  TimePoint write_time_;
};

}  // namespace tenantdb::cluster
