#pragma once

#include "server/admin/operations.h"

// The admin operations on an account's change logs and snapshots.
namespace tenantdb::server {

// Returns the identifier and the positions of the database with a name or, if there is none, of the
// one that was dropped last under that name and still has a change log.
OperationResult find_change_log(const ServerParts& server, Request& request);
// Streams one database's commits, each as a start line, a line for each change, and an end line. A
// line is a LogLineKind and a JSON object. A repeated request gives a commit the same lines.
OperationResult export_change_log(const ServerParts& server, Request& request);
// Removes the owner's retained history, so that a damaged change log no longer prevents a copy.
// With "is_standby", it removes that copy's history, and only if that is known to be damaged.
OperationResult discard_change_logs(const ServerParts& server, Request& request);
// Both return "accounts" and "problems".
OperationResult get_archive_status(const ServerParts& server, Request& request);
// Creates the archived accounts whose names hash to one shard. Idempotent.
OperationResult erase_archived_history(const ServerParts& server, Request& request);
OperationResult plan_archive_restore(const ServerParts& server, Request& request);
OperationResult restore_from_archive(const ServerParts& server, Request& request);
// Streams a snapshot archive.
OperationResult export_snapshot(const ServerParts& server, Request& request);
// Creates an account from an attached snapshot archive, a local account's change logs, or both.
// Only its main login connects before activate_restored_logins().
OperationResult restore_account(const ServerParts& server, Request& request);
// Activates each login of a restored account whose name is free, and lists them all. Idempotent.
OperationResult activate_restored_logins(const ServerParts& server, Request& request);
// Returns the password hashes of an account's logins, and the accounts that it was restored from.
OperationResult list_login_passwords(const ServerParts& server, Request& request);
// Frees a login's name if a restored copy holds it in place of its original. Idempotent.
OperationResult release_transferable_login(const ServerParts& server, Request& request);
// Commits the changes that take an account's databases back to an earlier commit.
OperationResult restore_in_place(const ServerParts& server, Request& request);
// Compares this server's copy with a replay of its own change logs.
OperationResult verify_copy(const ServerParts& server, Request& request);
// Returns the hash that identifies this copy's history up to a sequence.
OperationResult find_history_hash(const ServerParts& server, Request& request);
OperationResult match_snapshot(const ServerParts& server, Request& request);
// Returns the sequence and the hash of the last commit that this server's copy has applied.
OperationResult get_history_head(const ServerParts& server, Request& request);

}  // namespace tenantdb::server
