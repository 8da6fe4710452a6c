#include "sql/session/crash_guard.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/resources/resource_governor.h"
#include "base/resources/session_meter.h"
#include "sql/error.h"
#include "sql/parser/lexer.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

// All of an account's sessions need these, and their text cannot be the cause of a crash.
bool delimits_transaction(std::string_view text) {
  static constexpr std::string_view kKeywords[] = {"begin", "start", "commit", "rollback"};
  constexpr std::size_t kMaxPrefixBytes = 64;
  const bool is_compound =
      ascii::to_lower(text.substr(0, kMaxPrefixBytes)).find("atomic") != std::string::npos;
  return !is_compound && std::ranges::any_of(kKeywords, [&](std::string_view keyword) {
    return ascii::equals_ignoring_case(ascii::skip_spaces(text).substr(0, keyword.size()), keyword);
  });
}

// Literals, and what separates, groups or negates them.
bool is_ignored_token(const Token& token) {
  static constexpr std::string_view kSpellings[] = {",", "(", ")", ";", "-", "?", "NULL"};
  return token.type >= TokenType::kInteger ||
         std::ranges::any_of(kSpellings,
                             [&](std::string_view text) { return token.matches(text); });
}

}  // namespace

std::uint64_t compute_statement_fingerprint(std::string_view account_name, std::string_view text) {
  std::uint64_t fingerprint = compute_hash64(account_name);
  Lexer lexer(text, {});
  for (Token token = lexer.read_token();
       token.type != TokenType::kEnd && token.type != TokenType::kInvalid;
       token = lexer.read_token()) {
    if (!is_ignored_token(token)) {
      std::array<char, 64> word;  // A prefix suffices for longer tokens.
      const auto end = std::ranges::transform(token.text.substr(0, word.size()), word.begin(),
                                              absl::ascii_tolower)
                           .out;
      fingerprint = compute_hash64({word.begin(), end}, fingerprint);
    }
  }
  return fingerprint;
}

CrashGuard::CrashGuard(std::string_view text)
    : meter_(SessionMeter::get_current()),
      outer_text_(meter_ != nullptr ? meter_->get_statement() : "") {
  set_statement(text);
}

void CrashGuard::set_statement(std::string_view text) {
  SessionMeter* const meter = SessionMeter::get_current();
  if (meter == nullptr) return;
  StatementQuarantine& quarantine = meter->get_governor().get_quarantine();
  if (!quarantine.is_empty() && !delimits_transaction(text) &&
      quarantine.contains_statement(compute_statement_fingerprint(meter->get_account()->name, text),
                                    std::chrono::steady_clock::now())) [[unlikely]] {
    throw_error(ErrorNumber::kUnknownError,
                "This statement has crashed a server, and is refused for {} seconds",
                StatementQuarantine::kDuration / 1s);
  }
  meter->set_statement(text);
}

CrashGuard::~CrashGuard() {
  if (meter_ != nullptr) meter_->set_statement(outer_text_);
}

}  // namespace tenantdb::sql
