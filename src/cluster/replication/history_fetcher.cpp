#include "cluster/replication/history_fetcher.h"

#include "cluster/peer_protocol.h"
#include "cluster/replication/history_service.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxStreamCount = 16;
// How long the status of an ended fetch stays available.
constexpr Duration kStatusLifetime = 60s;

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
  const txn::CopyKey key = copy->get_key();
  const auto fetch = std::make_shared<HistoryFetch>(context_, copy, stream_permits_, stopped_);
  if (const std::lock_guard guard(mutex_); !fetches_.emplace(key, fetch).second) {
    return;
  }
  context_.tasks.spawn(
      "fetch history",
      [this, key, fetch] {
        fetch->run();
        stopped_.wait_until(context_.runtime.now() + kStatusLifetime);
        const std::lock_guard guard(mutex_);
        fetches_.erase(key);
      },
      Placement::kBulkLoop);
}

Result<HistoryStatus> HistoryFetcher::wait_for_history(txn::Account& copy, TimePoint deadline) {
  if (const std::shared_ptr<HistoryFetch> fetch = find_fetch(copy.get_key())) {
    return fetch->wait_for_status(deadline);
  }
  TDB_ASSIGN(const std::string sources, copy.read_history_sources());
  return HistoryStatus{.is_complete = sources.empty()};
}

HistoryStatus HistoryFetcher::get_status(txn::CopyKey key) {
  const std::shared_ptr<HistoryFetch> fetch = find_fetch(key);
  return fetch ? fetch->get_status() : HistoryStatus{.is_complete = true};
}

std::shared_ptr<HistoryFetch> HistoryFetcher::find_fetch(txn::CopyKey key) {
  const std::lock_guard guard(mutex_);
  const auto entry = fetches_.find(key);
  return entry == fetches_.end() ? nullptr : entry->second;
}

}  // namespace tenantdb::cluster
