#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "base/runtime.h"
#include "base/sync.h"
#include "net/rate_controller.h"
#include "net/round_trip_meter.h"

namespace tenantdb::net {

// Applies one RateController to all TCP sockets that send bulk data to one host. The kernel
// measures their round trips, so a thread that waits for a CPU does not look like a queue.
// Thread-safe.
class BulkPacer {
 public:
  BulkPacer(Runtime& runtime, std::size_t segment_bytes)
      : runtime_(runtime), controller_(segment_bytes) {}

  // Suspends until `descriptor` may send, and returns how many of its `byte_count` bytes. Fails
  // with kTimeout if that would be after `deadline`. `meter` belongs to that socket.
  Result<std::size_t> wait_for_turn(int descriptor, RoundTripMeter& meter, std::size_t byte_count,
                                    TimePoint deadline);

 private:
  Runtime& runtime_;
  ThreadMutex mutex_;
  RateController controller_ TDB_GUARDED_BY(mutex_);
};

// The pacers of one process. Each outlives its sockets, so that a transfer need not find the
// capacity anew. Thread-safe.
class BulkPacers {
 public:
  explicit BulkPacers(Runtime& runtime) : runtime_(runtime) {}

  // Marks the packets of a connected TCP socket as bulk data, and returns the pacer for `host`.
  BulkPacer& add_socket(int descriptor, const std::string& host);

 private:
  Runtime& runtime_;
  ThreadMutex mutex_;
  std::map<std::string, BulkPacer> pacers_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::net
