#include "importer/source/events.h"

#include "importer/source/account.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {

Result<EventStates> read_event_states(Connection& source, std::span<const std::string> databases) {
  // Unlike information_schema.events, mysql.event has its times in UTC.
  TDB_ASSIGN(const auto rows, query_each_database(source, R"(
      SELECT db, name, status = 'ENABLED',
             @@global.event_scheduler <> 'ON' OR NOT EXISTS (
               SELECT 1 FROM mysql.global_priv WHERE CONCAT(User, '@', Host) = definer),
             last_executed >= execute_at, IFNULL(UNIX_TIMESTAMP(last_executed), 0)
      FROM mysql.event WHERE db = {0})",
                                                  databases));
  EventStates states;
  for (const Row& row : rows) {
    states[{row[0], row[1]}] = {row[2] == "1", row[3] == "1", row[4] == "1", std::stoll(row[5])};
  }
  return states;
}

std::string format_event_change(const std::string& definer, const StoredObject& event,
                                std::string_view clause) {
  return fmt::format("SET sql_mode = {}; ALTER DEFINER = {} EVENT {} {}",
                     sql::quote_string(event.sql_mode), definer, event.name.to_quoted(), clause);
}

Result<void> change_events(Connection& source, std::span<const std::string> statements) {
  for (const std::string& statement : statements) {
    const Result<void> result = source.execute(fmt::format("{}; {}", statement, kSourceSettings));
    if (!result) {
      TDB_TRY(source.execute(kSourceSettings));
      TDB_TRY(result.has_error(ErrorCode::kNotFound) ? Result<void>() : result);
    }
  }
  return {};
}

}  // namespace tenantdb::importer
