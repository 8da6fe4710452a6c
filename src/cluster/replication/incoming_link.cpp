#include "cluster/replication/incoming_link.h"

namespace tenantdb::cluster {
namespace {

// The promise outlasts the lease by an eighth, which covers any plausible clock drift.
Duration get_promise_duration(const ClusterOptions& options) {
  return options.lease_duration + options.lease_duration / 8;
}

}  // namespace

IncomingLink::IncomingLink(ReplicationContext& context, const wire::LinkOpen& open)
    : context_(context),
      owner_address_(open.address()),
      link_(context.runtime, LinkId{open.link_id()}),
      promise_deadline_(context.runtime.now() + get_promise_duration(context.options)) {}

Result<Duration> IncomingLink::grant_lease() {
  const std::lock_guard guard(lock_);
  if (link_.has_failed()) {
    return Error{ErrorCode::kUnavailable, "the link has failed"};
  }
  promise_deadline_ = context_.runtime.now() + get_promise_duration(context_.options);
  return context_.options.lease_duration;
}

TimePoint IncomingLink::get_promise_deadline() const {
  const std::lock_guard guard(lock_);
  return promise_deadline_;
}

void IncomingLink::enforce_promise() {
  while (!link_.wait_for_failure(get_promise_deadline())) {
    if (context_.runtime.now() >= get_promise_deadline()) {
      link_.fail(make_error(ErrorCode::kUnavailable, "no heartbeat: address={}", owner_address_));
    }
  }
}

}  // namespace tenantdb::cluster
