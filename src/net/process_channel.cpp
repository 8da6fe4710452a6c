#include "net/process_channel.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "base/coding.h"

namespace tenantdb::net {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr Duration kAcceptRetryDelay = 100ms;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(ProcessChannel::kMaxDescriptorCount * sizeof(int))> bytes{};
};

Error make_channel_error(const char* operation, int error_number = errno) {
  return make_error(error_number == ECONNREFUSED ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                    "{} failed on a local channel: {}", operation,
                    std::generic_category().message(error_number));
}

// `attach` is bind() or connect().
Result<Descriptor> open_socket(const std::string& name, const char* operation,
                               int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t name_bytes = name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Descriptor descriptor(socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  if (!descriptor.is_valid() ||
      attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + 1 + name_bytes) != 0) {
    return make_channel_error(operation);
  }
  return descriptor;
}

Result<void> check_peer_user(const Descriptor& descriptor) {
  ucred credentials{};
  socklen_t length = sizeof credentials;
  if (getsockopt(descriptor.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) {
    return make_channel_error("getsockopt");
  }
  if (credentials.uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the other process runs as another user: uid={} expected={}", credentials.uid,
                      geteuid());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<ProcessChannel>> ProcessChannel::connect(SystemRuntime& runtime,
                                                                const std::string& name) {
  TDB_ASSIGN(Descriptor descriptor, open_socket(name, "connect", ::connect));
  TDB_TRY(check_peer_user(descriptor));
  return std::make_unique<ProcessChannel>(runtime, std::move(descriptor));
}

Result<void> ProcessChannel::send(std::string_view bytes, std::span<const int> descriptors,
                                  TimePoint deadline) {
  TDB_CHECK(descriptors.size() <= kMaxDescriptorCount, "descriptor_count={}", descriptors.size());
  std::string frame;
  append_fixed<std::uint64_t>(frame, bytes.size());
  frame.append(bytes);
  for (std::size_t offset = 0; offset < frame.size();) {
    iovec part{frame.data() + offset, frame.size() - offset};
    msghdr header{.msg_iov = &part, .msg_iovlen = 1};
    ControlBuffer control;
    if (offset == 0 && !descriptors.empty()) {
      header.msg_control = control.bytes.data();
      header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
      cmsghdr* const rights = CMSG_FIRSTHDR(&header);
      *rights = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()),
                 .cmsg_level = SOL_SOCKET,
                 .cmsg_type = SCM_RIGHTS};
      std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
    }
    const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kWrite);
    if (const ssize_t count = sendmsg(socket_.get_descriptor(), &header, MSG_NOSIGNAL);
        count >= 0) {
      offset += count;
    } else if (errno == EAGAIN) {
      TDB_TRY(socket_.wait_for_edge(PolledSocket::kWrite, edge_count, deadline));
    } else {
      return make_channel_error("send");
    }
  }
  return {};
}

Result<ProcessChannel::Message> ProcessChannel::receive(TimePoint deadline) {
  Message message;
  std::array<char, sizeof(std::uint64_t)> length{};
  TDB_TRY(receive_bytes(length, message.descriptors, deadline));
  message.bytes.resize(ByteReader({length.data(), length.size()}).read_fixed<std::uint64_t>());
  TDB_TRY(receive_bytes(message.bytes, message.descriptors, deadline));
  return message;
}

Result<void> ProcessChannel::receive_bytes(std::span<char> buffer,
                                           std::vector<Descriptor>& descriptors,
                                           TimePoint deadline) {
  while (!buffer.empty()) {
    iovec part{buffer.data(), buffer.size()};
    ControlBuffer control;
    msghdr header{.msg_iov = &part,
                  .msg_iovlen = 1,
                  .msg_control = control.bytes.data(),
                  .msg_controllen = control.bytes.size()};
    const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kRead);
    const ssize_t count = recvmsg(socket_.get_descriptor(), &header, MSG_CMSG_CLOEXEC);
    if (count < 0 && errno == EAGAIN) {
      TDB_TRY(socket_.wait_for_edge(PolledSocket::kRead, edge_count, deadline));
      continue;
    }
    if (count <= 0) {
      return make_channel_error("receive", count == 0 ? ECONNRESET : errno);
    }
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&header)) {
      for (std::size_t offset = 0; CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
        int descriptor = -1;
        std::memcpy(&descriptor, CMSG_DATA(rights) + offset, sizeof descriptor);
        descriptors.emplace_back(descriptor);
      }
    }
    buffer = buffer.subspan(count);
  }
  return {};
}

Result<Descriptor> ProcessListener::bind_name(const std::string& name) {
  TDB_ASSIGN(Descriptor descriptor, open_socket(name, "bind", bind));
  if (listen(descriptor.get(), SOMAXCONN) != 0) {
    return make_channel_error("listen");
  }
  return descriptor;
}

ProcessListener::ProcessListener(SystemRuntime& runtime, Descriptor descriptor)
    : runtime_(runtime), socket_(runtime, std::move(descriptor)) {
  socket_.mark_as_shared();
}

Result<std::unique_ptr<ProcessChannel>> ProcessListener::accept() {
  for (; !socket_.is_shut_down(); yield_if_due()) {
    const std::uint64_t edge_count = socket_.get_edge_count(PolledSocket::kRead);
    Descriptor descriptor(accept4(socket_.get_descriptor(), nullptr, nullptr, kSocketFlags));
    if (descriptor.is_valid()) {
      if (check_peer_user(descriptor).ok()) {
        return std::make_unique<ProcessChannel>(runtime_, std::move(descriptor));
      }
    } else if (errno == EAGAIN) {
      TDB_TRY(socket_.wait_for_edge(PolledSocket::kRead, edge_count, kNoDeadline));
    } else {
      runtime_.sleep_for(kAcceptRetryDelay);
    }
  }
  return Error{ErrorCode::kCancelled, "the listener is shut down"};
}

}  // namespace tenantdb::net
