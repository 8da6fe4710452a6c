#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/sync.h"
#include "net/http/server.h"

namespace tenantdb::server {

// The responses that hold a permit while they are sent, so that a request which waits for one can
// reclaim it from a client that does not read. Thread-safe.
class BlockedOutputs {
 public:
  // Call it before each write, and remove_exchange() before `exchange` is destroyed.
  void record_write(net::HttpExchange& exchange, TimePoint now);
  void remove_exchange(net::HttpExchange& exchange);
  // Closes the connection of the oldest write, if that began before `start_time`.
  void close_oldest_before(TimePoint start_time);

 private:
  Mutex mutex_;
  absl::flat_hash_map<net::HttpExchange*, TimePoint> write_times_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::server
