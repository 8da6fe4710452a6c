#pragma once

#include "mysql/backend.h"
#include "mysql/context.h"
#include "mysql/owner/session_handle.h"
#include "sql/session_host.h"

namespace tenantdb::mysql {

// What a hosted session's statements need from the server: the directory and the other sessions.
class OwnerServices final : public sql::SessionHost {
 public:
  // All arguments must outlive it. `transactions` may change between statements.
  OwnerServices(Context& context, const SessionHeader& header, SessionHandle& handle,
                const std::shared_ptr<txn::TransactionManager>& transactions)
      : context_(context), header_(header), handle_(handle), transactions_(transactions) {}

  Result<void> claim_login_name(std::string_view name) override;
  Result<void> release_login_name(std::string_view name) override;
  std::vector<sql::ProcessInfo> list_processes() override;
  Result<void> kill_connection(const sql::KillRequest& request,
                               absl::FunctionRef<bool()> is_interrupted) override;
  bool is_statement_killed() const override { return handle_.is_statement_killed(); }
  sql::StatementId get_statement_id() const override {
    return {header_.identity.session_id, handle_.get_activity().get_statement_number()};
  }

 private:
  Context& context_;
  const SessionHeader& header_;
  SessionHandle& handle_;
  const std::shared_ptr<txn::TransactionManager>& transactions_;
};

}  // namespace tenantdb::mysql
