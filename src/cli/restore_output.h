#pragma once

#include <string>
#include <string_view>

#include "cli/context.h"

namespace tenantdb::cli {

// `result` has the sequence, the time and the databases of a snapshot or a restored account.
void print_contents(const Context& context, const json::object& result, std::string_view action);
// `result` is the response of "account/restore".
void print_restored_account(const Context& context, const std::string& name, json::object result);

}  // namespace tenantdb::cli
