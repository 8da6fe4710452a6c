#pragma once

#include "importer/binlog_applier.h"
#include "importer/destination/import_record.h"
#include "importer/source/account.h"
#include "importer/source/events.h"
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
  Result<bool> have_logins_changed(std::span<const std::string> fenced_logins);
  // Puts into the record what fence_source() will change.
  Result<void> record_fence(const BinlogPosition& position);
  // Stops every writer, and then verifies that the copy has the source's final state.
  Result<void> fence_source(TableLock& lock);
  Result<void> record_opening();

  const Dependencies parts_;
  EventStates events_before_fence_;
};

// Lets the source serve again. Requires: the phase is kFencing.
Result<void> unfence_source(ImportTarget& target, Connection& control);
// Lets the customer in at the destination, and returns warnings. Requires: the phase is kSwitched.
Result<std::vector<std::string>> open_destination(ImportTarget& target, Connection& destination);

}  // namespace tenantdb::importer
