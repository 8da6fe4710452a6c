#include "server/history/archived_credentials.h"

#include "base/task_group.h"
#include "server/history/uploaded_snapshot.h"
#include "sql/inspect/restore_origin.h"
#include "txn/replay.h"

namespace tenantdb::server {
namespace {

// For a replay that applies no record.
struct UnusedExpander final : txn::RecordExpander {
  Result<void> visit_expanded(const changelog::Record& record,
                              changelog::RecordVisitor visitor) override {
    return visitor(record);
  }
};

Result<void> visit_snapshot(const ServerParts& server, const Request& request,
                            archive::Repository& repository, const archive::Snapshot& snapshot,
                            absl::FunctionRef<Result<void>(const engine::Snapshot&)> visitor) {
  const auto read_files = [&]() -> Result<void> {
    UploadedSnapshot files(server);
    TDB_TRY(files.download_files(repository, snapshot, request));
    UnusedExpander expander;
    TDB_ASSIGN(const auto replay, server.store.open_replay(expander, files.get_directory()));
    return visitor(replay->get_snapshot());
  };
  Result<void> result;  // UploadedSnapshot blocks, so it needs a thread.
  TaskGroup(server.runtime).spawn_thread("read-logins", [&] { result = read_files(); });
  return result;
}

}  // namespace

Result<sql::stored::RestoreOrigin> read_archived_origin(const ServerParts& server,
                                                        const Request& request,
                                                        archive::Repository& repository,
                                                        const archive::Chain& chain) {
  std::optional<sql::stored::RestoreOrigin> origin;
  TDB_ASSIGN(const auto lost_ranges,
             archive::visit_later_records(repository, chain, Sequence{0},
                                          [&](const changelog::Record& record) {
                                            return sql::update_restore_origin(record, origin);
                                          }));
  for (auto snapshot = chain.snapshots.rbegin();
       !origin && !lost_ranges.empty() && snapshot != chain.snapshots.rend(); ++snapshot) {
    const Result<void> result =
        visit_snapshot(server, request, repository, *snapshot,
                       [&](const engine::Snapshot& tables) -> Result<void> {
                         TDB_ASSIGN(origin, sql::read_restore_origin(tables));
                         return {};
                       });
    TDB_TRY(archive::is_object_lost(result) ? Result<void>() : result);
  }
  return origin.value_or(sql::stored::RestoreOrigin());
}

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
      const Result<void> result = visit_snapshot(
          server, request, repository, *snapshot,
          [&](const engine::Snapshot& tables) { return changes.add_snapshot(tables); });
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
  // After a swap, a restored copy has the name, and its passwords are the current ones. That copy
  // can be renamed, and then be replaced under its new name.
  TDB_ASSIGN(const auto own_origin, sql::read_restore_origin(restored));
  AccountId current_id = source.id;
  sql::stored::RestoreOrigin current_origin = own_origin;
  const auto follow_name = [&](const std::string& name) -> Result<std::string> {
    for (const archive::NameSuccessor& holder : source.name_successors) {
      if (holder.name != name) {
        continue;
      }
      if (holder.id == current_id) {
        return holder.next_name;
      }
      const bool is_source = holder.id == source.id;
      const archive::Chain& chain = is_source ? source.chain : holder.chain;
      TDB_ASSIGN(const auto origin,
                 is_source ? own_origin : read_archived_origin(server, request, repository, chain));
      auto shared = sql::find_shared_sequence(current_id, current_origin, holder.id, origin);
      if (!shared) {  // Release 0.4.0's `restore --all` stored no origin.
        TDB_ASSIGN(const bool is_related,
                   archive::have_common_history(repository, source.chain, chain));
        shared = is_related ? std::optional(Sequence{0}) : std::nullopt;
      }
      if (shared) {
        TDB_TRY(add_chain(chain, *shared));
        current_id = holder.id;
        current_origin = origin;
        return holder.next_name;
      }
    }
    return name;
  };
  std::set<std::string> visited_names;
  std::string name = source.name_successors.empty() ? "" : source.name_successors.front().name;
  while (visited_names.insert(name).second) {
    TDB_ASSIGN(name, follow_name(name));
  }
  return changes;
}

}  // namespace tenantdb::server
