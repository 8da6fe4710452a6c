#pragma once

#include "net/rpc.h"
#include "server/admin/operations.h"

namespace tenantdb::server {

// The HTTP API of docs/http-api.md. Any server answers it, and forwards each request to the
// account's owner. Thread-safe.
class PanelApi {
 public:
  // Registers an RPC handler. `is_ready` tells whether `server` may be used.
  PanelApi(const ServerParts& server, net::RpcNode& rpc, std::function<bool()> is_ready);

  // Returns false, without a response, if the target is not under /v1/accounts.
  bool serve_request(net::HttpExchange& exchange) const;

 private:
  // `parameters` receives those of the request, for the audit log.
  OperationResult route_request(net::HttpExchange& exchange, std::string& operation,
                                json::object& parameters) const;
  OperationResult list_accounts(const json::object& query) const;
  OperationResult show_account(const std::string& name) const;
  OperationResult create_account(const json::object& parameters) const;
  // Follows the account through moves and failovers. Requires: the request is safe to repeat.
  OperationResult call_owner(std::string_view operation, const json::object& parameters) const;
  OperationResult call_server(const std::string& server, std::string_view operation,
                              const json::object& parameters) const;
  Result<std::string> answer_call(std::string_view request) const;

  const ServerParts& server_;
  net::RpcNode& rpc_;
  const std::function<bool()> is_ready_;
};

}  // namespace tenantdb::server
