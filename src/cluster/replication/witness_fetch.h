#pragma once

#include <cstdint>

#include "cluster/replication/context.h"
#include "txn/account.h"

// How a full copy continues its log from that of the account's witness.
namespace tenantdb::cluster {

enum class WitnessFetch : std::uint8_t {
  // For the predecessor, before it takes over. Changes nothing, and succeeds if kComplete would and
  // the witness has no feed from the owner either.
  kCheck,
  // For an incomplete owner. Fences the witness, which must prove that it holds every commit after
  // its start, and makes the copy's log end like the witness's.
  kComplete,
  // For a restarted owner, or an operator's recovery. Fences the witness, and adopts its log if
  // that is longer.
  kExtend,
};

// Fails with kFailedPrecondition if the witness's log is incomplete or does not continue the
// copy's, with kNotFound if the witness answers that it has no log, and with kUnavailable if it
// does not answer. The result is durable. Requires: `record` has a witness, and nothing else writes
// to `copy`.
Result<void> fetch_witness_log(ReplicationContext& context, const AccountRecord& record,
                               txn::Account& copy, WitnessFetch purpose);

}  // namespace tenantdb::cluster
