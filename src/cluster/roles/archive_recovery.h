#pragma once

#include <functional>

#include "cluster/roles/account_controller.h"

namespace tenantdb::cluster {

// For `account recover --from-archive`. If the archive has a commit that this server's copy lacks,
// restores a new copy, continues it from the witness, and returns its identifier for the recovery.
// Otherwise returns CopyId{}. Changes neither the record nor an existing copy.
Result<CopyId> restore_recovery_copy(NodeContext& context, AccountController& controller,
                                     const std::function<Result<void>()>& check_cancelled);

}  // namespace tenantdb::cluster
