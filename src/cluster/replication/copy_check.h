#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/sync.h"
#include "cluster/replication/context.h"

// Checks of a copy on another server, which precede giving up a local one.
namespace tenantdb::cluster {

// Answers other servers' checks, and reads one copy at a time.
class CopyCheckService {
 public:
  // Registers the RPC handler.
  explicit CopyCheckService(ReplicationContext& context);

 private:
  Result<void> serve_check(net::RpcStream& stream);

  ReplicationContext& context_;
};

// Of a copy whose tables are intact.
enum class CopyCondition : std::uint8_t {
  kIntact,
  kLogDamaged,
  kNeedsHistory,  // Not all change logs have arrived. Only with `requires_history`.
  kLacksCommits,  // `retired_copy` has, or may have, commits that it lacks.
};

// One check, which runs in the background. The destructor cancels it and never suspends.
class CopyCheck {
 public:
  struct Request {
    AccountId account_id{};
    // Without a location, the check fails with kNotFound.
    std::optional<CopyLocation> location;
    // The whole copy is read unless that has happened within this time. nullopt reads nothing.
    std::optional<Duration> max_age;
    // If set, this local copy is verified first. The check fails with kCancelled if it is intact.
    std::shared_ptr<txn::Account> damaged_copy;
    // Whether the copy must have all its history. `standbys` then must too.
    bool requires_history = false;
    std::vector<CopyLocation> standbys;
    std::shared_ptr<txn::Account> retired_copy;
    // Whether `retired_copy` counts as diverged if the logs cannot be compared.
    bool may_have_diverged = false;
    // Of a record that no longer names `retired_copy`. It is noted on the disk first.
    Revision retirement_revision = kAbsent;
  };

  // `notify` is called when the check has ended, and must not suspend.
  CopyCheck(ReplicationContext& context, Request request, std::function<void()> notify);
  CopyCheck(const CopyCheck&) = delete;
  ~CopyCheck() { state_->is_cancelled = true; }

  // nullptr while the check runs. An error means damaged tables, or no answer.
  const Result<CopyCondition>* get_result() const {
    return state_->has_ended ? &state_->result : nullptr;
  }

 private:
  struct State {
    std::atomic<bool> is_cancelled = false;
    std::atomic<bool> has_ended = false;
    Result<CopyCondition> result = CopyCondition::kIntact;  // Written before `has_ended`.
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tenantdb::cluster
