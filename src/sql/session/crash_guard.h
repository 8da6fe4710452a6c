#pragma once

#include <string_view>

namespace tenantdb {
class SessionMeter;
}

namespace tenantdb::sql {

// Attributes a crash during its lifetime to the statement `text`.
class CrashGuard {
 public:
  // Throws error 1105 if the statement has recently crashed another server.
  explicit CrashGuard(std::string_view text);
  CrashGuard(const CrashGuard&) = delete;
  ~CrashGuard();

 private:
  SessionMeter* const meter_;
};

}  // namespace tenantdb::sql
