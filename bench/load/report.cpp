#include "load/report.h"

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>

namespace tenantdb::load {
namespace {

namespace json = boost::json;

constexpr double kBucketsPerDoubling = 4;

// Latencies in milliseconds, from each operation's scheduled time.
json::value summarize_latencies(std::vector<float> latencies) {
  if (latencies.empty()) {
    return nullptr;
  }
  std::ranges::sort(latencies);
  const auto get_quantile = [&](double share) { return latencies[share * (latencies.size() - 1)]; };
  json::array histogram;
  for (auto first = latencies.begin(); first != latencies.end();) {
    const double exponent = std::floor(std::log2(std::max(*first, 1e-3F)) * kBucketsPerDoubling);
    const double upper_bound = std::exp2((exponent + 1) / kBucketsPerDoubling);
    const auto last = std::upper_bound(first, latencies.end(), upper_bound);
    histogram.push_back(json::array{upper_bound, last - first});
    first = last;
  }
  return {{"count", latencies.size()},   {"p50", get_quantile(0.5)}, {"p99", get_quantile(0.99)},
          {"p999", get_quantile(0.999)}, {"max", latencies.back()},  {"histogram", histogram}};
}

// Intervals in ascending order, each with the longest latency and service time that touched it.
class StallWindows {
 public:
  struct Window {
    Interval interval;
    float latency_milliseconds = 0;
    float service_milliseconds = 0;
  };

  void add_window(Interval interval) { windows_.push_back({interval}); }

  // Returns whether the sample overlaps a window.
  bool add_sample(const Sample& sample, Duration think_time) {
    const TimePoint end = sample.start + think_time +
                          std::chrono::duration_cast<Duration>(sample.wait_milliseconds * 1.0ms);
    auto window = std::ranges::partition_point(
        windows_, [&](const Window& entry) { return entry.interval.end <= sample.start; });
    const auto first_window = window;
    for (; window != windows_.end() && window->interval.start <= end; ++window) {
      window->latency_milliseconds =
          std::max(window->latency_milliseconds, sample.get_latency_milliseconds());
      window->service_milliseconds =
          std::max(window->service_milliseconds, sample.wait_milliseconds);
    }
    return window != first_window;
  }

  json::array list_maxima(float Window::*field = &Window::latency_milliseconds) const {
    json::array maxima;
    for (const Window& window : windows_) {
      maxima.push_back(window.*field);
    }
    return maxima;
  }

 private:
  std::vector<Window> windows_;
};

// As pairs of seconds on CLOCK_MONOTONIC.
json::array describe_intervals(const std::vector<Interval>& intervals) {
  json::array pairs;
  for (const Interval& interval : intervals) {
    pairs.push_back(json::array{to_seconds(interval.start.time_since_epoch()),
                                to_seconds(interval.end.time_since_epoch())});
  }
  return pairs;
}

void add_latency_fields(const Scenario& scenario, const TrafficLog& log, std::size_t group_index,
                        json::object& report) {
  StallWindows event_windows;
  for (const Interval& window : log.event_windows) {
    event_windows.add_window(window);
  }
  StallWindows idle_windows;
  for (const Interval& window : log.idle_windows) {
    idle_windows.add_window(window);
  }
  StallWindows event_ends;
  for (const EventLog& event : log.events) {
    // A move switches shortly before its command ends.
    event_ends.add_window({event.interval.end - 100ms, event.interval.end + 900ms});
  }
  StallWindows timeline;
  for (TimePoint time = log.measured.start; scenario.timeline_step > 0s && time < log.measured.end;
       time += scenario.timeline_step) {
    timeline.add_window({time, time + scenario.timeline_step});
  }

  std::vector<float> during_events;
  std::vector<float> outside_events;
  std::vector<float> at_event_ends;
  std::vector<float> in_idle_windows;
  const Duration think_time = scenario.groups[group_index].think_time;
  for (const ClientLog& client : log.groups[group_index].clients) {
    for (const Sample& sample : client.samples) {
      if (sample.start < log.measured.start) {
        continue;
      }
      timeline.add_sample(sample, think_time);
      const bool is_during_event = event_windows.add_sample(sample, think_time);
      if (!is_during_event && idle_windows.add_sample(sample, think_time)) {
        in_idle_windows.push_back(sample.get_latency_milliseconds());
      }
      if (event_ends.add_sample(sample, think_time)) {
        at_event_ends.push_back(sample.get_latency_milliseconds());
      }
      (is_during_event ? during_events : outside_events)
          .push_back(sample.get_latency_milliseconds());
    }
  }
  report["operations_per_second"] = (during_events.size() + outside_events.size()) /
                                    to_seconds(log.measured.end - log.measured.start);
  report["latency_ms"] = summarize_latencies(std::move(outside_events));
  report["event_latency_ms"] = summarize_latencies(std::move(during_events));
  report["event_stalls_ms"] = event_windows.list_maxima();
  report["idle_stalls_ms"] = idle_windows.list_maxima();
  report["event_service_times_ms"] =
      event_windows.list_maxima(&StallWindows::Window::service_milliseconds);
  report["idle_service_times_ms"] =
      idle_windows.list_maxima(&StallWindows::Window::service_milliseconds);
  report["event_end_latency_ms"] = summarize_latencies(std::move(at_event_ends));
  report["idle_latency_ms"] = summarize_latencies(std::move(in_idle_windows));
  report["timeline_ms"] = timeline.list_maxima();
}

void add_correctness_fields(GroupLog& log, json::object& report) {
  std::map<std::string, std::uint64_t> error_counts;
  std::uint64_t wrong_answer_count = 0;
  for (const ClientLog& client : log.clients) {
    wrong_answer_count += client.wrong_answer_count;
    for (const auto& [message, count] : client.error_counts) {
      error_counts[message] += count;
    }
  }
  json::object databases;
  for (const DatabaseLedger& database : log.ledger.get_databases()) {
    std::uint64_t amount = 0;
    for (const Totals& totals : database.acknowledged) {
      amount += totals.amount;
    }
    databases[database.name] = {{"acknowledged_commits", database.commit_count},
                                {"acknowledged_amount", amount},
                                {"unknown_commits", database.unknown.size()}};
  }
  report["errors"] = json::value_from(error_counts);
  report["wrong_answer_count"] = wrong_answer_count;
  report["mismatches"] = json::value_from(log.mismatches);
  report["databases"] = std::move(databases);
}

}  // namespace

std::string format_report(const Scenario& scenario, TrafficLog& log) {
  json::object groups;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    json::object report;
    add_latency_fields(scenario, log, index, report);
    add_correctness_fields(log.groups[index], report);
    groups[scenario.groups[index].name] = std::move(report);
  }
  json::array events;
  for (const EventLog& event : log.events) {
    events.push_back(
        json::object{{"start_ms", to_milliseconds(event.interval.start - log.measured.start)},
                     {"duration_ms", to_milliseconds(event.interval.end - event.interval.start)},
                     {"exit_status", event.exit_status},
                     {"output", event.output}});
  }
  return json::serialize(json::object{{"groups", groups},
                                      {"events", events},
                                      {"window", describe_intervals({log.measured}).front()},
                                      {"event_windows", describe_intervals(log.event_windows)},
                                      {"idle_windows", describe_intervals(log.idle_windows)}});
}

bool has_failure(const TrafficLog& log) {
  const auto is_wrong = [](const GroupLog& group) {
    return !group.mismatches.empty() ||
           std::ranges::any_of(group.clients, &ClientLog::wrong_answer_count);
  };
  return std::ranges::any_of(log.groups, is_wrong) ||
         std::ranges::any_of(log.events, &EventLog::exit_status);
}

}  // namespace tenantdb::load
