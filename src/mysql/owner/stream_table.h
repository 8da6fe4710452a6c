#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>

#include "base/sync.h"
#include "mysql/forwarding.h"
#include "mysql/resumable_stream.h"

namespace tenantdb::mysql {

// The streams of the sessions that are forwarded to this server, by their keys. Thread-safe.
class StreamTable {
 public:
  explicit StreamTable(Runtime& runtime) : runtime_(runtime) {}

  // Fails if the gateway has been told that the stream does not exist.
  Result<void> add_stream(const std::string& key, ResumableStream& stream);
  void remove_stream(const std::string& key);
  // Lets the stream continue on `transport`, and returns when it no longer uses that. The error is
  // kNotFound if the stream has ended or has not arrived.
  Error serve_transport(const TransportHeader& header, net::RpcStream& transport);

 private:
  struct alignas(64) Shard {
    Mutex mutex;
    ConditionVariable stream_added;
    absl::flat_hash_map<std::string, ResumableStream*> streams TDB_GUARDED_BY(mutex);
    // The keys that were not found, with their expiry times.
    absl::flat_hash_map<std::string, TimePoint> refused_keys TDB_GUARDED_BY(mutex);
  };

  Shard& get_shard(const std::string& key) {
    return shards_[std::hash<std::string>()(key) % shards_.size()];
  }

  Runtime& runtime_;
  std::array<Shard, 64> shards_;
};

}  // namespace tenantdb::mysql
