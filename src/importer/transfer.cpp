#include "importer/transfer.h"

#include <cstdlib>
#include <thread>

#include "importer/source/account.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRetryInterval = 100ms;

}  // namespace

bool is_transient(const Error& error) {
  switch (error.code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kNotOwner:
    case ErrorCode::kCancelled:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kAborted:
    case ErrorCode::kLockTimeout:
    case ErrorCode::kNotFound:
      return true;
    default:
      return false;
  }
}

Result<void> retry_attempts(absl::FunctionRef<Result<void>()> run_attempt, const int& round_count,
                            Duration timeout, ProgressListener& progress) {
  std::string last_message;
  int last_round_count = -1;
  for (TimePoint deadline;; std::this_thread::sleep_for(kRetryInterval)) {
    Result<void> result = run_attempt();
    if (std::exchange(last_round_count, round_count) != round_count) {
      deadline = Clock::now() + timeout;
    }
    if (result || !is_transient(result.error()) || Clock::now() >= deadline) {
      return result;
    }
    if (std::exchange(last_message, result.error().message) != result.error().message) {
      progress.report_retry(last_message);
    }
  }
}

Error make_round_limit_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the copy was outdated or interrupted {} times, for the reasons above",
                    kMaxRoundCount);
}

Result<void> change_events(Connection& server, const std::vector<std::string>& statements) {
  for (const std::string& statement : statements) {
    if (Result<void> result = server.execute(statement); !result.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(result);
    }
  }
  return server.execute(kSourceSettings);
}

// Its output must not mix with the result. An account's name needs no quotes.
void SwitchCommand::start_process() {
  if (!text_.empty() && !status_.valid()) {
    const std::string script = fmt::format(
        "unset MYSQL_PWD; export TENANTDB_ACCOUNT={}; exec >&2; {}", account_name_, text_);
    status_ = std::async(std::launch::async, [script] { return std::system(script.c_str()); });
  }
}

Result<void> SwitchCommand::wait_for_exit() {
  if (const int status = status_.valid() ? status_.get() : 0; status != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the --on-switch command failed: exit_code={}", WEXITSTATUS(status));
  }
  return {};
}

}  // namespace tenantdb::importer
