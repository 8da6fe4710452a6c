#include "cluster/roles/archive_recovery.h"

#include "base/log.h"
#include "cluster/directory/copy_label.h"
#include "cluster/replication/history_archive.h"
#include "cluster/replication/witness_fetch.h"

namespace tenantdb::cluster {

Result<CopyId> restore_recovery_copy(NodeContext& context, AccountController& controller,
                                     const std::function<Result<void>()>& check_cancelled) {
  ReplicationContext& replication = context.replication;
  HistoryArchive* const archive = replication.options.history_archive;
  if (archive == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition, "archive.url is not set: server={}",
                      context.get_server());
  }
  const CopyStatus status = controller.get_state().status;
  if (status.serving) {
    return CopyId{};
  }
  const AccountRecord& record = status.record;
  TDB_TRY(replication.check_admission(/*ignores_cordon=*/true));
  TDB_ASSIGN(const std::shared_ptr<txn::Account> local_copy, controller.find_recovery_copy());
  const txn::CopyKey key{record.id, context.generate_id<CopyId>()};
  const Result<std::shared_ptr<txn::Account>> copy =
      archive->restore_later_copy(key, encode_label({record.name, record}),
                                  get_copy_servers(record), local_copy.get(), check_cancelled);
  if (!copy.ok()) {
    // After a failure, the next process treats it as a retired copy.
    std::ignore = replication.store.delete_copy(key);
    return copy.error();
  }
  if (*copy == nullptr) {
    return CopyId{};
  }
  log_info("restored a copy from the archive: account={} sequence={}", record.name,
           to_number((*copy)->get_progress().sequenced.sequence));
  if (record.witness) {
    extend_recovery_copy(replication, record, **copy);
  }
  TDB_TRY(controller.add_restored_copy(*copy));
  return key.copy;
}

}  // namespace tenantdb::cluster
