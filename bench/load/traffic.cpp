#include "load/traffic.h"

#include <array>
#include <cmath>
#include <cstdio>
#include <numeric>
#include <queue>

#include "base/task_group.h"

namespace tenantdb::load {
namespace {

constexpr double kZipfExponent = 0.99;
constexpr std::size_t kConcurrentConnects = 32;
// An event's effects can outlast its command: sessions resume, and the old copy is deleted.
constexpr Duration kEventTail = 100ms;

struct ClientPlan {
  const DatabaseChoice* choice;
  double rate;
};

// Consecutive ranks go to different accounts.
std::vector<double> get_zipf_weights(const Group& group) {
  std::vector<double> weights;
  for (std::size_t account = 0; account < group.account_count; ++account) {
    for (std::size_t database = 0; database < group.active_database_count; ++database) {
      weights.push_back(std::pow(1 + database * group.account_count + account, -kZipfExponent));
    }
  }
  return weights;
}

// A connection belongs to one account. Each account gets one, and the rest follow its share of the
// traffic. Clients that connect per page choose among all accounts instead.
std::vector<ClientPlan> plan_clients(const Group& group, std::deque<DatabaseChoice>& choices) {
  const std::vector<double> weights = get_zipf_weights(group);
  const std::size_t pool_count = group.connects_per_operation() ? 1 : group.account_count;
  if (group.connection_count < pool_count) {
    throw std::invalid_argument(fmt::format("group {} has connection_count={} < account_count={}",
                                            group.name, group.connection_count, pool_count));
  }
  const std::size_t pool_size = weights.size() / pool_count;
  std::vector<double> shares;
  std::priority_queue<std::pair<double, std::size_t>> share_per_client;
  const double total_weight = std::reduce(weights.begin(), weights.end());
  for (std::size_t pool = 0; pool < pool_count; ++pool) {
    const double* first = &weights[pool * pool_size];
    choices.push_back({pool * pool_size, {first, first + pool_size}});
    shares.push_back(std::reduce(first, first + pool_size) / total_weight);
    share_per_client.emplace(shares.back(), pool);
  }
  std::vector<std::size_t> client_counts(pool_count, 1);
  for (std::size_t count = pool_count; count < group.connection_count; ++count) {
    const std::size_t pool = share_per_client.top().second;
    share_per_client.pop();
    share_per_client.emplace(shares[pool] / ++client_counts[pool], pool);
  }
  std::vector<ClientPlan> plans;
  for (std::size_t pool = 0; pool < pool_count; ++pool) {
    plans.insert(plans.end(), client_counts[pool],
                 {&choices[choices.size() - pool_count + pool],
                  group.rate * shares[pool] / client_counts[pool]});
  }
  return plans;
}

EventLog run_event(Runtime& runtime, const std::string& command) {
  EventLog event{.interval = {.start = runtime.now()}};
  FILE* pipe = popen(command.c_str(), "re");
  if (pipe == nullptr) {
    event.exit_status = -1;
  } else {
    std::array<char, 4096> buffer;
    while (const std::size_t count = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
      event.output.append(buffer.data(), count);
    }
    event.exit_status = pclose(pipe);
  }
  event.interval.end = runtime.now();
  return event;
}

// Runs on the main thread while the clients are active.
void run_events(Runtime& runtime, const Scenario& scenario, TrafficLog& log) {
  runtime.sleep_until(log.measured.start);
  for (std::size_t index = 0; index < scenario.event_count; ++index) {
    if (index == 0) {
      runtime.sleep_for(scenario.event_interval);
    }
    const EventLog& event = log.events.emplace_back(
        run_event(runtime, scenario.event_commands[index % scenario.event_commands.size()]));
    const Interval window{event.interval.start,
                          event.interval.end + std::min(kEventTail, scenario.event_interval)};
    log.event_windows.push_back(window);
    runtime.sleep_for(scenario.event_interval);
    if (event.exit_status != 0) {
      break;
    }
    if (scenario.has_idle_windows) {
      const TimePoint start = runtime.now();
      log.idle_windows.push_back({start, start + (window.end - window.start)});
      runtime.sleep_until(log.idle_windows.back().end);
    }
  }
  runtime.sleep_until(log.measured.start + scenario.duration);
  log.measured.end = runtime.now();
}

}  // namespace

TrafficLog run_traffic(SystemRuntime& runtime, const Scenario& scenario) {
  TrafficLog log;
  std::deque<DatabaseChoice> choices;
  std::vector<std::vector<ClientPlan>> plans;
  for (const Group& group : scenario.groups) {
    log.groups.emplace_back(runtime, group);
    plans.push_back(plan_clients(group, choices));
  }

  std::mt19937_64 seeds(scenario.seed);
  Semaphore connect_slots(kConcurrentConnects);
  // One for each client: thousands of threads that one event wakes contend for seconds for its
  // lock.
  std::deque<Event> start_events;
  std::atomic<TimePoint> end = kNoDeadline;
  TaskGroup clients(runtime);
  for (std::size_t index = 0; index < plans.size(); ++index) {
    const Group& group = scenario.groups[index];
    GroupLog& group_log = log.groups[index];
    for (const ClientPlan& plan : plans[index]) {
      connect_slots.acquire();
      const std::size_t client_index = group_log.clients.size();
      // Connecting blocks, so a client that connects per page has its own thread.
      clients.spawn(
          "client",
          [&, plan, client_index, seed = seeds(), &started = start_events.emplace_back(),
           &client_log = group_log.clients.emplace_back()] {
            Client client(runtime, group, group_log.ledger, *plan.choice, client_index, seed);
            client.connect_early();
            connect_slots.release();
            started.wait();
            const std::atomic<TimePoint> group_end = log.measured.start + group.stop_time;
            client_log = group.workload == Workload::kCron
                             ? client.run_waves(log.measured.start, scenario.duration)
                             : client.run_until(group.stop_time > 0s ? group_end : end, plan.rate);
          },
          group.connects_per_operation() ? Placement::kOwnThread : Placement::kAnyLoop);
    }
  }
  for (std::size_t slot = 0; slot < kConcurrentConnects; ++slot) {
    connect_slots.acquire();
  }
  log.measured.start = runtime.now() + scenario.warmup;
  for (Event& started : start_events) {
    started.set();
  }
  run_events(runtime, scenario, log);
  end = log.measured.end;
  clients.join();

  for (GroupLog& group_log : log.groups) {
    group_log.mismatches = group_log.ledger.find_mismatches();
  }
  return log;
}

}  // namespace tenantdb::load
