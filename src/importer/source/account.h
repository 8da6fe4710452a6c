#pragma once

#include <string_view>
#include <vector>

#include "importer/source/logins.h"
#include "importer/source/schema.h"
#include "importer/source/stored_objects.h"

namespace tenantdb::importer {

// Overrides the server's defaults that would change a result or end a long import.
inline constexpr std::string_view kSourceSettings =
    "SET NAMES utf8mb4, character_set_results = binary, sql_mode = '', time_zone = '+00:00', "
    "autocommit = 1, completion_type = NO_CHAIN, sql_quote_show_create = 1, sql_big_selects = 1, "
    "sql_select_limit = 18446744073709551615, max_statement_time = 0, lock_wait_timeout = 60, "
    "wait_timeout = 604800, net_write_timeout = 600, idle_transaction_timeout = 0, "
    "idle_readonly_transaction_timeout = 0; "
    "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ";

// Exists in the destination account until the switch.
inline constexpr std::string_view kStateDatabase = "tenantdb_import";

// Everything about an account at the source, except for its rows.
struct SourceAccount {
  AccountLogins logins;
  Schema schema;
  std::vector<StoredObject> objects;
  Findings findings;

  std::uint64_t estimate_bytes() const;
};

// `max_locked_bytes` limits the size of a table that must stay locked while it is read. Fails with
// kNotFound if concurrent DDL removes an object.
Result<SourceAccount> read_account(Connection& source, const GrantTables& grants,
                                   const AccountScope& scope, std::uint64_t max_locked_bytes);

}  // namespace tenantdb::importer
