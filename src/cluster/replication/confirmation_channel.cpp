#include "cluster/replication/confirmation_channel.h"

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kIdleTimeout = 10s;

}  // namespace

ConfirmationChannel::Query::Query(std::shared_ptr<ConfirmationChannel> channel,
                                  absl::FunctionRef<std::string()> get_address, FeedId feed,
                                  TimePoint deadline)
    : channel_(std::move(channel)) {
  channel_->send_query(*this, get_address, feed, deadline);
}

ConfirmationChannel::Query::~Query() {
  const std::lock_guard guard(channel_->lock_);
  channel_->unanswered_queries_.erase(id_);
}

bool ConfirmationChannel::Query::wait_for_answer(TimePoint deadline) {
  if (finished_.wait_until(deadline) && has_answer_) {
    return true;
  }
  channel_->is_responsive_ = false;
  return false;
}

bool ConfirmationChannel::has_stream() const {
  const std::lock_guard guard(lock_);
  return stream_ != nullptr;
}

void ConfirmationChannel::close() {
  std::unique_lock lock(lock_);
  is_closed_ = true;
  const std::shared_ptr<net::RpcStream> stream = stream_;
  lock.unlock();
  if (stream) {
    stream->close();
  }
}

void ConfirmationChannel::send_query(Query& query, absl::FunctionRef<std::string()> get_address,
                                     FeedId feed, TimePoint deadline) {
  std::unique_lock lock(lock_);
  if (!stream_ && !is_closed_) {
    lock.unlock();
    open_stream(get_address());
    lock.lock();
  }
  const std::shared_ptr<net::RpcStream> stream = stream_;
  if (!stream) {
    return query.finished_.set();
  }
  query.id_ = ++query_count_;
  unanswered_queries_.emplace(query.id_, &query);
  lock.unlock();
  wire::Confirmation message;
  message.set_request_id(query.id_);
  message.set_feed_id(to_number(feed));
  if (!send_message(*stream, message, deadline).ok()) {
    query.finished_.set();
  }
}

void ConfirmationChannel::open_stream(const std::string& address) {
  const std::shared_ptr<net::RpcStream> stream =
      parameters_.rpc.open_stream(address, parameters_.lane, kConfirmationMethod);
  wire::FeedAddress link;
  link.set_server(parameters_.owner);
  link.set_link_id(to_number(parameters_.link_id));
  link.set_is_from_gateway(parameters_.lane == net::Lane::kSession);
  std::ignore = send_message(*stream, link);  // The receiver sees the same error.
  const std::lock_guard guard(lock_);
  if (stream_ || is_closed_) {
    return;
  }
  stream_ = stream;
  // Under the lock, so that no task starts after close().
  parameters_.tasks.spawn(
      "confirmation receiver",
      [self = shared_from_this(), stream] { self->receive_answers(*stream); },
      Placement::kCurrentLoop);
}

void ConfirmationChannel::receive_answers(net::RpcStream& stream) {
  wire::Confirmation answer;
  while (receive_message(stream, answer, parameters_.runtime.now() + kIdleTimeout).ok()) {
    is_responsive_.store(true, std::memory_order_relaxed);
    const std::lock_guard guard(lock_);
    if (const auto entry = unanswered_queries_.extract(answer.request_id())) {
      Query& query = *entry.mapped();
      if (answer.has_lease_ns()) {
        query.lease_ = Duration(answer.lease_ns());
      }
      query.has_answer_ = true;
      query.finished_.set();
    }
  }
  const std::lock_guard guard(lock_);
  stream_.reset();
  for (const auto& [id, query] : std::exchange(unanswered_queries_, {})) {
    query->finished_.set();
  }
}

}  // namespace tenantdb::cluster
