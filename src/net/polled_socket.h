#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/system_runtime.h"

namespace tenantdb::net {

// A non-blocking socket whose readiness a task can wait for. Readiness is a count of edges: read
// the count, try the system call, and if it would block, wait for the count to change.
class PolledSocket {
 public:
  enum Direction : std::uint8_t { kRead, kWrite };

  PolledSocket(SystemRuntime& runtime, Descriptor descriptor);
  ~PolledSocket();

  int get_descriptor() const { return descriptor_.get(); }
  std::uint64_t get_edge_count(Direction direction) const;
  // Returns once the count differs from `edge_count` or the socket is closed. Fails with kTimeout,
  // or with kCancelled after interrupt_read(). The socket follows its reader to another loop.
  Result<void> wait_for_edge(Direction direction, std::uint64_t edge_count, TimePoint deadline);
  void interrupt_read();
  void shut_down();
  bool is_shut_down() const { return is_shut_down_; }
  // Whether either side has closed the socket.
  bool is_closed() const;

 private:
  class Readiness;

  SystemRuntime& runtime_;
  const Descriptor descriptor_;
  const std::shared_ptr<Readiness> readiness_;
  std::atomic<bool> is_shut_down_ = false;
  std::mutex registration_mutex_;
  std::atomic<EventLoop*> loop_ = nullptr;  // Written under `registration_mutex_`.
};

}  // namespace tenantdb::net
