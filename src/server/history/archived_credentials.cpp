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
        repository, chain, after,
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
  const auto add_chain = [&](const archive::Chain& chain, Sequence after) -> Result<void> {
    TDB_ASSIGN(const auto lost_ranges, add_records(chain, after));
    // Only a snapshot has the changes that are damaged, have expired or were erased.
    for (auto snapshot = chain.snapshots.rbegin(); snapshot != chain.snapshots.rend(); ++snapshot) {
      const Sequence head = snapshot->head.sequence;
      Sequence last_lost_sequence = after;
      for (const archive::SequenceRange range : lost_ranges) {
        if (range.after < head) {
          last_lost_sequence = std::min(range.through, head);
        }
      }
      if (last_lost_sequence <= after) {
        break;
      }
      Result<void> result;  // UploadedSnapshot blocks, so it needs a thread.
      TaskGroup(server.runtime).spawn_thread("read-logins", [&] {
        result = add_snapshot(*snapshot);
      });
      if (!archive::is_object_lost(result)) {
        TDB_TRY(result);
        // The commits between `last_lost_sequence` and `head` have the logins that they drop.
        TDB_TRY(add_records(chain, last_lost_sequence));
        break;
      }
    }
    return {};
  };
  TDB_TRY(add_chain(source.chain, target));
  for (const archive::Chain& chain : source.successor_chains) {
    // A successor may have been restored to a commit before `target`.
    TDB_TRY(add_chain(chain, Sequence{0}));
  }
  return changes;
}

}  // namespace tenantdb::server
