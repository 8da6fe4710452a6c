#pragma once

#include "server/admin/request.h"

// The operations of the admin API. api.cpp maps their names.
namespace tenantdb::server {

using OperationResult = Result<json::object>;

// The timeout of an operation's steps in the directory.
inline constexpr Duration kOperationTimeout = 10s;

// Refuses a reserved name, unless it is `former_name`, which an earlier release has accepted.
Result<void> check_new_account_name(const std::string& name, std::string_view former_name = {});

OperationResult create_account(const ServerParts& server, Request& request);
OperationResult drop_account(const ServerParts& server, Request& request);
OperationResult undrop_account(const ServerParts& server, Request& request);
OperationResult purge_account(const ServerParts& server, Request& request);
OperationResult show_account(const ServerParts& server, Request& request);
OperationResult update_account_limits(const ServerParts& server, Request& request);
OperationResult recover_account(const ServerParts& server, Request& request);
OperationResult repair_account(const ServerParts& server, Request& request);
OperationResult exchange_import_record(const ServerParts& server, Request& request);
Result<bool> is_being_imported(const engine::Snapshot& snapshot);

OperationResult suspend_account(const ServerParts& server, Request& request);
OperationResult resume_account(const ServerParts& server, Request& request);
OperationResult list_sessions(const ServerParts& server, Request& request);
OperationResult kill_sessions(const ServerParts& server, Request& request);
OperationResult set_password(const ServerParts& server, Request& request);

OperationResult start_move(const ServerParts& server, Request& request);
OperationResult wait_for_move(const ServerParts& server, Request& request);
OperationResult cancel_move(const ServerParts& server, Request& request);
OperationResult list_moves(const ServerParts& server, Request& request);
OperationResult move_standby(const ServerParts& server, Request& request);
OperationResult set_copy_count(const ServerParts& server, Request& request);
OperationResult list_peers(const ServerParts& server, Request& request);
OperationResult set_draining(const ServerParts& server, Request& request);
OperationResult log_server_removal(const ServerParts& server, Request& request);
OperationResult list_copies(const ServerParts& server, Request& request);

OperationResult survey_disk(const ServerParts& server, Request& request);
OperationResult rejoin_cluster(const ServerParts& server, Request& request);
OperationResult read_record(const ServerParts& server, Request& request);
OperationResult discard_copies(const ServerParts& server, Request& request);

// Claims every login of an account that this server serves, and returns the first error.
Result<void> claim_logins(const ServerParts& server, const std::string& account_name,
                          TimePoint deadline);

// The named databases in `contents`, with their positions and checksums.
Result<json::array> describe_databases(const txn::AccountContents& contents,
                                       const engine::Snapshot& snapshot);

}  // namespace tenantdb::server
