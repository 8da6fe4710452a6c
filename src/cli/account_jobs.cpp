#include "cli/account_jobs.h"

#include "base/task_group.h"
#include "cli/output.h"

namespace tenantdb::cli {

void AccountJobs::run_jobs(Runtime& runtime, std::size_t job_count, std::size_t concurrency,
                           absl::FunctionRef<void(std::size_t)> job,
                           absl::FunctionRef<std::string()> describe_progress) {
  Event finished;
  TaskGroup runner(runtime);
  runner.spawn_thread("jobs", [&] {
    run_in_parallel(runtime, job_count, concurrency, job, Placement::kOwnThread);
    finished.set();
  });
  ProgressBar progress;
  while (!finished.wait_until(runtime.now() + 200ms)) {
    const std::size_t count = finished_count_;
    progress.update(
        count, account_count_,
        fmt::format("{} of {} accounts, {}", count, account_count_, describe_progress()));
  }
}

void AccountJobs::record_result(const std::string& account_name, const Result<void>& result) {
  ++finished_count_;
  if (!result) {
    const std::lock_guard guard(mutex_);
    failures_.push_back({{"account", account_name}, {"error", result.error().message}});
  }
}

json::array AccountJobs::list_failures() const {
  const std::lock_guard guard(mutex_);
  return failures_;
}

Result<void> AccountJobs::check_success(std::string_view participle) const {
  const std::lock_guard guard(mutex_);
  if (!failures_.empty()) {
    return make_error(ErrorCode::kUnavailable, "{} of {} accounts were not {}", failures_.size(),
                      account_count_, participle);
  }
  return {};
}

}  // namespace tenantdb::cli
