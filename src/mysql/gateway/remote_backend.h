#pragma once

#include <atomic>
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
    const HandoverTracker::Session& handover;
    const SessionSummary& summary;
  };

  // `on_stream_end` is the stream's idle callback. `on_partial_reply` precedes each flush.
  RemoteBackend(Dependencies dependencies, std::shared_ptr<const cluster::Route> route,
                const SessionHeader& header, std::function<void()> on_stream_end,
                std::function<void()> on_partial_reply);

  Response execute(const Request& request, ReplyChannel& channel) override;
  bool pipeline_request(const Request& request) override;
  bool defer_statement(std::string_view text) override;
  std::optional<std::string> update_state(SessionState& state) override;
  Completion check_health() override;
  bool is_connection_reset() const override { return stream_->is_connection_reset(); }
  bool has_old_known_sequence() const override;
  void interrupt_wait() override { stream_->interrupt_receive(); }
  void cancel_statement(std::uint64_t statement_number) override;
  bool prepare_replacement() override;
  void release_account() override;

 private:
  // Calls `operation` with short deadlines until it ends otherwise than by kTimeout, the owner is
  // lost, the client is gone or `deadline` passes.
  template <typename Operation>
  auto wait_for_owner(TimePoint deadline, Operation operation);
  // Waits for the owner's next message, having passed on a cancellation.
  Result<std::string> poll_owner(const Request& request, TimePoint deadline);
  bool is_owner_lost();
  bool has_ping_failed(TimePoint now);
  // Starts `confirmation_` if the request will probably need it.
  void start_confirmation(const Request& request);
  Result<void> send_request(Request request, ReplyChannel& channel, TimePoint deadline);
  // Whether the last message of the owner may be used.
  bool is_reply_confirmed();
  Response receive_response(const Request& request, ReplyChannel& channel, TimePoint deadline);
  Completion classify_failure(const Error& error, Completion otherwise) const;

  Context& context_;
  cluster::AccountRoute& account_;
  const net::Stream& client_;
  const HandoverTracker::Session& handover_;
  const SessionSummary& summary_;
  const std::function<void()> on_partial_reply_;
  const std::shared_ptr<const cluster::Route> route_;
  std::string message_;
  std::string reply_message_;
  ForwardedReply reply_;  // The last one. It points into `reply_message_`.
  TimePoint reply_time_ = kNoDeadline;
  TimePoint path_change_time_ = kNoDeadline;  // When the current wait first saw another address.
  std::string partial_trace_;
  std::string deferred_statements_;
  std::shared_ptr<const cluster::ConfirmationTicket> ticket_;
  std::optional<cluster::ParallelConfirmer::Confirmation> confirmation_;  // Of the request.
  // Of the last request, if the owner has kept the text after its statement; otherwise 0.
  std::uint64_t continuable_statement_number_ = 0;
  const Request* pipelined_request_ = nullptr;  // Not sent yet.
  bool is_next_request_sent_ = false;
  std::atomic<std::uint64_t> cancelled_statement_number_ = 0;  // Until the owner has been told.
  const std::unique_ptr<net::RpcStream> stream_;
  std::unique_ptr<net::RpcStream> ping_stream_;  // Set while a ping is unanswered.
  TimePoint ping_deadline_;
};

}  // namespace tenantdb::mysql
