#pragma once

#include <string>
#include <string_view>

namespace tenantdb::net {

inline constexpr unsigned kHttpOk = 200;
// The trailer field that explains why a streamed response ended early.
inline constexpr std::string_view kErrorTrailer = "Tenantdb-Error";

struct HttpRequest {
  std::string method;
  std::string target;
  std::string body;
};

struct HttpResponse {
  unsigned status = 0;
  std::string body;
};

}  // namespace tenantdb::net
