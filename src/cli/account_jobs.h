#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <string>

#include "base/sync.h"
#include "cli/admin_client.h"

namespace tenantdb::cli {

// The progress and the failures of a command that works on many accounts, and continues when some
// fail. Thread-safe.
class AccountJobs {
 public:
  explicit AccountJobs(std::size_t account_count) : account_count_(account_count) {}

  // Calls `job` with each index below `job_count`, on threads, and shows a progress bar meanwhile.
  void run_jobs(Runtime& runtime, std::size_t job_count, std::size_t concurrency,
                absl::FunctionRef<void(std::size_t)> job,
                absl::FunctionRef<std::string()> describe_progress);
  // Call it once for each account.
  void record_result(const std::string& account_name, const Result<void>& result);

  // Objects with the members "account" and "error".
  json::array list_failures() const;
  // `participle` completes "… accounts were not".
  Result<void> check_success(std::string_view participle) const;

 private:
  const std::size_t account_count_;
  std::atomic<std::size_t> finished_count_ = 0;
  mutable Mutex mutex_;
  json::array failures_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::cli
