#pragma once

#include "archive/restore.h"

// Passes the accounts of a RestorePlan from the server that has computed it to the others.
namespace tenantdb::archive {

// Returns the entries of `name` in `plan.accounts` and `plan.name_holders`, in Base64.
std::string encode_plan_entry(Repository& repository, const RestorePlan& plan,
                              const std::string& name);
// Adds those entries to `plan`.
Result<void> decode_plan_entry(Repository& repository, const std::string& name,
                               std::string_view text, RestorePlan& plan);

}  // namespace tenantdb::archive
