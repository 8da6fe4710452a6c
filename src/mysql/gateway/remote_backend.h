#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/router.h"
#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/forwarding.h"
#include "mysql/resumable_stream.h"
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
    const HandoverTracker::Session& handover;
  };

  // `header` must outlive the backend. `on_stream_end` is the stream's idle callback.
  // With `continuation`, the first two requests must be those that the former owner has sent.
  RemoteBackend(Dependencies dependencies, std::shared_ptr<const cluster::Route> route,
                const SessionHeader& header, std::function<void()> on_stream_end,
                const std::optional<Continuation>& continuation);

  Response execute(const Request& request, ReplyChannel& channel) override;
  bool pipeline_request(const Request& request) override;
  std::optional<std::string> update_state(SessionState& state) override;
  std::optional<Continuation> get_continuation() const override { return reply_.continuation; }
  Completion check_health() override;
  bool has_old_known_sequence() const override;
  bool is_stalled() const override { return stream_.is_stalled(); }
  void interrupt_wait() override { stream_.interrupt_receive(); }
  void cancel_statement() override;

 private:
  struct Ping {
    std::string address;
    std::unique_ptr<net::RpcStream> stream;
  };

  // Calls `operation` with short deadlines until it ends otherwise than by kTimeout, the owner is
  // lost, the client is gone or `deadline` passes.
  template <typename Operation>
  auto wait_for_owner(TimePoint deadline, Operation operation);
  // Waits for the owner's next message, having passed on a cancellation.
  Result<std::string> poll_owner(TimePoint deadline);
  ResumableStream::Transport open_transport();
  // Continues the stream on a new transport to the same server.
  void change_path(const std::string& address);
  // Whether the server may still have the session, although its newest transport has failed.
  bool has_earlier_transport();
  // Replaces a path that no longer works. Returns false if the server is to be given up.
  bool maintain_path();
  bool maintain_path_to_former_owner(const cluster::Route* owner);
  void start_ping(const std::string& address);
  Result<void> send_request(const Request& request, ReplyChannel& channel, TimePoint deadline);
  Response receive_response(const Request& request, ReplyChannel& channel, TimePoint deadline);
  Completion classify_failure(const Error& error, Completion otherwise) const;

  Context& context_;
  cluster::AccountRoute& account_;
  const net::Stream& client_;
  const HandoverTracker::Session& handover_;
  const std::shared_ptr<const cluster::Route> route_;
  const SessionHeader& header_;
  std::string address_ = route_->peer_address;  // Of the newest transport.
  TransportHeader transport_header_;
  std::string message_;
  std::string reply_message_;
  ForwardedReply reply_;  // The last one. It points into `reply_message_`.
  TimePoint reply_time_ = kNoDeadline;
  std::string partial_trace_;
  std::string_view remaining_text_;             // Of the last request, which the owner has kept.
  const Request* pipelined_request_ = nullptr;  // Not sent yet.
  bool is_next_request_sent_ = false;
  std::atomic<bool> needs_cancellation_ = false;
  ResumableStream stream_;
  std::vector<ResumableStream::Transport> earlier_transports_;  // Until the server answers.
  std::vector<Ping> pings_;                                     // The unanswered ones.
  TimePoint ping_deadline_;
};

}  // namespace tenantdb::mysql
