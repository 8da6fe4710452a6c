#pragma once

#include <optional>

#include "base/result.h"
#include "cluster/directory/records.h"
#include "cluster/node_context.h"

namespace tenantdb::cluster {

// The newest version of an account's record that this server knows, and its writes to it.
//
// A compare-and-swap whose outcome is unknown may still apply until the record's revision changes.
// The record is then uncertain: it accepts no other write until resolve_uncertainty() has forced a
// new revision.
class TrackedRecord {
 public:
  TrackedRecord(NodeContext& context, AccountRecord record)
      : context_(context), record_(std::move(record)) {}

  const AccountRecord& operator*() const { return record_; }
  const AccountRecord* operator->() const { return &record_; }
  bool is_dropped() const { return is_dropped_; }
  bool is_uncertain() const { return !is_dropped_ && uncertain_revision_ == record_.revision; }

  // Ignores an older version. nullopt, or another account of the same name, means a drop.
  void observe(const std::optional<AccountRecord>& record);
  Result<void> refresh();
  // Fails with kAborted, after adopting the current version, if another write came first.
  Result<void> update(const AccountRecord& next) { return write(&next); }
  Result<void> remove() { return write(nullptr); }
  // Call it when another server may be writing on the current revision and must be stopped.
  void mark_uncertain() { uncertain_revision_ = record_.revision; }
  // Rewrites the record unchanged if it is uncertain. Whichever write wins, the others are void.
  Result<void> resolve_uncertainty();
  // Shows `server` the current version, which saves it a poll. Never suspends.
  void send_hint(const std::string& server) const;

 private:
  Result<void> write(const AccountRecord* next);
  Result<void> compare_and_swap(const AccountRecord* next);

  NodeContext& context_;
  AccountRecord record_;
  bool is_dropped_ = false;
  Revision uncertain_revision_ = kAbsent;
};

}  // namespace tenantdb::cluster
