#pragma once

#include <string>
#include <vector>

#include "changelog/history_file.h"
#include "cluster/replication/context.h"

// How one copy of an account reads change log files from another.
namespace tenantdb::cluster {

Result<std::vector<CopyLocation>> read_history_sources(txn::Account& copy);

// The handler of kHistoryMethod. It serves copies in any role, retired ones too.
Result<void> serve_history(ReplicationContext& context, net::RpcStream& stream);

// Returns the stream on which `source` sends `range`. That fails with kNotFound if retention has
// removed the range, and with kFailedPrecondition if the source does not have it otherwise.
Result<std::unique_ptr<net::RpcStream>> request_history(ReplicationContext& context,
                                                        AccountId account_id,
                                                        const CopyLocation& source,
                                                        const changelog::HistoryRange& range);

}  // namespace tenantdb::cluster
