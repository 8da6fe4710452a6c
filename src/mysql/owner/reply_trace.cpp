#include "mysql/owner/reply_trace.h"

#include <algorithm>

#include "base/hash.h"
#include "mysql/forwarding.pb.h"
#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {
namespace {

// Calls `visitor` with each untraced offset of `writer` that lies in `bytes`, relative to `bytes`.
void visit_untraced_offsets(const PacketWriter& writer, std::string_view bytes,
                            const auto& visitor) {
  const auto start = static_cast<std::size_t>(bytes.data() - writer.get_bytes().data());
  const std::vector<std::size_t>& offsets = writer.get_untraced_offsets();
  for (auto offset = std::ranges::lower_bound(offsets, start);
       offset != offsets.end() && *offset - start < bytes.size(); ++offset) {
    visitor(*offset - start);
  }
}

}  // namespace

std::optional<ReplyTrace> ReplyTrace::decode(std::string_view trace,
                                             std::string& statement_inputs) {
  wire::Trace fields;
  if (!fields.ParseFromArray(trace.data(), static_cast<int>(trace.size()))) {
    return std::nullopt;
  }
  statement_inputs = fields.statement_inputs();
  return ReplyTrace{static_cast<std::uint8_t>(fields.first_sequence_id()), fields.reply_bytes(),
                    fields.reply_hash(), fields.ends_inside_packet(),
                    fields.has_initial_status_flags()
                        ? std::optional<std::uint16_t>(fields.initial_status_flags())
                        : std::nullopt};
}

void ReplyTrace::encode(const sql::Session& session, std::string& trace) const {
  wire::Trace fields;
  session.export_inputs(*fields.mutable_statement_inputs());
  fields.set_first_sequence_id(first_sequence_id);
  fields.set_reply_bytes(byte_count);
  fields.set_reply_hash(hash);
  fields.set_ends_inside_packet(ends_inside_packet);
  if (initial_status_flags) {
    fields.set_initial_status_flags(*initial_status_flags);
  }
  fields.SerializeToString(&trace);
}

void ReplyTrace::take_piece(std::string_view& packets, const PacketWriter& writer) {
  const std::string_view piece = packets.substr(0, kPieceBytes);
  packets.remove_prefix(piece.size());
  byte_count += piece.size();
  std::string masked_piece;
  visit_untraced_offsets(writer, piece, [&](std::size_t offset) {
    if (masked_piece.empty()) {
      masked_piece = piece;
    }
    masked_piece[offset] = static_cast<char>(masked_piece[offset] & ~kStatusMoreResults);
  });
  hash = compute_hash64(masked_piece.empty() ? piece : masked_piece, hash);
  ends_inside_packet = !packets.empty();
}

TracedReply::TracedReply(const Request& request, const sql::Session& session, ReplyChannel& target,
                         std::vector<std::string>& traces)
    : ReplyChannel(target.get_writer()),
      session_(session),
      target_(target),
      traces_(traces),
      reply_{.first_sequence_id = get_writer().get_sequence_id(),
             .initial_status_flags = get_status_flags(session.get_status())},
      traced_bytes_(get_writer().get_bytes().size()) {
  traces_.resize(1);
  traces_.back() = request.trace;
  if (std::string inputs; !request.trace.empty()) [[unlikely]] {
    reply_ = ReplyTrace::decode(request.trace, inputs).value_or(reply_);
  }
}

Result<void> TracedReply::flush() {
  update_trace();
  traced_bytes_ = 0;
  target_.raise_requested_timeout(session_.get_write_timeout());
  return target_.flush();
}

void TracedReply::update_trace() {
  std::string_view packets = get_writer().get_bytes().substr(traced_bytes_);
  if (packets.empty()) {
    reply_.encode(session_, traces_.back());  // A suspended call has inputs all the same.
  }
  for (std::size_t piece_count = 1; !packets.empty(); ++piece_count) {
    reply_.take_piece(packets, get_writer());
    traces_.resize(piece_count);
    reply_.encode(session_, traces_.back());
  }
}

RepeatedReply::RepeatedReply(const ReplyTrace& expected, ReplyChannel* client)
    : expected_(expected), client_(client) {
  get_writer().set_sequence_id(expected.first_sequence_id);
}

Result<void> RepeatedReply::flush() {
  if (!take_packets()) {
    return Error{ErrorCode::kAborted, "the reply differs from the one that the client has"};
  }
  return client_ != nullptr && !client_->get_writer().get_bytes().empty() ? client_->flush()
                                                                          : Result<void>();
}

bool RepeatedReply::take_packets() {
  const auto has_matched = [this] {
    return actual_.byte_count == expected_.byte_count && actual_.hash == expected_.hash;
  };
  PacketWriter& writer = get_writer();
  std::string_view packets = writer.get_bytes();
  while (!packets.empty() && (client_ == nullptr || !has_matched())) {
    actual_.take_piece(packets, writer);
  }
  if (!packets.empty()) {
    PacketWriter& client_writer = client_->get_writer();
    visit_untraced_offsets(writer, packets, [&](std::size_t offset) {
      client_writer.add_untraced_offset(client_writer.get_bytes().size() + offset);
    });
    client_writer.append_packets(packets, writer.get_sequence_id());
  }
  writer.clear();
  return actual_.byte_count < expected_.byte_count || has_matched();
}

}  // namespace tenantdb::mysql
