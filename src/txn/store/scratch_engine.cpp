#include "txn/store/scratch_engine.h"

#include "base/task.h"

namespace tenantdb::txn {

ScratchEngine::ScratchEngine(StoreContext& context, ScratchSpace::Path directory,
                             std::unique_ptr<engine::Engine> engine)
    : context_(context), directory_(std::move(directory)), engine_(std::move(engine)) {
  ++context_.scratch_engine_count;
}

Result<void> ScratchEngine::commit_writes(absl::FunctionRef<void(engine::Writer&)> fill) {
  const Sequence sequence = get_successor(engine_->get_staged_sequence());
  engine_->stage(sequence, fill);
  engine_->publish(sequence);
  yield_if_due();
  const std::size_t byte_count = engine_->get_unflushed_bytes();
  if (byte_count < context_.options.account_flush_bytes / context_.scratch_engine_count) {
    return {};
  }
  TDB_ASSIGN(const auto reservation,
             context_.disk_budget.reserve_for_transfer(byte_count, /*file_count=*/1));
  TDB_TRY(engine_->flush(sequence, {}));
  reservation->release(byte_count);
  return {};
}

}  // namespace tenantdb::txn
