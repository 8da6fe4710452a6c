#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/sync.h"
#include "base/task_group.h"
#include "net/network.h"

namespace tenantdb::net {

// Accepts connections and runs a handler for each on its own fiber.
class StreamServer {
 public:
  // The stream is closed when the handler returns.
  using Handler = std::function<void(Stream&)>;

  StreamServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler);
  ~StreamServer() { stop(); }

  std::string get_address() const { return address_; }
  // Closes the listener and leaves the open streams alone.
  void stop_accepting();
  // Calls interrupt_read() on every open stream.
  void interrupt_reads();
  void shut_down_streams();
  // Closes the listener, shuts down all streams and joins their handlers.
  void stop();

 private:
  void accept_connections();

  std::unique_ptr<Listener> listener_;
  const std::string address_;
  const Handler handler_;
  Mutex mutex_;
  std::list<std::unique_ptr<Stream>> streams_ TDB_GUARDED_BY(mutex_);
  TaskGroup handlers_;
  TaskGroup acceptor_;
};

}  // namespace tenantdb::net
