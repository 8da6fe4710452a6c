#include "cluster/peer_protocol.h"

#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {

Result<void> send_message(net::RpcStream& stream, const google::protobuf::MessageLite& message,
                          TimePoint deadline) {
  return stream.send(message.SerializeAsString(), deadline);
}

Result<void> receive_message(net::RpcStream& stream, google::protobuf::MessageLite& message,
                             TimePoint deadline) {
  TDB_ASSIGN(const std::string bytes, stream.receive(deadline));
  if (!message.ParseFromString(bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed peer message: type={} size={}",
                      message.GetTypeName(), bytes.size());
  }
  return {};
}

Result<wire::RouteAnswer> query_routes(net::RpcNode& rpc, const std::string& address,
                                       const wire::RouteQuery& query, TimePoint deadline) {
  const auto stream = rpc.open_stream(address, net::Lane::kControl, kRouteQueryMethod);
  TDB_TRY(send_message(*stream, query, deadline));
  wire::RouteAnswer answer;
  TDB_TRY(receive_message(*stream, answer, deadline));
  return answer;
}

wire::Record to_wire(const AccountRecord& record) {
  wire::Record message;
  message.set_value(encode_record(record));
  message.set_revision(to_number(record.revision));
  message.set_is_unstored(!record.is_stored);
  return message;
}

wire::Head to_wire(const changelog::Head& head) {
  wire::Head message;
  message.set_sequence(to_number(head.sequence));
  message.set_hash(head.hash);
  return message;
}

wire::Failure to_wire(const Error& error) {
  wire::Failure message;
  message.set_code(to_number(error.code));
  message.set_message(error.message);
  return message;
}

Result<AccountRecord> from_wire(const wire::Record& message) {
  TDB_ASSIGN(AccountRecord record,
             decode_account({"(from a peer)", message.value(), Revision{message.revision()}}));
  record.is_stored = !message.is_unstored();
  return record;
}

changelog::Head from_wire(const wire::Head& message) {
  return {Sequence{message.sequence()}, message.hash()};
}

Error from_wire(const wire::Failure& message) {
  return {static_cast<ErrorCode>(message.code()), message.message()};
}

}  // namespace tenantdb::cluster
