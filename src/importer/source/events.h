#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "importer/source/stored_objects.h"

namespace tenantdb::importer {

// The scheduler changes this state without an entry in the binlog.
struct EventState {
  bool is_enabled = false;
  // The scheduler is off, or the definer does not exist, so the event cannot run.
  bool is_dormant = false;
  bool has_completed = false;            // It has only one time, for which it has run.
  std::int64_t last_execution_time = 0;  // In Unix seconds, or 0.
};

using EventStates = std::map<ObjectName, EventState>;

Result<EventStates> read_event_states(Connection& source, std::span<const std::string> databases);

// Both apply `clause` and keep the event's settings, for which they change those of the session.
// The first is for the destination.
std::string format_event_change(const std::string& definer, const StoredObject& event,
                                std::string_view clause);
std::string format_source_event_change(const StoredObject& event, std::string_view clause);
// Runs statements of format_source_event_change(), and skips events that have been dropped.
Result<void> change_events(Connection& source, std::span<const std::string> statements);

}  // namespace tenantdb::importer
