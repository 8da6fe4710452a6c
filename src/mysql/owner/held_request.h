#pragma once

#include <memory>
#include <optional>

#include "mysql/context.h"
#include "mysql/forwarding.h"

namespace tenantdb::mysql {

// A request that the fence held, and that the source has sent behind the hand-over. The source
// starts the session's stream at the new owner, with the two messages that the gateway would send.
// The gateway continues that stream on a transport of its own, on which it gets the replies.
class HeldRequest {
 public:
  struct Session {
    const SessionHeader& header;
    net::PeerRole caller;
    const SessionState& state;
    Sequence known_sequence;
    Epoch first_owner_epoch;
  };

  // Sends nothing unless the account has just been handed over, to a server other than the gateway.
  static std::optional<HeldRequest> forward(Context& context, const Session& session,
                                            ForwardedRequest forwarded);

  const Continuation& get_continuation() const { return continuation_; }
  // Keeps the stream open until the gateway has continued it, or has had the time to.
  void wait_for_gateway(Runtime& runtime);

 private:
  Continuation continuation_;
  std::unique_ptr<ResumableStream> stream_;
};

}  // namespace tenantdb::mysql
