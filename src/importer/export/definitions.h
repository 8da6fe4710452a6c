#pragma once

#include "importer/destination/import_record.h"
#include "importer/source/account.h"

namespace tenantdb::importer {

// The counterpart of kSourceSettings for a connection to tenantdb.
inline constexpr std::string_view kReaderSettings =
    "SET NAMES utf8mb4, character_set_results = binary, sql_mode = '', time_zone = '+00:00', "
    "autocommit = 1, sql_quote_show_create = 1, sql_select_limit = 18446744073709551615, "
    "max_statement_time = 0, wait_timeout = 604800, net_write_timeout = 600; "
    "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ";

// An account's definitions, in the form in which a shared MariaDB server may safely run them.
struct ExportedAccount {
  std::vector<std::string> databases;
  std::set<std::string> login_names;
  Schema schema;
  std::vector<StoredObject> objects;
  Findings findings;
};

// Sorted.
Result<std::vector<std::string>> list_account_databases(Connection& source);

// It is a blocker if `destination` has a database or a login of the account that is not in `owned`.
Result<ExportedAccount> read_exported_account(Connection& source, Connection& destination,
                                              std::span<const sql::Login> logins,
                                              const OwnedNames& owned);

}  // namespace tenantdb::importer
