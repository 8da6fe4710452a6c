#include "cluster/replication/incoming_link.h"

namespace tenantdb::cluster {

IncomingLink::IncomingLink(ReplicationContext& context, const wire::LinkOpen& open)
    : context_(context),
      owner_(open.server()),
      link_(context.runtime, LinkId{open.link_id()}),
      promise_deadline_(context.runtime.now() + context.options.get_promise_duration()) {}

Result<Duration> IncomingLink::grant_lease() {
  const std::lock_guard guard(lock_);
  if (link_.has_failed()) {
    return Error{ErrorCode::kUnavailable, "the link has failed"};
  }
  promise_deadline_ = context_.runtime.now() + context_.options.get_promise_duration();
  return context_.options.lease_duration;
}

TimePoint IncomingLink::get_promise_deadline() const {
  const std::lock_guard guard(lock_);
  return promise_deadline_;
}

void IncomingLink::enforce_promise() {
  while (!link_.wait_for_failure(get_promise_deadline())) {
    if (context_.runtime.now() >= get_promise_deadline()) {
      link_.fail(make_error(ErrorCode::kUnavailable, "no heartbeat: server={}", owner_));
    }
  }
}

}  // namespace tenantdb::cluster
