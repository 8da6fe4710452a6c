#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "mysql/backend.h"
#include "txn/transaction_manager.h"

// Resuming a session checks no password. A peer with a gateway's certificate must therefore present
// the token that an owner issued at that session's login. Its key is stored in the account, so
// every later owner can check it.
namespace tenantdb::mysql {

Result<std::string> compute_resume_token(txn::TransactionManager& transactions,
                                         const SessionHeader& header);
// Returns whether `bytes` starts with `token`, in constant time.
bool starts_with_token(std::string_view bytes, std::string_view token);

}  // namespace tenantdb::mysql
