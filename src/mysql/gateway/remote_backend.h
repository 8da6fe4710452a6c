#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/router.h"
#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/forwarding.h"
#include "net/rpc.h"

namespace tenantdb::mysql {

// The gateway's end of a forwarded session.
class RemoteBackend final : public Backend {
 public:
  // All must outlive the backend.
  struct Dependencies {
    Context& context;
    cluster::AccountRoute& account;
    const net::Stream& client;
  };

  // `state` is what the session had before. `on_stream_end` is the stream's idle callback.
  RemoteBackend(Dependencies dependencies, std::shared_ptr<const cluster::Route> route,
                const SessionHeader& header, SessionState state,
                std::function<void()> on_stream_end);

  Response execute(const Request& request, ReplyChannel& channel) override;
  bool pipeline_request(const Request& request) override;
  SessionState export_state() const override { return state_; }
  Completion check_health() override;

 private:
  // Calls `operation` with short deadlines until it ends otherwise than by kTimeout, the owner is
  // lost, the client is gone or `deadline` passes.
  template <typename Operation>
  auto wait_for_owner(TimePoint deadline, Operation operation);
  bool is_owner_lost();
  Result<void> send_request(const Request& request, ReplyChannel& channel, TimePoint deadline);
  Response receive_response(const Request& request, ReplyChannel& channel, TimePoint deadline);
  Completion classify_failure(const Error& error, Completion otherwise) const;

  Context& context_;
  cluster::AccountRoute& account_;
  const net::Stream& client_;
  const std::shared_ptr<const cluster::Route> route_;
  SessionState state_;
  std::string message_;
  const Request* pipelined_request_ = nullptr;  // Not sent yet.
  bool is_next_request_sent_ = false;
  const std::unique_ptr<net::RpcStream> stream_;
};

}  // namespace tenantdb::mysql
