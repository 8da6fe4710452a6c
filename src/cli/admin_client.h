#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/runtime.h"
#include "net/http/client.h"
#include "server/admin/protocol.h"

namespace tenantdb::cli {

namespace json = boost::json;
using server::encode_optional;
using server::find_number;
using server::find_text;
using server::get_flag;
using server::get_number;
using server::get_text;

using OutputHandler = std::function<Result<void>(std::string_view part)>;

inline OutputHandler append_output(std::string& output) {
  return [&output](std::string_view part) {
    output += part;
    return Result<void>();
  };
}

struct AdminRequest {
  std::string_view operation;
  json::object parameters;
  File* attachment = nullptr;
  // Called before each attempt, so that the caller can discard the output of an earlier one.
  std::function<void()> on_start;
  // Receives a streamed response, in which case the result is an empty object.
  OutputHandler on_output;
  std::string_view attachment_text;  // Used if `attachment` is null.
};

// Calls the admin API of one server, from one task at a time. An operation may take any time while
// the server answers health checks. A server that is down is kUnavailable, and one that is paused
// or cut off is kTimeout.
class AdminClient {
 public:
  AdminClient(Runtime& runtime, net::Network& network, std::string server_name, std::string address)
      : runtime_(runtime),
        network_(network),
        server_name_(std::move(server_name)),
        address_(std::move(address)) {}

  Result<json::object> call(const AdminRequest& request);
  // The first line of /healthz, read over a connection of its own; "" without an answer.
  std::string read_state();
  bool is_ready() { return read_state() == "ready"; }

 private:
  Result<void> send_request(const AdminRequest& request);
  // Repeats `read` after each timeout, as long as the server is alive.
  template <typename T>
  Result<T> read_while_alive(Result<T> (net::HttpConnection::*read)(TimePoint));
  Error describe_failure(const Error& error) const;

  Runtime& runtime_;
  net::Network& network_;
  std::string server_name_;
  std::string address_;
  std::unique_ptr<net::HttpConnection> connection_;
};

}  // namespace tenantdb::cli
