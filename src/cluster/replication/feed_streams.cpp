#include "cluster/replication/feed_streams.h"

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {

FeedStreams::FeedStreams(ReplicationContext& context, std::string server, LinkId link_id,
                         FeedId feed_id)
    : context_(context), server_(std::move(server)) {
  address_.set_server(context.identity.name);
  address_.set_link_id(to_number(link_id));
  address_.set_feed_id(to_number(feed_id));
}

Result<std::shared_ptr<net::RpcStream>> FeedStreams::open_stream(std::string_view method) {
  const std::shared_ptr<net::RpcStream> stream = context_.rpc.open_stream(
      context_.addresses.find_address(server_).value(), net::Lane::kBulk, method);
  {
    const std::lock_guard guard(mutex_);
    std::erase_if(streams_, [](const auto& earlier) { return earlier.expired(); });
    streams_.push_back(stream);
  }
  TDB_TRY(sleep_for(Duration::zero()));
  TDB_TRY(send_message(*stream, address_));
  return stream;
}

void FeedStreams::cancel() {
  cancelled_.set();
  const std::lock_guard guard(mutex_);
  for (const auto& reference : streams_) {
    if (const auto stream = reference.lock()) {
      stream->close();
    }
  }
}

Result<void> FeedStreams::sleep_for(Duration duration) {
  if (duration > Duration::zero() ? cancelled_.wait_until(context_.runtime.now() + duration)
                                  : cancelled_.is_set()) {
    return make_error(ErrorCode::kCancelled, "the feed has ended: server={}", server_);
  }
  return {};
}

}  // namespace tenantdb::cluster
