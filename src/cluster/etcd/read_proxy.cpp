#include "cluster/etcd/read_proxy.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/etcd/api.pb.h"
#include "cluster/etcd/methods.h"

namespace tenantdb::cluster::etcd {
namespace {

constexpr const char* kProxyMethod = "cluster.v1.directory_read";
constexpr Duration kMinReadTimeout = 1s;

Error make_read_only_error() {
  return {ErrorCode::kPermissionDenied, "a gateway may only read the directory"};
}

void add_entry(RangeResponse& response, const DirectoryEntry& entry) {
  KeyValue& added = *response.add_kvs();
  added.set_key(entry.key);
  added.set_value(entry.value);
  added.set_mod_revision(to_number(entry.revision));
}

Result<std::string> read_keys(Directory& store, const TxnRequest& request, TimePoint deadline) {
  std::vector<std::string> keys;
  for (const RequestOp& operation : request.success()) {
    if (!operation.has_request_range()) {
      return make_read_only_error();
    }
    keys.push_back(operation.request_range().key());
  }
  if (!request.compare().empty() || keys.empty() || keys.size() > kMaxStoreOperations) {
    return make_read_only_error();
  }
  TDB_ASSIGN(const auto entries, store.get_urgent_entries(keys, deadline));
  TxnResponse response;
  response.mutable_header()->set_revision(to_number(entries.front().read_revision));
  for (const DirectoryEntry& entry : entries) {
    RangeResponse& range = *response.add_responses()->mutable_response_range();
    if (entry.revision != kAbsent) {
      add_entry(range, entry);
    }
  }
  return response.SerializeAsString();
}

Result<std::string> read_range(Directory& store, const RangeRequest& request, TimePoint deadline) {
  TDB_ASSIGN(const DirectoryPage page,
             store.get_range(request.key(), request.range_end(), request.limit(), deadline));
  RangeResponse response;
  response.mutable_header()->set_revision(to_number(page.read_revision));
  response.set_more(page.has_more);
  for (const DirectoryEntry& entry : page.entries) {
    add_entry(response, entry);
  }
  return response.SerializeAsString();
}

Result<std::string> answer_request(Directory& store, const std::string& message,
                                   TimePoint deadline) {
  ProxyRequest request;
  if (request.ParseFromString(message)) {
    if (TxnRequest keys;
        request.method() == kTransactionMethod && keys.ParseFromString(request.message())) {
      return read_keys(store, keys, deadline);
    }
    if (RangeRequest range;
        request.method() == kRangeMethod && range.ParseFromString(request.message())) {
      return read_range(store, range, deadline);
    }
  }
  return make_read_only_error();
}

// Each call has a stream of its own.
class ProxyConnection final : public net::GrpcConnection {
 public:
  ProxyConnection(net::RpcNode& rpc, std::string address)
      : rpc_(rpc), address_(std::move(address)) {}

  Result<net::GrpcResponse> call(std::string_view method, std::string_view message,
                                 TimePoint deadline) override {
    const auto stream = rpc_.open_stream(address_, net::Lane::kControl, kProxyMethod);
    {
      const std::lock_guard guard(mutex_);
      if (is_shut_down_) {
        return Error{ErrorCode::kCancelled, "the connection has been shut down"};
      }
      streams_.push_back(stream.get());
    }
    const absl::Cleanup remove_stream = [&] {
      const std::lock_guard guard(mutex_);
      std::erase(streams_, stream.get());
    };
    ProxyRequest request;
    request.set_method(std::string(method));
    request.set_message(std::string(message));
    TDB_TRY(stream->send(request.SerializeAsString(), deadline));
    TDB_ASSIGN(std::string response, stream->receive(deadline));
    return net::GrpcResponse{.message = std::move(response)};
  }

  bool is_reusable() const override { return true; }

  void shut_down() override {
    const std::lock_guard guard(mutex_);
    is_shut_down_ = true;
    for (net::RpcStream* stream : streams_) {
      stream->close();
    }
  }

 private:
  net::RpcNode& rpc_;
  const std::string address_;
  Mutex mutex_;
  std::vector<net::RpcStream*> streams_ TDB_GUARDED_BY(mutex_);
  bool is_shut_down_ TDB_GUARDED_BY(mutex_) = false;
};

}  // namespace

void register_read_proxy(Runtime& runtime, net::RpcNode& rpc, Directory& store) {
  rpc.register_stream_handler(
      kProxyMethod,
      [&runtime, &store](net::RpcStream& stream) -> Result<void> {
        while (true) {
          TDB_ASSIGN(const std::string request, stream.receive());
          const TimePoint deadline = runtime.now() + store.get_timeout(kMinReadTimeout);
          TDB_ASSIGN(const std::string response, answer_request(store, request, deadline));
          TDB_TRY(stream.send(response));
        }
      },
      net::PeerRole::kGateway);
}

Connector make_proxy_connector(net::RpcNode& rpc) {
  return [&rpc](const std::string& address,
                TimePoint /*deadline*/) -> Result<std::unique_ptr<net::GrpcConnection>> {
    return std::unique_ptr<net::GrpcConnection>(std::make_unique<ProxyConnection>(rpc, address));
  };
}

}  // namespace tenantdb::cluster::etcd
