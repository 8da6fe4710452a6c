#include "mysql/login_queue.h"

#include <algorithm>

#include "base/event_loop.h"

namespace tenantdb::mysql {
namespace {

// A burst that ends sooner, such as every pool reconnecting at once, is served in full.
constexpr Duration kOverloadGracePeriod = 3s;
// The connections of a pool that waits for its replies are no overload, however slow those are.
constexpr std::size_t kMinWaiterLimit = 256;
// Established sessions may keep a loop busy for good, and must not lock new ones out.
constexpr Duration kMaxAdmissionInterval = 4ms;
// A longer iteration is a pause of the process.
constexpr Duration kMaxIterationDuration = 100ms;
constexpr Duration kRateInterval = 500ms;
// About 20 runnable sessions, which keep a loop busy.
constexpr Duration kMaxLoopBacklog = 600us;

// A loop keeps its iterations short however many sessions are runnable.
bool is_loop_saturated() {
  return EventLoop::get_backlog_time() >= kMaxLoopBacklog;
}

}  // namespace

LoginQueue::LoginQueue(Runtime& runtime, Duration max_backlog)
    : runtime_(runtime),
      max_backlog_(max_backlog),
      shards_(runtime.get_loop_count()),
      dispatchers_(runtime) {}

bool LoginQueue::wait_for_turn(AccountId account) {
  const std::size_t loop_index = runtime_.get_current_loop_index();
  Shard& shard = shards_[loop_index];
  std::unique_lock lock(shard.lock);
  const bool needs_dispatcher = !std::exchange(shard.has_dispatcher, true);
  Waiter waiter;
  if (needs_dispatcher && !is_loop_saturated()) {
    waiter.is_admitted = true;
    waiter.decided.set();
  } else {
    add_waiter(shard, account, waiter);
  }
  // Two for each arrival shrink the queue, but only while logins keep arriving.
  for (int count = 0; count < 2 && shard.overload_duration > kOverloadGracePeriod &&
                      shard.waiter_count > shard.max_waiter_count;
       ++count) {
    finish_waiter(shard, shard.queue_sizes.rbegin()->second, /*is_admitted=*/false);
  }
  lock.unlock();
  if (needs_dispatcher) {
    dispatchers_.spawn_on_loop(loop_index, "login queue",
                               [this, &shard] { run_dispatcher(shard); });
  }
  waiter.decided.wait();
  return waiter.is_admitted;
}

void LoginQueue::run_dispatcher(Shard& shard) {
  TimePoint time = runtime_.now();
  Duration interval_duration{};
  Duration unused_duration{};      // Has not yet counted toward a login.
  std::size_t admitted_count = 0;  // In `interval_duration`.
  std::unique_lock lock(shard.lock);
  shard.max_waiter_count = kMinWaiterLimit;
  while (shard.waiter_count > 0) {
    const TimePoint previous_time = std::exchange(time, runtime_.now());
    const Duration elapsed = std::min(time - previous_time, kMaxIterationDuration);
    unused_duration += elapsed;
    auto count = std::max<Duration::rep>(unused_duration / kMaxAdmissionInterval,
                                         is_loop_saturated() ? 0 : 1);
    for (; count > 0 && shard.waiter_count > 0; --count) {
      unused_duration = {};
      shard.turns.splice(shard.turns.end(), shard.turns, shard.turns.begin());
      finish_waiter(shard, shard.turns.back(), /*is_admitted=*/true);
      ++admitted_count;
    }
    if ((interval_duration += elapsed) >= kRateInterval) {
      shard.max_waiter_count =
          std::max<std::size_t>(kMinWaiterLimit, std::exchange(admitted_count, 0) * max_backlog_ /
                                                     std::exchange(interval_duration, {}));
    }
    // Refusals hold the queue at its limit, which must not count as the end of the overload.
    if (shard.waiter_count > shard.max_waiter_count) {
      shard.overload_duration += elapsed;
    } else if (shard.waiter_count < shard.max_waiter_count / 2) {
      shard.overload_duration = {};
    }
    lock.unlock();
    get_current_task().yield();
    lock.lock();
  }
  shard.overload_duration = {};
  shard.has_dispatcher = false;
}

void LoginQueue::add_waiter(Shard& shard, AccountId account, Waiter& waiter) {
  const auto [entry, is_new] = shard.queues.try_emplace(account);
  AccountQueue& queue = entry->second;
  if (is_new) {
    queue.turn = shard.turns.insert(shard.turns.end(), account);
  }
  shard.queue_sizes.erase({queue.waiters.size(), account});
  queue.waiters.push_back(&waiter);
  shard.queue_sizes.emplace(queue.waiters.size(), account);
  ++shard.waiter_count;
}

void LoginQueue::finish_waiter(Shard& shard, AccountId account, bool is_admitted) {
  AccountQueue& queue = shard.queues.at(account);
  Waiter& waiter = *queue.waiters.front();
  shard.queue_sizes.erase({queue.waiters.size(), account});
  queue.waiters.pop_front();
  if (queue.waiters.empty()) {
    shard.turns.erase(queue.turn);
    shard.queues.erase(account);
  } else {
    shard.queue_sizes.emplace(queue.waiters.size(), account);
  }
  --shard.waiter_count;
  waiter.is_admitted = is_admitted;
  waiter.decided.set();
}

}  // namespace tenantdb::mysql
