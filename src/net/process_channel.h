#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "net/polled_socket.h"

// Messages with descriptors between the processes of one user, over Unix sockets in the abstract
// namespace. Any local user can connect to those or bind a free name, so both ends check the other.
namespace tenantdb::net {

class ProcessChannel {
 public:
  struct Message {
    std::string bytes;
    std::vector<Descriptor> descriptors;
  };

  static constexpr std::size_t kMaxDescriptorCount = 16;

  // Fails with kNotFound if no process listens, and with kPermissionDenied if another user's does.
  static Result<std::unique_ptr<ProcessChannel>> connect(SystemRuntime& runtime,
                                                         const std::string& name);
  ProcessChannel(SystemRuntime& runtime, Descriptor descriptor)
      : socket_(runtime, std::move(descriptor)) {}

  // After an error, the peer does not receive the whole message.
  Result<void> send(std::string_view bytes, std::span<const int> descriptors, TimePoint deadline);
  Result<Message> receive(TimePoint deadline);

 private:
  Result<void> receive_bytes(std::span<char> buffer, std::vector<Descriptor>& descriptors,
                             TimePoint deadline);

  PolledSocket socket_;
};

class ProcessListener {
 public:
  static Result<Descriptor> bind_name(const std::string& name);
  // `descriptor` is a result of bind_name(), in this process or another.
  ProcessListener(SystemRuntime& runtime, Descriptor descriptor);

  // Ignores other users' connections. Fails only after shut_down().
  Result<std::unique_ptr<ProcessChannel>> accept();
  // Affects only this process. Callable from any task.
  void shut_down() { socket_.shut_down(); }
  int get_descriptor() const { return socket_.get_descriptor(); }

 private:
  SystemRuntime& runtime_;
  PolledSocket socket_;
};

}  // namespace tenantdb::net
