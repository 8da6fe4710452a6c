#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mysql/backend.h"

namespace tenantdb::mysql {

// Identifies the part of a reply that a client has received. Together with the statement's inputs
// it forms a trace, with which another owner repeats the request and checks that it gives the same
// bytes. Gateways store traces without reading them.
struct ReplyTrace {
  // Flushed packets are traced, and forwarded, in pieces of at most this size.
  static constexpr std::size_t kPieceBytes = 256 << 10;

  // Returns nullopt if `trace` is malformed.
  static std::optional<ReplyTrace> decode(std::string_view trace, std::string& statement_inputs);
  // Replaces `trace`, using the inputs of the session's current statement.
  void encode(const sql::Session& session, std::string& trace) const;
  // Adds the first piece of `packets`, and removes it from them. The hash depends on where the
  // reply is flushed, which is the same for equal replies. It omits the kStatusMoreResults that
  // release 0.4.0 does not send after column definitions, and that follows from the statement.
  // Requires: `packets` is a suffix of the bytes of `writer`.
  void take_piece(std::string_view& packets, const PacketWriter& writer);

  std::uint8_t first_sequence_id = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t hash = 0;
  bool ends_inside_packet = false;
  // From before the first attempt, which may have begun a transaction. They follow the columns.
  std::optional<std::uint16_t> initial_status_flags;
};

// Computes the trace of one request's reply while that passes to `target`.
class TracedReply final : public ReplyChannel {
 public:
  // Whenever `target` is flushed, `traces` has the trace after each piece of its packets.
  TracedReply(const Request& request, const sql::Session& session, ReplyChannel& target,
              std::vector<std::string>& traces);

  Result<void> flush() override;
  // Adds the packets that have not been flushed.
  void update_trace();

 private:
  const sql::Session& session_;
  ReplyChannel& target_;
  std::vector<std::string>& traces_;
  ReplyTrace reply_;
  std::size_t traced_bytes_;  // Of those in the writer.
};

// Receives the reply of a repeated request, and compares its start with a trace.
class RepeatedReply final : public ReplyChannel {
 public:
  // The rest goes to `client`. If that is null, the trace must cover the whole reply.
  RepeatedReply(const ReplyTrace& expected, ReplyChannel* client);

  // Fails once the reply is known to differ.
  Result<void> flush() override;
  // Takes the reply's last packets. Returns false if it differs; `client` has then got nothing.
  bool finish_reply() { return take_packets() && actual_.byte_count == expected_.byte_count; }

 private:
  bool take_packets();

  const ReplyTrace expected_;
  ReplyChannel* const client_;
  ReplyTrace actual_;
};

}  // namespace tenantdb::mysql
