#include "net/handshake_executor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace tenantdb::net {
namespace {

constexpr std::size_t kMinHandshakeConcurrency = 4;
// A step that takes the first time shows a backlog, which then counts for the second.
constexpr Duration kSlowStepTime = 100ms;
constexpr Duration kBacklogDuration = 500ms;

std::size_t get_concurrency(const Runtime& runtime) {
  return std::max(kMinHandshakeConcurrency, runtime.get_loop_count());
}

Result<bool> run_with_permit(Semaphore& permits, TimePoint deadline,
                             absl::FunctionRef<Result<bool>()> function) {
  if (!permits.acquire_until(deadline)) {
    return Error{ErrorCode::kTimeout, "timed out behind other TLS handshakes"};
  }
  const absl::Cleanup release_permit = [&] { permits.release(); };
  return function();
}

}  // namespace

HandshakeExecutor::HandshakeExecutor(Runtime& runtime)
    : runtime_(runtime),
      permits_(get_concurrency(runtime)),
      admissions_(get_concurrency(runtime)) {}

Result<bool> HandshakeExecutor::run_step(TimePoint deadline, bool is_continuation,
                                         absl::FunctionRef<Result<bool>()> step) {
  const absl::Cleanup record_delay = [this, start_time = runtime_.now()] {
    if (const TimePoint now = runtime_.now(); now - start_time >= kSlowStepTime) {
      backlog_end_time_ = now + kBacklogDuration;
    }
  };
  const auto execute = [&] { return execute_step(deadline, step); };
  return is_continuation ? execute() : run_with_permit(admissions_, deadline, execute);
}

Result<bool> HandshakeExecutor::execute_step(TimePoint deadline,
                                             absl::FunctionRef<Result<bool>()> step) {
  return run_with_permit(permits_, deadline, [&] {
    Result<bool> result = false;
    pool_.execute([&] { result = step(); });
    return result;
  });
}

}  // namespace tenantdb::net
