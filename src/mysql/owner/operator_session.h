#pragma once

#include <span>
#include <string>

#include "mysql/context.h"

namespace tenantdb::mysql {

// See Server::run_operator_statements().
Result<void> run_operator_statements(Context& context, AccountId account_id,
                                     const std::string& login_name,
                                     std::span<const std::string> statements);

}  // namespace tenantdb::mysql
