#include "cluster/replication/history_fetcher.h"

#include "cluster/peer_protocol.h"
#include "cluster/replication/history_service.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxStreamCount = 16;

}  // namespace

HistoryFetcher::HistoryFetcher(ReplicationContext& context)
    : context_(context), stream_permits_(kMaxStreamCount) {
  context.rpc.register_stream_handler(kHistoryMethod,
                                      std::bind_front(serve_history, std::ref(context)));
}

void HistoryFetcher::start() {
  context_.runtime.run_blocking([this] {
    for (const std::shared_ptr<txn::Account>& copy : context_.store.list_copies()) {
      // A fetch repeats a read that has failed.
      if (const Result<std::string> sources = copy->read_history_sources();
          (!sources.ok() || !sources->empty()) && !copy->is_awaiting_snapshot()) {
        start_fetch(copy);
      }
    }
  });
}

void HistoryFetcher::start_fetch(const std::shared_ptr<txn::Account>& copy) {
  {
    const std::lock_guard guard(mutex_);
    incomplete_copies_.insert(copy->get_key());
  }
  context_.tasks.spawn(
      "fetch history",
      [this, copy] {
        HistoryFetch(context_, copy, stream_permits_, stopped_).run();
        const std::lock_guard guard(mutex_);
        if (!stopped_.is_set()) {
          incomplete_copies_.erase(copy->get_key());
        }
      },
      Placement::kBulkLoop);
}

bool HistoryFetcher::is_fetching(txn::CopyKey key) {
  const std::lock_guard guard(mutex_);
  return incomplete_copies_.contains(key);
}

}  // namespace tenantdb::cluster
