#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/directory/records.h"

namespace tenantdb::txn {
class Account;
class Store;
}  // namespace tenantdb::txn

namespace tenantdb::cluster {

// What a copy's metadata says about its account, so that the directory can be rebuilt from disks.
struct CopyLabel {
  std::string account_name;
  // A recent version of the record. Its revision is kAbsent until the account's creation is known
  // to have succeeded. A copy that version 0.1.0 wrote has none, nor has a new replica at first.
  std::optional<AccountRecord> record;
  // The copies that this server may have published as the standby in place of `record`.
  std::vector<CopyLocation> pending_standbys;
  // The copy was set aside on an old image of the disk, so no record reflects that yet.
  bool may_be_outdated = false;
  // The copy is retired, and has commits that the owner lacked. Retention removes the evidence.
  bool has_diverged = false;
  // The copy is a witness's log, which belongs to the WitnessService. `record` is never updated.
  bool is_witness = false;
  // Of a witness's log: no later commit has completed without it.
  Sequence min_owner_sequence{};

  // Ignores an older version.
  void update_record(const AccountRecord& version);
  Revision get_revision() const { return record ? record->revision : kAbsent; }
  bool is_unclaimed() const { return record && record->revision == kAbsent; }
};

std::string encode_label(const CopyLabel& label);
// An account's bare name is a label without a record. Fails with kCorruption for an unknown format.
Result<CopyLabel> decode_label(const std::string& metadata);
// Requires: the label is valid, which the server checks when it starts.
CopyLabel get_label(const txn::Account& copy);
// A label without a record stores no flag.
Result<void> set_label_flag(txn::Account& copy, bool CopyLabel::*flag, bool value);
std::string get_account_name(const txn::Account& copy);
bool is_witness_log(const txn::Account& copy);
// All copies but the witnesses' logs.
std::vector<std::shared_ptr<txn::Account>> list_full_copies(const txn::Store& store);

}  // namespace tenantdb::cluster
