#include "net/polled_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "base/event_loop.h"
#include "base/wake_batch.h"

namespace tenantdb::net {

class PolledSocket::Readiness final : public ReadinessObserver {
 public:
  void handle_events(std::uint32_t events) override {
    const WakeBatch batch;
    const std::lock_guard guard(lock);
    if ((events & (EPOLLHUP | EPOLLERR)) != 0) {
      events |= EPOLLRDHUP | EPOLLOUT;
    }
    if ((events & EPOLLRDHUP) != 0) {
      is_closed = true;
    }
    if ((events & (EPOLLIN | EPOLLRDHUP)) != 0) {
      add_edge(kRead);
    }
    if ((events & EPOLLOUT) != 0) {
      add_edge(kWrite);
    }
  }

  SpinLock lock;  // Guards all writes.
  std::array<std::atomic<std::uint64_t>, 2> edge_counts{};
  std::array<WaitQueue, 2> waiters;
  std::atomic<bool> is_closed = false;
  bool is_read_interrupted = false;

 private:
  void add_edge(Direction direction) {
    edge_counts[direction].store(edge_counts[direction] + 1, std::memory_order_release);
    waiters[direction].wake_all();
  }
};

PolledSocket::PolledSocket(SystemRuntime& runtime, Descriptor descriptor)
    : runtime_(runtime),
      descriptor_(std::move(descriptor)),
      readiness_(std::make_shared<Readiness>()) {}

PolledSocket::~PolledSocket() {
  if (EventLoop* loop = loop_) {
    loop->unwatch_descriptor(descriptor_.get(), readiness_);
  }
}

std::uint64_t PolledSocket::get_edge_count(Direction direction) const {
  return readiness_->edge_counts[direction];
}

Result<void> PolledSocket::wait_for_edge(Direction direction, std::uint64_t edge_count,
                                         TimePoint deadline) {
  EventLoop* current_loop = &runtime_.get_current_loop();
  if (loop_ == nullptr ||
      (direction == kRead && loop_ != current_loop && EventLoop::get_current() != nullptr)) {
    const std::lock_guard guard(registration_mutex_);
    if (EventLoop* previous_loop = loop_.exchange(current_loop)) {
      previous_loop->unwatch_descriptor(descriptor_.get(), readiness_);
    }
    current_loop->watch_descriptor(descriptor_.get(), *readiness_);
  }

  Readiness& readiness = *readiness_;
  const std::lock_guard guard(readiness.lock);
  while (readiness.edge_counts[direction] == edge_count) {
    // A peer that has only closed its sending side may still leave a writer blocked.
    if (is_shut_down_ || (direction == kRead && readiness.is_closed)) {
      break;
    }
    if (direction == kRead && std::exchange(readiness.is_read_interrupted, false)) {
      return Error{ErrorCode::kCancelled, "interrupted"};
    }
    if (!readiness.waiters[direction].wait(readiness.lock, deadline)) {
      return Error{ErrorCode::kTimeout, "timed out"};
    }
  }
  return {};
}

void PolledSocket::interrupt_read() {
  const WakeBatch batch;
  const std::lock_guard guard(readiness_->lock);
  readiness_->is_read_interrupted = true;
  readiness_->waiters[kRead].wake_all();
}

void PolledSocket::shut_down() {
  is_shut_down_ = true;
  shutdown(descriptor_.get(), SHUT_RDWR);
  readiness_->handle_events(EPOLLHUP);
}

bool PolledSocket::is_closed() const {
  return readiness_->is_closed;
}

}  // namespace tenantdb::net
