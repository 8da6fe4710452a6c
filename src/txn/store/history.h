#pragma once

#include <memory>

#include "txn/account.h"
#include "txn/history_backfill.h"
#include "txn/store/account_log.h"
#include "txn/store/storage_manager.h"
#include "txn/store/store_context.h"

// Reads and pins a copy's history, wherever it is: in the change logs or in the queue. The
// functions implement those of Account with the same names.
namespace tenantdb::txn {

struct History {
  StoreContext& context;
  AccountLog& log;
  StorageManager& storage_manager;
  std::shared_ptr<void> owner;  // Of `log` and `storage_manager`.
};

Result<Head> find_head(const History& history, Sequence sequence);
Result<std::unique_ptr<CommitStream>> open_stream(const History& history, Sequence after,
                                                  StreamEnd end);
Result<std::unique_ptr<changelog::Reader>> open_log(const History& history, DatabaseId database,
                                                    LogPosition first);
Result<void> visit_expanded(const History& history, const changelog::Record& record,
                            RecordVisitor visitor);
std::unique_ptr<RetentionPin> pin_history(const History& history, Sequence after);
Result<std::unique_ptr<FileSnapshot>> create_snapshot(const History& history, SnapshotScope scope,
                                                      SequenceRange omitted);
// It ignores open transactions.
Result<HistoryBounds> get_history_bounds(const History& history);
Result<std::uint64_t> count_archived_bytes(const History& history, SequenceRange archived);
Result<void> trim_history(const History& history, SequenceRange archived);
Result<std::unique_ptr<HistoryBackfill>> open_backfill(const History& history);

}  // namespace tenantdb::txn
