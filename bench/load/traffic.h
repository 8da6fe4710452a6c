#pragma once

#include <deque>
#include <string>
#include <vector>

#include "load/client.h"

namespace tenantdb::load {

struct Interval {
  TimePoint start;
  TimePoint end;
};

struct EventLog {
  Interval interval;
  int exit_status = 0;
  std::string output;
};

struct GroupLog {
  GroupLog(SystemRuntime& runtime, const Group& group) : ledger(runtime, group) {}

  Ledger ledger;
  std::deque<ClientLog> clients;
  std::vector<std::string> mismatches;
};

struct TrafficLog {
  Interval measured;  // Excludes the warm-up.
  std::deque<GroupLog> groups;
  std::vector<EventLog> events;
  // The intervals for which stalls are reported.
  std::vector<Interval> event_windows;
  std::vector<Interval> idle_windows;
};

// Runs the clients and events of `scenario`, then checks the server's contents.
TrafficLog run_traffic(SystemRuntime& runtime, const Scenario& scenario);

}  // namespace tenantdb::load
