#pragma once

#include <cstdint>

#include "cluster/replication/context.h"
#include "txn/account.h"

// How a full copy continues its log from that of the account's witness.
namespace tenantdb::cluster {

enum class WitnessFetch : std::uint8_t {
  // For the predecessor, before it takes over. Succeeds if kComplete would and
  // the witness has no feed from the owner either. Its only change is to add archived commits.
  kCheck,
  // For an incomplete owner. Fences the witness, which must prove that it holds every commit after
  // its start, and makes the copy's log end like the witness's.
  kComplete,
  // For a copy that the record takes for complete, after a restart. Fences the witness, and adopts
  // its log unless the copy contains that, or ends in a later epoch. Likewise for the log of the
  // witness's replaced member, unless the witness shows that the copy has those commits.
  kExtend,
  // For an operator's recovery of any other copy. As kComplete if the witness has received every
  // commit, also before a restart, and otherwise as kExtend. The archive fills gaps between logs.
  kRecover,
};

// A former witness whose server holds over ClusterOptions::max_witness_bytes of the account's logs,
// or over their share of its disk. Fails if none is found and a server does not answer.
Result<std::optional<CopyLocation>> find_full_former_log(ReplicationContext& context,
                                                         const AccountRecord& record,
                                                         txn::Account& copy);

// Whether the copy's records in doubt may be acknowledged commits that the archive's history lacks.
bool must_keep_tail(const AccountRecord& record, txn::Account& copy, WitnessFetch purpose);

// As HistoryArchive::extend_copy(), and logs the result.
Result<void> add_archived_commits(HistoryArchive& archive, const AccountRecord& record,
                                  txn::Account& copy, const changelog::Head& target,
                                  bool keeps_tail);

// All but kExtend use the former witnesses' logs and the archive to reach the witness's log.
// Returns whether the copy is then known to hold every acknowledged commit, unless a disk is an old
// image. Fails with kFailedPrecondition if the witness's log is incomplete or does not continue the
// copy's, with kNotFound if the witness answers that it has no log, with kUnavailable if it
// does not answer, and with kNoSpace if the copy's disk is full. The result is durable. Requires:
// nothing else writes to `copy`.
Result<bool> fetch_witness_log(ReplicationContext& context, const AccountRecord& record,
                               txn::Account& copy, WitnessFetch purpose);

}  // namespace tenantdb::cluster
