#pragma once

#include "base/result.h"
#include "txn/account.h"

namespace tenantdb::sql {

// Removes the default variables that release 0.4.0 accepted and SET GLOBAL now refuses, so that a
// restore of an earlier point does not undo their removal. Returns whether there were any.
Result<bool> remove_refused_defaults(txn::Account& account);

}  // namespace tenantdb::sql
