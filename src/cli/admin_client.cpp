#include "cli/admin_client.h"

#include <boost/json/serialize.hpp>

namespace tenantdb::cli {
namespace {

constexpr Duration kResponseTimeout = 1500ms;
constexpr Duration kUploadTimeout = 120s;
constexpr std::size_t kUploadPartBytes = 1 << 20;

}  // namespace

Result<json::object> AdminClient::call(const AdminRequest& request) {
  if (request.on_start) {
    request.on_start();
  }
  if (const Result<void> sent = send_request(request); !sent) {
    return describe_failure(sent.error());
  }
  TDB_ASSIGN(const unsigned status, read_while_alive(&net::HttpConnection::read_status));
  const bool is_streamed = status == net::kHttpOk && request.on_output;
  std::string body;
  while (true) {
    TDB_ASSIGN(const std::string part, read_while_alive(&net::HttpConnection::read_body_part));
    if (part.empty()) {
      break;
    }
    if (is_streamed) {
      TDB_TRY(request.on_output(part));
    } else {
      body += part;
    }
  }
  const std::string error = status == net::kHttpOk ? connection_->get_error_trailer() : body;
  if (status != net::kHttpOk || !error.empty()) {
    return server::decode_error(error);
  }
  return server::parse_object(is_streamed ? "{}" : body);
}

std::string AdminClient::read_state() {
  const TimePoint deadline = runtime_.now() + kResponseTimeout;
  const auto connection = net::HttpConnection::open(network_, address_, deadline);
  const Result<net::HttpResponse> response =
      connection ? (*connection)->fetch_response({"GET", "/healthz"}, deadline)
                 : connection.error();
  return response && response->status == net::kHttpOk
             ? response->body.substr(0, response->body.find('\n'))
             : "";
}

Result<void> AdminClient::send_request(const AdminRequest& request) {
  const TimePoint deadline = runtime_.now() + kResponseTimeout;
  if (!connection_ || !connection_->is_reusable()) {
    TDB_ASSIGN(connection_, net::HttpConnection::open(network_, address_, deadline));
  }
  TDB_TRY(connection_->require_peer_role(net::PeerRole::kServer, deadline));
  std::uint64_t attachment_bytes = request.attachment_text.size();
  if (request.attachment != nullptr) {
    TDB_ASSIGN(attachment_bytes, request.attachment->get_size());
  }
  // Another process may have taken over the address.
  json::object parameters = request.parameters;
  parameters["expected_server"] = server_name_;
  TDB_TRY(connection_->send_request(
      {"POST", fmt::format("{}{}", server::kOperationPrefix, request.operation),
       json::serialize(parameters) + "\n"},
      attachment_bytes, runtime_.now() + kResponseTimeout));
  std::string part;
  for (std::uint64_t offset = 0; offset < attachment_bytes; offset += part.size()) {
    part.resize(std::min(kUploadPartBytes, attachment_bytes - offset));
    if (request.attachment != nullptr) {
      TDB_TRY(request.attachment->read_at(offset, part));
    } else {
      request.attachment_text.copy(part.data(), part.size(), offset);
    }
    TDB_TRY(connection_->write_body_part(part, runtime_.now() + kUploadTimeout));
  }
  return {};
}

template <typename T>
Result<T> AdminClient::read_while_alive(Result<T> (net::HttpConnection::*read)(TimePoint)) {
  while (true) {
    Result<T> result = (*connection_.*read)(runtime_.now() + kResponseTimeout);
    if (result) {
      return result;
    }
    if (!result.has_error(ErrorCode::kTimeout) || read_state().empty()) {
      return describe_failure(result.error());
    }
  }
}

Error AdminClient::describe_failure(const Error& error) const {
  const ErrorCode code =
      error.code == ErrorCode::kEndOfStream ? ErrorCode::kUnavailable : error.code;
  return make_error(code, "no answer from server={}: {}", server_name_, error.message);
}

}  // namespace tenantdb::cli
