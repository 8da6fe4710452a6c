#include "mysql/owner/owner_services.h"

#include "cluster/node.h"
#include "mysql/owner/session_killer.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kDirectoryTimeout = 10s;

}  // namespace

Result<void> OwnerServices::claim_login_name(std::string_view name) {
  TDB_TRY(transactions_->confirm_serving());  // Withdrawing the reply would not undo the claim.
  return context_.node->claim_login(header_.account_id, std::string(name),
                                    context_.runtime.now() + kDirectoryTimeout);
}

Result<void> OwnerServices::release_login_name(std::string_view name) {
  return context_.node->release_login(header_.account_id, std::string(name),
                                      context_.runtime.now() + kDirectoryTimeout,
                                      [this] { return transactions_->confirm_serving(); });
}

std::vector<sql::ProcessInfo> OwnerServices::list_processes() {
  return context_.registry.list_processes(header_.account_id);
}

Result<void> OwnerServices::kill_connection(const sql::KillRequest& request,
                                            absl::FunctionRef<bool()> is_interrupted) {
  const sql::StatementId statement = get_statement_id().get_step_id(request.step_number);
  const auto origin = statement.statement_number != 0 ? std::optional(statement) : std::nullopt;
  return SessionKiller(context_.runtime, context_.registry, header_.account_id, *transactions_,
                       is_interrupted, origin)
      .kill_connection(request);
}

}  // namespace tenantdb::mysql
