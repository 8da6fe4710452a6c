#include "cluster/replication/history_service.h"

#include "cluster/peer_protocol.h"
#include "cluster/replication/chunk_codec.h"

namespace tenantdb::cluster {
namespace {

// After this time without an answer, the next source is asked.
constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kSendTimeout = 60s;

Result<void> send_range(ReplicationContext& context, txn::Account& copy,
                        changelog::HistoryRange range, net::RpcStream& stream) {
  ChunkEncoder encoder;
  for (const std::uint64_t end = range.offset + range.size; range.offset < end;) {
    range.size = std::min(kChunkBytes, end - range.offset);
    TDB_ASSIGN(std::string chunk, copy.read_history_range(range));
    context.transfers.pace_transfer(chunk.size());
    range.offset += chunk.size();
    context.sent_bytes += chunk.size();
    encoder.encode_chunk(chunk, stream.get_link_bytes_per_second());
    TDB_TRY(stream.send(chunk, context.runtime.now() + kSendTimeout));
  }
  return {};
}

}  // namespace

Result<std::vector<CopyLocation>> read_history_sources(txn::Account& copy) {
  TDB_ASSIGN(const std::string bytes, copy.read_history_sources());
  wire::HistorySources message;
  if (!message.ParseFromString(bytes)) {
    return make_error(ErrorCode::kCorruption, "malformed history sources: size={}", bytes.size());
  }
  std::vector<CopyLocation> sources;
  for (const wire::HistorySources::Source& source : message.sources()) {
    sources.push_back({source.server(), CopyId{source.copy_id()}});
  }
  return sources;
}

Result<void> serve_history(ReplicationContext& context, net::RpcStream& stream) {
  wire::HistoryRequest request;
  TDB_TRY(receive_message(stream, request, context.runtime.now() + kSendTimeout));
  const auto copy =
      context.store.find_copy({AccountId{request.account_id()}, CopyId{request.copy_id()}});
  if (!copy || copy->get_quarantine_reason()) {
    return make_error(ErrorCode::kFailedPrecondition, "the copy is {}: server={} copy_id={:016x}",
                      copy ? "quarantined" : "missing", context.identity.name, request.copy_id());
  }
  TDB_TRY(stream.send({}));
  changelog::HistoryRange range{.database = DatabaseId{request.database_id()},
                                .offset = request.offset(),
                                .size = request.size()};
  if (request.has_staging_id()) {
    range.staging = changelog::StagingId{request.staging_id()};
  }
  return context.runtime.run_blocking([&] { return send_range(context, *copy, range, stream); });
}

Result<std::unique_ptr<net::RpcStream>> request_history(ReplicationContext& context,
                                                        AccountId account_id,
                                                        const CopyLocation& source,
                                                        const changelog::HistoryRange& range) {
  const Result<std::string> address =
      context.addresses.resolve_address(source.server, context.directory.make_deadline());
  if (!address.ok()) {
    return Error{ErrorCode::kUnavailable, address.error().message};
  }
  wire::HistoryRequest request;
  request.set_account_id(to_number(account_id));
  request.set_copy_id(to_number(source.copy_id));
  request.set_database_id(to_number(range.database));
  request.set_offset(range.offset);
  request.set_size(range.size);
  if (range.staging) {
    request.set_staging_id(to_number(*range.staging));
  }
  auto stream = context.rpc.open_stream(*address, net::Lane::kDownload, kHistoryMethod);
  TDB_TRY(send_message(*stream, request));
  TDB_TRY(stream->receive(context.runtime.now() + kAnswerTimeout));
  return stream;
}

}  // namespace tenantdb::cluster
