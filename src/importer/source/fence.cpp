#include "importer/source/fence.h"

#include <algorithm>
#include <thread>

#include "base/hash.h"
#include "importer/binlog/continuity.h"
#include "importer/binlog/statement_effect.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

constexpr Duration kLockTimeout = 400ms;
constexpr Duration kRenewalInterval = 50ms;
constexpr Duration kSessionExitTimeout = 5s;

// The connection of a TableLock holds this named lock.
std::string format_lock_name(std::span<const std::string> databases) {
  return fmt::format("'tenantdb_tables_{:016x}'", compute_hash64(databases.front()));
}

Result<void> wait_for_sealing(Connection& source, std::span<const std::string> databases) {
  while (true) {
    TDB_ASSIGN(const Row row,
               source.query_row(fmt::format("SELECT GET_LOCK({0}, 10), RELEASE_LOCK({0})",
                                            format_lock_name(databases))));
    if (row[0] == "1") {
      return {};
    }
  }
}

// One statement, so that the source completes it without its client. Applications know error 1290
// from read-only servers.
std::string format_sealing(std::span<const std::string> databases) {
  std::vector<std::string> names;
  std::ranges::transform(databases, std::back_inserter(names), sql::quote_string);
  return fmt::format(R"(
      BEGIN NOT ATOMIC
        FOR entry IN (
          SELECT REPLACE(table_schema, '`', '``') AS db, REPLACE(table_name, '`', '``') AS name, verb
          FROM information_schema.tables,
               (SELECT 'insert' AS verb UNION SELECT 'update' UNION SELECT 'delete') verbs
          WHERE BINARY table_schema IN ({}) AND table_type = 'BASE TABLE')
        DO EXECUTE IMMEDIATE CONCAT(
          'CREATE TRIGGER IF NOT EXISTS `', entry.db, '`.{}', entry.verb, '_', MD5(entry.name),
          ' BEFORE ', entry.verb, ' ON `', entry.db, '`.`', entry.name, '` FOR EACH ROW ',
          "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1290, ",
          "MESSAGE_TEXT = 'This database has moved to tenantdb'");
        END FOR;
      END)",
                     fmt::join(names, ","), kFenceTriggerPrefix);
}

// Rows of id and login. Those of kAll add the database and the command. The others add the age in
// seconds, and start with the oldest. An idle session counts as new unless it has a transaction.
Result<std::vector<Row>> list_sessions(Connection& source, SessionSelection selection) {
  if (selection == SessionSelection::kAll) {
    return source.query_rows("SELECT id, user, db, command FROM information_schema.processlist");
  }
  // trx_started is in the time zone of the server's machine.
  return source.query_rows(R"(
      SET STATEMENT time_zone = 'SYSTEM' FOR
      SELECT id, user, GREATEST(IF(command IN ('Query', 'Execute', 'Connect'), time, 0),
                                IFNULL(TIMESTAMPDIFF(SECOND, trx_started, NOW()), 0)) AS age
      FROM information_schema.processlist
      LEFT JOIN information_schema.innodb_trx ON trx_mysql_thread_id = id
      HAVING age > 1 ORDER BY age DESC)");
}

Result<void> kill_sessions(Connection& source, std::span<const Row> sessions) {
  std::string statements;
  for (const Row& session : sessions) {
    statements += fmt::format("KILL CONNECTION {};", session[0]);
  }
  // Error 1094 tells that the session has ended by itself.
  return source.execute(fmt::format(
      "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1094 BEGIN END; {} END", statements));
}

// While a session runs a stored program, the process list shows the program's definer and database
// instead of the session's own. The definer's own statements in that database look the same.
bool may_belong_to_account(const Row& session, const SourceAccount& account) {
  return account.logins.names.contains(session[1]) ||
         (session[3] != "Sleep" &&
          std::ranges::any_of(account.objects, [&session](const StoredObject& object) {
            return object.kind != "VIEW" && object.definer_name == session[1] &&
                   object.name.database == session[2];
          }));
}

// ACCOUNT LOCK ends no session, and after REVOKE a session keeps its privileges on its current
// database. With those it could run DDL on a sealed table.
bool may_have_revoked_access(const Row& session, const SourceAccount& account) {
  return account.logins.skipped_ddl_names.contains(session[1]) ||
         (!account.logins.administrator_names.contains(session[1]) &&
          std::ranges::count(account.schema.databases, session[2], &Database::name) > 0);
}

}  // namespace

Result<void> TableLock::connect(const Endpoint& source) {
  TDB_ASSIGN(connection_, Connection::open(source, kSourceSettings));
  return {};
}

Result<void> TableLock::acquire(const Schema& schema) {
  std::vector<std::string> locks;
  for (const auto& [name, table] : schema.tables) {
    locks.push_back(table.quoted_name + " WRITE");
  }
  if (locks.empty()) {
    return {};
  }
  // Without autocommit, InnoDB takes its own locks too, which wait for prepared XA transactions.
  return connection_.execute(
      fmt::format("SET autocommit = 0, wait_timeout = 1, max_statement_time = {}; "
                  "LOCK TABLES {}; SET max_statement_time = 0; DO GET_LOCK({}, 1)",
                  to_seconds(kLockTimeout), fmt::join(locks, ","), format_lock_name(databases_)));
}

Result<void> TableLock::renew_if_due() {
  const std::unique_lock lock(renewal_mutex_, std::try_to_lock);
  const TimePoint now = std::chrono::steady_clock::now();
  if (!lock.owns_lock() || now < renewal_time_ + kRenewalInterval) {
    return {};
  }
  renewal_time_ = now;
  return renew();
}

Result<void> TableLock::renew() {
  return connection_.execute("DO 0");
}

Result<void> TableLock::start_sealing() {
  return connection_.send_statement(format_sealing(databases_));
}

Result<void> set_logins_locked(Connection& source, std::span<const std::string> logins,
                               bool is_locked) {
  if (logins.empty()) {
    return {};
  }
  return source.execute(fmt::format("ALTER USER IF EXISTS {} ACCOUNT {}", fmt::join(logins, ", "),
                                    is_locked ? "LOCK" : "UNLOCK"));
}

Result<void> close_sessions(Connection& source, const std::set<std::string>& login_names,
                            SessionSelection selection) {
  TDB_ASSIGN(auto sessions, list_sessions(source, selection));
  std::erase_if(sessions, [&](const Row& session) { return !login_names.contains(session[1]); });
  return kill_sessions(source, sessions);
}

Result<void> close_all_sessions(Connection& source, const SourceAccount& account, TableLock& lock) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kSessionExitTimeout;
  std::set<std::string> killed_ids;
  // One listing can miss a session that is just logging in, or entering or leaving a program.
  for (int pass_index = 0, empty_pass_count = 0; empty_pass_count < 2; ++pass_index) {
    TDB_ASSIGN(auto sessions, list_sessions(source, SessionSelection::kAll));
    std::erase_if(sessions, [&](const Row& session) {
      // Other logins may reconnect, and then have only their current privileges.
      return !killed_ids.contains(session[0]) && !may_belong_to_account(session, account) &&
             (pass_index > 0 || !may_have_revoked_access(session, account));
    });
    empty_pass_count = sessions.empty() ? empty_pass_count + 1 : 0;
    if (!sessions.empty() && std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kLockTimeout, "a session at the source does not end: id={}",
                        sessions[0][0]);
    }
    std::erase_if(sessions,
                  [&](const Row& session) { return !killed_ids.insert(session[0]).second; });
    if (pass_index == 0 || !sessions.empty()) {
      TDB_TRY(kill_sessions(source, sessions));
    } else {
      std::this_thread::sleep_for(1ms);
    }
    TDB_TRY(lock.renew_if_due());
  }
  return {};
}

Result<std::string> describe_long_running_sessions(Connection& source) {
  constexpr std::size_t kMaxSessionCount = 5;
  TDB_ASSIGN(const auto sessions, list_sessions(source, SessionSelection::kLongRunning));
  std::vector<std::string> descriptions;
  for (const Row& session :
       std::span(sessions).first(std::min(sessions.size(), kMaxSessionCount))) {
    descriptions.push_back(
        fmt::format("id={} login={} age={}s", session[0], session[1], session[2]));
  }
  return fmt::format("[{}]", fmt::join(descriptions, ", "));
}

Result<void> seal_databases(Connection& source, std::span<const std::string> databases) {
  for (const std::string& database : databases) {
    TDB_TRY(source.execute(format_sealing({&database, 1})));
  }
  return {};
}

Result<bool> are_databases_sealed(Connection& source, std::span<const std::string> databases) {
  TDB_TRY(wait_for_sealing(source, databases));
  TDB_ASSIGN(const auto tables, list_tables(source, databases));
  TDB_ASSIGN(const auto objects, list_stored_objects(source, databases));
  return std::ranges::count_if(objects, &StoredObject::is_fence_trigger) >= 3 * std::ssize(tables);
}

Result<void> unseal_databases(Connection& source, std::span<const std::string> databases) {
  TDB_TRY(wait_for_sealing(source, databases));
  TDB_ASSIGN(const auto objects, list_stored_objects(source, databases));
  for (const StoredObject& object : objects) {
    if (object.is_fence_trigger()) {
      TDB_TRY(source.execute("DROP TRIGGER IF EXISTS " + object.name.to_quoted()));
    }
  }
  return {};
}

Result<bool> has_fence(Connection& source, std::span<const std::string> databases,
                       std::span<const std::string> logins) {
  TDB_ASSIGN(const auto objects, list_stored_objects(source, databases));
  TDB_ASSIGN(const auto locked_logins,
             source.query_rows("SELECT User, Host FROM mysql.global_priv "
                               "WHERE JSON_EXTRACT(Priv, '$.account_locked') = 'true'"));
  return std::ranges::any_of(objects, &StoredObject::is_fence_trigger) ||
         std::ranges::any_of(locked_logins, [logins](const Row& row) {
           return std::ranges::count(logins, quote_login(row[0], row[1])) > 0;
         });
}

Result<std::set<std::string>> find_late_writes(const Endpoint& endpoint, Connection& source,
                                               std::span<const std::string> databases,
                                               const BinlogPosition& start,
                                               std::int64_t start_time) {
  TDB_ASSIGN(const BinlogPosition end, read_end_position(source));
  TDB_ASSIGN(const std::int64_t creation_time, read_creation_time(endpoint, start.file));
  if (end < start || (start_time != 0 && creation_time > start_time)) {
    return make_error(ErrorCode::kCorruption, "the binlog was reset after position={}",
                      start.to_string());
  }
  TDB_ASSIGN(BinlogStream stream, BinlogStream::open(endpoint, start));
  std::set<std::string> targets;
  while (stream.get_position() < end) {
    TDB_ASSIGN(const BinlogEvent event, stream.read_event(end));
    if (const auto* map = std::get_if<TableMapEvent>(&event);
        map != nullptr && std::ranges::count(databases, map->database) > 0) {
      targets.insert(ObjectName{std::string(map->database), std::string(map->table)}.to_quoted());
    } else if (const auto* statement = std::get_if<StatementEvent>(&event)) {
      if (const StatementEffect effect = classify_statement(*statement, databases);
          effect.kind >= StatementEffect::Kind::kNamedTables) {
        targets.insert("the statement " + effect.verb);
      }
    }
  }
  return targets;
}

}  // namespace tenantdb::importer
