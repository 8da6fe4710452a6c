#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "cluster/etcd/client.h"

namespace tenantdb::cluster::etcd {

// Returns a check that fails and sets `is_restored` if `etcdctl snapshot restore` has run since the
// first check with `key`. It also fails if etcd does not tell. An empty `key` gives no check.
ConnectionCheck make_restore_check(const std::string& key,
                                   std::shared_ptr<std::atomic<bool>> is_restored);
// Returns a check that fails unless `condition` holds, and sets `term` to etcd's Raft term.
// `term` must outlive the client.
ConnectionCheck make_term_check(const std::optional<TermCondition>& condition,
                                std::atomic<std::uint64_t>& term);

}  // namespace tenantdb::cluster::etcd
