#include "net/socket_address.h"

#include <netdb.h>
#include <sys/un.h>

#include <array>
#include <cstring>

#include "net/network.h"

namespace tenantdb::net {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

Result<std::vector<SocketAddress>> make_unix_address(std::string_view path) {
  SocketAddress address{.length = sizeof(sockaddr_un)};
  auto& unix_address = *reinterpret_cast<sockaddr_un*>(&address.storage);
  if (path.empty() || path.size() >= sizeof unix_address.sun_path) {
    return make_error(ErrorCode::kInvalidArgument, "socket path must have 1 to {} bytes: path={}",
                      sizeof unix_address.sun_path - 1, path);
  }
  unix_address.sun_family = AF_UNIX;
  path.copy(unix_address.sun_path, path.size());
  return std::vector{address};
}

Result<std::vector<SocketAddress>> look_up_host(const HostAndPort& target, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(target.host.c_str(), target.port.c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host={}: {}", target.host,
                      gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

}  // namespace

const char* SocketAddress::get_unix_path() const {
  return reinterpret_cast<const sockaddr_un*>(&storage)->sun_path;
}

std::string SocketAddress::to_string() const {
  if (get_family() == AF_UNIX) {
    return fmt::format("{}{}", kUnixPrefix, get_unix_path());
  }
  std::array<char, 64> host{};
  std::array<char, 8> port{};
  getnameinfo(get_pointer(), length, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return get_family() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                  : fmt::format("{}:{}", host.data(), port.data());
}

bool has_host_name(const std::string& address) {
  const Result<HostAndPort> target = split_address(address);
  return !address.starts_with(kUnixPrefix) && target.ok() &&
         !look_up_host(*target, AI_NUMERICHOST).ok();
}

Result<std::vector<SocketAddress>> resolve_address(Runtime& runtime, const std::string& address) {
  if (address.starts_with(kUnixPrefix)) {
    return make_unix_address(std::string_view(address).substr(kUnixPrefix.size()));
  }
  TDB_ASSIGN(const HostAndPort target, split_address(address));
  if (auto numeric = look_up_host(target, AI_NUMERICHOST)) {
    return numeric;
  }
  return runtime.run_blocking([&] { return look_up_host(target, 0); });
}

}  // namespace tenantdb::net
