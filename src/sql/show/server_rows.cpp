#include <absl/strings/ascii.h>

#include <algorithm>

#include <chrono>
#include <map>
#include "sql/access/access_statements.h"
#include "sql/catalog/catalog_store.h"
#include "sql/session/session_context.h"
#include "sql/show/information_rows.h"

namespace tenantdb::sql {
namespace {

const std::chrono::steady_clock::time_point kProcessStartTime = std::chrono::steady_clock::now();

// Administration tools require these counters, which are not kept for an account and read as 0.
constexpr std::string_view kUntrackedCounters[] = {
    "Aborted_clients",      "Aborted_connects", "Bytes_received", "Bytes_sent",  "Connections",
    "Max_used_connections", "Queries",          "Questions",      "Slow_queries"};

std::string get_variable_label(const RowOutput& output, std::string_view name) {
  return output.is_for_show ? std::string(name) : absl::AsciiStrToUpper({name.data(), name.size()});
}

void add_variable_rows(const RowOutput& output, ast::VariableScope scope) {
  for (const VariableDefinition& definition : list_variable_definitions()) {
    output.add_row({get_variable_label(output, definition.name),
                    read_variable(output.context, definition, scope).value_or("")});
  }
}

template <typename AddRow>
void visit_privileges(const Login& login, Privileges privileges, AddRow add_row) {
  std::vector<std::string_view> names = list_privilege_names(privileges & ~kGrantPrivilege);
  if (names.empty()) {
    names.emplace_back("USAGE");
  }
  for (const std::string_view name : names) {
    add_row(fmt::format("'{}'@'{}'", login.name, login.host), name,
            (privileges & kGrantPrivilege) != 0 ? "YES" : "NO");
  }
}

}  // namespace

void add_database_rows(const RowOutput& output) {
  SessionContext& context = output.context;
  std::vector<Database> databases =
      CatalogStore(context.get_catalog_transaction(), txn::LockMode::kNone).list_databases();
  databases.insert(
      std::ranges::lower_bound(databases, kInformationSchema, {}, &Database::name),
      {std::string(kInformationSchema), {}, &get_default_collation(Charset::kUtf8mb3)});
  for (const Database& database : databases) {
    if (context.get_session_login().can_see_database(database.name) ||
        context.get_session_login().has_account_privilege(kShowDatabasesPrivilege)) {
      output.add_row({"def",
                      database.name,
                      get_charset_name(database.collation->charset),
                      database.collation->name,
                      {},
                      ""});
    }
  }
}

void add_charset_rows(const RowOutput& output) {
  for (const Charset charset : list_charsets()) {
    output.add_row({get_charset_name(charset), get_default_collation(charset).name,
                    get_charset_description(charset), get_max_character_bytes(charset)});
  }
}

void add_collation_rows(const RowOutput& output) {
  for (const Collation& collation : list_collations()) {
    output.add_row({collation.name, get_charset_name(collation.charset), collation.id,
                    collation.is_default ? "Yes" : "", "Yes", 1});
  }
}

void add_collation_applicability_rows(const RowOutput& output) {
  for (const Collation& collation : list_collations()) {
    output.add_row({collation.name, get_charset_name(collation.charset), collation.name,
                    collation.id, collation.is_default ? "Yes" : ""});
  }
}

void add_engine_rows(const RowOutput& output) {
  output.add_row({"InnoDB", "DEFAULT", "Supports transactions, row-level locking and foreign keys",
                  "YES", "NO", "YES"});
  for (const std::string_view name : std::span(kEngineNames).subspan(1)) {
    output.add_row(
        {name, "YES", "Transactional and durable; ignores foreign keys", "YES", "NO", "YES"});
  }
}

void add_plugin_rows(const RowOutput& output) {
  for (const std::string_view name : kEngineNames) {
    output.add_row({name, "ACTIVE", "STORAGE ENGINE", {}, {}});
  }
  output.add_row({"mysql_native_password", "ACTIVE", "AUTHENTICATION", {}, {}});
}

void add_process_rows(const RowOutput& output) {
  SessionContext& context = output.context;
  const auto to_nullable = [](const std::string& text) {
    return text.empty() ? Cell() : Cell(text);
  };
  for (const ProcessInfo& process : context.get_host().list_processes()) {
    if (process.login_name == context.get_session_login().get_login().name ||
        context.get_session_login().has_account_privilege(kProcessPrivilege)) {
      const bool is_idle = process.statement.empty();
      const std::string_view statement = convert_charset(process.statement, Charset::kBinary,
                                                         Charset::kUtf8mb4, context.get_arena())
                                             .text;
      output.add_row({process.connection_id, process.login_name, process.client_host,
                      to_nullable(process.database), is_idle ? "Sleep" : "Query",
                      process.elapsed_seconds, is_idle ? "" : "Executing",
                      to_nullable(std::string(statement))});
    }
  }
}

void add_session_variable_rows(const RowOutput& output) {
  add_variable_rows(output, ast::VariableScope::kSession);
}

void add_global_variable_rows(const RowOutput& output) {
  add_variable_rows(output, ast::VariableScope::kGlobal);
}

// The counters of a shared server are not a customer's business, so these are the account's.
void add_status_rows(const RowOutput& output) {
  const std::vector<ProcessInfo> processes = output.context.get_host().list_processes();
  const auto running_count = std::ranges::count_if(
      processes, [](const ProcessInfo& process) { return !process.statement.empty(); });
  const txn::TransactionStatistics statistics =
      output.context.get_transactions().get_manager().get_statistics();
  // Tools divide by the uptime, so it is rounded up.
  const auto uptime =
      std::chrono::ceil<std::chrono::seconds>(std::chrono::steady_clock::now() - kProcessStartTime);
  std::map<std::string_view, std::uint64_t> counters{
      {"Innodb_deadlocks", statistics.deadlock_count},
      {"Innodb_row_lock_waits", statistics.lock_wait_count},
      {"Threads_connected", processes.size()},
      {"Threads_running", running_count},
      {"Uptime", uptime.count()},
      {"Uptime_since_flush_status", uptime.count()}};
  for (const std::string_view name : kUntrackedCounters) {
    counters.emplace(name, 0);
  }
  const ClientTls& tls = output.context.get_identity().tls;
  std::map<std::string_view, std::string> values{{"Ssl_cipher", tls.cipher},
                                                 {"Ssl_cipher_list", tls.cipher_list},
                                                 {"Ssl_version", tls.version}};
  for (const auto& [name, count] : counters) {
    values.emplace(name, std::to_string(count));
  }
  for (const auto& [name, value] : values) {
    output.add_row({get_variable_label(output, name), value});
  }
}

void add_account_privilege_rows(const RowOutput& output) {
  for (const Login& login : list_visible_logins(output.context)) {
    visit_privileges(
        login, login.account_privileges,
        [&](const std::string& grantee, std::string_view name, const char* is_grantable) {
          output.add_row({grantee, "def", name, is_grantable});
        });
  }
}

void add_database_privilege_rows(const RowOutput& output) {
  for (const Login& login : list_visible_logins(output.context)) {
    for (const auto& grant : login.database_privileges) {
      visit_privileges(
          login, grant.second,
          [&](const std::string& grantee, std::string_view name, const char* is_grantable) {
            output.add_row({grantee, "def", grant.first, name, is_grantable});
          });
    }
  }
}

}  // namespace tenantdb::sql
