#pragma once

#include <memory>

#include "base/sync.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {

namespace carried {
class Staging;
}

// Stages a write set's runs in the background while its transaction continues, so that the commit
// has only the remainder to send. If that fails, the commit stages everything. Used by one task at
// a time.
class WriteSetStreamer {
 public:
  struct Prefix {
    std::unique_ptr<StagedChanges> changes;  // May be null if `end` is 0.
    WriteSet::Mark end = 0;                  // Of a run.
  };

  explicit WriteSetStreamer(SharedState& shared) : shared_(shared) {}
  ~WriteSetStreamer() { roll_back_to(0); }

  // Stages the runs of `view`. While `is_statement_running`, it spares the last writes, which the
  // statement undoes if their row is a duplicate.
  void offer_runs(const WriteSet::View& view, bool is_statement_running);
  // Abandons all batches if one has a write after `mark`, so that no rolled back data is retained.
  void roll_back_to(WriteSet::Mark mark) {
    if (mark < offered_mark_) [[unlikely]] {
      abandon_stream(mark);
    }
  }
  // Waits for the offered runs, and ends the streaming. Suspends.
  Prefix take_prefix();

  // For any task.
  bool is_batch_in_progress();
  // Returns false if nothing is staged, a batch is in progress, or one has a write after
  // `max_mark`. For any task, while the Gate is fenced.
  bool export_staging(WriteSet::Mark max_mark, carried::Staging& output);
  // Requires: no run has been offered. May suspend.
  void import_staging(const carried::Staging& input);

 private:
  struct Stream;

  void abandon_stream(WriteSet::Mark mark);
  std::shared_ptr<Stream> exchange_stream(std::shared_ptr<Stream> stream);

  SharedState& shared_;
  WriteSet::Mark offered_mark_ = 0;
  WriteSet::Mark restart_mark_ = 0;  // A shorter write set is not streamed.
  SpinLock lock_;
  std::shared_ptr<Stream> stream_;  // Null if `offered_mark_` is 0. Changes under `lock_`.
};

}  // namespace tenantdb::txn
