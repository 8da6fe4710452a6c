#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "net/network.h"

namespace tenantdb::net {

// The ALPN identifier that a TLS connection must offer to reach a gRPC server.
inline constexpr std::string_view kHttp2Protocol = "h2";

enum class GrpcStatus : std::uint8_t { kOk = 0, kInvalidArgument = 3 };

struct GrpcResponse {
  GrpcStatus status = GrpcStatus::kOk;
  std::string message;  // Serialized, or with another status than kOk the error's text.
};

// A connection for concurrent unary gRPC calls. Thread-safe.
class GrpcConnection {
 public:
  virtual ~GrpcConnection() = default;

  // `method` is "/package.Service/Method". After an error, the server may or may not run the call.
  virtual Result<GrpcResponse> call(std::string_view method, std::string_view message,
                                    TimePoint deadline) = 0;
  // Whether another call may follow. A timeout cancels only its own call.
  virtual bool is_reusable() const = 0;
  // Makes current and later calls fail.
  virtual void shut_down() = 0;
};

Result<std::unique_ptr<GrpcConnection>> open_grpc_connection(Network& network,
                                                             const std::string& address,
                                                             TimePoint deadline);

}  // namespace tenantdb::net
