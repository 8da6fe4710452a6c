#include "cluster/roles/replica_role.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kMinPollInterval = 250ms;
constexpr Duration kMaxPollInterval = 10s;

}  // namespace

ReplicaRole::ReplicaRole(NodeContext& context, TrackedRecord& record,
                         const std::shared_ptr<txn::Account>& account, bool is_current)
    : context_(context),
      record_(record),
      account_(account),
      current_sequence_(is_current ? std::optional(Sequence{}) : std::nullopt),
      detach_time_(context.now()),
      poll_time_(context.now() + context.get_options().standby_timeout),
      poll_interval_(kMinPollInterval) {}

ReplicaRole::~ReplicaRole() {
  close_feed();
}

TimePoint ReplicaRole::step(const std::optional<Error>& replacement_reason) {
  if (fence_ && record_->epoch > fence_->epoch && !has_switched()) {
    fence_.reset();
  }
  if (is_attached()) {
    // Such a copy can still take over, so it is given up only while there is an owner to copy from.
    if (replacement_reason) {
      if (!feed_->get_current_sequence()) {
        return context_.now() + kMinPollInterval;
      }
      feed_->reject(*replacement_reason);
    }
    return kNoDeadline;
  }
  close_feed();
  const auto is_eligible = [this] {
    return get_role(*record_, context_.get_server()) == CopyRole::kStandby && is_current() &&
           !account_->get_quarantine_reason();
  };
  const auto has_owner_failed = [&] {
    return is_eligible() &&
           context_.detector.has_peer_failed(record_->owner.server, CopyRole::kOwner, detach_time_);
  };
  const auto get_next_time = [&] {
    return is_eligible() ? context_.now() + kRetryInterval : poll_time_;
  };
  if (!has_owner_failed() && context_.now() < poll_time_) {
    return get_next_time();
  }
  // The read comes first so that, with the directory down, no takeover is left pending that would
  // keep this copy from following an owner that returns.
  const Revision revision = record_->revision;
  if (record_.refresh().ok() && has_owner_failed()) {
    std::ignore = take_over();
  }
  if (record_->revision != revision || record_.is_dropped()) {
    return context_.now();
  }
  poll_time_ = context_.now() + poll_interval_;
  poll_interval_ = std::min(kMaxPollInterval, 2 * poll_interval_);
  return get_next_time();
}

Result<void> ReplicaRole::take_over() {
  TDB_TRY(context_.replication.check_disk());
  const std::string previous_owner = record_->owner.server;
  fence_.reset();
  TDB_TRY(record_.update(promote_standby(*record_)));
  has_claimed_ownership_ = true;
  TDB_PROBE("cluster.failover");
  ++context_.failover_count;
  log_warning("took over: account={} previous_owner={} epoch={}", record_->name, previous_owner,
              to_number(record_->epoch));
  return {};
}

void ReplicaRole::attach_feed(std::shared_ptr<IncomingFeed> feed, const wire::Attach& attach) {
  close_feed();
  fence_.reset();
  poll_interval_ = kMinPollInterval;
  poll_time_ = context_.now();
  feed_ = std::move(feed);
  Result<wire::Welcome> welcome = describe_log(account_.get(), from_wire(attach.base()));
  if (!welcome.ok()) {
    feed_->reject(welcome.error());
    return;
  }
  welcome->set_is_current(is_current());
  feed_->accept(account_, std::move(*welcome));
}

void ReplicaRole::reject_feed(const Error& error) {
  if (feed_) {
    feed_->reject(error);
  }
}

void ReplicaRole::close_feed() {
  if (!feed_) {
    return;
  }
  const std::shared_ptr<IncomingFeed> feed = std::exchange(feed_, nullptr);
  feed->close();
  detach_time_ = context_.now();
  if (!is_current()) {
    current_sequence_ = feed->get_current_sequence();
  }
}

bool ReplicaRole::is_current() const {
  const auto has_reached = [&](const std::optional<Sequence>& sequence) {
    return sequence && account_ && account_->get_progress().sequenced.sequence >= *sequence;
  };
  return has_reached(current_sequence_) || (feed_ && has_reached(feed_->get_current_sequence()));
}

Result<void> ReplicaRole::accept_fence(wire::Fence fence) {
  TDB_ASSIGN(const AccountRecord fenced_record, from_wire(fence.record()));
  record_.observe(fenced_record);
  TDB_TRY(context_.replication.check_admission());
  const changelog::Head head = from_wire(fence.head());
  if (record_->revision != fenced_record.revision || !record_->move ||
      record_->move->destination != context_.get_server() || !account_ ||
      account_->get_progress().sequenced != head || account_->get_quarantine_reason()) {
    return make_error(ErrorCode::kAborted, "the fence is void: account={} sequence={}",
                      record_->name, to_number(head.sequence));
  }
  fence_ = AcceptedFence{record_->epoch, record_->owner,
                         std::move(*fence.mutable_carried_transactions()), context_.now()};
  TDB_TRY(record_.update(switch_owner(*record_)));
  has_claimed_ownership_ = true;
  // The source's last commits complete by this report, even if no feed to the source follows.
  if (account_
          ->wait_until_durable(head.sequence,
                               context_.now() + context_.get_options().switch_timeout)
          .ok()) {
    feed_->report_durable(head.sequence);
  }
  return {};
}

bool ReplicaRole::has_switched() const {
  return fence_ && record_->epoch == get_successor(fence_->epoch) &&
         record_->owner.server == context_.get_server() && record_->standby == fence_->source;
}

RoleInheritance ReplicaRole::take_inheritance() {
  close_feed();
  if (!has_switched()) {
    return {.is_current = is_current()};
  }
  return {is_current(), std::move(fence_->carried_transactions), fence_->arrival_time};
}

std::string ReplicaRole::describe_delay() const {
  if (!is_attached()) {
    return fmt::format("no connection from the owner: owner={}", record_->owner.server);
  }
  return "";
}

}  // namespace tenantdb::cluster
