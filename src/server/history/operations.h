#pragma once

#include "server/admin/operations.h"

// The admin operations on an account's change logs and snapshots.
namespace tenantdb::server {

// Streams one JSON line for each commit of one database.
OperationResult export_change_log(const ServerParts& server, Request& request);
// Streams a snapshot archive.
OperationResult export_snapshot(const ServerParts& server, Request& request);
// Creates an account from an attached snapshot archive, a local account's change logs, or both.
OperationResult restore_account(const ServerParts& server, Request& request);
// Compares this server's copy with a replay of its own change logs.
OperationResult verify_copy(const ServerParts& server, Request& request);
// Returns the hash that identifies this copy's history up to a sequence.
OperationResult find_history_hash(const ServerParts& server, Request& request);

}  // namespace tenantdb::server
