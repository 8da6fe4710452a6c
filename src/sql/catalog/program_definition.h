#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/program_attributes.h"
#include "sql/sql_mode.h"
#include "sql/types/type.h"

namespace tenantdb::sql {

// Times are in seconds since 1970.
struct EventSchedule {
  bool is_recurring() const { return interval_seconds != 0 || interval_months != 0; }

  std::string time_zone;
  std::int64_t start_time = 0;  // The only time of an event that does not recur.
  std::optional<std::int64_t> end_time;
  // A recurring event has exactly one of these two.
  std::int64_t interval_seconds = 0;
  std::int64_t interval_months = 0;
  std::string interval_unit;  // The keyword that the definition has used.
  bool is_preserved = false;  // After its last time, the event is disabled instead of dropped.
  EventStatus status = EventStatus::kEnabled;
  // It is 0 if there was none. While the event is enabled, its EventTimer has a later value.
  std::int64_t last_execution_time = 0;
};

// A procedure, function, trigger or event, without anything that identifies its database.
struct ProgramDefinition {
  ProgramKind kind = ProgramKind::kAnonymous;
  std::string name;
  // Unlike other stored text, these two are as the client wrote them: in `client_charset`, and in
  // the dialect of `sql_mode`.
  std::string parameters;
  std::string body;
  SqlMode sql_mode;
  Charset client_charset = Charset::kUtf8mb4;
  const Collation* connection_collation = nullptr;
  const Collation* database_collation = nullptr;  // It is the default for variables.
  // These three are as in ViewDefinition.
  std::string definer;
  bool has_invoker_rights = false;
  bool allows_missing_definer = false;
  std::string comment;
  // Both are in microseconds since 1970.
  std::int64_t creation_time = 0;
  std::int64_t modification_time = 0;

  Type return_type;
  bool is_deterministic = false;
  DataAccess data_access = DataAccess::kContainsSql;
  TriggerTiming timing = TriggerTiming::kBefore;
  TriggerEvent event = TriggerEvent::kInsert;
  EventSchedule schedule;
};

using ProgramDefinitionPtr = std::shared_ptr<const ProgramDefinition>;

}  // namespace tenantdb::sql
