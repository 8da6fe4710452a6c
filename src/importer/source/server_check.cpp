#include "importer/source/server_check.h"

#include <mysql.h>

#include <algorithm>
#include <map>

namespace tenantdb::importer {
namespace {

constexpr unsigned long kMinimumVersion = 100602;

constexpr std::string_view kRequiredPrivileges[] = {
    "SELECT",         "SHOW VIEW",        "TRIGGER",     "EVENT",
    "LOCK TABLES",    "PROCESS",          "CREATE USER", "REPLICATION SLAVE",
    "BINLOG MONITOR", "CONNECTION ADMIN", "SET USER",    "SUPER"};

// An export passes every database privilege on.
constexpr std::string_view kExportPrivileges[] = {"ALL PRIVILEGES", "GRANT OPTION"};

struct RequiredSetting {
  const char* name;
  std::string_view value;
  std::string_view remedy;
};

constexpr RequiredSetting kRequiredSettings[] = {
    {"log_bin", "ON", "restart it with --log-bin"},
    {"binlog_format", "ROW", "run SET GLOBAL binlog_format = ROW"},
    {"binlog_row_image", "FULL", "run SET GLOBAL binlog_row_image = FULL"},
    {"lower_case_table_names", "0", "table names are case-sensitive in tenantdb"},
    {"wsrep_on", "OFF", "the other nodes of a Galera cluster cannot be fenced"},
    {"Slaves_running", "0", "import from the primary, because a replica cannot be fenced"},
};

Result<void> check_version(Connection& server) {
  if (mariadb_connection(server.get_handle()) == 0 || server.is_tenantdb() ||
      mysql_get_server_version(server.get_handle()) < kMinimumVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the other server must be MariaDB 10.6 or later: version={}",
                      mysql_get_server_info(server.get_handle()));
  }
  return {};
}

Result<void> check_privileges(Connection& server, std::span<const std::string_view> required) {
  // Unlike information_schema, this statement includes the privileges of the default role.
  TDB_ASSIGN(const auto grants, server.query_rows("SHOW GRANTS"));
  std::string held;
  for (const Row& row : grants) {
    if (const std::size_t end = row[0].find(" ON *.* TO "); end != std::string::npos) {
      held += ',' + row[0].substr(0, end).substr(std::string_view("GRANT").size()) + ',';
      held += row[0].find(" WITH GRANT OPTION", end) != std::string::npos ? " GRANT OPTION," : "";
    }
  }
  const auto is_listed = [&held](std::string_view name) {
    return held.find(fmt::format(", {},", name)) != std::string::npos;
  };
  std::vector<std::string_view> missing;
  std::ranges::remove_copy_if(required, std::back_inserter(missing), [&](std::string_view name) {
    return is_listed(name) || (name != "GRANT OPTION" && is_listed("ALL PRIVILEGES"));
  });
  if (missing.empty()) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the MariaDB login needs GRANT {} ON *.*",
                    fmt::join(missing, ", "));
}

}  // namespace

Result<void> check_export_destination(Connection& destination) {
  TDB_TRY(check_version(destination));
  return check_privileges(destination, kExportPrivileges);
}

Result<Findings> check_server(Connection& source) {
  TDB_TRY(check_version(source));
  TDB_TRY(check_privileges(source, kRequiredPrivileges));
  TDB_ASSIGN(const auto rows,
             source.query_rows("SHOW GLOBAL VARIABLES; SHOW GLOBAL STATUS LIKE 'Slaves_running'"));
  std::map<std::string, std::string> settings;
  for (const Row& row : rows) {
    settings[row[0]] = row[1];
  }
  Findings findings;
  for (const RequiredSetting& required : kRequiredSettings) {
    if (const auto entry = settings.find(required.name);
        entry != settings.end() && entry->second != required.value) {
      findings.add_blocker("the source has {}={}; {}", required.name, entry->second,
                           required.remedy);
    }
  }
  if (settings["log_bin_compress"] == "ON" && settings["binlog_checksum"] == "NONE") {
    findings.add_blocker(
        "libmariadb cannot read compressed events without checksums; run SET GLOBAL "
        "binlog_checksum = CRC32");
  }
  TDB_ASSIGN(const auto status, source.query_rows("SHOW MASTER STATUS"));
  if (!status.empty() && !(status[0].at(2).empty() && status[0].at(3).empty())) {
    findings.add_blocker(
        "the source filters its binlog; restart it without binlog_do_db and binlog_ignore_db");
  }
  return findings;
}

}  // namespace tenantdb::importer
