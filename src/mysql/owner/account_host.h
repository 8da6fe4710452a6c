#pragma once

#include "mysql/context.h"
#include "sql/session_host.h"

namespace tenantdb::mysql {

// The server's services to a session of one account.
class AccountHost final : public sql::SessionHost {
 public:
  AccountHost(Context& context, AccountId account_id)
      : context_(context), account_id_(account_id) {}

  Result<void> claim_login_name(std::string_view name) override;
  Result<void> release_login_name(std::string_view name) override;
  std::vector<sql::ProcessInfo> list_processes() override;
  bool kill_connection(std::uint64_t connection_id, bool is_query_only) override;

 private:
  Context& context_;
  const AccountId account_id_;
};

}  // namespace tenantdb::mysql
