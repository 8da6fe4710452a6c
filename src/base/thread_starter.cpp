#include "base/thread_starter.h"

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/log.h"
#include "base/thread_setup.h"

namespace tenantdb {
namespace {

constexpr Duration kRetryInterval = 10ms;

using SharedFunction = std::shared_ptr<TaskFunction>;

bool try_start_thread(const SharedFunction& function) {
  try {
    std::thread([function] { std::exchange(*function, nullptr)(); }).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

class RetryQueue {
 public:
  RetryQueue() {
    std::thread([this] { retry_starts(); }).detach();
  }

  void add_function(SharedFunction function) {
    const std::lock_guard guard(mutex_);
    functions_.push_back(std::move(function));
    has_functions_.notify_one();
  }

 private:
  [[noreturn]] void retry_starts() {
    set_up_thread("thread starter", ThreadKind::kBackground);
    while (true) {
      std::unique_lock lock(mutex_);
      has_functions_.wait(lock, [this] { return !functions_.empty(); });
      const std::deque<SharedFunction> functions = std::exchange(functions_, {});
      lock.unlock();
      log_warning("the system refuses new threads, retrying: waiting_count={}", functions.size());
      for (const SharedFunction& function : functions) {
        while (!try_start_thread(function)) {
          std::this_thread::sleep_for(kRetryInterval);
        }
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable has_functions_;
  std::deque<SharedFunction> functions_;
};

}  // namespace

void start_thread(TaskFunction function) {
  // Its own thread must exist before threads run out.
  static auto& retries = *new RetryQueue;
  auto shared = std::make_shared<TaskFunction>(std::move(function));
  if (!try_start_thread(shared)) {
    retries.add_function(std::move(shared));
  }
}

}  // namespace tenantdb
