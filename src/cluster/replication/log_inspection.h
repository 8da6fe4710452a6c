#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "cluster/peer.pb.h"
#include "cluster/replication/log_comparison.h"
#include "txn/account.h"

// Gathers the inputs of the decisions about logs, such as choose_attach_action().
namespace tenantdb::cluster {

// False also if that commit is no longer retained.
Result<bool> contains_head(txn::Account& account, const changelog::Head& head);

// Returns the last of `starts`, which descend, after which the log is retained and `admit_bytes`
// accepts the size of each part of it. It reads no further than that.
std::optional<Sequence> find_earliest_start(txn::Account& account,
                                            const std::vector<Sequence>& starts,
                                            absl::FunctionRef<bool(std::size_t)> admit_bytes);

// On the replica. `account` is nullptr without a copy; `base` is that of the owner's Attach. It
// reads only the records in doubt, so an idle account stays closed.
Result<wire::AttachReply> describe_log(txn::Account* account, const changelog::Head& base);

// On the owner. Sets the members of LogComparison that describe the two logs.
Result<LogComparison> compare_logs(txn::Account& account, const wire::AttachReply& attach_reply);

}  // namespace tenantdb::cluster
