#include "txn/transaction/write_set_streamer.h"

#include <mutex>
#include <utility>

#include "base/probe.h"
#include "txn/transaction/effects.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

// Both divide the size at which a memtable spills.
constexpr std::size_t kMinBatchDivisor = 4;
constexpr std::size_t kSparedWritesDivisor = 64;
// A reader of the change log needs a buffer for each batch, so batches grow with the transaction.
constexpr WriteSet::Mark kBatchGrowthDivisor = 64;

}  // namespace

// Shared with the background task, which may outlive the transaction.
struct WriteSetStreamer::Stream {
  Stream(SharedState& shared, Prefix prefix) : shared(shared), prefix(std::move(prefix)) {}

  void stage_offered_runs() {
    while (const std::optional<WriteSet::View> view = take_offer()) {
      if (prefix.changes == nullptr) {
        continue;
      }
      if (shared.write_sets.runtime.run_blocking([&] { return stage_batch(*view); }).ok()) {
        TDB_PROBE("txn.batch_streamed");
        prefix.end = view->end;
      } else {
        prefix = {};
      }
    }
  }

  std::optional<WriteSet::View> take_offer() {
    const std::lock_guard guard(lock);
    is_running = offer.has_value();
    stopped.notify_all();
    return std::exchange(offer, std::nullopt);
  }

  Result<void> stage_batch(const WriteSet::View& view) {
    const auto visit_changes = [&](ChangeVisitor visitor) {
      return Effects().visit_changes(view.get_suffix(prefix.end), [&](const KeyChange& change) {
        return is_abandoned ? Error{ErrorCode::kCancelled, "the writes have been rolled back"}
                            : visitor(change);
      });
    };
    return prefix.changes->add_batch(visit_changes, view.end - prefix.end);
  }

  SharedState& shared;
  Prefix prefix;  // Belongs to the task while `is_running`, and is otherwise guarded by `lock`.
  std::atomic<bool> is_abandoned = false;
  SpinLock lock;
  ConditionVariable stopped;
  std::optional<WriteSet::View> offer TDB_GUARDED_BY(lock);  // It has no memtable.
  bool is_running TDB_GUARDED_BY(lock) = false;
};

void WriteSetStreamer::offer_runs(const WriteSet::View& view, bool is_statement_running) {
  const std::size_t memory_bytes = shared_.write_sets.limits.write_set_memory_bytes;
  const WriteSet::Run& last_run = view.runs->back();
  const bool spares_last_run =
      is_statement_running && view.end < last_run.end + memory_bytes / kSparedWritesDivisor;
  const WriteSet::Mark end = spares_last_run ? last_run.begin : last_run.end;
  const WriteSet::Mark min_batch_bytes = std::max<WriteSet::Mark>(
      memory_bytes / kMinBatchDivisor, offered_mark_ / kBatchGrowthDivisor);
  if (end <= offered_mark_ + min_batch_bytes || end < restart_mark_) {
    return;
  }
  if (stream_ == nullptr) {
    exchange_stream(std::make_shared<Stream>(
        shared_, Prefix{shared_.pipeline.begin_staging(shared_.gate, {})}));
  }
  offered_mark_ = end;
  WriteSet::View runs = WriteSet::View{.runs = view.runs}.get_prefix(end);
  {
    const std::lock_guard guard(stream_->lock);
    stream_->offer = std::move(runs);
    if (std::exchange(stream_->is_running, true)) {
      return;
    }
  }
  shared_.spawn_background_task([stream = stream_] { stream->stage_offered_runs(); });
}

void WriteSetStreamer::abandon_stream(WriteSet::Mark mark) {
  TDB_PROBE("txn.stream_abandoned");
  std::shared_ptr<Stream> stream = exchange_stream(nullptr);
  stream->is_abandoned = true;
  offered_mark_ = 0;
  // However many rollbacks follow, the bytes that are sent again stay proportional to the writes.
  restart_mark_ = 2 * mark;
  // Abandoning passes the Gate, which the caller may have entered.
  if (!shared_.gate.is_closed()) {
    shared_.spawn_background_task([stream = std::move(stream)]() mutable { stream.reset(); });
  }
}

WriteSetStreamer::Prefix WriteSetStreamer::take_prefix() {
  if (stream_ == nullptr) [[likely]] {
    return {};
  }
  const std::shared_ptr<Stream> stream = exchange_stream(nullptr);
  offered_mark_ = 0;
  std::unique_lock guard(stream->lock);
  stream->stopped.wait(guard, [&]() TDB_REQUIRES(stream->lock) { return !stream->is_running; });
  return std::move(stream->prefix);
}

bool WriteSetStreamer::is_batch_in_progress() {
  const std::lock_guard guard(lock_);
  if (stream_ == nullptr) {
    return false;
  }
  const std::lock_guard stream_guard(stream_->lock);
  return stream_->is_running;
}

bool WriteSetStreamer::export_staging(WriteSet::Mark max_mark, carried::Staging& output) {
  const std::lock_guard guard(lock_);
  if (stream_ == nullptr) {
    return false;
  }
  const std::lock_guard stream_guard(stream_->lock);
  const Prefix& prefix = stream_->prefix;
  if (stream_->is_running || prefix.changes == nullptr || prefix.end > max_mark) {
    return false;
  }
  output.set_end_mark(prefix.end);
  output.set_state(prefix.changes->export_state());
  return !output.state().empty();
}

void WriteSetStreamer::import_staging(const carried::Staging& input) {
  if (auto changes = shared_.pipeline.begin_staging(shared_.gate, input.state())) {
    offered_mark_ = input.end_mark();
    exchange_stream(std::make_shared<Stream>(shared_, Prefix{std::move(changes), offered_mark_}));
  }
}

std::shared_ptr<WriteSetStreamer::Stream> WriteSetStreamer::exchange_stream(
    std::shared_ptr<Stream> stream) {
  const std::lock_guard guard(lock_);
  return std::exchange(stream_, std::move(stream));
}

}  // namespace tenantdb::txn
