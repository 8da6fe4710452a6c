#pragma once

#include "sql/catalog/catalog_cache.h"
#include "sql/inspect.h"
#include "sql/session/system_variables.h"
#include "sql/session_host.h"

// The values with which an account's sessions start: its "global" variables. They are stored as the
// list of assignments that leads to them from the built-in values. Every function throws SqlError.
namespace tenantdb::sql {

// The result lives as long as `catalog`. If an earlier attempt of `reader` has changed the
// defaults, it holds the values which that attempt has read.
const SystemVariables& get_cached_defaults(CatalogCache& catalog, StatementId reader = {});

// Throws for a value that the greeting would have to announce. It precedes the login's name, and
// some drivers never read the flags of the login's reply.
void check_announced_variables(const SystemVariables& defaults);

// Returns the assignments after which `defaults` passes that check.
SystemVariables reset_announced_variables(const SystemVariables& defaults);

// Applies the assignments of `changes` to the stored defaults, unless `writer` has done so before.
void store_defaults(txn::Transaction& transaction, const SystemVariables& changes,
                    StatementId writer = {});

// Assigns only the settings that differ from the built-in values.
SystemVariables make_initial_defaults(const NewAccountDefaults& settings);

// What a client has chosen in its handshake.
struct HandshakeOptions {
  bool has_collation = false;
  bool is_interactive = false;  // CLIENT_INTERACTIVE
};

// Repeats the assignments of `defaults` in a new session's `variables`. The session exports them as
// its own, so neither a later SET GLOBAL nor a change of owner affects it.
void inherit_defaults(const SystemVariables& defaults, HandshakeOptions handshake,
                      SystemVariables& variables);

}  // namespace tenantdb::sql
