#pragma once

#include <string>

namespace tenantdb::net {

inline constexpr unsigned kHttpOk = 200;

struct HttpRequest {
  std::string method;
  std::string target;
  std::string body;  // JSON, or empty.
};

struct HttpResponse {
  unsigned status = 0;
  std::string body;
};

}  // namespace tenantdb::net
