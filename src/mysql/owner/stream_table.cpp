#include "mysql/owner/stream_table.h"

#include <mutex>

namespace tenantdb::mysql {
namespace {

// A stream's delayed first transport would resume a carried transaction, only to roll it back. By
// this time, its session has resumed on another stream, and the SessionRegistry refuses it.
constexpr Duration kRefusalDuration = 10s;
// A gateway's transport may overtake the first, if the former owner sends that.
constexpr Duration kFirstTransportTimeout = 100ms;

}  // namespace

Result<void> StreamTable::add_stream(const std::string& key, ResumableStream& stream) {
  Shard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  if (shard.refused_keys.contains(key) || !shard.streams.emplace(key, &stream).second) {
    return Error{ErrorCode::kAborted, "the gateway has abandoned this session stream"};
  }
  shard.stream_added.notify_all();
  return {};
}

void StreamTable::remove_stream(const std::string& key) {
  Shard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  shard.streams.erase(key);
}

Error StreamTable::serve_transport(const TransportHeader& header, net::RpcStream& transport) {
  const auto released = std::make_shared<Event>();
  {
    const ResumableStream::Transport shared(&transport, [released](auto*) { released->set(); });
    Shard& shard = get_shard(header.stream_key);
    std::unique_lock lock(shard.mutex);
    if (header.follows_handover) {
      shard.stream_added.wait_until(
          lock, runtime_.now() + kFirstTransportTimeout,
          [&]() TDB_REQUIRES(shard.mutex) { return shard.streams.contains(header.stream_key); });
    }
    if (const auto entry = shard.streams.find(header.stream_key); entry != shard.streams.end()) {
      entry->second->accept_transport(shared, header.number, header.received_count);
    } else {
      const TimePoint now = runtime_.now();
      absl::erase_if(shard.refused_keys, [now](const auto& key) { return key.second <= now; });
      shard.refused_keys[header.stream_key] = now + kRefusalDuration;
    }
  }
  released->wait();
  return {ErrorCode::kNotFound, "the session stream does not exist"};
}

}  // namespace tenantdb::mysql
