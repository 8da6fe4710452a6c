#include "server/history/damaged_copy.h"

namespace tenantdb::server {

bool is_last_copy_quarantined(const ServerParts& server, const LocalCopy& copy) {
  const cluster::AccountRecord& record = copy.status.record;
  return copy.account->get_quarantine_reason() && record.owner.server == server.name &&
         record.standbys.empty() && !record.needs_recovery;
}

Result<LocalCopy> get_source_copy(const ServerParts& server, const std::string& account_name) {
  TDB_ASSIGN(LocalCopy copy, get_local_copy(server, account_name));
  if (is_last_copy_quarantined(server, copy)) {
    return copy;
  }
  return get_owned_copy(server, account_name);
}

Error check_copy_after_error(txn::Account& account, const Error& error) {
  if (error.code != ErrorCode::kCorruption && error.code != ErrorCode::kIoError) {
    return error;
  }
  const Result<txn::AccountContents> contents = account.verify_contents();
  return contents.ok() ? error : contents.error();
}

}  // namespace tenantdb::server
