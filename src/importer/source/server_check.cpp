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
    {"init_connect", "", "tenantdb does not run it; let the applications do so, and clear it"},
};

struct FixedSetting {
  const char* name;
  std::string_view value;
};

// They change some results, and an account cannot choose them.
constexpr FixedSetting kFixedSettings[] = {
    {"default_regex_flags", ""},
    {"explicit_defaults_for_timestamp", "ON"},
    {"ft_boolean_syntax", R"(+ -><()~*:""&|)"},
    {"ft_max_word_len", "84"},
    {"ft_min_word_len", "4"},
    {"ft_stopword_file", "(built-in)"},
    {"innodb_ft_max_token_size", "84"},
    {"innodb_ft_server_stopword_table", ""},
    {"innodb_ft_user_stopword_table", ""},
    {"innodb_ft_min_token_size", "3"},
    {"innodb_ft_enable_stopword", "ON"},
    {"sql_auto_is_null", "OFF"},
    {"sql_safe_updates", "OFF"},
};

Result<void> check_privileges(Connection& source) {
  // Unlike information_schema, this statement includes the privileges of the default role.
  TDB_ASSIGN(const auto grants, source.query_rows("SHOW GRANTS"));
  std::string held;
  for (const Row& row : grants) {
    if (const std::size_t end = row[0].find(" ON *.* TO "); end != std::string::npos) {
      held += ',' + row[0].substr(0, end).substr(std::string_view("GRANT").size()) + ',';
    }
  }
  const auto is_held = [&held](std::string_view name) {
    return held.find(fmt::format(", {},", name)) != std::string::npos;
  };
  std::vector<std::string_view> missing;
  std::ranges::remove_copy_if(kRequiredPrivileges, std::back_inserter(missing), is_held);
  if (missing.empty() || is_held("ALL PRIVILEGES")) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the source login needs GRANT {} ON *.*",
                    fmt::join(missing, ", "));
}

// No variable shows --skip-character-set-client-handshake, so this requests two character sets. The
// source decodes the login's name with each, so both are UTF-8.
Result<bool> is_handshake_charset_used(Endpoint endpoint) {
  for (const char* charset : {"utf8mb3", "utf8mb4"}) {
    endpoint.handshake_charset = charset;
    TDB_ASSIGN(Connection connection, Connection::open(endpoint, "SET sql_select_limit = 1"));
    TDB_ASSIGN(const Row row, connection.query_row("SELECT @@character_set_client"));
    if (row[0] != charset) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<Findings> check_server(const Endpoint& endpoint, Connection& source) {
  if (mariadb_connection(source.get_handle()) == 0 ||
      mysql_get_server_version(source.get_handle()) < kMinimumVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the source must be MariaDB 10.6 or later: version={}",
                      mysql_get_server_info(source.get_handle()));
  }
  TDB_TRY(check_privileges(source));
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
  for (const FixedSetting& fixed : kFixedSettings) {
    if (const auto entry = settings.find(fixed.name);
        entry != settings.end() && entry->second != fixed.value) {
      findings.add_warning("the source has {}={}, and tenantdb always has {}", fixed.name,
                           entry->second, fixed.value.empty() ? "none" : fixed.value);
    }
  }
  TDB_ASSIGN(const bool uses_handshake_charset, is_handshake_charset_used(endpoint));
  if (!uses_handshake_charset) {
    findings.add_blocker(
        "the source ignores the character set of a client's handshake, and tenantdb uses it; let "
        "the applications run SET NAMES, and restart it without "
        "--skip-character-set-client-handshake");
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
