#include "server/history/archived_credentials.h"

#include "archive/account_history.h"
#include "base/task_group.h"
#include "server/history/uploaded_snapshot.h"
#include "txn/replay.h"

namespace tenantdb::server {

Result<sql::CredentialChanges> read_later_credentials(const ServerParts& server,
                                                      const Request& request,
                                                      archive::Repository& repository,
                                                      const archive::ArchivedAccount& source,
                                                      Sequence target, txn::Account& restored) {
  sql::CredentialChanges changes;
  const auto add_records = [&](const archive::Chain& chain, Sequence after) {
    return archive::visit_later_records(
        repository, chain, after, kSystemDatabase,
        [&](const changelog::Record& record) { return changes.add_record(record); });
  };
  const auto add_snapshot = [&](const archive::Snapshot& snapshot) -> Result<void> {
    UploadedSnapshot files(server);
    TDB_TRY(files.download_files(repository, snapshot, request));
    // The replay applies no record, so it never calls this expander.
    archive::AccountHistory expander(&repository, restored, /*pack_servers=*/{});
    TDB_ASSIGN(const auto replay, server.store.open_replay(expander, files.get_directory()));
    return changes.add_snapshot(replay->get_snapshot());
  };
  TDB_TRY(add_records(source.chain, target));
  for (const archive::Chain& chain : source.successor_chains) {
    // Only a snapshot has the changes that have expired or were erased.
    bool needs_snapshot = chain.get_contiguous_start() > Sequence{0};
    for (auto snapshot = chain.snapshots.rbegin();
         needs_snapshot && snapshot != chain.snapshots.rend(); ++snapshot) {
      Result<void> result;  // UploadedSnapshot blocks, so it needs a thread.
      TaskGroup(server.runtime).spawn_thread("read-logins", [&] {
        result = add_snapshot(*snapshot);
      });
      needs_snapshot = archive::is_object_lost(result);
      TDB_TRY(needs_snapshot ? Result<void>() : result);
    }
    // A successor may have been restored to a commit before `target`.
    TDB_TRY(add_records(chain, chain.get_contiguous_start()));
  }
  return changes;
}

}  // namespace tenantdb::server
