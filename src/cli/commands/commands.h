#pragma once

#include "cli/command.h"
#include "cli/context.h"
#include "cli/output.h"

// Each function adds a group of related subcommands to `root`. docs/cli.md describes them.
namespace tenantdb::cli {

void add_local_cluster_commands(Command root);
void add_process_commands(Command root);
void add_certificate_commands(Command root);
void add_status_commands(Command root);
void add_top_command(Command root);
void add_account_commands(Command root);
void add_access_commands(Command group);
void add_drop_commands(Command group);
void add_limits_command(Command group);
void add_recover_command(Command group);
void add_import_command(Command root);
void add_move_commands(Command root);
void add_drain_commands(Command root);
void add_directory_commands(Command root);
void add_rebalance_command(Command root);
void add_log_commands(Command root);
void add_archive_commands(Command root);
// A sentence to append to the result of a command that erases archived data.
std::string describe_pending_erasure(AccountId account_id);
Result<void> restore_all_accounts(Context& context, const std::string& url,
                                  const json::value& time);
void add_backup_commands(Command root);
void add_verify_command(Command root);

// Prints `result` with --json, and otherwise `text`.
inline void print_result(const Context& context, const json::object& result,
                         std::string_view text) {
  context.prints_json ? print_json(result) : print_line(text);
}

// Prints {`key`: `rows`} with --json, and otherwise a table.
inline void print_rows(const Context& context, std::string_view key,
                       const std::vector<Column>& columns, const json::array& rows) {
  context.prints_json ? print_json(json::object{{key, rows}}) : print_table(columns, rows);
}

}  // namespace tenantdb::cli
