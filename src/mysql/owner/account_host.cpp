#include "mysql/owner/account_host.h"

#include "cluster/node.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kDirectoryTimeout = 10s;

}  // namespace

Result<void> AccountHost::claim_login_name(std::string_view name) {
  return context_.node->claim_login(account_id_, std::string(name),
                                    context_.runtime.now() + kDirectoryTimeout);
}

Result<void> AccountHost::release_login_name(std::string_view name) {
  return context_.node->release_login(account_id_, std::string(name),
                                      context_.runtime.now() + kDirectoryTimeout);
}

std::vector<sql::ProcessInfo> AccountHost::list_processes() {
  return context_.registry.list_processes(account_id_);
}

bool AccountHost::kill_connection(std::uint64_t connection_id, bool is_query_only) {
  return context_.registry.kill_connection(account_id_, connection_id, is_query_only);
}

}  // namespace tenantdb::mysql
