#include "mysql/gateway/loop_balancer.h"

#include <algorithm>
#include <optional>

#include "base/hash.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kEpochDuration = 2 * LoopBalancer::kInterval;
// Stands for the time that commands wait in the socket, which a connection cannot measure.
constexpr double kBaseLoad = 0.125;
// Multiples of the mean load. The gap between them keeps connections from moving back and forth.
constexpr double kMaxLoadToJoin = 1.05;
constexpr double kMaxLoadToStay = 1.2;
constexpr double kSaturatedUtilization = 0.85;
// Below this, requests hardly queue.
constexpr double kMinUtilizationToShed = 0.4;
constexpr double kMinUtilizationGap = 0.12;
// Utilizations lag by an interval, so a faster pace would overshoot.
constexpr Duration kShedInterval = 20ms;

}  // namespace

void LoopBalancer::update_assignment(Assignment& assignment, const Report& report, TimePoint now) {
  const std::lock_guard guard(mutex_);
  advance_epoch(now);
  if (assignment.epoch + 1 >= epoch_) {
    LoopLoad& loop = loops_[assignment.loop_index];
    (assignment.epoch == epoch_ ? loop.current : loop.previous) -= assignment.load;
  }
  assignment.epoch = epoch_;
  assignment.load = kBaseLoad + report.busy_fraction;
  loops_[assignment.loop_index].utilization = report.loop_utilization;
  loops_[assignment.loop_index].report_time = now;
  if (report.may_migrate && report.loop_utilization > kSaturatedUtilization) {
    assignment.loop_index = find_best_loop(assignment, report.account);
  } else if (report.may_migrate && report.loop_utilization > kMinUtilizationToShed) {
    shed_connection(assignment, report, now);
  }
  loops_[assignment.loop_index].current += assignment.load;
}

void LoopBalancer::advance_epoch(TimePoint now) {
  const std::int64_t epoch = now.time_since_epoch() / kEpochDuration;
  if (epoch > epoch_) {
    for (LoopLoad& loop : loops_) {
      loop.previous = epoch == epoch_ + 1 ? loop.current : 0;
      loop.current = 0;
    }
    epoch_ = epoch;
  }
}

void LoopBalancer::shed_connection(Assignment& assignment, const Report& report, TimePoint now) {
  const auto get_utilization = [now](const LoopLoad& loop) {
    return now < loop.report_time + kEpochDuration ? loop.utilization : 0;
  };
  LoopLoad& source = loops_[assignment.loop_index];
  const auto target = std::ranges::min_element(loops_, {}, get_utilization);
  const double gap = source.utilization - get_utilization(*target);
  // A connection that might make up most of the gap would only take the gap along.
  if (now >= source.next_shed_time &&
      gap > std::max(kMinUtilizationGap, 2 * report.busy_fraction)) {
    source.next_shed_time = now + kShedInterval;
    assignment.loop_index = target - loops_.begin();
  }
}

// The loads exclude `assignment`.
std::size_t LoopBalancer::find_best_loop(const Assignment& assignment, AccountId account) const {
  double total_load = assignment.load;
  for (const LoopLoad& loop : loops_) {
    total_load += loop.get_total();
  }
  const double mean_load = total_load / static_cast<double>(loops_.size());
  std::optional<std::size_t> best_index;
  std::uint64_t best_score = 0;
  for (std::size_t index = 0; index < loops_.size(); ++index) {
    const double limit = index == assignment.loop_index ? kMaxLoadToStay : kMaxLoadToJoin;
    const std::uint64_t score =
        compute_hash64({reinterpret_cast<const char*>(&account), sizeof account}, index);
    if (loops_[index].get_total() + assignment.load <= limit * mean_load && score >= best_score) {
      best_index = index;
      best_score = score;
    }
  }
  if (best_index) {
    return *best_index;
  }
  // There are too few connections for an even load.
  const auto lightest = std::ranges::min_element(loops_, {}, &LoopLoad::get_total);
  return lightest->get_total() + assignment.load / 2 < loops_[assignment.loop_index].get_total()
             ? lightest - loops_.begin()
             : assignment.loop_index;
}

}  // namespace tenantdb::mysql
