#include "cluster/directory/write_pacer.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::cluster {
namespace {

// How often the waiters' urgency is checked.
constexpr Duration kPollInterval = 5ms;
// About the time that etcd takes for one full transaction.
constexpr Duration kToleratedDelay = 25ms;
// The pause after a round is this multiple of the delay beyond that. With the smallest rounds, 160
// servers then keep an etcd of 8,500 puts a second busy at a delay of about 100 ms.
constexpr int kPauseFactor = 8;
constexpr Duration kMaxPause = 2s;
// A write that waits for a silent peer does not hold up the others for longer.
constexpr Duration kRoundTimeout = 1s;
constexpr Duration kMinPostponement = 250ms;
constexpr Duration kPostponementSpread = 1s;
// Repeated postponements leave most of the time to the writes.
constexpr Duration kPostponementInterval = 5s;

}  // namespace

void WritePacer::run_write(absl::FunctionRef<Urgency()> get_urgency,
                           absl::FunctionRef<void()> write) {
  if (get_urgency() == Urgency::kInUse) {
    return write();
  }
  const auto waiter = std::make_shared<Waiter>(get_urgency);
  std::unique_lock lock(lock_);
  waiters_.push_back(waiter);
  if (!std::exchange(has_task_, true)) {
    tasks_.spawn(
        "write pacer", [this] { run_rounds(); }, Placement::kRoleLoop);
  }
  lock.unlock();
  waiter->released.wait();
  write();
  lock.lock();
  if (waiter->round_number != 0 && waiter->round_number == round_number_ && --running_count_ == 0) {
    end_round();
    changed_.notify_one();
  }
}

void WritePacer::postpone_writes(Duration second_burst_delay) {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(lock_);
  if (now >= postponement_time_ + kPostponementInterval) {
    postponement_time_ = now;
    second_burst_time_ = now + second_burst_delay;
    start_postponement(now);
  }
}

void WritePacer::start_postponement(TimePoint start_time) {
  pause_end_time_ =
      std::max(pause_end_time_, start_time + kMinPostponement + draw_duration(kPostponementSpread));
  round_size_ = kMinRoundSize;
}

void WritePacer::stop() {
  const std::lock_guard guard(lock_);
  is_stopped_ = true;
  changed_.notify_one();
}

void WritePacer::run_rounds() {
  std::unique_lock lock(lock_);
  for (release_urgent_waiters(); !waiters_.empty(); release_urgent_waiters()) {
    const TimePoint now = runtime_.now();
    if (now >= second_burst_time_) {
      start_postponement(std::exchange(second_burst_time_, kNoDeadline));
    }
    if (now >= pause_end_time_ && (running_count_ == 0 || now >= round_time_ + kRoundTimeout)) {
      start_round();
    } else {
      changed_.wait_until(lock, now + kPollInterval);
    }
  }
  has_task_ = false;
}

void WritePacer::release_urgent_waiters() {
  std::erase_if(waiters_, [this](const std::shared_ptr<Waiter>& waiter) TDB_REQUIRES(lock_) {
    if (!is_stopped_ && waiter->get_urgency() != Urgency::kInUse) {
      return false;
    }
    TDB_PROBE("cluster.paced_write_promoted");
    waiter->released.set();
    return true;
  });
}

void WritePacer::start_round() {
  std::stable_partition(waiters_.begin(), waiters_.end(),
                        [](const std::shared_ptr<Waiter>& waiter) {
                          return waiter->get_urgency() != Urgency::kIdle;
                        });
  ++round_number_;
  round_time_ = runtime_.now();
  running_count_ = std::min(round_size_, waiters_.size());
  // The limit grows only as far as rounds have tested it.
  round_size_ = std::max(running_count_, kMinRoundSize);
  for (std::size_t index = 0; index < running_count_; ++index) {
    waiters_[index]->round_number = round_number_;
    waiters_[index]->released.set();
  }
  waiters_.erase(waiters_.begin(), waiters_.begin() + static_cast<std::ptrdiff_t>(running_count_));
}

void WritePacer::end_round() {
  const Duration excess_delay = directory_.get_queueing_delay() - kToleratedDelay;
  if (excess_delay <= Duration::zero()) {
    round_size_ = std::min(2 * round_size_, kMaxRoundSize);
    return;
  }
  round_size_ = std::max(round_size_ / 2, kMinRoundSize);
  const Duration pause = std::min(kPauseFactor * excess_delay, kMaxPause);
  pause_end_time_ = std::max(pause_end_time_, runtime_.now() + pause / 2 + draw_duration(pause));
}

Duration WritePacer::draw_duration(Duration limit) const {
  return Duration(runtime_.generate_random() % limit.count());
}

}  // namespace tenantdb::cluster
