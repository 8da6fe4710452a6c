#include "net/stream_server.h"

#include "base/fiber.h"

namespace tenantdb::net {

StreamServer::StreamServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler)
    : listener_(std::move(listener)),
      address_(listener_->get_address()),
      handler_(std::move(handler)),
      handlers_(runtime),
      acceptor_(runtime) {
  acceptor_.spawn("acceptor", [this] { accept_connections(); });
}

void StreamServer::stop_accepting() {
  if (listener_ != nullptr) {
    listener_->shut_down();
    acceptor_.join();
    listener_.reset();
  }
}

void StreamServer::interrupt_reads() {
  const std::lock_guard guard(mutex_);
  for (const auto& stream : streams_) {
    stream->interrupt_read();
  }
}

void StreamServer::shut_down_streams() {
  const std::lock_guard guard(mutex_);
  for (const auto& stream : streams_) {
    stream->shut_down();
  }
}

void StreamServer::stop() {
  stop_accepting();
  shut_down_streams();
  handlers_.join();
}

void StreamServer::accept_connections() {
  while (auto accepted = listener_->accept()) {
    if (Fiber::get_capacity_usage() >= 1) {
      yield_if_due();
      continue;
    }
    std::unique_lock lock(mutex_);
    const auto entry = streams_.insert(streams_.end(), std::move(*accepted));
    lock.unlock();
    handlers_.spawn("connection", [this, entry] {
      handler_(**entry);
      std::unique_ptr<Stream> stream;  // Closed after the mutex is released.
      const std::lock_guard guard(mutex_);
      stream = std::move(*entry);
      streams_.erase(entry);
    });
    yield_if_due();
  }
}

}  // namespace tenantdb::net
