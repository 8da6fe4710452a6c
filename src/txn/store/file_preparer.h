#pragma once

#include <map>
#include <memory>

#include "base/sync.h"
#include "changelog/fragment_store.h"
#include "engine/prepared_files.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// A staged transaction's writes, in a form that the engine takes quickly. Files cost a flush and an
// ingestion, which only a spilled transaction repays.
struct PreparedWrites {
  void write(std::string_view key, std::optional<std::string_view> value);
  // Requires: `files` is null.
  void copy_buffer(engine::Writer& output) const;

  std::unique_ptr<engine::PreparedFiles> files;
  std::string buffer;  // Holds the writes if `files` is null.
};

// Builds the engine files of staged transactions from their fragments, ahead of their commits. It
// keeps no durable state: after a restart or an error, it starts again at the first fragment.
// Thread-safe. Its functions suspend and compute for long.
class FilePreparer {
 public:
  FilePreparer(StoreContext& context, const changelog::FragmentStore& fragments)
      : context_(context), fragments_(fragments) {}

  // Processes all fragments that have arrived, and removes the files of abandoned transactions.
  Result<void> advance_all();
  // Processes the transactions whose final batch has begun, and whose commit will therefore follow.
  Result<void> advance_committing();
  // Finishes the files if the transaction's last fragment has arrived.
  Result<void> advance_transaction(changelog::StagingId staging);
  // kCorruption if a fragment is missing.
  Result<PreparedWrites> take_writes(changelog::StagingId staging);

 private:
  struct Preparation;

  // Returns null unless the transaction is uncommitted.
  std::shared_ptr<Preparation> open_preparation(changelog::StagingId staging);
  // These require the preparation's mutex. The first forgets its progress after an error.
  Result<void> advance_preparation(Preparation& preparation);
  Result<void> merge_batches(Preparation& preparation);
  // Returns false if no batch is left, or the group's last batch has not begun.
  bool begin_group(Preparation& preparation, const changelog::FragmentStore::Extent& extent) const;

  StoreContext& context_;
  const changelog::FragmentStore& fragments_;
  Mutex mutex_;
  std::map<changelog::StagingId, std::shared_ptr<Preparation>> preparations_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::txn
