#pragma once

#include "archive/restore.h"
#include "server/admin/request.h"
#include "sql/inspect/restore_origin.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {

// Reads the log, or a snapshot if the restore's commit is lost. Empty if neither has an origin.
Result<sql::stored::RestoreOrigin> read_archived_origin(const ServerParts& server,
                                                        const Request& request,
                                                        archive::Repository& repository,
                                                        const archive::Chain& chain);

// Returns the credentials that `source` after `target`, and its successors, have last archived.
// A later snapshot substitutes for lost commits; without one, they are skipped. `restored` is the
// new account.
Result<sql::CredentialChanges> read_later_credentials(const ServerParts& server,
                                                      const Request& request,
                                                      archive::Repository& repository,
                                                      const archive::ArchivedAccount& source,
                                                      Sequence target, txn::Account& restored);

}  // namespace tenantdb::server
