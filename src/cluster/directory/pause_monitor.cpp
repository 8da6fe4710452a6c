#include "cluster/directory/pause_monitor.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kTickInterval = 100ms;
// A shorter gap between ticks is too short for an owner to remove this server as its standby.
constexpr Duration kMinPause = 200ms;
constexpr Duration kReadTimeout = 1s;
// Messages that were sent during the pause arrive within this time after it.
constexpr Duration kBufferedMessageDelay = 1s;

}  // namespace

PauseMonitor::PauseMonitor(Runtime& runtime, Directory& directory,
                           std::function<void(std::uint64_t)> on_new_term)
    : runtime_(runtime), directory_(directory), on_new_term_(std::move(on_new_term)) {}

void PauseMonitor::start(TaskGroup& tasks, Event& stopped) {
  if (directory_.get_term() == 0) {
    return;
  }
  // On a thread of its own, so that a busy event loop does not count as a pause.
  tasks.spawn_thread("pause monitor", [this, &stopped] {
    do {
      record_tick();
    } while (!stopped.wait_until(runtime_.now() + kTickInterval));
  });
  tasks.spawn("term comparison", [this, &stopped] {
    while (!stopped.wait_until(runtime_.now() + kTickInterval)) {
      std::ignore = compare_terms();  // The next iteration repeats it.
    }
  });
}

void PauseMonitor::record_tick() {
  const std::uint64_t term = directory_.get_term();  // Before the clock, so it predates any pause.
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  detect_pause(now);
  tick_time_ = now;
  if (!pending_pause_end_) {
    term_ = term;
  }
}

void PauseMonitor::detect_pause(TimePoint now) {
  if (now - kMinPause > tick_time_) {
    pending_pause_end_ = tick_time_ = now;
  }
}

Result<void> PauseMonitor::compare_terms() {
  const TimePoint now = runtime_.now();
  std::optional<TimePoint> pause_end;
  {
    const std::lock_guard guard(lock_);
    detect_pause(now);
    pause_end = pending_pause_end_;
  }
  if (!pause_end) {
    return {};
  }
  TDB_TRY(directory_.get_entries({}, now + directory_.get_timeout(kReadTimeout)));
  const std::uint64_t term = directory_.get_term();
  std::uint64_t previous_term = 0;
  {
    const std::lock_guard guard(lock_);
    previous_term = std::exchange(term_, term);
    if (term != previous_term) {
      new_term_pause_end_ = std::max(new_term_pause_end_, pending_pause_end_);
      on_new_term_(term);
    }
    if (pending_pause_end_ == pause_end) {
      pending_pause_end_.reset();
    }
  }
  if (term != previous_term) {
    log_warning(
        "etcd restarted or held an election while this process was paused, so it takes over no "
        "account until it has heard from the owner: previous_term={} term={}",
        previous_term, term);
  }
  return {};
}

std::optional<TimePoint> PauseMonitor::get_required_contact_time() {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  detect_pause(now);
  const std::optional<TimePoint> pause_end = std::max(pending_pause_end_, new_term_pause_end_);
  return pause_end ? std::optional(*pause_end + kBufferedMessageDelay) : std::nullopt;
}

}  // namespace tenantdb::cluster
