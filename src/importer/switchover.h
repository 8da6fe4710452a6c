#pragma once

#include "importer/binlog_applier.h"
#include "importer/destination/import_record.h"
#include "importer/source/account.h"
#include "importer/source/fence.h"

namespace tenantdb::importer {

// Moves the right to write from the source to a destination that has all tables compared, and all
// stored objects.
class Switchover {
 public:
  struct Dependencies {
    ImportContext& context;
    BinlogApplier& applier;
    ImportTarget& target;
    // It holds the named locks that exclude other imports, so only it may lock and unlock logins.
    Connection& control;
    const AccountScope& scope;
    const SourceAccount& account;
  };

  explicit Switchover(Dependencies dependencies) : parts_(dependencies) {}

  // Returns false, with the source serving, if the copy has become outdated. After true, the
  // destination serves and `lock` is sealing the source.
  Result<bool> run(TableLock& lock);
  // Applies the binlog until little remains. Returns whether the copy is still complete.
  Result<bool> catch_up();

 private:
  bool is_copy_complete() const;
  Result<bool> switch_under_lock(TableLock& lock);
  Result<void> copy_counters(TableLock* lock);
  void fill_record(const BinlogPosition& position);
  Result<void> fence_logins(TableLock& lock);

  const Dependencies parts_;
};

// Lets the customer in at the destination. Requires: the phase is kSwitched.
Result<void> open_destination(ImportTarget& target, Connection& destination);

}  // namespace tenantdb::importer
