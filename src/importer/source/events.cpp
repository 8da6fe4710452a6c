#include "importer/source/events.h"

#include <absl/strings/escaping.h>

#include "importer/source/account.h"
#include "importer/source/definers.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

std::string format_alter_event(const std::string& definer, const StoredObject& event,
                               std::string_view clause) {
  return fmt::format("ALTER DEFINER = {} EVENT {} {}", definer, event.name.to_quoted(), clause);
}

}  // namespace

Result<EventStates> read_event_states(Connection& source, std::span<const std::string> databases) {
  // Unlike information_schema.events, mysql.event has its times in UTC. Each run needs the
  // definer's EVENT privilege, which is bit 26 of `access`. The definer's roles do not count.
  TDB_ASSIGN(const auto rows, query_each_database(source, R"(
      SELECT db, name, status = 'ENABLED', @@global.event_scheduler <> 'ON' OR NOT (
               EXISTS (SELECT 1 FROM mysql.db grants
                       WHERE User IN (definer_name, '', 'PUBLIC') AND Event_priv = 'Y'
                         AND events.db LIKE grants.Db
                         AND (LOWER(definer_host) LIKE LOWER(Host) OR Host = '' OR Host LIKE '%/%'))
               OR EXISTS (SELECT 1 FROM mysql.global_priv WHERE User IN (definer_name, 'PUBLIC')
                            AND CAST(JSON_VALUE(Priv, '$.access') AS UNSIGNED) & (1 << 26))),
             last_executed >= execute_at, IFNULL(UNIX_TIMESTAMP(last_executed), 0), definer
      FROM (SELECT *, REGEXP_REPLACE(definer, '@[^@]*$', '') AS definer_name,
                   SUBSTRING_INDEX(definer, '@', -1) AS definer_host
            FROM mysql.event WHERE db = {0}) events)",
                                                  databases));
  EventStates states;
  if (rows.empty()) {
    return states;
  }
  TDB_ASSIGN(const DefinerResolver definers, DefinerResolver::read(source));
  for (const Row& row : rows) {
    const std::string& definer = row[6];
    const std::size_t separator = definer.rfind('@');
    const bool has_definer =
        definers.find_login_host(definer.substr(0, separator), definer.substr(separator + 1))
            .has_value();
    states[{row[0], row[1]}] = {row[2] == "1", row[3] == "1" || !has_definer, row[4] == "1",
                                std::stoll(row[5])};
  }
  return states;
}

std::string format_event_change(const std::string& definer, const StoredObject& event,
                                std::string_view clause) {
  return fmt::format("SET sql_mode = {}; {}", sql::quote_string(event.sql_mode),
                     format_alter_event(definer, event, clause));
}

// MariaDB's ALTER EVENT stores the session's character set and collation, and keeps the bytes of
// the body. So the session takes those of the event, and the statement is converted to match.
std::string format_source_event_change(const StoredObject& event, std::string_view clause) {
  return fmt::format(
      "SET sql_mode = {0}, character_set_client = '{1}', collation_connection = '{2}'; "
      "EXECUTE IMMEDIATE CAST(CONVERT(_utf8mb4 X'{3}' USING {1}) AS BINARY)",
      sql::quote_string(event.sql_mode), event.client_charset, event.connection_collation,
      absl::BytesToHexString(format_alter_event(event.source_definer, event, clause)));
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
