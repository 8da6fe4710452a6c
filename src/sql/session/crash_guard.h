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

  // Replaces the text of the calling task's guard, and throws as the constructor does. `text` must
  // outlive the guard.
  static void set_statement(std::string_view text);

 private:
  SessionMeter* const meter_;
  const std::string_view outer_text_;
};

}  // namespace tenantdb::sql
