#pragma once

#include <cstdint>
#include <string_view>

namespace tenantdb {
class SessionMeter;
}

namespace tenantdb::sql {

// Identifies an account's statement regardless of its literals, the lengths of lists of literals,
// letter case, spacing and comments. It takes no lock and allocates nothing.
std::uint64_t compute_statement_fingerprint(std::string_view account_name, std::string_view text);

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
